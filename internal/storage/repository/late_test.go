package repository_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/objstore/objstoretest"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// stalledStore calls meanwhile between a backup's last check and the request that stores its root.
type stalledStore struct {
	store
	meanwhile func(name string, root []byte)
}

func (s stalledStore) PutNewIf(ctx context.Context, name string, body io.ReadSeeker, check func() error) error {
	if err := check(); err != nil {
		return err
	}
	root := must(io.ReadAll(body))
	s.meanwhile(name, root)
	return s.PutNew(ctx, name, bytes.NewReader(root))
}

func TestAFormerLeaderBringsBackNoPrunedPoint(t *testing.T) {
	ctx, s, offsite := t.Context(), newStore(), newStore()
	_, _ = addTable(ctx, stalledStore{s, func(name string, root []byte) { // nobody hears a former leader's outcome
		must(0, s.PutNew(ctx, name, bytes.NewReader(root))) // as the next leader does
		hold := must(repository.Holds(ctx, s))[0]
		successor := repository.Addition{Store: s, Folder: hold.Owner, Attempt: hold.Attempt}
		must(0, errors.Join(successor.MarkLate(ctx), successor.Release(ctx)))
		must(addTable(ctx, s, "users"))
		offsite = clone(ctx, s)
		must(repository.Prune(ctx, s, nil, keepLast(1)))
	}}, "orders")
	if ids := must(repository.IDs(ctx, s)); len(ids) != 1 {
		t.Errorf("the repository lists %v", ids)
	}
	must(repository.Prune(ctx, s, nil, keepLast(9)))
	must(repository.Copy(ctx, offsite, s, nil))
	if ids := must(repository.IDs(ctx, s)); len(ids) != 2 || !restorable(ctx, s, ids[0]) {
		t.Errorf("after a copy has brought the point back, the repository lists %v", ids)
	}
}

func TestAFormerLeadersLateHoldKeepsNothing(t *testing.T) {
	ctx := t.Context()
	s, ids := filled(t, nil, 2)
	ended := repository.Addition{Store: s, Folder: backup.NewID(), Attempt: 1}
	must(0, ended.MarkLate(ctx))
	for attempt, kept := range map[uint64]int{1: 1, 2: 2} {
		s, hold := clone(ctx, s), repository.Hold{Kind: repository.BackupHold, Owner: ended.Folder, Attempt: attempt}
		must(0, hold.Take(ctx, s, must(repository.Open(ctx, s, nil, ids[0]))))
		if pruned := must(repository.Prune(ctx, s, nil, keepLast(1))); pruned.Kept != kept {
			t.Errorf("beside %s, the prune gave %+v", hold, pruned)
		}
	}
}

func TestACopyBringsBackNothingThatALateDeleteMayRemove(t *testing.T) {
	objstoretest.SetEnv(t)
	ctx, from, bucket := t.Context(), newStore(), objstoretest.Emulator(t, emulator.Config{})
	old := must(addTable(ctx, from, "a"))
	must(addTable(ctx, from, "b"))
	for _, folder := range []string{"data", "points"} {
		var once atomic.Bool
		opened := must(objstore.Open(ctx, bucket.Gateway(t, "to-"+folder, func(r *http.Request) objstoretest.Answer {
			if r.Method != http.MethodDelete || !strings.Contains(r.URL.Path, "/"+folder+"/") || !strings.Contains(r.URL.Path, old[len(old)-8:]) || once.Swap(true) {
				return nil
			}
			return func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { w.WriteHeader(http.StatusGatewayTimeout) }
		}), objstore.Options{}))
		to := objstore.Retrying(opened)
		must(repository.Copy(ctx, from, to, nil))
		pruned := must(repository.Prune(ctx, to, nil, keepLast(1)))
		newest := must(addTable(ctx, from, folder))
		if _, err := repository.Copy(ctx, from, to, nil); err == nil || slices.Contains(must(repository.IDs(ctx, to)), old) || !restorable(ctx, to, newest) {
			t.Fatalf("beside a late delete in %s, the copy gave %v, and has %v", folder, err, must(repository.IDs(ctx, to)))
		}
		release := keepLast(9)
		release.Release = []string{pruned.Holds[0].String()}
		must(repository.Prune(ctx, to, nil, release))
		must(repository.Copy(ctx, from, to, nil))
		must(0, opened.Close())
	}
}

// A fullStore takes only empty objects.
type fullStore struct{ store }

func (s fullStore) Put(ctx context.Context, name string, body io.ReadSeeker) error {
	if must(body.Seek(0, io.SeekEnd)) > 0 {
		return syscall.ENOSPC
	}
	return s.store.Put(ctx, name, body)
}

func TestAPruneFreesAFullStore(t *testing.T) {
	ctx := t.Context()
	from, _ := filled(t, nil, 4)
	s := clone(ctx, from)
	must(repository.Prune(ctx, fullStore{before(s, "list", "data/", func() {
		if _, err := repository.Copy(ctx, from, s, nil); err == nil {
			t.Error("a copy counted on what the prune was deleting")
		}
	})}, nil, keepLast(1)))
	checkTidy(t, s, nil)
}

// retaining returns a view of s that refuses to replace any object, and to delete those that old does not have.
func retaining(s store, old map[string][]byte) store {
	return s.with(func(verb, name string) error {
		_, isOld := old[name]
		if _, exists := s.memory.Objects()[name]; exists && (verb == "put" || verb == "delete" && !isOld) {
			return objstore.ErrDenied
		}
		return nil
	})
}

func TestCommandsWorkUnderARetentionPolicy(t *testing.T) {
	ctx, from, s := t.Context(), newStore(), newStore()
	object := dataExtents(ctx, from, must(addTable(ctx, from, "a")))[0].Name
	must(repository.Copy(ctx, from, retaining(s, nil), nil))
	policy := retaining(s, s.memory.Objects())
	young := must(addTable(ctx, from, "b"))
	must(addTable(ctx, from, "c"))
	must(repository.Copy(ctx, from, policy, nil))
	hold := repository.Hold{Kind: repository.BackupHold, Owner: backup.NewID()}
	must(0, errors.Join(hold.Take(ctx, policy, nil), hold.Take(ctx, policy, nil), hold.Release(ctx, policy), hold.Release(ctx, policy)))
	if pruned, err := repository.Prune(ctx, policy, nil, keepLast(1)); !errors.Is(err, objstore.ErrDenied) || s.memory.Objects()[object] != nil || !restorable(ctx, s, young) {
		t.Errorf("a prune of an old and a young point gave %+v, %v", pruned, err)
	}
	if pruned := must(repository.Prune(ctx, policy, nil, keepLast(2))); len(pruned.Holds) > 0 {
		t.Errorf("the holds %v stand", pruned.Holds)
	}
	for range 2 {
		must(repository.Prune(ctx, s, nil, keepLast(1)))
	}
	checkTidy(t, s, nil)
}

func TestACopyEndsTheHoldsOfOneThatWasKilled(t *testing.T) {
	ctx, to := t.Context(), newStore()
	from, _ := filled(t, nil, 2)
	var dead atomic.Bool
	_, _ = repository.Copy(ctx, from, to.with(func(verb, name string) error {
		if dead.CompareAndSwap(false, verb == "put" && strings.HasPrefix(name, "points/")); dead.Load() {
			return errKilled
		}
		return nil
	}), nil)
	must(repository.Copy(ctx, from, to, nil))
	if pruned := must(repository.Prune(ctx, to, nil, keepLast(1))); !dead.Load() || pruned.Kept != 1 {
		t.Errorf("the prune gave %+v", pruned)
	}
}
