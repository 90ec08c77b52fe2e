package backup_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/backup/backuptest"
)

// slice stores some changes as a segment of their own.
func (e *editing) slice(start, end string, changes ...backup.Change) backup.Slice {
	e.files++
	s, stored := backup.EncodeSlice(changes)
	s.Extent = backup.Extent{Name: backup.BundleName(e.folder, int64(e.files)), Size: int64(len(stored)), SHA256: sha256.Sum256(stored)}
	s.Start, s.End = []byte(start), []byte(end)
	e.key.ObjectKey().Apply(s.Name, 0, stored)
	check(e.TB, e.store.Put(e.Context(), s.Name, bytes.NewReader(stored)))
	return s
}

// change gives a key a value, or with "" deletes it. The key had the value old, or with "" none.
func change(key, old, value string) backup.Change {
	c := backup.Change{Record: backup.Record{Key: []byte(key), Value: []byte(value), Deleted: value == ""}}
	if old != "" {
		c.Old.AddPair(c.Key, []byte(old))
	}
	return c
}

// newSliced returns an editor of a point with one table, "t", whose two files have the keys a and b, and m and n.
func newSliced(t *testing.T, key *backup.Key) *editing {
	e := &editing{TB: t, store: new(backuptest.Memory), key: key, folder: backup.NewID()}
	w := must(backup.CreateWith(t.Context(), e.store, e.folder, backup.Options{Key: key, Point: new(backup.Point)}))
	var files []backup.File
	for i, keys := range []string{"ab", "mn"} {
		var data bytes.Buffer
		file := backup.NewFileWriter(&data)
		check(t, errors.Join(file.Add([]byte(keys[:1]), []byte("0")), file.Add([]byte(keys[1:]), []byte("0"))))
		files = append(files, must(file.Finish(backup.DataName(e.folder, int64(i)))))
		key.ObjectKey().Apply(files[i].Name, 0, data.Bytes())
		check(t, e.store.Put(t.Context(), files[i].Name, bytes.NewReader(data.Bytes())))
	}
	check(t, w.AddTable("t", sumOf(files), files))
	e.load(must(w.Commit(t.Context())))
	e.Listed = true
	return e
}

func damageIn(t *testing.T, b *backup.Backup) (names []string) {
	check(t, b.Check(t.Context(), must(b.Tables(t.Context(), backup.Selection{})), func(_ int, f backup.File, damage error) {
		if damage != nil {
			names = append(names, f.Name)
		}
	}))
	return names
}

func TestSlicesApplyInOrderUntilTheyAreFolded(t *testing.T) {
	for _, key := range []*backup.Key{nil, backup.NewKey()} {
		e := newSliced(t, key)
		want := func(pairs map[string]string, slices int64) *backup.Backup {
			t.Helper()
			b, _ := e.commit()
			table := must(b.Tables(t.Context(), backup.Selection{}))[0]
			if got := backuptest.Contents(t, b)["t"]; !maps.Equal(got, pairs) || table.Slices.Count != slices || damageIn(t, b) != nil {
				t.Fatalf("the point has %v in %d slices, or is damaged; want %v in %d", got, table.Slices.Count, pairs, slices)
			}
			e.load(b)
			return b
		}
		first := e.slice("", "k", change("a", "0", "1"), change("c", "", "1"))
		check(t, errors.Join(e.AddSlice("t", 0, first), e.AddSlice("t", 0, e.slice("k", "", change("m", "0", "")))))
		want(map[string]string{"a": "1", "b": "0", "c": "1", "n": "0"}, 2)
		check(t, e.AddSlice("t", 0, e.slice("", "k", change("a", "1", "0"), change("c", "1", ""))))
		b := want(map[string]string{"a": "0", "b": "0", "n": "0"}, 3)
		if got := must(must(b.Diff(t.Context())).Changes(t.Context(), "t", []byte("b"), nil)); len(got) != 1 || got[0].Old != change("c", "1", "").Old {
			t.Errorf("the changes from b on are %v", got)
		}
		if b.Files(t.Context(), must(b.Tables(t.Context(), backup.Selection{})), func(int, backup.File) error { return nil }) == nil {
			t.Error("a caller that knows no slices was given the files")
		}

		// A fold changes no pair, and lets a prune have the page once no line of it applies.
		changedIn, left, files := e.Tables()[0].ChangedIn, backup.Range{Table: "t", End: []byte("k")}, must(e.Files("t", nil, []byte("k")))
		if must(e.Fold(left, files, sumOf(files))) {
			t.Error("the fold is said to differ")
		}
		b = want(map[string]string{"a": "0", "b": "0", "n": "0"}, 1)
		if changes := must(must(b.Diff(t.Context())).Changes(t.Context(), "t", nil, nil)); len(changes) > 0 || e.Tables()[0].ChangedIn != changedIn {
			t.Errorf("the fold has made the changes %v, or counts as one", changes)
		}
		files = must(e.Files("t", []byte("k"), nil))
		if !must(e.Fold(backup.Range{Table: "t", Start: []byte("k")}, files, sumOf(files))) {
			t.Error("a fold that undoes a deletion is not said to differ")
		}
		b = want(map[string]string{"a": "0", "b": "0", "m": "0", "n": "0"}, 0)
		if _, err := must(b.Diff(t.Context())).Changes(t.Context(), "t", []byte("m"), nil); !errors.Is(err, backup.ErrUnlisted) || e.Tables()[0].ChangedIn == changedIn {
			t.Errorf("that difference gives %v, or does not count as a change", err)
		}
		check(t, b.Extents(t.Context(), map[string]bool{}, func(x backup.Extent) {
			if x.Name == first.Name {
				t.Error("the point still names a segment that is folded")
			}
		}))
	}
}

