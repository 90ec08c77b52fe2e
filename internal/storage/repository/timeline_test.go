package repository_test

import (
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// rootCounter counts the reads of points' roots, of which each opening makes two.
type rootCounter struct {
	objstore.RetryingStore
	reads atomic.Int64
}

func (c *rootCounter) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	if strings.HasPrefix(name, "points/") {
		c.reads.Add(1)
	}
	return c.RetryingStore.Get(ctx, name)
}

// unsynced writes objects into a folder quickly.
type unsynced struct {
	repository.Store
	dir, root string
}

func (u unsynced) Put(_ context.Context, name string, body io.ReadSeeker) error {
	if name == backup.RootName {
		name = u.root
	}
	data, _ := io.ReadAll(body)
	_ = os.MkdirAll(filepath.Dir(filepath.Join(u.dir, name)), 0o700)
	return os.WriteFile(filepath.Join(u.dir, name), data, 0o600)
}

func (u unsynced) PutNew(ctx context.Context, name string, body io.ReadSeeker) error {
	return u.Put(ctx, name, body)
}

func TestATablesEventsAreFoundInFewOfManyPoints(t *testing.T) {
	const points = 1500
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	dir, random := t.TempDir(), rand.New(rand.NewPCG(1, 1))
	folder, err := objstore.Open(t.Context(), dir, objstore.Options{})
	must(err)
	store := &rootCounter{RetryingStore: objstore.Retrying(folder)}
	must(repository.Create(t.Context(), store, nil))
	// A table is one entry. "quiet" goes back to its first value, and "brief" lasts for one point.
	script := map[int]string{0: "quiet 1", 300: "quiet 2", 301: "quiet 1", 700: "brief 1", 701: "brief -", 900: "quiet 1", 20: "gone 1", 600: "gone -"}
	tables, want := map[string]backup.File{}, map[string][]string{}
	var ids []string
	for i := range points {
		folder := backup.NewID()
		point := &backup.Point{ID: repository.PointID(time.Unix(1e9+60*int64(i), 0), folder)}
		if name, value, found := strings.Cut(script[i], " "); found {
			f := backup.File{Name: backup.DataName(folder, 0), Size: 100, SHA256: [32]byte{1}, FirstKey: []byte("k"), LastKey: []byte("k")}
			f.AddPair(f.FirstKey, []byte(value))
			old, had := tables[name]
			kind := map[bool]string{true: repository.Rewritten, false: repository.Changed}[old.Totals == f.Totals]
			if tables[name] = f; value == "-" {
				kind = repository.Went
				delete(tables, name)
			} else if !had {
				kind = map[bool]string{true: repository.Oldest, false: repository.Appeared}[i == 0]
			}
			want[name] = slices.Insert(want[name], 0, kind+" "+point.ID)
		} else if random.IntN(20) == 0 && script[i+1] == "" { // a backup of other tables says nothing of these
			point.Include = []string{"other"}
		}
		w, err := backup.CreateWith(t.Context(), unsynced{repository.At(store, point.ID), dir, "points/" + point.ID + ".json"}, folder, backup.Options{Point: point})
		must(err)
		must(w.AddTable("other", backup.Totals{}, nil))
		for _, name := range slices.Sorted(maps.Keys(tables)) {
			if point.Include == nil {
				must(w.AddTable("t/"+name, tables[name].Totals, []backup.File{tables[name]}))
			}
		}
		_, err = w.Commit(t.Context())
		must(err)
		ids = append(ids, point.ID)
	}
	for name, events := range want {
		var got []string
		store.reads.Store(0)
		must(repository.TableEvents(t.Context(), store, nil, "t/"+name, "", func(e repository.TableEvent) (bool, error) {
			got = append(got, fmt.Sprint(e.Kind, " ", e.Point))
			return false, nil
		}))
		if read := store.reads.Load() / 2; !slices.Equal(got, events) || name == "quiet" && read > points/4 {
			t.Errorf("%d points show for %s the events %q, not %q", read, name, got, events)
		}
	}
	for pattern, want := range map[string]string{"t/gon?": ids[599], "typo": ""} {
		store.reads.Store(0)
		if got, err := repository.LastSeen(t.Context(), store, nil, pattern, ids[points-1]); got != want || err != nil || store.reads.Load()/2 > points/4 {
			t.Errorf("%s was last seen at %q, not %q, after %d reads: %v", pattern, got, want, store.reads.Load(), err)
		}
	}
}
