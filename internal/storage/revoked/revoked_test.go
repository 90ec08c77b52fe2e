package revoked

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newStore(t *testing.T) (_ Store, dir string) {
	dir = t.TempDir()
	store, err := objstore.Open(t.Context(), "file://"+dir, objstore.Options{})
	must(t, err)
	t.Cleanup(func() { must(t, store.Close()) })
	return objstore.Retrying(store), dir
}

func listOf(name string) List { return List{"authority": {name: {By: "admin", UnixMs: 1}}} }

func TestConcurrentWritersLoseNoNameAndRepeatsStoreNothing(t *testing.T) {
	const names = 11
	store, dir := newStore(t)
	var writers errgroup.Group
	for i := range 2 * names {
		writers.Go(func() error { return Add(t.Context(), store, nil, listOf(fmt.Sprint("app-", i%names))) })
	}
	must(t, writers.Wait())
	list, err := Read(t.Context(), store, nil)
	must(t, err)
	files, err := filepath.Glob(filepath.Join(dir, "revocations", "*.gz"))
	if must(t, err); len(list["authority"]) != names || len(files) != names {
		t.Errorf("%d files hold %v", len(files), list)
	}
}

func TestADamagedListIsReportedAndSuperseded(t *testing.T) {
	for _, key := range []*backup.Key{nil, backup.NewKey()} {
		store, dir := newStore(t)
		must(t, errors.Join(Add(t.Context(), store, key, listOf("first")), Add(t.Context(), store, key, listOf("second"))))
		path := filepath.Join(dir, nameOf(2))
		stored, err := os.ReadFile(path)
		must(t, err)
		stored[len(stored)/2] ^= 1
		must(t, os.WriteFile(path, stored, 0o600))
		if list, err := Read(t.Context(), store, key); !errors.Is(err, ErrDamaged) || len(list["authority"]) != 1 {
			t.Errorf("with damage: %v, %v", list, err)
		}
		must(t, Add(t.Context(), store, key, listOf("second")))
		if list, err := Read(t.Context(), store, key); err != nil || len(list["authority"]) != 2 {
			t.Errorf("after another backup: %v, %v", list, err)
		}
	}
}

func TestOnlyTheKeyReadsOrWritesAnEncryptedList(t *testing.T) {
	key := backup.NewKey()
	for _, keys := range [][2]*backup.Key{{key, nil}, {nil, key}, {key, backup.NewKey()}} {
		store, _ := newStore(t)
		must(t, Add(t.Context(), store, keys[0], listOf("app")))
		if list, err := Read(t.Context(), store, keys[1]); !errors.Is(err, ErrDamaged) || len(list) != 0 {
			t.Errorf("written with %v and read with %v: %v, %v", keys[0], keys[1], list, err)
		}
	}
}

func TestTheNewestListIsFoundWhicheverOlderOnesAreLost(t *testing.T) {
	const lists = 9
	for first := 1; first+maxGap <= lists; first++ {
		store, dir := newStore(t)
		for i := range lists {
			must(t, Add(t.Context(), store, nil, listOf(fmt.Sprint("app-", i))))
		}
		for i := range maxGap {
			must(t, os.Remove(filepath.Join(dir, nameOf(first+i))))
			if list, err := Read(t.Context(), store, nil); err != nil || len(list["authority"]) != lists {
				t.Errorf("without the lists from %d to %d: %v, %v", first, first+i, list, err)
			}
		}
	}
}

// denying is a store that refuses to read the names with a prefix.
type denying struct {
	Store
	prefix string
}

func (d denying) GetRange(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	if strings.HasPrefix(name, d.prefix) {
		return nil, objstore.ErrDenied
	}
	return d.Store.GetRange(ctx, name, offset, length)
}

func TestADenialMeansNoListOnlyWhereAllMissingObjectsAreDenied(t *testing.T) {
	store, _ := newStore(t)
	for prefix, want := range map[string]error{"": nil, "revocations/": objstore.ErrDenied} {
		if _, err := Read(t.Context(), denying{store, prefix}, nil); !errors.Is(err, want) {
			t.Errorf("with %q denied: %v", prefix, err)
		}
	}
}

// wrongOnce is a store whose next whole list is wrong.
type wrongOnce struct {
	Store
	spent bool
}

func (w *wrongOnce) GetRange(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	if length > 1 && !w.spent {
		w.spent = true
		return io.NopCloser(strings.NewReader("wrong")), nil
	}
	return w.Store.GetRange(ctx, name, offset, length)
}

func TestOneBadAnswerLosesNoName(t *testing.T) {
	store, _ := newStore(t)
	must(t, Add(t.Context(), store, nil, listOf("first")))
	must(t, Add(t.Context(), &wrongOnce{Store: store}, nil, listOf("second")))
	if list, err := Read(t.Context(), &wrongOnce{Store: store}, nil); err != nil || len(list["authority"]) != 2 {
		t.Errorf("it gives %v, %v", list, err)
	}
}
