package repository_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

func remove(t *testing.T, s store, names ...string) {
	for _, name := range names {
		if err := s.Delete(t.Context(), name); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAClusterThatWasLostBeforeItsFirstPointAddsNoneOnItsReturn(t *testing.T) {
	s, lost, right := newStore(), newCluster(t, "lost"), ""
	_, err := lost.addPoint(before(s, "put", "data/", func() { right = newCluster(t, "next").takeOver(s) }), false)
	if !errors.Is(err, repository.ErrNotOwner) {
		t.Fatalf("its backup gave %v", err)
	}
	lost.isRefused(s)
	checkNewest(t, s, right)
}

func TestALostHistoryDoesNotPassForNone(t *testing.T) {
	for _, byCopy := range []bool{false, true} {
		s, c := newStore(), newCluster(t, "c")
		want := c.add(s)
		vault := copyOf(t, s)
		if err := s.Sweep(t.Context(), "history", func(string) bool { return false }); err != nil {
			t.Fatal(err)
		}
		for i, err := range []error{
			second(repository.Choose(t.Context(), s, nil, repository.Choice{})), second(repository.Prune(t.Context(), s, nil, keepLast(1))),
			second(repository.Copy(t.Context(), s, newStore(), nil)), second(repository.Copy(t.Context(), vault, s, nil)),
		} {
			if !errors.Is(err, repository.ErrHistory) {
				t.Errorf("command %d gave %v", i, err)
			}
		}
		if c.isRefused(s); byCopy {
			must(repository.CopyWith(t.Context(), vault, s, nil, repository.CopyOptions{TakeOver: true}))
		} else {
			want = c.takeOver(s)
		}
		checkNewest(t, s, want)
	}
}

func TestAMisdatedPointIsSetAsideInACopyThatComesAfterItsDate(t *testing.T) {
	s, c := newStore(), newCluster(t, "c")
	c.add(s)
	c.ahead = time.Hour
	misdated, lagging := c.add(s), copyOf(t, s)
	remove(t, s, "points/"+misdated+".json")
	c.ahead = 0
	right := c.add(s)
	c.ahead = 2 * time.Hour
	c.add(s)
	if copied, _ := repository.Copy(t.Context(), lagging, s, nil); copied.Backups != 1 { // it also reports that the newest is in the future
		t.Fatalf("the copy back stored %+v", copied)
	}
	must(repository.Copy(t.Context(), s, lagging, nil))
	for _, s := range []store{s, lagging} {
		if state := must(repository.ReadState(t.Context(), s)); !state.SetAside(misdated) || state.SetAside(right) {
			t.Error("the misdated point counts, or the right one does not")
		}
	}
}

func TestACopyThatIsOvertakenByATakeOverSetsItsPointAside(t *testing.T) {
	wrong, right, to := newStore(), newStore(), newStore()
	foreign := newCluster(t, "wrong").add(wrong)
	newCluster(t, "right").add(right)
	_, err := repository.Copy(t.Context(), wrong, before(to, "put", "points/", func() {
		must(repository.CopyWith(t.Context(), right, to, nil, repository.CopyOptions{TakeOver: true}))
	}), nil)
	if !errors.Is(err, repository.ErrDiverged) || !must(repository.ReadState(t.Context(), to)).SetAside(foreign) {
		t.Errorf("the copy gave %v, or its point counts", err)
	}
}

func TestARottenRootGivesARepositoryWithNoHistoryToNobody(t *testing.T) {
	s, owner := newStore(), newCluster(t, "owner")
	owner.release = 4
	must(0, s.Put(t.Context(), "points/"+owner.add(s)+".json", strings.NewReader("rot")))
	newCluster(t, "stranger").isRefused(s)
	owner.release = 0
	checkNewest(t, s, owner.add(s))
}

func TestALostMarkerDoesNotComeBackWithAnotherKey(t *testing.T) {
	key := backup.NewKey()
	s, _ := filled(t, key, 1)
	remove(t, s, backup.RootName)
	if err := repository.Create(t.Context(), s, nil); !errors.Is(err, backup.ErrKey) {
		t.Errorf("without the key, it gives %v", err)
	}
	if err := repository.Create(t.Context(), s, key); err != nil {
		t.Error(err)
	}
}

func TestALostMarkerLetsNoForeignCopyIn(t *testing.T) {
	foreign, to := newStore(), newStore()
	newCluster(t, "owner").add(to)
	newCluster(t, "stranger").add(foreign)
	remove(t, to, backup.RootName)
	if _, err := repository.Copy(t.Context(), foreign, to, nil); !errors.Is(err, repository.ErrDiverged) {
		t.Errorf("the copy gave %v", err)
	}
}