func TestDamagedSlicesAreFound(t *testing.T) {
	for name, spoil := range map[string]func(e *editing, s *backup.Slice){
		"missing":       func(e *editing, s *backup.Slice) { e.store.Remove(s.Name) },
		"altered":       func(e *editing, s *backup.Slice) { s.SHA256[0]++ },
		"another sum":   func(_ *editing, s *backup.Slice) { s.Delta.Checksum++ },
		"other weight":  func(_ *editing, s *backup.Slice) { s.Weight-- },
		"other range":   func(_ *editing, s *backup.Slice) { s.Start = []byte("b") },
		"other old":     func(e *editing, s *backup.Slice) { *s = e.slice("", "", change("a", "9", "1")) },
		"old in no gap": func(e *editing, s *backup.Slice) { *s = e.slice("c", "d", change("c", "9", "1")) },
	} {
		e := newSliced(t, nil)
		s := e.slice("", "", change("a", "0", "1"))
		spoil(e, &s)
		check(t, e.AddSlice("t", 0, s))
		b, _ := e.commit()
		if err := b.ReadTable(t.Context(), e.Tables()[0], func(_, _ []byte) {}); !errors.Is(err, backup.ErrDamaged) || len(damageIn(t, b)) != 1 {
			t.Errorf("%s: reading gives %v, and a check %v", name, err, damageIn(t, b))
		}
	}
}

