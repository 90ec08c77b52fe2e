// Package backuptest builds small backups in memory, for tests.
package backuptest

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/longshore-db/longshore/backup"
)

// Memory is a [backup.Store] in memory. The zero value is empty and ready.
type Memory struct {
	mu      sync.Mutex
	objects map[string][]byte
	gets    int
}

// Get implements [backup.Source].
func (m *Memory) Get(_ context.Context, name string) (io.ReadCloser, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.gets++
	data, ok := m.objects[name]
	if !ok {
		return nil, &fs.PathError{Op: "get", Path: name, Err: fs.ErrNotExist}
	}
	return io.NopCloser(bytes.NewReader(data)), nil
}

// Put implements [backup.Sink].
func (m *Memory) Put(_ context.Context, name string, body io.ReadSeeker) error {
	return m.put(name, body, true)
}

// PutNew implements [backup.Sink].
func (m *Memory) PutNew(_ context.Context, name string, body io.ReadSeeker) error {
	return m.put(name, body, false)
}

func (m *Memory) put(name string, body io.Reader, replace bool) error {
	data, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if _, ok := m.objects[name]; ok && !replace {
		return &fs.PathError{Op: "put", Path: name, Err: fs.ErrExist}
	}
	if m.objects == nil {
		m.objects = map[string][]byte{}
	}
	m.objects[name] = data
	return nil
}

// Delete removes an object, if there is one.
func (m *Memory) Delete(_ context.Context, name string) error {
	m.Remove(name)
	return nil
}

// Remove is [Memory.Delete] for a test that damages a backup.
func (m *Memory) Remove(name string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.objects, name)
}

// Objects returns the stored bytes by name. Changing a slice changes the object.
func (m *Memory) Objects() map[string][]byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	return maps.Clone(m.objects)
}

// Gets returns how many reads the store has received.
func (m *Memory) Gets() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.gets
}

// Write stores a backup of tables, which maps names to keys to values, with at
// most pairsPerFile pairs in a file.
func Write(t testing.TB, store backup.Store, tables map[string]map[string]string, pairsPerFile int) *backup.Backup {
	t.Helper()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	id, files := backup.NewID(), int64(0)
	manifest, err := backup.Create(t.Context(), store, id)
	must(err)
	defer manifest.Abort()
	for _, name := range slices.Sorted(maps.Keys(tables)) {
		var totals backup.Totals
		for keys := range slices.Chunk(slices.Sorted(maps.Keys(tables[name])), pairsPerFile) {
			var data bytes.Buffer
			w := backup.NewFileWriter(&data)
			for _, key := range keys {
				must(w.Add([]byte(key), []byte(tables[name][key])))
				totals.AddPair([]byte(key), []byte(tables[name][key]))
			}
			f, err := w.Finish(backup.DataName(id, files))
			must(err)
			files++
			must(store.Put(t.Context(), f.Name, bytes.NewReader(data.Bytes())))
			must(manifest.AddFile(f))
		}
		must(manifest.EndTable(name, totals))
	}
	b, err := manifest.Commit(t.Context())
	must(err)
	return b
}

// Read verifies a whole backup and returns its contents, in the form that [Write] takes.
func Read(t testing.TB, src backup.Source) map[string]map[string]string {
	t.Helper()
	b, err := backup.Open(t.Context(), src)
	if err != nil {
		t.Fatal(err)
	}
	return Contents(t, b)
}

// Contents is [Read] for a backup that is open.
func Contents(t testing.TB, b *backup.Backup) map[string]map[string]string {
	t.Helper()
	tables, err := b.Tables(t.Context(), backup.Selection{})
	if err != nil {
		t.Fatal(err)
	}
	contents := map[string]map[string]string{}
	for _, table := range tables {
		pairs := map[string]string{}
		if err := b.ReadTable(t.Context(), table, func(key, value []byte) { pairs[string(key)] = string(value) }); err != nil {
			t.Fatal(err)
		}
		contents[table.Name] = pairs
	}
	return contents
}
