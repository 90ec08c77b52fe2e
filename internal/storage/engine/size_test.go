package engine

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/slowtest"
)

// readCounter counts the bytes that are read from files.
type readCounter struct {
	vfs.FS
	bytes *atomic.Int64
}

func countReads(fs vfs.FS) readCounter { return readCounter{fs, new(atomic.Int64)} }

func (c readCounter) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return countedFile{file, c.bytes}, nil
}

// during returns the bytes that were read while f ran.
func (c readCounter) during(f func()) int64 {
	before := c.bytes.Load()
	f()
	return c.bytes.Load() - before
}

type countedFile struct {
	vfs.File
	bytes *atomic.Int64
}

func (f countedFile) ReadAt(p []byte, offset int64) (int, error) {
	f.bytes.Add(int64(len(p)))
	return f.File.ReadAt(p, offset)
}

// textTable makes table 1, with values that Zstandard compresses to about half, and snappy hardly at all.
func textTable(pairs, valueSize int) contents {
	random, data := rand.NewChaCha8([32]byte{}), contents{}
	raw := make([]byte, valueSize/2-10)
	for i := range pairs {
		_, _ = random.Read(raw)
		data[string(keys.Encode(1, userKey(i)))] = fmt.Sprintf("%x%020d", raw, 0)
	}
	return data
}

// attachWhole attaches data in files of so many pairs, and returns their size.
func attachWhole(t *testing.T, e *Engine, data contents, perFile int) (*Lease, int64) {
	pack, files := newPack(e, data, perFile)
	lease := must(e.Claim(keys.TableSpan(1)))
	check(t, lease.Attach(pack, files))
	check(t, pack.Close())
	return lease, pack.size
}

func near(got, want int64, percent int64) bool { return 100*max(got-want, want-got) <= percent*want }

func TestSizeNeedsNoScanAndDoesNotJump(t *testing.T) {
	t.Parallel()
	const pairs, pairSize = 24_000, 1007
	disk := countReads(vfs.NewMem())
	e := openSwept(t, disk)
	lease, stored := attachWhole(t, e, textTable(pairs, 1000), pairs/3)
	if size := must(lease.Size(t.Context())); size != (Size{stored, pairs * pairSize}) {
		t.Errorf("files of %d bytes, with %d of pairs, have the size %+v", stored, pairs*pairSize, size)
	}

	check(t, lease.Put(keys.Encode(1, []byte("new")), make([]byte, 97)))
	read := disk.during(func() {
		if size := must(lease.Size(t.Context())); size != (Size{stored + 100, pairs*pairSize + 100}) {
			t.Errorf("100 more bytes took the size from %d to %+v", stored, size)
		}
	})
	if read > stored/50 {
		t.Errorf("sizing %d bytes read %d", stored, read)
	}

	// The split is inside a file. Releasing the left part then has Pebble cut that file.
	right := must(lease.Split(keys.Encode(1, userKey(pairs/4))))
	for _, step := range []func() error{func() error { return nil }, lease.Release, func() error { return e.Compact(t.Context()) }} {
		check(t, step())
		if size := must(right.Size(t.Context())); !near(size.Stored, stored*3/4, 3) || !near(size.Logical, pairs*pairSize*3/4, 1) {
			t.Errorf("three quarters of %d bytes have the size %+v", stored, size)
		}
	}
}

func TestSizeNeedsNoScanAfterScatteredWrites(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const pairs = 5000
	disk := countReads(vfs.NewMem())
	lease, stored := attachWhole(t, openSwept(t, disk), randomTables(1, 1, 1, pairs, 8000), pairs/4)
	for i := 0; i < pairs; i += 100 {
		check(t, lease.Put(keys.Encode(1, userKey(i)), []byte("new")))
	}
	if read := disk.during(func() { must(lease.Size(t.Context())) }); read > stored/50 {
		t.Errorf("sizing %d bytes read %d", stored, read)
	}
}

