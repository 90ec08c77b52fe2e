package backup_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/backup/backuptest"
	"github.com/longshore-db/longshore/internal/base/slowtest"
)

// editing changes a manifest and a model of it alike.
type editing struct {
	testing.TB
	*backup.Editor
	store  *backuptest.Memory
	key    *backup.Key
	tables map[string][]backup.File
	folder string
	files  int
}

func slotKey(slot int) []byte { return fmt.Appendf(nil, "%08d", slot) }

// file returns a new file that lies between a slot's key and the next's.
func (e *editing) file(slot int) backup.File {
	e.files++
	name := backup.DataName(e.folder, int64(e.files))
	return backup.File{
		Name: name, Size: 100, SHA256: sha256.Sum256(fmt.Append(nil, e.files)), FirstKey: slotKey(slot), LastKey: append(slotKey(slot), 'z'),
		Totals: backup.Totals{Keys: 2, Bytes: 50, Checksum: uint64(e.files)},
	}
}

func sumOf(files []backup.File) (totals backup.Totals) {
	for _, f := range files {
		totals.Add(f.Totals)
	}
	return totals
}

func newEditing(t testing.TB, key *backup.Key, tables, files int) *editing {
	e := &editing{TB: t, store: new(backuptest.Memory), key: key, tables: map[string][]backup.File{}, folder: backup.NewID()}
	w := must(backup.CreateWith(t.Context(), e.store, e.folder, backup.Options{Key: key, Point: new(backup.Point)}))
	for i := range tables {
		name := fmt.Sprintf("table%05d", i)
		for slot := range files / (i + 1) / (i + 1) {
			e.tables[name] = append(e.tables[name], e.file(slot))
		}
		e.tables[name] = slices.Clip(e.tables[name])
		check(t, w.AddTable(name, sumOf(e.tables[name]), e.tables[name]))
	}
	e.load(must(w.Commit(t.Context())))
	return e
}

func (e *editing) load(b *backup.Backup) {
	spool := must(os.Create(filepath.Join(e.TempDir(), "spool")))
	e.Cleanup(func() { check(e.TB, spool.Close()) })
	e.Editor, e.folder = must(backup.Edit(e.Context(), b, e.key, spool)), backup.NewID()
}

// rewrite gives each slot of a range what choose returns, given its old file or nil.
func (e *editing) rewrite(table string, from, to int, choose func(slot int, old *backup.File) *backup.File) {
	find := func(slot int) (int, bool) {
		return slices.BinarySearchFunc(e.tables[table], slotKey(slot), func(f backup.File, key []byte) int { return bytes.Compare(f.FirstKey, key) })
	}
	i, _ := find(from)
	j, _ := find(to)
	if got := must(e.Files(table, slotKey(from), slotKey(to))); len(got) != j-i || j > i && !reflect.DeepEqual(got, e.tables[table][i:j]) {
		e.Fatalf("slots %d to %d of %s have %d files, which are not the model's %d", from, to, table, len(got), j-i)
	}
	var files []backup.File
	for slot := from; slot < to; slot++ {
		var old *backup.File
		if at, found := find(slot); found {
			old = &e.tables[table][at]
		}
		if f := choose(slot, old); f != nil {
			files = append(files, *f)
		}
	}
	check(e.TB, e.Replace(backup.Range{Table: table, Start: slotKey(from), End: slotKey(to)}, files, sumOf(files)))
	e.tables[table] = slices.Replace(e.tables[table], i, j, files...)
}

// commit writes the next point, and opens it from the store.
func (e *editing) commit() (*backup.Backup, []backup.Extent) {
	b, find, err := e.Commit(e.Context(), e.store, e.folder, backup.Point{ID: e.folder}, backup.Missing{})
	check(e.TB, err)
	check(e.TB, e.store.Put(e.Context(), backup.RootName, bytes.NewReader(b.Root())))
	e.folder = backup.NewID()
	return must(backup.OpenWithKey(e.Context(), e.store, e.key)), find
}

func (e *editing) compare(b *backup.Backup) {
	tables, got, named := must(b.Tables(e.Context(), backup.Selection{})), map[string][]backup.File{}, map[string]bool{}
	check(e.TB, b.Extents(e.Context(), map[string]bool{}, func(x backup.Extent) { named[x.Name] = true }))
	check(e.TB, b.Files(e.Context(), tables, func(i int, f backup.File) error {
		if got[tables[i].Name] = append(got[tables[i].Name], f); !named[f.Name] {
			e.Fatalf("a prune would delete %s", f.Name)
		}
		return nil
	}))
	for _, t := range tables {
		want, found := e.tables[t.Name]
		if !found || len(tables) != len(e.tables) || !slices.EqualFunc(got[t.Name], want, func(a, b backup.File) bool { return a.Name == b.Name }) {
			e.Fatalf("of %d tables, %s has %d files; the model has %d tables, and %d there", len(tables), t.Name, t.Files, len(e.tables), len(want))
		}
	}
}

