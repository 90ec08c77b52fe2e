package gen

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/lab/thin"
)

const (
	thinValueSize = 1000
	// tableStride separates the tables' places in the pad. The pad's size is prime, so all places differ.
	tableStride = 100_003
	// recipeName is the object, beside a backup's root, that holds its Config in place of its data files.
	recipeName = "recipe.json"
	// keptFiles made files stay in memory, since each is read by several nodes and in ranges. One takes about 150 kB.
	keptFiles = 1024
)

// thinPairs yields pairs whose values follow each other in the pad, from a place on. It reuses the keys.
func thinPairs(place uint64, start, end int64) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		key := make([]byte, 0, keySize)
		for i := start; i < end; i++ {
			if !yield(appendKey(key, i), thin.Piece(place%thin.PadSize+uint64(i)*thinValueSize, thinValueSize)) {
				return
			}
		}
	}
}

func thinFileOptions() sstable.WriterOptions {
	options := backup.WriterOptions()
	options.Compression = sstable.NoCompression // it would gain nothing
	return options
}

// writeOnRequest stores a true manifest, and the recipe from which [Serving] makes the data files.
func (d *Dataset) writeOnRequest(ctx context.Context, store backup.Store, m maker, progress func(size int64)) (*backup.Backup, error) {
	recipe, err := json.Marshal(d.Config)
	if err := errors.Join(err, backup.CheckAbsent(ctx, store)); err != nil {
		return nil, err
	}
	if err := store.Put(ctx, recipeName, bytes.NewReader(recipe)); err != nil {
		return nil, err
	}
	return d.write(ctx, store, m, progress)
}

// makeFile returns the bytes of WriteFile, without the cost of their digests.
func (d *Dataset) makeFile(n int64) (*thin.Buffer, error) {
	out := new(thin.Buffer)
	w := sstable.NewWriter(objstorageprovider.NewRemoteWritable(out), d.kind.options())
	for key, value := range d.PairRange(d.locate(n)) {
		if err := w.Set(key, value); err != nil {
			return nil, errors.Join(err, w.Close())
		}
	}
	return out, w.Close()
}

// Serving adds the data files of the thin backups in stored, each made when it is asked for. They are not listed.
func Serving(stored emulator.Buckets) emulator.Buckets {
	return &fileMaker{stored: stored, files: map[string]func() (*thin.Buffer, error){}}
}

type stored = emulator.Buckets

type fileMaker struct {
	stored
	datasets sync.Map // of *Dataset, by id

	mu    sync.Mutex
	files map[string]func() (*thin.Buffer, error) // by name
	order []string                                // oldest first
}

func (m *fileMaker) Open(bucket, key string) (emulator.Object, error) {
	object, missing := m.stored.Open(bucket, key)
	cut := max(0, strings.LastIndex(key, "data/"))
	id, n, isData := backup.ParseDataName(key[cut:])
	if !isData || !errors.Is(missing, fs.ErrNotExist) {
		return object, missing
	}
	recipe, err := m.stored.Open(bucket, key[:cut]+recipeName)
	if err != nil {
		return object, err
	}
	defer recipe.Close()
	d, err := m.dataset(id, io.NewSectionReader(recipe, 0, recipe.Size))
	if err != nil {
		return object, fmt.Errorf("%s: %w", recipe.Name, err)
	}
	if n >= d.Files || d.FileName(n) != key[cut:] { // the id differs if another release made the manifest from other bytes
		return object, missing
	}
	file, err := m.file(d, n)()
	if err != nil {
		return object, err
	}
	entry := emulator.Entry{Name: key, Size: file.Size(), Modified: recipe.Modified}
	return emulator.Object{Entry: entry, ReaderAt: io.NewSectionReader(file, 0, file.Size())}, nil
}

func (m *fileMaker) dataset(id string, recipe io.Reader) (*Dataset, error) {
	if d, ok := m.datasets.Load(id); ok {
		return d.(*Dataset), nil
	}
	var c Config
	if err := json.NewDecoder(recipe).Decode(&c); err != nil {
		return nil, err
	}
	d, err := New(c)
	if err == nil {
		m.datasets.Store(d.id, d)
	}
	return d, err
}

// file returns a function that makes file n, or waits for whoever is making it.
func (m *fileMaker) file(d *Dataset, n int64) func() (*thin.Buffer, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	name := d.FileName(n)
	if m.files[name] == nil {
		m.files[name] = sync.OnceValues(func() (*thin.Buffer, error) { return d.makeFile(n) })
		if m.order = append(m.order, name); len(m.order) > keptFiles {
			delete(m.files, m.order[0])
			m.order = m.order[1:]
		}
	}
	return m.files[name]
}
