package diff

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/backup/backuptest"
	"github.com/longshore-db/longshore/internal/storage/increment"
)

// memory is a store that counts the bytes that it serves.
type memory struct {
	objects map[string][]byte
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

// model is a table as a source.
type model struct {
	pairs   map[string]string
	sorted  []string
	local   []increment.LocalFile
	visited int
}

func modelOf(pairs map[string]string) *model {
	return &model{pairs: pairs, sorted: slices.Sorted(maps.Keys(pairs))}
}

func (m *model) Each(start, end []byte, visit func(key, value []byte) error) error {
	i, _ := slices.BinarySearch(m.sorted, string(start))
	for ; i < len(m.sorted) && before([]byte(m.sorted[i]), end); i++ {
		m.visited++
		if err := visit([]byte(m.sorted[i]), []byte(m.pairs[m.sorted[i]])); err != nil {
			return err
		}
	}
	return nil
}

func (m *model) Files(start, end []byte) []increment.LocalFile {
	return slices.DeleteFunc(slices.Clone(m.local), func(f increment.LocalFile) bool { return !(&Part{Start: start, End: end}).holds(&f.File) })
}

// naive is the comparison that the real one must agree with.
func naive(from, to map[string]string, start, end []byte) (changes []backup.Change, r Result) {
	all := maps.Collect(maps.All(from))
	maps.Copy(all, to)
	for _, text := range slices.Sorted(maps.Keys(all)) {
		key := []byte(text)
		if bytes.Compare(key, start) < 0 || !before(key, end) {
			continue
		}
		old, had := from[text]
		value, has := to[text]
		c := backup.Change{Record: backup.Record{Key: key, Value: append([]byte{}, value...), Deleted: !has}}
		if had {
			c.Old.AddPair(key, []byte(old))
		}
		if r.From.Add(c.Old); has {
			r.To.AddPair(key, c.Value)
		}
		switch {
		case had == has && old == value:
			continue
		case !has:
			r.Deleted++
		case had:
			r.Changed++
		default:
			r.Added++
		}
		changes, r.WriteBytes = append(changes, c), r.WriteBytes+int64(len(key)+len(value))
	}
	return changes, r
}

// A point is a table's entries, and the pairs that they stand for.
type point struct {
	Part
	pairs map[string]string
}

type world struct {
	*testing.T
	*rand.Rand
	store    memory
	key      backup.ObjectKey
	fileSize int64
	keys     int
	live     map[string]string
	last     point
	folded   map[string]string // the pairs of the last point, without its slices
}

func newWorld(t *testing.T, seed uint64, keys int, fileSize int64) *world {
	w := &world{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), key: backup.NewKey().ObjectKey(), fileSize: fileSize, keys: keys, live: map[string]string{}}
	w.store.objects = map[string][]byte{}
	for i := range keys {
		w.put(2 * i)
	}
	return w
}

func keyAt(n int) string { return fmt.Sprintf("user%07d", n+1000) }

func (w *world) put(n int) {
	value := make([]byte, 200)
	for i := range value {
		value[i] = byte('a' + w.IntN(26))
	}
	w.live[keyAt(n)] = string(value)
}

func (w *world) someKey() int { return w.IntN(2*w.keys+200) - 100 }

// scribble makes a few writes, or empties or fills a range.
func (w *world) scribble() {
	switch from := w.someKey(); w.IntN(8) {
	case 0:
		for n := range w.IntN(w.keys / 2) {
			delete(w.live, keyAt(from+n))
		}
	case 1:
		for n := range w.IntN(w.keys / 4) {
			w.put(from + n)
		}
	case 2:
		w.live[keyAt(from)] = ""
	default:
		for range w.IntN(6) {
			w.put(w.someKey())
			delete(w.live, keyAt(w.someKey()))
		}
	}
}

func (w *world) must(err error) {
	if w.Helper(); err != nil {
		w.Fatal(err)
	}
}

func (w *world) reader() backup.DataReader { return backup.DataReader{Source: &w.store, Key: w.key} }

func (w *world) writer() *increment.Writer {
	return &increment.Writer{
		ID: backup.NewID(), FileSize: w.fileSize, Point: true, Reader: w.reader(), Pace: func(int) error { return nil },
		Store: func(name string, data, _ []byte) error {
			w.key.Apply(name, 0, data)
			w.store.objects[name] = data
			return nil
		},
	}
}

// addFiles adds a point without slices, by a comparison or by a fold.
func (w *world) addFiles(fold bool) point {
	tables := []increment.Table{{Source: modelOf(w.live), Earlier: w.last.Files}}
	if fold && w.folded != nil {
		tables[0].Changes, _ = naive(w.folded, w.live, nil, nil)
	}
	w.must(w.writer().Write(w.Context(), tables))
	w.last, w.folded = point{Part{Files: tables[0].Files}, maps.Clone(w.live)}, maps.Clone(w.live)
	return w.last
}

