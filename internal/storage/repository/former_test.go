package repository_test

import (
	"errors"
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

func TestAFormerOwnerOwnsNoRepositoryThatDoesNotNameItsSuccessor(t *testing.T) {
	s, old := newStore(), newCluster(t, "old")
	old.url, old.upgrading = "main", true
	old.add(s)
	beforeTheHistory := copyOf(t, s)
	old.upgrading = false
	old.add(s)
	newCluster(t, "next").takeOver(s)
	old.isRefused(s)
	old.url = "another"
	old.isRefused(beforeTheHistory)
	old.url = "a third"
	old.add(newStore())
	old.url = "another"
	old.isRefused(beforeTheHistory)
	old.url = "main"
	emptied := emptyRepository(t)
	old.isRefused(emptied)
	old.takeOver(emptied)
	old.add(emptied)
}

func emptyRepository(t *testing.T) store {
	s := newStore()
	must(0, repository.Create(t.Context(), s, nil))
	return s
}

func TestARehearsalLocksTheOwnerOutOfNoOtherRepository(t *testing.T) {
	for _, remembers := range []bool{true, false} {
		main, weekly, owner := newStore(), newStore(), newCluster(t, "owner")
		owner.url, owner.upgrading = "weekly", true
		if id := owner.add(weekly); remembers {
			owner.added, owner.addedAt = id, "weekly"
		}
		owner.url, owner.upgrading = "main", false
		owner.add(main)
		newCluster(t, "rehearsal").takeOver(main)
		if owner.isRefused(main); !remembers {
			owner.url = "weekly"
			owner.isRefused(weekly) // it could be a copy of main
			owner.url = "main"
			owner.takeOver(main)
		}
		owner.url = "weekly"
		checkNewest(t, weekly, owner.add(weekly))
	}
}

func TestAFormerOwnerClaimsNoCopyFromBeforeItsTime(t *testing.T) {
	main, scratch, former := newStore(), newStore(), newCluster(t, "former")
	newCluster(t, "first").add(main)
	lagging := copyOf(t, main)
	former.restore(main)
	for url, s := range map[string]store{"main": main, "scratch": scratch} {
		former.url = url
		former.takeOver(s)
		newCluster(t, "next").takeOver(s)
		former.isRefused(s)
	}
	former.url = "scratch"
	former.takeOver(scratch)
	former.url = "offsite"
	former.isRefused(lagging)
}

func TestAnOwnerThatHasReturnedRefillsItsEmptiedRepository(t *testing.T) {
	s, owner := newStore(), newCluster(t, "owner")
	owner.url = "main"
	owner.add(s)
	newCluster(t, "rehearsal").takeOver(s)
	owner.isRefused(s)
	owner.takeOver(s)
	emptied := emptyRepository(t)
	checkNewest(t, emptied, owner.add(emptied))
}

func TestALostHistoryMakesNoFormerOwner(t *testing.T) {
	s, owner := newStore(), newCluster(t, "owner")
	owner.url = "main"
	owner.add(s)
	remove(t, s, entries(s)...)
	owner.isRefused(s)
	emptied := emptyRepository(t)
	checkNewest(t, emptied, owner.add(emptied))
}

func TestAFormerOwnerWhosePointsArePrunedIsNoNewCluster(t *testing.T) {
	s, old, next := newStore(), newCluster(t, "old"), newCluster(t, "next")
	old.upgrading, next.upgrading = true, true
	old.added = old.add(s)
	next.takeOver(s)
	must(repository.Prune(t.Context(), s, nil, keepLast(1)))
	old.restore(s)
	old.isRefused(s)
}

func TestAClusterThatWasLostBeforeItsFirstPointAddsNoneOnItsReturn(t *testing.T) {
	s, lost, right := newStore(), newCluster(t, "lost"), ""
	_, err := lost.addPoint(before(s, "put", "data/", func() { right = newCluster(t, "next").add(s) }), false)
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
		if got := must(repository.Find(t.Context(), s, nil, repository.Choice{AsOf: repository.TimeOf(misdated)})).ID; got != right {
			t.Errorf("its time chooses %s, not %s", got, right)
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

func TestAPruneThatIsOvertakenByATakeOverDeletesNothing(t *testing.T) {
	s := newStore()
	right := newCluster(t, "owner").add(s)
	vault := copyOf(t, s)
	newCluster(t, "rehearsal").takeOver(s)
	if _, err := repository.Prune(t.Context(), before(s, "get", "data/", func() {
		must(repository.CopyWith(t.Context(), vault, s, nil, repository.CopyOptions{TakeOver: true}))
	}), nil, keepLast(1)); err == nil {
		t.Error("the prune succeeded")
	}
	checkNewest(t, s, right)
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
