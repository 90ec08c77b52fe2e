package repository_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/backup/backuptest"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
	"github.com/longshore-db/longshore/internal/storage/repository/repositorytest"
)

// store is one process's view of objects in memory.
type store struct {
	memory *backuptest.Memory
	// before comes before each request, and may delay or fail it.
	before func(verb, name string) error
}

func newStore() store {
	return store{new(backuptest.Memory), func(_, _ string) error { return nil }}
}

// named keeps each store that has a URL alive, since a later one could get its address.
var named sync.Map

func (s store) url() string {
	named.Store(s.memory, true)
	return fmt.Sprintf("/%p", s.memory)
}

func (store) Endpoint() string { return "" }

func (s store) with(before func(verb, name string) error) store { return store{s.memory, before} }

func (s store) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	if err := s.before("get", name); err != nil {
		return nil, err
	}
	return s.memory.Get(ctx, name)
}

func (s store) read(ctx context.Context, name string) ([]byte, error) {
	body, err := s.Get(ctx, name)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(body)
}

func (s store) GetRange(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	data, err := s.read(ctx, name)
	return io.NopCloser(io.NewSectionReader(bytes.NewReader(data), offset, length)), err
}

func (s store) Size(ctx context.Context, name string) (int64, error) {
	data, err := s.read(ctx, name)
	return int64(len(data)), err
}

func (s store) Put(ctx context.Context, name string, body io.ReadSeeker) error {
	if err := s.before("put", name); err != nil {
		return err
	}
	return s.memory.Put(ctx, name, body)
}

func (s store) PutNew(ctx context.Context, name string, body io.ReadSeeker) error {
	if err := s.before("put", name); err != nil {
		return err
	}
	return s.memory.PutNew(ctx, name, body)
}

func (s store) PutNewIf(ctx context.Context, name string, body io.ReadSeeker, check func() error) error {
	if err := check(); err != nil {
		return err
	}
	return s.PutNew(ctx, name, body)
}

func (s store) Delete(ctx context.Context, name string) error {
	if err := s.before("delete", name); err != nil {
		return err
	}
	return s.memory.Delete(ctx, name)
}

func (s store) DeleteAll(ctx context.Context, names []string) error {
	for _, name := range names {
		if err := s.Delete(ctx, name); err != nil {
			return err
		}
	}
	return nil
}

func (s store) ListDivided(ctx context.Context, folder string, _ []string, each func(objstore.Entry)) error {
	return s.List(ctx, folder, each)
}

func (s store) List(_ context.Context, folder string, each func(objstore.Entry)) error {
	if err := s.before("list", folder); err != nil {
		return err
	}
	for name, data := range s.memory.Objects() {
		if strings.HasPrefix(name, folder+"/") {
			each(objstore.Entry{Name: name, Size: int64(len(data))})
		}
	}
	return nil
}

func (s store) Sweep(ctx context.Context, folder string, keep func(string) bool) error {
	var names []string
	err := s.List(ctx, folder, func(e objstore.Entry) { names = append(names, e.Name) })
	return errors.Join(err, s.DeleteAll(ctx, slices.DeleteFunc(names, keep)))
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// version returns the tables after n rounds of changes, which now and then replace a whole table.
func version(n int) repositorytest.Tables {
	tables := repositorytest.Tables{"version": {"n": fmt.Sprint(n)}}
	for name, lifetime := range map[string]int{"orders": 3, "users": 7} {
		pairs, random := map[string]string{}, rand.New(rand.NewPCG(uint64(n/lifetime), 0))
		for i := range 200 + 3*(n%lifetime) {
			pairs[fmt.Sprintf("key%03d", i*7%200)] = fmt.Sprint(random.Perm(40))
		}
		delete(pairs, fmt.Sprintf("key%03d", n))
		tables[name] = pairs
	}
	return tables
}

func add(ctx context.Context, s store, key *backup.Key, n int) (string, error) {
	return repositorytest.Add(ctx, s, key, version(n), 1<<20)
}

// checkPoint fails the test unless b holds exactly one version.
func checkPoint(t *testing.T, b *backup.Backup) (n int) {
	t.Helper()
	got := backuptest.Contents(t, b)
	if _, err := fmt.Sscan(got["version"]["n"], &n); err != nil || !maps.EqualFunc(got, version(n), maps.Equal) {
		t.Fatalf("point %s does not hold version %d", b.Point.ID, n)
	}
	return n
}

// versions checks every point, and returns the versions that they hold.
func versions(t *testing.T, s store, key *backup.Key) (held []int) {
	t.Helper()
	for _, id := range must(repository.IDs(t.Context(), s)) {
		held = append(held, checkPoint(t, must(repository.Open(t.Context(), s, key, id))))
	}
	return held
}

// entries returns the names of the history's entries and their spares, in order.
func entries(s store) []string { return namesIn(s, "history/") }

func namesIn(s store, folder string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.memory.Objects())), func(name string) bool { return !strings.HasPrefix(name, folder) })
}

// isExactCopy compares the histories, of which each store has its own entries, and all other objects.
func isExactCopy(t *testing.T, from, to store) bool {
	contents := func(s store) map[string][]byte {
		objects := s.memory.Objects()
		for _, name := range entries(s) { // the last one counts
			var e struct {
				History struct {
					Terms   json.RawMessage `json:"terms"`
					Newest  string          `json:"newest"`
					Highest string          `json:"highest"`
					Aside   []string        `json:"aside"`
				} `json:"history"`
			}
			must(0, json.Unmarshal(objects[name], &e))
			objects["history"] = must(json.Marshal(e))
			delete(objects, name)
		}
		return objects
	}
	a, b := must(repository.ReadState(t.Context(), from)), must(repository.ReadState(t.Context(), to))
	return a.Continues(b) && b.Continues(a) && maps.EqualFunc(contents(from), contents(to), slices.Equal)
}

// checkTidy fails the test if the repository has an object that no point needs.
func checkTidy(t *testing.T, s store, key *backup.Key) {
	t.Helper()
	objects := s.memory.Objects()
	delete(objects, backup.RootName)
	all := entries(s)
	for _, name := range all[max(len(all)-2*16, 0):] {
		delete(objects, name)
	}
	for _, id := range must(repository.IDs(t.Context(), s)) {
		delete(objects, "points/"+id+".json")
		if err := must(repository.Open(t.Context(), s, key, id)).Extents(t.Context(), map[string]bool{}, func(e backup.Extent) { delete(objects, e.Name) }); err != nil {
			t.Fatal(err)
		}
	}
	if len(objects) > 0 {
		t.Errorf("nothing needs %q", slices.Sorted(maps.Keys(objects)))
	}
}

func keepLast(n int) repository.PruneOptions {
	return repository.PruneOptions{Retention: repository.Retention{Last: n}}
}