func TestEditedPointsMatchAModel(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed, key := range []*backup.Key{nil, backup.NewKey()} {
		const slots = 1500
		random, e := rand.New(rand.NewPCG(uint64(seed), 0)), newEditing(t, key, 1500, slots)
		edited := 0
		for round := range 12 {
			names := slices.Sorted(maps.Keys(e.tables))
			for range random.IntN(30) {
				table, from := names[random.IntN(1+random.IntN(2)*len(names)/2)], random.IntN(slots+100)
				to, keeps := from+1+random.IntN(1+random.IntN(40)/39*slots+5), random.IntN(4)
				e.rewrite(table, from, to, func(slot int, old *backup.File) *backup.File {
					if random.IntN(3) < keeps {
						return old
					} else if keeps == 0 && from%2 == 0 {
						return nil
					}
					return new(e.file(slot))
				})
			}
			if first := random.IntN(len(names)); round%3 == 1 { // renames, at times of a whole page's tables
				for _, name := range names[first:min(len(names), first+1+round/10*1200)] {
					next := fmt.Sprint(strings.Repeat("z", round%2), round, name)
					check(t, errors.Join(e.DropTable(name), e.AddTable(next, 0)))
					check(t, e.Replace(backup.Range{Table: next}, e.tables[name], sumOf(e.tables[name])))
					e.tables[next] = e.tables[name]
					delete(e.tables, name)
				}
			}
			b, _ := e.commit()
			if e.compare(b); slices.ContainsFunc(b.Pages(), func(name string) bool { return strings.Contains(name, "files-edits") }) {
				edited++
			}
			if round == 5 {
				e.load(b)
			}
		}
		if edited == 0 {
			t.Errorf("seed %d: no point had edits", seed)
		}
	}
}

func TestScatteredChangesStoreLittleAndOldFilesAreCheckedInTurn(t *testing.T) {
	const slots = 8000
	e := newEditing(t, nil, 1, slots)
	var manifest, added int64
	check(t, e.Last().Extents(t.Context(), map[string]bool{}, func(x backup.Extent) {
		if strings.HasPrefix(x.Name, "pages/") {
			manifest += x.Size
		}
	}))
	slowtest.SkipIfShort(t)
	const points = slots / 64
	found := map[string]bool{}
	for range points {
		for slot := 0; slot < slots; slot += 800 {
			e.rewrite("table00000", slot, slot+1, func(int, *backup.File) *backup.File { return new(e.file(slot)) })
		}
		b, find := e.commit()
		added += b.Point.AddedBytes
		for _, x := range find {
			found[x.Name] = true
		}
	}
	if added/points > manifest/20 {
		t.Errorf("a point adds %d bytes to a manifest of %d", added/points, manifest)
	}
	if i := slices.IndexFunc(e.tables["table00000"], func(f backup.File) bool { return !found[f.Name] }); i >= 0 {
		t.Errorf("file %d was never looked for", i)
	}
}

func TestAnEditorRefusesFilesThatDoNotFit(t *testing.T) {
	e := newEditing(t, nil, 1, 10)
	files := []backup.File{e.file(3)}
	if err := e.Replace(backup.Range{Table: "table00000", Start: slotKey(4)}, files, sumOf(files)); err == nil {
		t.Error("it took a file outside its range")
	}
	if err := e.Replace(backup.Range{Table: "table00000", Start: slotKey(3), End: slotKey(4)}, nil, sumOf(files)); err == nil {
		t.Error("it took a range that has lost a file")
	}
	if err := e.Replace(backup.Range{Table: "table00000", SourceID: 7, Start: slotKey(3), End: slotKey(4)}, files, sumOf(files)); err == nil {
		t.Error("it took another table's file")
	}
}

// BenchmarkAnEditedPoint changes one file in each of 1,400 shards of a manifest with 1.1 million files.
func BenchmarkAnEditedPoint(b *testing.B) {
	const slots, changed = 1_100_000, 1400
	for _, name := range []string{"same", "random"} {
		b.Run(name, func(b *testing.B) {
			random, e := rand.New(rand.NewPCG(1, 2)), newEditing(b, nil, 1, slots)
			manifest, added := e.Last().Point.AddedBytes-100*slots, int64(0)
			for b.Loop() {
				for i := range changed {
					slot := map[string]int{"same": i * (slots / changed), "random": random.IntN(slots)}[name]
					e.rewrite("table00000", slot, slot+1, func(int, *backup.File) *backup.File { return new(e.file(slot)) })
				}
				point, _ := e.commit()
				added += point.Point.AddedBytes - 100*changed
			}
			b.ReportMetric(float64(added)/float64(b.N)/float64(manifest), "manifests/op")
			b.ReportMetric(float64(len(e.Last().Root())), "root-bytes")
		})
	}
}
