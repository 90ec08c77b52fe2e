package engine

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/storage/memdisk"
	"github.com/longshore-db/longshore/internal/storage/space"
)

const testDir = "/node"

// contents maps engine keys to values.
type contents map[string]string

func (c contents) within(span keys.Span) contents {
	part := contents{}
	for key, value := range c {
		if span.Contains([]byte(key)) {
			part[key] = value
		}
	}
	return part
}

func (c contents) replace(span keys.Span, with contents) {
	maps.DeleteFunc(c, func(key, _ string) bool { return span.Contains([]byte(key)) })
	maps.Copy(c, with)
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// must is for steps that fail only if the test itself is broken.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// clonable lets a disk in memory be cloned while it is in use.
func clonable(fs vfs.FS) vfs.FS {
	if disk, ok := fs.(*vfs.MemFS); ok {
		return memdisk.Live(disk)
	}
	return fs
}

func testConfig(fs vfs.FS) Config {
	return Config{FS: clonable(fs), Dir: testDir, Log: slog.New(slog.DiscardHandler)}
}

func open(t testing.TB, cfg Config) *Engine {
	t.Helper()
	e, err := Open(cfg)
	check(t, err)
	t.Cleanup(func() { check(t, e.Close()) })
	return e
}

func openSwept(t testing.TB, fs vfs.FS) *Engine {
	t.Helper()
	e := open(t, testConfig(fs))
	check(t, e.Sweep())
	return e
}

func userKey(i int) []byte { return fmt.Appendf(nil, "k%06d", i) }

// randomTables makes values that do not compress.
func randomTables(seed, first uint64, tables, pairs, valueSize int) contents {
	random := rand.NewChaCha8([32]byte{byte(seed)})
	data := contents{}
	for table := range uint64(tables) {
		for i := range pairs {
			value := make([]byte, valueSize)
			_, _ = random.Read(value)
			data[string(keys.Encode(first+table, userKey(i)))] = string(value)
		}
	}
	return data
}

// backupFiles lays data out as backup files of at most perFile pairs, side by side.
func backupFiles(data contents, perFile int) (packed []byte, files []File) {
	var buffer bytes.Buffer
	for sorted := slices.Sorted(maps.Keys(data)); len(sorted) > 0; {
		table, _ := keys.Decode([]byte(sorted[0]))
		offset := int64(buffer.Len())
		writer := backup.NewFileWriter(&buffer)
		for n := 0; n < perFile && len(sorted) > 0 && keys.TableSpan(table).Contains([]byte(sorted[0])); n++ {
			must(0, writer.Add([]byte(sorted[0][keys.PrefixLen:]), []byte(data[sorted[0]])))
			sorted = sorted[1:]
		}
		file := must(writer.Finish("file"))
		files = append(files, File{table, offset, file.Size, file.FirstKey, file.LastKey, nil})
	}
	return buffer.Bytes(), files
}

func newPack(e *Engine, data contents, perFile int) (*Pack, []File) {
	packed, files := backupFiles(data, perFile)
	pack := must(e.CreatePack(space.Loads, int64(len(packed))))
	for _, f := range slices.Backward(files) {
		must(pack.WriteAt(packed[f.Offset:f.Offset+f.Size], f.Offset))
	}
	return pack, files
}

// load claims span and attaches data to it.
func load(t testing.TB, e *Engine, span keys.Span, data contents) *Lease {
	t.Helper()
	lease, err := e.Claim(span)
	check(t, err)
	pack, files := newPack(e, data, 1000)
	check(t, lease.Attach(pack, files))
	check(t, pack.Close())
	return lease
}

// Clear removes all of the lease's data and keeps the lease.
func (l *Lease) Clear() error { return l.exclusively(l.clear) }

// Pair is an engine key and its value.
type Pair struct{ Key, Value []byte }

// Scan returns the pairs that ScanPage visits.
func (l *Lease) Scan(span keys.Span, maxPairs, maxBytes int) (pairs []Pair, next []byte, err error) {
	next, err = l.ScanPage(span, maxPairs, maxBytes, func(key, value []byte) {
		pairs = append(pairs, Pair{bytes.Clone(key), bytes.Clone(value)})
	})
	return pairs, next, err
}

// scanAll reads a lease in small pages.
func scanAll(lease *Lease) (contents, error) {
	data := contents{}
	for span := lease.Span(); span.Start != nil; {
		pairs, next, err := lease.Scan(span, 37, 1<<20)
		if err != nil {
			return nil, err
		}
		for _, pair := range pairs {
			data[string(pair.Key)] = string(pair.Value)
		}
		span.Start = next
	}
	return data, nil
}

func expect(t testing.TB, lease *Lease, want contents) {
	t.Helper()
	got, err := scanAll(lease)
	check(t, err)
	if !maps.Equal(got, want) {
		t.Fatalf("lease %x holds %d pairs that differ from the %d expected", lease.Span(), len(got), len(want))
	}
}

func viewContents(t testing.TB, view *View) contents {
	t.Helper()
	data := contents{}
	check(t, view.Each(t.Context(), everything, func(key, value []byte) error {
		data[string(key)] = string(value)
		return nil
	}))
	return data
}

func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// filesIn returns the paths, in order, of the files in one of the engine's folders whose names hold part.
func filesIn(fs vfs.FS, dir, part string) (paths []string) {
	for _, name := range must(fs.List(fs.PathJoin(testDir, dir))) {
		if strings.Contains(name, part) {
			paths = append(paths, fs.PathJoin(testDir, dir, name))
		}
	}
	slices.Sort(paths)
	return paths
}

// tableBytes is the size of all packs and local tables.
func tableBytes(fs vfs.FS) (total int64) {
	for _, path := range append(filesIn(fs, packDir, packSuffix), filesIn(fs, dataDir, ".sst")...) {
		if info, err := fs.Stat(path); err == nil {
			total += info.Size()
		}
	}
	return total
}

func editFile(fs vfs.FS, path string, edit func([]byte) []byte) {
	in := must(fs.Open(path))
	data := must(io.ReadAll(in))
	out := must(fs.Create(path, vfs.WriteCategoryUnspecified))
	must(out.Write(edit(data)))
	must(0, errors.Join(in.Close(), out.Close()))
}

func flipAt(share float64) func([]byte) []byte {
	return func(data []byte) []byte {
		data[int(share*float64(len(data)-1))] ^= 0x41
		return data
	}
}

// powerCut records what a disk would hold had the power failed a number of operations from now.
type powerCut struct {
	disk    *vfs.MemFS
	after   atomic.Int64
	remains atomic.Pointer[vfs.MemFS]
}

func (c *powerCut) count(errorfs.Op) error {
	if c.after.Add(-1) == 0 {
		c.remains.Store(memdisk.Clone(c.disk, vfs.CrashCloneCfg{}))
	}
	return nil
}

// flush moves all writes so far into tables.
func (e *Engine) flush() error {
	e.buffer.drain()
	return e.data.Flush()
}
