package backup_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/backup/backuptest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// read returns the selected tables and their files.
func read(ctx context.Context, src backup.Source, selection backup.Selection) (tables []backup.Table, files []backup.File, err error) {
	b, err := backup.Open(ctx, src)
	if err != nil {
		return nil, nil, err
	}
	if tables, err = b.Tables(ctx, selection); err != nil {
		return nil, nil, err
	}
	err = b.Files(ctx, tables, func(_ int, f backup.File) error {
		files = append(files, f)
		return nil
	})
	return tables, files, err
}

func mustRead(t testing.TB, src backup.Source, selection backup.Selection) ([]backup.Table, []backup.File) {
	t.Helper()
	tables, files, err := read(t.Context(), src, selection)
	check(t, err)
	return tables, files
}

// entry makes up a valid entry for the nth file of a backup.
func entry(n int) backup.File {
	name := backup.DataName("id", int64(n))
	return backup.File{
		Name: name, Size: int64(1000 + n), SHA256: sha256.Sum256([]byte(name)),
		FirstKey: fmt.Appendf(nil, "%08d-a", n), LastKey: fmt.Appendf(nil, "%08d-\xff", n),
		Totals: backup.Totals{Keys: 2, Bytes: 40, Checksum: uint64(n) * 0x9e3779b97f4a7c15},
	}
}

// manyPages writes a manifest of 5,000 tables, some empty and some that span pages.
func manyPages(t *testing.T) (*backuptest.Memory, map[string][]backup.File) {
	store, want := new(backuptest.Memory), map[string][]backup.File{}
	w, n := must(backup.Create(t.Context(), store, "id")), 0
	for i := range 5000 {
		name, count := fmt.Sprintf("db%d/t%04d", i/1000, i), i%3
		if i%1000 == 500 {
			count = 700
		}
		var totals backup.Totals
		for want[name] = nil; count > 0; count, n = count-1, n+1 {
			want[name] = append(want[name], entry(n))
			totals.Add(entry(n).Totals)
		}
		check(t, w.AddTable(name, totals, want[name]))
	}
	must(w.Commit(t.Context()))
	return store, want
}

func TestAnyTablesInAnyOrderGetTheirFiles(t *testing.T) {
	store, want := manyPages(t)
	b := must(backup.Open(t.Context(), store))
	all := must(b.Tables(t.Context(), backup.Selection{}))
	if len(all) != len(want) || backup.Summarize(all) != b.Summary {
		t.Fatalf("read %+v from a backup of %+v", backup.Summarize(all), b.Summary)
	}
	random := rand.New(rand.NewPCG(1, 1))
	for _, count := range []int{0, 1, 5, 50, 2500, 5000} {
		random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		got, last := make([][]backup.File, count), int64(0)
		check(t, b.Files(t.Context(), all[:count], func(table int, f backup.File) error {
			if f.Size <= last { // sizes rise with the position
				t.Errorf("%s came out of manifest order", f.Name)
			}
			got[table], last = append(got[table], f), f.Size
			return nil
		}))
		for i, table := range all[:count] {
			if !reflect.DeepEqual(got[i], want[table.Name]) {
				t.Fatalf("%s has %d files, want %d", table.Name, len(got[i]), len(want[table.Name]))
			}
		}
	}
}

func TestSelectionReadsOnlyItsPages(t *testing.T) {
	store, _ := manyPages(t)
	for _, c := range []struct {
		selection        backup.Selection
		tables, requests int
	}{
		{backup.Selection{Include: []string{"db2/t2002"}}, 1, 4},
		{backup.Selection{Include: []string{"db2/t200?", "db2/t2002"}}, 10, 4},
		{backup.Selection{Include: []string{"db0/t000*"}, Exclude: []string{"db4/t4999", "db0/t000[1-3]"}}, 7, 5},
		{backup.Selection{Include: []string{"*999"}}, 5, 30},
	} {
		before := store.Gets()
		tables, _ := mustRead(t, store, c.selection)
		if requests := store.Gets() - before; len(tables) != c.tables || requests > c.requests {
			t.Errorf("%v: %d tables in %d requests, want %d in %d", c.selection, len(tables), requests, c.tables, c.requests)
		}
	}
	for _, selection := range []backup.Selection{
		{Include: []string{"db0/*", "absent"}}, {Exclude: []string{"zz*"}}, {Exclude: []string{"*"}},
	} {
		if _, _, err := read(t.Context(), store, selection); !errors.Is(err, backup.ErrNoMatch) {
			t.Errorf("%v: %v", selection, err)
		}
	}
}

