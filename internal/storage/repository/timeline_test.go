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
	"testing"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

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

func TestATablesEventsAreAllFoundAmongManyPoints(t *testing.T) {
	const points = 1500
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	dir, random := t.TempDir(), rand.New(rand.NewPCG(1, 1))
	folder, err := objstore.Open(t.Context(), dir, objstore.Options{})
	must(err)
	store := objstore.Retrying(folder)
	must(repository.Create(t.Context(), store, nil))
	// A table is one entry. "quiet" goes back to its first value, "brief" lasts for one point, and "moved" is away for one.
	script := map[int]string{
		0: "quiet 1", 300: "quiet 2", 301: "quiet 1", 700: "brief 1", 701: "brief -", 900: "quiet 1", 20: "gone 1", 600: "gone -",
		30: "moved 1", 1000: "moved -", 1001: "moved 1",
	}
	tables, want := map[string]backup.File{}, map[string][]string{}
	var ids []string
	moved := backup.DataName(backup.NewID(), 0)
	for i := range points {
		folder := backup.NewID()
		point := &backup.Point{ID: repository.PointID(time.Unix(1e9+60*int64(i), 0), folder)}
		if name, value, found := strings.Cut(script[i], " "); found {
			f := backup.File{Name: backup.DataName(folder, 0), Size: 100, SHA256: [32]byte{1}, FirstKey: []byte("k"), LastKey: []byte("k")}
			f.AddPair(f.FirstKey, []byte(value))
			if name == "moved" {
				f.Name = moved
			}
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
		must(repository.TableEvents(t.Context(), store, nil, "t/"+name, "", func(e repository.TableEvent) (bool, error) {
			got = append(got, fmt.Sprint(e.Kind, " ", e.Point))
			return false, nil
		}))
		if !slices.Equal(got, events) {
			t.Errorf("%s has the events %q, not %q", name, got, events)
		}
	}
	for pattern, want := range map[string]string{"t/gon?": ids[599], "t/brief": ids[700], "typo": ""} {
		if got, _, err := repository.LastSeen(t.Context(), store, nil, pattern, ids[points-1]); got != want || err != nil {
			t.Errorf("%s was last seen at %q, not %q: %v", pattern, got, want, err)
		}
	}
}