// addSlices adds a point that has the last one's files, as two shards would.
func (w *world) addSlices() point {
	writer, edge := w.writer(), []byte(keyAt(w.keys))
	next := point{Part{Files: w.last.Files, Slices: slices.Clone(w.last.Slices)}, maps.Clone(w.live)}
	for _, bounds := range [][2][]byte{{nil, edge}, {edge, nil}} {
		if changes, _ := naive(w.last.pairs, w.live, bounds[0], bounds[1]); len(changes) > 0 {
			s, err := writer.AddSlice(bounds[0], bounds[1], changes)
			w.must(err)
			next.Slices = append(next.Slices, s)
		}
	}
	slices.SortStableFunc(next.Slices, func(a, b backup.Slice) int { return bytes.Compare(a.Start, b.Start) })
	w.must(writer.EndSegment())
	w.last = next
	return next
}

// check runs a comparison that is to turn from into a point's pairs, and returns how many bytes it has downloaded.
func (w *world) check(c *Comparer, work *Comparison, from map[string]string, to point, start, end []byte) int64 {
	w.Helper()
	var got []backup.Change
	var sofar backup.Totals
	work.Want = PartOf(start, end, new(to.Within(start, end)).Entries())
	work.Emit = func(c *backup.Change) error {
		got = append(got, backup.Change{Record: backup.Record{Key: bytes.Clone(c.Key), Value: append([]byte{}, c.Value...), Deleted: c.Deleted}, Old: c.Old})
		sofar = work.Result.To
		return nil
	}
	w.store.read.Store(0)
	w.must(c.Compare(w.Context(), work))
	want, result := naive(from, to.pairs, start, end)
	if result.SkippedBytes = work.Result.SkippedBytes; !reflect.DeepEqual(got, want) || work.Result != result {
		w.Fatalf("from %q to %q there are %d writes and %+v, not %d and %+v", start, end, len(got), work.Result, len(want), result)
	}
	if len(got) > 0 {
		if _, r := naive(from, to.pairs, start, After(got[len(got)-1].Key)); r.To != sofar {
			w.Fatalf("at the last write the result had %v, not %v", sofar, r.To)
		}
	}
	return w.store.read.Load()
}

func (w *world) comparer() *Comparer { return &Comparer{Mirrors: []backup.DataReader{w.reader()}} }

func TestComparisonsAgreeWithANaiveOne(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed, 500, 16<<10)
			points, c := []point{{pairs: map[string]string{}}, w.addFiles(false)}, w.comparer()
			for range 40 {
				if w.scribble(); w.IntN(3) == 0 {
					points = append(points, w.addFiles(w.IntN(2) == 0))
				} else if w.IntN(3) > 0 {
					points = append(points, w.addSlices())
				}
				var bounds [2][]byte
				if from := w.someKey(); w.IntN(2) == 0 {
					bounds = [2][]byte{[]byte(keyAt(from)), []byte(keyAt(from + 1 + w.IntN(w.keys)))}
					if i := w.IntN(4); i < 2 {
						bounds[i] = nil
					}
				}
				start, end := bounds[0], bounds[1]
				want, was := points[max(0, len(points)-1-w.IntN(6))], points[max(0, len(points)-1-w.IntN(6))]
				w.check(c, &Comparison{Source: modelOf(w.live)}, w.live, want, start, end)
				w.check(c, &Comparison{Was: new(was.Within(start, end))}, was.pairs, want, start, end)
				noted := &Comparison{Source: modelOf(w.live), Was: new(was.Within(start, end))}
				written, _ := naive(was.pairs, w.live, start, end)
				for _, change := range written {
					noted.Written = append(noted.Written, change.Key)
				}
				w.check(c, noted, w.live, want, start, end)
			}
		})
	}
}

func TestTheCostFollowsTheDifference(t *testing.T) {
	w := newWorld(t, 1, 10_000, 80<<10)
	first := w.addFiles(false)
	var stored int64
	for _, f := range first.Files {
		stored += f.Size
	}
	// The limits are in percent of the table.
	expect := func(name string, work *Comparison, want point, downloaded, read int64) {
		t.Helper()
		source := modelOf(w.live)
		if work.Source != nil {
			source = work.Source.(*model)
		}
		work.Source = source
		if got := w.check(w.comparer(), work, w.live, want, nil, nil); got*100 > stored*downloaded || int64(source.visited)*100 > 10_000*read {
			t.Errorf("%s: %d of %d bytes were downloaded, and %d pairs read", name, got, stored, source.visited)
		}
	}
	expect("equal digests", &Comparison{}, first, 0, 101)
	restored := modelOf(w.live)
	for _, f := range first.Files {
		restored.local = append(restored.local, increment.LocalFile{File: f})
	}
	expect("the same files", &Comparison{Source: restored}, first, 0, 6)

	for n := range 100 {
		w.put(7000 + 2*n)
	}
	damaged := w.addSlices()
	expect("clustered damage", &Comparison{}, first, 20, 115)
	expect("the same, beside a point", &Comparison{Was: &damaged.Part}, first, 15, 20)

	for range 200 {
		w.put(w.someKey())
	}
	sliced := w.addSlices()
	later := w.addFiles(true)
	expect("a fold", &Comparison{Was: &later.Part}, sliced, 12, 5)
	expect("uniform damage", &Comparison{}, first, 101, 110)
	w.live = maps.Clone(first.pairs)
	expect("catching up", &Comparison{}, later, 15, 110)
}