func TestGlobs(t *testing.T) {
	for pattern, c := range map[string]struct{ match, miss []string }{
		"a*":     {[]string{"a", "a/b/c", "a\nb"}, []string{"ba"}},
		"a?c":    {[]string{"abc", "a/c", "aéc"}, []string{"ac", "abbc"}},
		"a.b+":   {[]string{"a.b+"}, []string{"axb"}},
		"t[0-3]": {[]string{"t2", "t[0-3]"}, []string{"t4"}},
		"[!/]*":  {[]string{"a/"}, []string{"/a"}},
		"[]a]":   {[]string{"]", "a"}, []string{"b"}},
		`a\*`:    {[]string{"a*", `a\*`}, []string{"ab"}},
		"a[*":    {[]string{"a[", "a[b"}, []string{"ab"}},
		"[z-a]":  {[]string{"[z-a]"}, []string{"z"}},
		`*\`:     {[]string{`a\`}, []string{"a"}},
	} {
		globs := must(backup.CompileGlobs([]string{pattern}))
		for _, name := range slices.Concat(c.match, c.miss) {
			if got := globs.Match(name); got != slices.Contains(c.match, name) {
				t.Errorf("%q on %q: got %v", pattern, name, got)
			}
		}
	}
}

func TestLongKeysStillFitPages(t *testing.T) {
	var store backuptest.Memory
	w := must(backup.Create(t.Context(), &store, "id"))
	var totals backup.Totals
	for n := range 40 {
		f := entry(n)
		f.FirstKey = append(f.FirstKey, make([]byte, backup.MaxKey-len(f.FirstKey))...)
		f.LastKey = append(f.LastKey, make([]byte, backup.MaxKey-len(f.LastKey))...)
		totals.Add(f.Totals)
		check(t, w.AddFile(f))
	}
	check(t, w.EndTable("t", totals))
	must(w.Commit(t.Context()))
	if _, files := mustRead(t, &store, backup.Selection{}); len(files) != 40 {
		t.Errorf("read %d files", len(files))
	}
}

func TestWriterRefusesWhatAReaderWould(t *testing.T) {
	one, two := entry(1), entry(2)
	for want, write := range map[string]func(*backup.Writer){
		"out of order":        func(w *backup.Writer) { _, _ = w.EndTable("b", backup.Totals{}), w.EndTable("a", backup.Totals{}) },
		"overlaps":            func(w *backup.Writer) { _ = w.AddTable("a", backup.Totals{}, []backup.File{two, one}) },
		"add up":              func(w *backup.Writer) { _ = w.AddTable("a", two.Totals, []backup.File{one}) },
		"belongs to no table": func(w *backup.Writer) { _ = w.AddFile(one) },
	} {
		var store backuptest.Memory
		w := must(backup.Create(t.Context(), &store, "id"))
		write(w)
		if _, err := w.Commit(t.Context()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
		if _, err := backup.Open(t.Context(), &store); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("a refused backup opens: %v", err)
		}
	}
}

func TestTheLoserOfARaceHarmsNothing(t *testing.T) {
	var store backuptest.Memory
	id := backup.NewID()
	loser := must(backup.Create(t.Context(), &store, id))
	want := map[string]map[string]string{"t": {"k": "the winner's"}}
	backuptest.Write(t, &store, want, 1)

	check(t, store.Put(t.Context(), backup.DataName(id, 0), strings.NewReader("the loser's")))
	check(t, loser.AddTable("t", entry(0).Totals, []backup.File{entry(0)}))
	if _, err := loser.Commit(t.Context()); !errors.Is(err, backup.ErrExists) || !errors.Is(err, fs.ErrExist) {
		t.Errorf("the second commit: %v", err)
	}
	if _, err := backup.Create(t.Context(), &store, backup.NewID()); !errors.Is(err, backup.ErrExists) {
		t.Errorf("a later writer: %v", err)
	}
	if got := backuptest.Read(t, &store); !reflect.DeepEqual(got, want) {
		t.Errorf("the backup holds %v", got)
	}
}

// A faultyStore fails the objects whose names contain broken, and sends PutNew twice.
type faultyStore struct {
	backuptest.Memory
	broken string
}

var errStore = errors.New("the store is down")

func (s *faultyStore) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	if strings.Contains(name, s.broken) {
		return nil, errStore
	}
	return s.Memory.Get(ctx, name)
}

func (s *faultyStore) Put(ctx context.Context, name string, body io.ReadSeeker) error {
	if strings.Contains(name, s.broken) {
		return errStore
	}
	return s.Memory.Put(ctx, name, body)
}

func (s *faultyStore) PutNew(ctx context.Context, name string, body io.ReadSeeker) error {
	return errors.Join(s.Memory.PutNew(ctx, name, body), s.Memory.PutNew(ctx, name, bytes.NewReader(nil)))
}

func TestStoreTroubleIsNeitherSuccessNorDamage(t *testing.T) {
	store := &faultyStore{broken: "tables-"}
	w := must(backup.Create(t.Context(), store, "id"))
	check(t, w.EndTable("t", backup.Totals{}))
	if _, err := w.Commit(t.Context()); !errors.Is(err, errStore) || len(store.Objects()) > 0 {
		t.Errorf("a commit without its pages: %v", err)
	}

	store.broken = "nothing"
	b := backuptest.Write(t, store, map[string]map[string]string{"t": {"k": "v"}}, 1)
	tables := must(b.Tables(t.Context(), backup.Selection{}))
	for _, store.broken = range []string{"files-", ".sst"} {
		err := b.Check(t.Context(), tables, func(int, backup.File, error) { t.Error("a file was judged unread") })
		if !errors.Is(err, errStore) || errors.Is(err, backup.ErrInvalid) {
			t.Errorf("with %s unreadable: %v", store.broken, err)
		}
	}
}

// A noisyStore alters the first two reads of every object, each in its own way.
type noisyStore struct {
	backuptest.Memory
	mu    sync.Mutex
	reads map[string]int
}

func (s *noisyStore) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	data := must(io.ReadAll(must(s.Memory.Get(ctx, name))))
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.reads[name]++; s.reads[name] <= 2 {
		data[len(data)/2] ^= byte(s.reads[name])
	}
	return io.NopCloser(bytes.NewReader(data)), nil
}

func TestBitsFlippedInTransitAreNotDamage(t *testing.T) {
	store, want := &noisyStore{reads: map[string]int{}}, map[string]map[string]string{"t": {"k": "v"}}
	backuptest.Write(t, &store.Memory, want, 1)
	if got := backuptest.Read(t, store); !reflect.DeepEqual(got, want) {
		t.Errorf("read %v", got)
	}
}
