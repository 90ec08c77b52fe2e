package increment

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/longshore-db/longshore/backup"
)

// memory is a store that counts its traffic.
type memory struct {
	objects map[string][]byte
	key     backup.ObjectKey
	written int
	read    atomic.Int64
}

func (m *memory) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	return m.GetRange(ctx, name, 0, int64(len(m.objects[name])))
}

func (m *memory) GetRange(_ context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	if m.objects[name] == nil {
		return nil, fs.ErrNotExist
	}
	m.read.Add(length)
	return io.NopCloser(io.NewSectionReader(bytes.NewReader(m.objects[name]), offset, length)), nil
}

func (m *memory) reader() backup.DataReader { return backup.DataReader{Source: m, Key: m.key} }

// pairs is a model of a table.
type pairs struct {
	values  map[string]string
	sorted  []string
	local   []LocalFile
	visited int
}

func (p *pairs) Each(start, end []byte, visit func(key, value []byte) error) error {
	i, _ := slices.BinarySearch(p.sorted, string(start))
	for ; i < len(p.sorted) && (end == nil || p.sorted[i] < string(end)); i++ {
		p.visited++
		if err := visit([]byte(p.sorted[i]), []byte(p.values[p.sorted[i]])); err != nil {
			return err
		}
	}
	return nil
}

func (p *pairs) Files(start, end []byte) []LocalFile {
	return slices.DeleteFunc(slices.Clone(p.local), func(f LocalFile) bool {
		return bytes.Compare(f.FirstKey, start) < 0 || end != nil && bytes.Compare(f.LastKey, end) >= 0
	})
}

type world struct {
	*testing.T
	*rand.Rand
	pairs
	store     memory
	fileSize  int64
	files     []backup.File     // of the last point
	upgrading bool              // points lose their digests, as if the fourth release had made them
	last      map[string]string // the pairs of the last point
	// stored, if set, has the pairs of the last point, and the next is a fold of the changes since.
	stored map[string]string
}

func newWorld(t *testing.T, seed uint64, keys int, fileSize int64) *world {
	w := &world{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), fileSize: fileSize}
	w.values, w.store.objects, w.store.key = map[string]string{}, map[string][]byte{}, backup.NewKey().ObjectKey()
	for i := range keys {
		w.put(10 * i)
	}
	return w
}

func keyAt(n int) string { return fmt.Sprintf("user%09d", n+1_000_000) }

func (w *world) put(n int) {
	value := make([]byte, 200)
	for i := range value {
		value[i] = byte('a' + w.IntN(26))
	}
	w.values[keyAt(n)] = string(value)
}

// point stores the table, and checks that it reads back as the model.
func (w *world) point() {
	w.Helper()
	w.sorted, w.store.written = slices.Sorted(maps.Keys(w.values)), 0
	w.store.read.Store(0)
	writer := &Writer{
		ID: backup.NewID(), FileSize: w.fileSize, Point: true, Reader: w.store.reader(), Pace: func(int) error { return nil },
		Store: func(name string, data, _ []byte) error {
			w.store.key.Apply(name, 0, data)
			w.store.objects[name], w.store.written = data, w.store.written+len(data)
			return nil
		},
	}
	tables := []Table{{Source: &w.pairs, Earlier: w.files, Changes: w.changes()}}
	tables[0].Fold = len(tables[0].Changes) > 0
	if err := writer.Write(w.Context(), tables); err != nil {
		w.Fatal(err)
	}
	defer w.store.read.Store(w.store.read.Load())
	files, totals, got := tables[0].Files, tables[0].Totals, map[string]string{}
	var sum backup.Totals
	for i, f := range files {
		if err := w.store.reader().ReadFile(w.Context(), f, func(key, value []byte) { got[string(key)] = string(value) }); err != nil {
			w.Fatal(err)
		}
		if i > 0 && bytes.Compare(files[i-1].LastKey, f.FirstKey) >= 0 || len(f.ChangeLists()) > MaxLists || f.StoredBytes() > f.Size*5/4 {
			w.Fatalf("file %d overlaps the one before, or has too many changes: %+v", i, f)
		}
		if sum.Add(f.Totals); w.upgrading {
			files[i].PairsSHA256 = [32]byte{}
		}
	}
	if w.files, w.last = files, got; !maps.Equal(got, w.values) || sum != totals {
		w.Fatalf("the point has %d pairs with totals %v, which differ from the table's %d with %v", len(got), sum, len(w.values), totals)
	}
}