func TestEqualTotalsDoNotHideAChange(t *testing.T) {
	w := newWorld(t, 1, 300, 16<<10)
	a := w.addFiles(false)
	w.put(10)
	w.last = point{}
	b := w.addFiles(false)
	forged := slices.Clone(b.Files)
	forged[0].Totals = a.Files[0].Totals
	w.check(w.comparer(), &Comparison{Source: modelOf(w.live), Was: &Part{Files: forged}}, w.live, a, nil, nil)
}

func TestDamageIsFoundOrReadFromAMirror(t *testing.T) {
	w := newWorld(t, 1, 500, 16<<10)
	w.addFiles(false)
	w.put(10)
	w.addFiles(true)
	w.put(600)
	want := w.addSlices()
	w.live = map[string]string{}
	for name, e := range map[string]backup.Extent{
		"file": want.Files[1].Extent(), "list": want.Files[0].Changes.Lists[0], "slice": want.Slices[0].Extent, "hashes": *want.Files[0].Hashes,
	} {
		bad := &memory{objects: maps.Clone(w.store.objects)}
		bad.objects[e.Name] = bytes.Clone(bad.objects[e.Name])
		bad.objects[e.Name][e.Offset+e.Size/2]++
		c := &Comparer{Mirrors: []backup.DataReader{{Source: bad, Key: w.key}}}
		err := c.Compare(t.Context(), &Comparison{Source: modelOf(w.live), Want: want.Part, Emit: func(*backup.Change) error { return nil }})
		if needed := name != "hashes"; errors.Is(err, backup.ErrDamaged) != needed || !needed && err != nil {
			t.Errorf("with a bad %s, the comparison gives %v", name, err)
		}
		c.Mirrors = append(c.Mirrors, w.reader())
		w.check(c, &Comparison{Source: modelOf(w.live)}, w.live, want, nil, nil)
	}
	want.Files[0].Checksum++
	err := w.comparer().Compare(t.Context(), &Comparison{Source: modelOf(w.live), Want: want.Part, Emit: func(*backup.Change) error { return nil }})
	if !errors.Is(err, backup.ErrDamaged) {
		t.Errorf("with wrong totals, the comparison gives %v", err)
	}
}

func TestAWalkCoversItsRangesWithBoundedParts(t *testing.T) {
	w, store := newWorld(t, 1, 600, 0), &backuptest.Memory{}
	old := map[string]map[string]string{"a": maps.Clone(w.live), "b": {"k": "v"}, "gone": {"k": "v"}, "z": maps.Clone(w.live)}
	for range 10 {
		w.scribble()
	}
	now := map[string]map[string]string{"a": w.live, "b": {}, "new": {"k": "v"}, "z": w.live}
	other := &backuptest.Memory{}
	want, was := backuptest.Write(t, store, now, 3), backuptest.Write(t, other, old, 2)
	maps.Copy(w.store.objects, store.Objects())
	maps.Copy(w.store.objects, other.Objects())
	entry := func(b *backup.Backup, name string) (table backup.Table) {
		if tables, _ := b.Tables(t.Context(), backup.Selection{Include: []string{name}}); len(tables) > 0 {
			table = tables[0]
		}
		return table
	}
	names := []string{"a", "b", "gone", "new", "z", "z"}
	ranges := make([]Range, len(names))
	for i, name := range names {
		ranges[i] = Range{Want: entry(want, name), Was: entry(was, name)}
	}
	ranges[4].Start, ranges[4].End, ranges[5].Start = []byte(keyAt(100)), []byte(keyAt(701)), []byte(keyAt(702))
	w.key = nil
	results := make([]Result, len(ranges))
	for pair, err := range Walk(t.Context(), want, was, ranges) {
		if w.must(err); len(pair.Want.Files) > partFiles || len(pair.Was.Files) > partFiles {
			t.Errorf("a pair has %d and %d files", len(pair.Want.Files), len(pair.Was.Files))
		}
		work, name := &Comparison{Was: &pair.Was}, names[pair.Range]
		w.check(w.comparer(), work, old[name], point{pair.Want, now[name]}, pair.Want.Start, pair.Want.End)
		results[pair.Range].Add(work.Result)
	}
	for i, r := range ranges {
		_, want := naive(old[names[i]], now[names[i]], r.Start, r.End)
		if want.SkippedBytes = results[i].SkippedBytes; results[i] != want {
			t.Errorf("range %d adds up to %+v, not %+v", i, results[i], want)
		}
	}
}