func TestAManifestThatLosesOrRepeatsASliceIsInvalid(t *testing.T) {
	e := newSliced(t, nil)
	check(t, e.AddSlice("t", 0, e.slice("", "", change("a", "0", "1"))))
	b, _ := e.commit()
	root := string(b.Root())
	from := strings.Index(root, `"slice_pages": [`) + len(`"slice_pages": [`)
	page := root[from:][:strings.Index(root[from:], "]")]
	for name, text := range map[string]string{
		"lost": strings.Replace(root, page, "", 1), "repeated": strings.Replace(root, page, page+","+page, 1),
		"folded": strings.Replace(root, `"added": true`, `"folded_base64": "AQ=="`, 1), "of version 2": strings.Replace(root, `"version": 4`, `"version": 2`, 1),
	} {
		check(t, e.store.Put(t.Context(), backup.RootName, strings.NewReader(text)))
		b, err := backup.Open(t.Context(), e.store)
		if err == nil {
			err = b.InUse(t.Context(), must(b.Tables(t.Context(), backup.Selection{})), func(backup.Extent) error { return nil })
		}
		if !errors.Is(err, backup.ErrInvalid) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAnEditorLosesNoKeysOfASliceOrFileThatItReplacesInPart(t *testing.T) {
	for name, c := range map[string]struct {
		cut    string
		sliced bool
	}{"a slice": {"k", true}, "a file": {"n", false}} {
		e := newSliced(t, nil)
		if c.sliced {
			check(t, e.AddSlice("t", 0, e.slice("", "", change("x", "", "1"))))
			if e.Fits("t", []byte("k"), nil) || !e.Fits("t", nil, nil) || e.AddSlice("t", 0, e.slice("k", "", change("y", "", "1"))) == nil {
				t.Error("it took slices whose ranges overlap")
			}
		}
		check(t, e.Replace(backup.Range{Table: "t", End: []byte(c.cut)}, nil, backup.Totals{}))
		if _, _, err := e.Commit(t.Context(), e.store, e.folder, backup.Point{ID: "id"}, backup.Missing{}); err == nil {
			t.Errorf("it committed a point without the rest of %s", name)
		}
	}
}

// writeShards adds a slice to each shard of so many slots, and folds those that are due. It returns how many those were.
func (e *editing) writeShards(shards, slots int, random *rand.Rand, fold func(slot int, old backup.File) backup.File) int {
	const table, nodes = "table00000", 150
	due, offsets := e.Due(false), make([]int64, nodes)
	for shard := range shards {
		node, size := int(uint32(shard)*2654435761>>8)%nodes, 1000+random.Int64N(1000)
		s := backup.Slice{Start: slotKey(shard * slots), End: slotKey((shard + 1) * slots), Weight: 2*size + random.Int64N(500)}
		s.Extent = backup.Extent{Name: backup.BundleName(fmt.Sprintf("%s/1/%016x", e.folder, uint64(node)*0x9e3779b97f4a7c15), 0), Offset: offsets[node], Size: size}
		s.SHA256, s.Delta = sha256.Sum256(fmt.Append(nil, random.Uint64())), backup.Totals{Keys: random.Uint64N(3), Bytes: random.Uint64N(600), Checksum: random.Uint64()}
		offsets[node] += size
		check(e.TB, e.AddSlice(table, 0, s))
	}
	for _, r := range due {
		files := must(e.Files(table, r.Start, r.End))
		for i := range files {
			files[i] = fold(i, files[i])
		}
		for _, s := range e.Slices(table, r.Start, r.End) {
			files[0].Add(s.Delta)
		}
		if must(e.Fold(r, files, sumOf(files))) {
			e.Fatal("a fold differs")
		}
	}
	return len(due)
}

func TestFoldsKeepPaceWithSteadyWrites(t *testing.T) {
	const shards = 120
	e, random := newEditing(t, nil, 1, shards), rand.New(rand.NewPCG(1, 2))
	e.Listed = true
	for point := range 200 {
		due := e.writeShards(shards, 1, random, func(_ int, f backup.File) backup.File { return f })
		b, _ := e.commit()
		if count := e.Tables()[0].Slices.Count; due > 3 || count > 32*shards || len(b.Pages()) > 70 {
			t.Fatalf("point %d folds %d shards, and has %d slices and %d pages", point, due, count, len(b.Pages()))
		}
		if point%70 == 69 {
			e.load(b)
		}
	}
}

// BenchmarkASlicedPoint writes to all of 148,000 shards, whose 1.2 million files have six lists each, in the steady state of folds.
func BenchmarkASlicedPoint(b *testing.B) {
	const shards, slots, warmUp = 148_000, 8, 62
	e, random := newEditing(b, nil, 1, shards*slots), rand.New(rand.NewPCG(1, 2))
	e.Listed = true
	extent := func(writer int) backup.Extent {
		name := backup.BundleName(fmt.Sprintf("%016x/1/%016x", uint64(writer/150+1)*0x9e3779b97f4a7c15, uint64(writer+1)*0xc2b2ae3d27d4eb4f), 0)
		return backup.Extent{Name: name, Offset: random.Int64N(1 << 20), Size: 1 + random.Int64N(20), SHA256: sha256.Sum256(fmt.Append(nil, random.Uint64()))}
	}
	var node int
	fold := func(i int, f backup.File) backup.File {
		if i == 0 {
			node = random.IntN(150)
		}
		base := f.Base()
		f.Hashes = new(extent(node))
		f.Changes = &backup.Changes{BaseFirstKey: base.FirstKey, BaseLastKey: base.LastKey, BaseTotals: base.Totals, ListBytes: 1 + random.Int64N(1<<20)}
		for list := range 6 {
			f.Changes.Lists = append(f.Changes.Lists, extent(150*(list+1)+node))
		}
		return f
	}
	var pages, sliced int64
	point := func() {
		e.writeShards(shards, slots, random, fold)
		folder := e.folder
		_, find := e.commit()
		counted := map[string]bool{}
		for _, x := range find {
			if strings.HasPrefix(x.Name, "pages/"+folder) && !counted[x.Name] {
				pages, counted[x.Name] = pages+x.Size, true
				if strings.Contains(x.Name, "/slices-") {
					sliced += x.Size
				}
			}
		}
	}
	for range warmUp {
		point()
	}
	for pages, sliced = 0, 0; b.Loop(); {
		point()
	}
	b.ReportMetric(float64(pages)/float64(b.N)/1e6, "manifest-MB/op")
	b.ReportMetric(float64(sliced)/float64(b.N)/1e6, "slice-pages-MB/op")
	b.ReportMetric(float64(len(e.Last().Root())), "root-bytes")
	began := time.Now()
	e.load(e.Last())
	b.ReportMetric(time.Since(began).Seconds(), "s/reading")
	b.ReportMetric(float64(e.Tables()[0].Slices.Count), "slices")
}