// changes returns how the pairs differ from the stored ones, if those are known.
func (w *world) changes() (changes []backup.Change) {
	if w.stored == nil {
		return nil
	}
	for _, key := range slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Clone(w.sorted), maps.Keys(w.stored))))) {
		old, had := w.stored[key]
		value, has := w.values[key]
		if c := (backup.Change{Record: backup.Record{Key: []byte(key), Value: []byte(value), Deleted: !has}}); had != has || old != value {
			if had {
				c.Old.AddPair(c.Key, []byte(old))
			}
			changes = append(changes, c)
		}
	}
	return changes
}

func (w *world) foldAfter(change func()) {
	w.stored = maps.Clone(w.values)
	change()
	w.point()
	w.stored = nil
}

func TestAFoldReadsNoPairsAndAComparisonThenStoresNothing(t *testing.T) {
	w := newWorld(t, 1, 4000, 32<<10)
	w.point()
	for round := range MaxLists {
		w.visited = 0
		if w.foldAfter(func() { w.put(10 * round); w.put(20_000 + round*10) }); w.visited > 0 || w.store.read.Load() > 0 {
			t.Fatalf("fold %d has read %d pairs, and %d bytes from the store", round, w.visited, w.store.read.Load())
		}
	}
	if w.point(); w.store.written > 0 || !w.files[0].HasDigest() {
		t.Errorf("the comparison has stored %d bytes, or left an entry without its digest", w.store.written)
	}
}

func TestEveryPointReadsBackAsTheTable(t *testing.T) {
	for name, rounds := range map[string]int{"with digests": 0, "across an upgrade": 5} {
		t.Run(name, func(t *testing.T) { checkEveryPointReadsBack(t, rounds) })
	}
}

func checkEveryPointReadsBack(t *testing.T, upgradingRounds int) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w, top, mostLists := newWorld(t, seed, 1000, 32<<10), 10_000, 0
			busy := rand.NewZipf(w.Rand, 1.1, 1, 9999)
			for round := range 60 {
				w.upgrading = round < upgradingRounds
				if w.stored = nil; seed%2 == 1 && w.IntN(5) > 0 {
					w.stored = maps.Clone(w.values)
				}
				switch from := w.IntN(top); w.IntN(12) {
				case 0:
					for n := range w.IntN(3000) {
						delete(w.values, keyAt(from+n))
					}
				case 1:
					for range w.IntN(60) {
						top++
						w.put(top)
						w.put(-top)
					}
				case 2: // a split cuts a file, so no part of the table is given its entry
					w.files, w.stored = slices.Delete(w.files, 0, min(1, len(w.files))), nil
				case 3:
					w.values[keyAt(from)], w.values[keyAt(from)+"\x00"] = "", ""
				}
				for range w.IntN(12) {
					if n := int(busy.Uint64()) * 7919 % 10_000; w.IntN(4) == 0 {
						delete(w.values, keyAt(n))
					} else {
						w.put(n)
					}
				}
				w.point()
				for _, f := range w.files {
					mostLists = max(mostLists, len(f.ChangeLists()))
				}
			}
			if mostLists != MaxLists {
				t.Errorf("no file had more than %d lists, so none were merged", mostLists)
			}
		})
	}
}

func TestAPointCostsLittleMoreThanItsChanges(t *testing.T) {
	const keys = 30_000
	w := newWorld(t, 1, keys, 512<<10)
	w.point()
	var base int64
	for _, f := range w.files {
		base += f.Size
	}
	if w.point(); w.store.written != 0 || w.store.read.Load() != 0 {
		t.Errorf("with no change, a point wrote %d bytes and read %d", w.store.written, w.store.read.Load())
	}
	for range keys / 100 {
		w.put(10 * w.IntN(keys))
	}
	if w.point(); int64(w.store.written) > base/100*12/10 || w.store.read.Load() > base/10 {
		t.Errorf("with 1%% of %d bytes changed, a point wrote %d and read %d", base, w.store.written, w.store.read.Load())
	}
	for n := range keys / 10 {
		w.put(10 * (keys + n))
	}
	if w.point(); int64(w.store.written) > base/10*12/10 || w.store.read.Load() != 0 {
		t.Errorf("with a tenth appended to %d bytes, a point wrote %d and read %d", base, w.store.written, w.store.read.Load())
	}
}

func TestAFileWhoseListsAreLostIsWrittenAnew(t *testing.T) {
	w := newWorld(t, 1, 500, 1<<20)
	w.point()
	w.put(10)
	w.point()
	delete(w.store.objects, w.files[0].Changes.Lists[0].Name)
	w.put(20)
	w.point()
}