func TestSizeNoticesThatLittleIsLeft(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const pairs = 12_000
	data := textTable(pairs, 1000)
	for name, shrink := range map[string]func(*Lease, []byte) error{
		"deleted":     (*Lease).Delete,
		"overwritten": func(l *Lease, key []byte) error { return l.Put(key, nil) },
	} {
		e := openSwept(t, vfs.NewMem())
		lease, _ := attachWhole(t, e, data, pairs)
		want := int64(1007)
		for i := 1; i < pairs; i++ {
			check(t, shrink(lease, keys.Encode(1, userKey(i))))
			if name == "overwritten" {
				want += 7
			}
		}
		for flushes := range 3 {
			if size := must(lease.Size(t.Context())); size.Logical != want {
				t.Errorf("with all but one pair %s, and %d flushes, the size is %+v", name, flushes, size)
			}
			check(t, e.flush())
		}
	}
}

func TestSizeNoticesThatTheFewLargeValuesAreGone(t *testing.T) {
	t.Parallel()
	data, large := randomTables(1, 1, 1, 200, 1), randomTables(1, 1, 1, 6, 1<<20)
	maps.Copy(data, large)
	e := openSwept(t, vfs.NewMem())
	lease, _ := attachWhole(t, e, data, 200)
	for key := range large {
		check(t, lease.Delete([]byte(key)))
	}
	for flushes := range 3 {
		if size := must(lease.Size(t.Context())); size.Logical != 194*8 {
			t.Errorf("after %d flushes the size is %+v", flushes, size)
		}
		check(t, e.flush())
	}
}

func TestRewritingRestoredDataDoesNotMakeItLarger(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	e := openSwept(t, disk)
	data := textTable(3000, 1000)
	lease, stored := attachWhole(t, e, data, 3000)
	if stored > 3000*600 {
		t.Errorf("a backup of 3 MB of hexadecimal digits takes %d bytes", stored)
	}
	var snapshot bytes.Buffer
	check(t, must(lease.View()).Stream(t.Context(), &snapshot))

	key := keys.Encode(1, userKey(1500))
	check(t, lease.Put(key, []byte(data[string(key)])))
	check(t, e.Compact(t.Context()))
	var compacted int64
	for _, table := range must(e.tablesIn(everything)) {
		if compacted += int64(table.Size); table.Virtual {
			t.Fatal("the compaction left the attached file")
		}
	}
	if !near(compacted, stored, 2) || !near(int64(snapshot.Len()), stored, 2) {
		t.Errorf("%d bytes became %d in a compaction and %d in a snapshot", stored, compacted, snapshot.Len())
	}
	expect(t, lease, data)
}

func TestAColdGetReadsLittle(t *testing.T) {
	t.Parallel()
	for _, pairs := range []int{400, 24_000} { // a file under Pebble's 512 KiB, and one with two levels of index
		disk := countReads(vfs.NewMem())
		data := textTable(pairs, 1000)
		e := openSwept(t, disk)
		attachWhole(t, e, data, pairs)
		for _, i := range []int{0, pairs / 2, pairs - 1} {
			check(t, e.Close())
			e = open(t, testConfig(disk))
			lease, key := must(e.Claim(keys.TableSpan(1))), keys.Encode(1, userKey(i))
			read := disk.during(func() {
				if value, _, err := lease.Get(key); err != nil || string(value) != data[string(key)] {
					t.Fatalf("get %d of %d: %.20q, %v", i, pairs, value, err)
				}
			})
			if read > 128<<10 {
				t.Errorf("get %d of %d read %d bytes", i, pairs, read)
			}
			if _, found, err := lease.Get(keys.Encode(1, []byte(strings.Repeat(string(userKey(i)), 2)))); found || err != nil {
				t.Errorf("a missing key: %v, %v", found, err)
			}
		}
	}
}

func TestASnapshotOfSnappyDataKeepsItsSize(t *testing.T) {
	t.Parallel()
	e := openSwept(t, vfs.NewMem())
	lease := must(e.Claim(keys.TableSpan(1)))
	check(t, lease.AttachCopy(newPack(e, textTable(3000, 1000), 25))) // files this small have Snappy
	stored := must(lease.Size(t.Context())).Stored
	eventually(t, "Pebble has read the table's properties", func() bool { return must(e.tablesIn(everything))[0].TableStats.NumEntries > 0 })
	var snapshot bytes.Buffer
	if check(t, must(lease.View()).Stream(t.Context(), &snapshot)); !near(int64(snapshot.Len()), stored, 2) || stored < 2_500_000 {
		t.Errorf("%d bytes became %d in a snapshot", stored, snapshot.Len())
	}
}