func TestAnUntouchedFileIsStoredAsItIs(t *testing.T) {
	w := newWorld(t, 1, 1500, 32<<10)
	w.point()
	original := w.files
	for i, f := range original[1:4] {
		data, err := w.store.reader().ReadExtent(t.Context(), f.Extent())
		switch i {
		case 1:
			data[100]++
		case 2: // the engine hides its first pair
			delete(w.values, string(f.FirstKey))
			f.FirstKey = after(f.FirstKey)
		}
		w.local = append(w.local, LocalFile{
			File: backup.File{Size: f.Size, FirstKey: f.FirstKey, LastKey: f.LastKey},
			Read: func(to []byte) error { copy(to, data); return err },
		})
	}
	w.files, w.fileSize = nil, 1<<20
	if w.point(); len(w.files) < 3 || w.files[1].SHA256 != original[1].SHA256 || w.files[1].Hashes == nil {
		t.Errorf("the sound file was not kept whole with its hashes: %+v", w.files)
	}
}

func TestAFileWithKnownTotalsIsNeitherScannedNorHashed(t *testing.T) {
	w := newWorld(t, 1, 1500, 32<<10)
	w.point()
	original, damaged := w.files, 2
	for i, f := range original {
		w.local = append(w.local, LocalFile{
			File: backup.File{Size: f.Size, SHA256: f.SHA256, FirstKey: f.FirstKey, LastKey: f.LastKey, Totals: f.Totals},
			Read: func(to []byte) error {
				if i == damaged {
					return backup.ErrDamaged
				}
				data, err := w.store.reader().ReadExtent(t.Context(), f.Extent())
				copy(to, data)
				return err
			},
			Each: func(_ []byte, visit func(key, value []byte)) error {
				return w.store.reader().ReadFile(t.Context(), f, visit)
			},
		})
	}
	w.files, w.visited = nil, 0
	if w.point(); w.visited != int(original[damaged].Keys) || w.files[0].PairsSHA256 != original[0].PairsSHA256 {
		t.Errorf("a full point read %d pairs, or has the wrong hashes", w.visited)
	}
	w.values[string(original[0].LastKey)+"+"], w.visited = "between two files", 0
	if w.point(); w.visited > 2*int(original[0].Keys) {
		t.Errorf("the next point read %d pairs", w.visited)
	}
	if w.files[0].Hashes == nil || w.store.written > 100 { // any wrong hash would have had its pair stored again
		t.Errorf("the next point stored %d bytes for one small pair", w.store.written)
	}
}

// A restore accepts bounds that are too wide, since they hide no pair.
func TestAFileWithKnownTotalsDoesNotPassOnWrongBounds(t *testing.T) {
	w := newWorld(t, 1, 1500, 4<<10)
	w.point()
	for _, f := range w.files {
		w.local = append(w.local, LocalFile{
			File: backup.File{Size: f.Size, SHA256: f.SHA256, FirstKey: f.FirstKey, LastKey: f.LastKey, Totals: f.Totals},
			Read: func(to []byte) error {
				data, err := w.store.reader().ReadExtent(t.Context(), f.Extent())
				copy(to, data)
				return err
			},
			Each: func(_ []byte, visit func(key, value []byte)) error {
				return w.store.reader().ReadFile(t.Context(), f, visit)
			},
		})
	}
	w.local[0].FirstKey, w.local[2].LastKey = w.local[0].FirstKey[:1], after(w.local[2].LastKey)
	w.files = nil
	w.point()
}

// colliding returns values that give one key the same checksum for every n. XXH3 multiplies
// the last eight bytes by the eight before them, which here cancel its constant.
func colliding(n int) string { return fmt.Sprintf("\xde\xd4\x6d\xe9\x83\x90\x97\xdb%08d", n) }

func TestAChangeThatKeepsTheChecksumIsStored(t *testing.T) {
	key := keyAt(500)
	if backup.PairHash([]byte(key), []byte(colliding(1))) != backup.PairHash([]byte(key), []byte(colliding(2))) {
		t.Fatal("the values do not collide")
	}
	for name, also := range map[string]func(*world){
		"alone":          func(*world) {},
		"beside another": func(w *world) { w.put(510) },
		"after a fold": func(w *world) {
			value := w.values[key]
			w.values[key] = w.last[key]
			w.foldAfter(func() { w.put(510) })
			w.values[key] = value
		},
		"without a hash list": func(w *world) { w.put(510); w.files[0].Hashes = nil },
		"in a restored file": func(w *world) {
			f := w.files[0]
			w.local = []LocalFile{{File: backup.File{FirstKey: f.FirstKey, LastKey: f.LastKey, Totals: f.Totals}, Read: func([]byte) error { return fs.ErrInvalid }}}
		},
	} {
		for _, upgraded := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", upgraded ", upgraded), func(t *testing.T) {
				w := newWorld(t, 1, 1000, 32<<10)
				w.values[key], w.upgrading = colliding(0), upgraded
				w.point()
				for n := 1; n <= 3; n++ {
					w.values[key], w.upgrading = colliding(n), false
					also(w)
					w.point()
				}
			})
		}
	}
}
