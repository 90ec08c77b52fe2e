package repository_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/storage/repository"
	"github.com/longshore-db/longshore/internal/storage/repository/repositorytest"
)

// dyingAt returns the view of s of a process that is killed as it stores an object with the given prefix.
func dyingAt(s store, prefix string) store {
	var dead atomic.Bool
	return s.with(func(op, name string) error {
		if op == "put" && strings.HasPrefix(name, prefix) {
			dead.Store(true)
		}
		return map[bool]error{true: errKilled}[dead.Load()]
	})
}

// halfCopy has c add three points, and returns a copy that was killed after so many of them.
func halfCopy(t *testing.T, c *cluster, arrived int) (from, to store, ids []string) {
	from, to = newStore(), newStore()
	ids = []string{c.add(from), c.add(from), c.add(from)}
	if _, err := repository.Copy(t.Context(), from, dyingAt(to, "points/"+ids[arrived]), nil); !errors.Is(err, errKilled) {
		t.Fatalf("the copy gave %v", err)
	}
	return from, to, ids
}

// checkAwaits checks that the default choice is refused for want of a point, and names it for comparing with mirrors.
func checkAwaits(t *testing.T, s store, want string) {
	t.Helper()
	if found, err := repository.Find(t.Context(), s, nil, repository.Choice{}); !errors.Is(err, repository.ErrNoPoint) || found.ID != want {
		t.Fatalf("without point %s, the choice gave %q and %v", want, found.ID, err)
	}
}

func TestABackupThatStoresNoRootHidesNoUnfinishedCopy(t *testing.T) {
	for _, takeOver := range []bool{false, true} {
		for _, fatal := range []string{"holds/", "points/"} {
			t.Run(fmt.Sprint(takeOver, " ", fatal), func(t *testing.T) {
				c, next := newCluster(t, "c"), newCluster(t, "next")
				from, to, ids := halfCopy(t, c, 1)
				if _, err := c.addPoint(dyingAt(to, fatal), takeOver); !errors.Is(err, errKilled) {
					t.Fatalf("the backup gave %v", err)
				}
				checkAwaits(t, to, ids[2])
				next.restored = ids[:1]
				next.isRefused(to)
				must(repository.Copy(t.Context(), from, to, nil))
				checkNewest(t, to, ids[2])
			})
		}
	}
}

func TestACopyWithNoPointYetNamesTheOneToCome(t *testing.T) {
	_, to, ids := halfCopy(t, newCluster(t, "c"), 0)
	checkAwaits(t, to, ids[2])
}

func TestAnUnfinishedCopyWithNoHistoryGivesNoOlderPoint(t *testing.T) {
	for arrived := range 3 {
		c, next := newCluster(t, "c"), newCluster(t, "next")
		c.upgrading = true
		from, to, ids := halfCopy(t, c, arrived)
		checkAwaits(t, to, ids[2])
		next.restored = ids[:2]
		next.isRefused(to)
		must(repository.Copy(t.Context(), from, to, nil))
		checkNewest(t, to, ids[2])
		must(repository.Prune(t.Context(), to, nil, keepLast(3)))
		if marker := to.memory.Objects()[backup.RootName]; len(entries(to))+len(awaited(to)) > 0 || !bytes.Equal(marker, from.memory.Objects()[backup.RootName]) {
			t.Errorf("the copy has %v, and the marker %s, which may shut out earlier releases", entries(to), marker)
		}
	}
}

func TestAnAttemptFromBeforeTheUpgradeEndedSurrendersNothing(t *testing.T) {
	s, c := newStore(), newCluster(t, "c")
	c.upgrading = true
	c.add(s)
	_, err := c.addPoint(before(s, "put", "data/", func() {
		c.upgrading = false
		c.add(s)
	}), false)
	if err != nil {
		t.Fatal(err)
	}
	checkNewest(t, s, c.add(s))
}

// checkGap checks that the time of a point that is missing chooses no older one.
func checkGap(t *testing.T, s store, missing string) {
	t.Helper()
	if found, err := repository.Find(t.Context(), s, nil, repository.Choice{AsOf: repository.TimeOf(missing)}); !errors.Is(err, repository.ErrNoPoint) {
		t.Fatalf("the time of point %s gave %q and %v", missing, found.ID, err)
	}
}

// checkNoGap checks that the time of a point chooses the one before, once it has been deleted as by a prune.
func checkNoGap(t *testing.T, s store, id string) {
	t.Helper()
	if err := s.Delete(t.Context(), "points/"+id+".json"); err != nil {
		t.Fatal(err)
	}
	if _, err := repository.Find(t.Context(), s, nil, repository.Choice{AsOf: repository.TimeOf(id)}); err != nil {
		t.Fatal(err)
	}
}

func TestANewerPointHidesNoUnfinishedCopy(t *testing.T) {
	for _, kind := range []string{"history", "no history", "history begins"} {
		t.Run(kind, func(t *testing.T) {
			c := newCluster(t, "c")
			c.upgrading = kind != "history"
			from, to, ids := halfCopy(t, c, 1)
			c.upgrading = kind == "no history"
			checkNewest(t, to, c.add(to))
			prune := keepLast(3)
			for _, h := range must(repository.Holds(t.Context(), to)) {
				prune.Release = append(prune.Release, h.String())
			}
			must(repository.Prune(t.Context(), to, nil, prune))
			for _, s := range []store{to, copyOf(t, to)} {
				checkTimes(t, s)
				checkGap(t, s, ids[1])
				checkGap(t, s, ids[2])
			}
			must(repository.Copy(t.Context(), from, to, nil))
			checkNoGap(t, to, ids[1])
		})
	}
}

func TestAPointThatACopyPassedOverLeavesAGap(t *testing.T) {
	for _, upgrading := range []bool{false, true} {
		from, to, c := newStore(), newStore(), newCluster(t, "c")
		c.upgrading = upgrading
		ids := []string{c.add(from), c.add(from), c.add(from), c.add(from), c.add(from), c.add(from), c.add(from)}
		for _, i := range []int{1, 3} {
			must(0, from.Put(t.Context(), "points/"+ids[i]+".json", strings.NewReader("rot")))
		}
		if _, err := repository.Copy(t.Context(), from, to, nil); err == nil {
			t.Fatal("the copy succeeded")
		}
		for _, s := range []store{to, copyOf(t, to)} {
			checkGap(t, s, ids[1])
			checkGap(t, s, ids[3])
		}
		checkNoGap(t, to, ids[5])
		checkNoGap(t, from, ids[1])
		checkNoGap(t, from, ids[3])
		must(repository.Copy(t.Context(), from, to, nil))
		checkNoGap(t, to, ids[1])
	}
}

func copyAs(t *testing.T, source string, from, to store, takeOver bool) error {
	return second(repository.CopyWith(t.Context(), from, to, nil, repository.CopyOptions{Source: source, TakeOver: takeOver}))
}

func TestOtherPointsFillNoGap(t *testing.T) {
	main, to, c := newStore(), newStore(), newCluster(t, "c")
	ids := []string{c.add(main), c.add(main), c.add(main), c.add(main)}
	archive := copyOf(t, main)
	remove(t, archive, "points/"+ids[2]+".json")
	must(repository.Prune(t.Context(), main, nil, keepLast(2)))
	if err := copyAs(t, "archive", archive, dyingAt(to, "points/"+ids[1]), false); !errors.Is(err, errKilled) {
		t.Fatalf("the copy gave %v", err)
	}
	must(0, copyAs(t, "main", main, to, false))
	checkGap(t, to, ids[1])
}

func TestACopyThatMayNotDeleteAwaitsNoPrunedPoint(t *testing.T) {
	c := newCluster(t, "c")
	c.upgrading = true
	from, to, ids := halfCopy(t, c, 1)
	must(repository.Prune(t.Context(), from, nil, keepLast(1)))
	must(repository.Copy(t.Context(), from, retaining(to, nil), nil))
	checkNoGap(t, to, ids[1])
}

func TestACopyFromAPrunedSourceLeavesAnotherCopysGap(t *testing.T) {
	for _, upgrading := range []bool{false, true} {
		for _, killed := range []bool{false, true} {
			t.Run(fmt.Sprint("upgrading ", upgrading, " killed ", killed), func(t *testing.T) {
				first, to, c := newStore(), newStore(), newCluster(t, "c")
				c.upgrading = upgrading
				ids := []string{c.add(first), c.add(first), c.add(first), c.add(first)}
				whole, pruned, root, view := copyOf(t, first), copyOf(t, first), "points/"+ids[2]+".json", dyingAt(to, "points/"+ids[1])
				if remove(t, pruned, root); !killed {
					view = to
					must(0, first.Put(t.Context(), root, strings.NewReader("rot")))
				}
				if copyAs(t, "first", first, view, false) == nil {
					t.Fatal("the copy succeeded")
				}
				onward := copyOf(t, to)
				for _, s := range []store{to, onward} {
					must(0, copyAs(t, "pruned", pruned, s, false))
					checkNewest(t, s, ids[3])
					checkGap(t, s, ids[2])
				}
				must(0, copyAs(t, "whole", whole, onward, false))
				checkNoGap(t, onward, ids[2])
				takenOver := clone(t.Context(), to)
				must(0, copyAs(t, "pruned", pruned, takenOver, true))
				checkNoGap(t, takenOver, ids[2])
				remove(t, first, root)
				must(0, copyAs(t, "first", first, to, false))
				checkNoGap(t, to, ids[2])
			})
		}
	}
}

// A slow backup's root appears after those of later points.
func TestAKilledCopyOfASlowPointLeavesAGap(t *testing.T) {
	for _, upgrading := range []bool{false, true} {
		from, c := newStore(), newCluster(t, "c")
		c.upgrading = upgrading
		c.add(from)
		var to store
		slow := c.add(before(from, "put", "data/", func() {
			c.add(from)
			to = copyOf(t, from)
		}))
		if _, err := repository.Copy(t.Context(), from, dyingAt(to, "data/"), nil); !errors.Is(err, errKilled) {
			t.Fatalf("the copy gave %v", err)
		}
		checkGap(t, to, slow)
		must(repository.Copy(t.Context(), from, to, nil))
		checkNoGap(t, to, slow)
	}
}

func TestAMisdatedPointThatWasDeletedIsAwaitedNoLonger(t *testing.T) {
	from, c := newStore(), newCluster(t, "c")
	c.upgrading, c.ahead = true, time.Hour
	misdated := "points/" + c.add(from) + ".json"
	to := copyOf(t, from)
	if err := errors.Join(from.Delete(t.Context(), misdated), to.Delete(t.Context(), misdated)); err != nil {
		t.Fatal(err)
	}
	c.ahead = 0
	right := c.add(from)
	must(repository.Copy(t.Context(), from, to, nil))
	checkNewest(t, to, right)
}

func TestATakeOverEndsTheWaitForAReplacedPoint(t *testing.T) {
	main, to, c := newStore(), newStore(), newCluster(t, "c")
	c.upgrading = true
	right := c.add(main)
	vault := copyOf(t, main)
	rehearse(t, main, "rehearsal", true)
	if _, err := repository.Copy(t.Context(), main, dyingAt(to, "points/"), nil); !errors.Is(err, errKilled) {
		t.Fatalf("the copy gave %v", err)
	}
	replaceHistory(t, vault, to)
	checkNewest(t, to, right)
	checkDiverged(t, main, to)
}

func TestAPruneForgetsNoPointThatNeverArrived(t *testing.T) {
	c := newCluster(t, "c")
	c.upgrading = true
	_, half, ids := halfCopy(t, c, 2)
	c.add(half)
	to := copyOf(t, half)
	for range 2 { // the second finds no earlier point
		must(repository.Prune(t.Context(), to, nil, keepLast(1)))
	}
	must(repository.Copy(t.Context(), half, to, nil))
	checkGap(t, to, ids[2])
}

func TestHalfACopyOpensNoGapInItsOriginal(t *testing.T) {
	c := newCluster(t, "c")
	c.upgrading = true
	whole, half, ids := halfCopy(t, c, 1)
	c.upgrading = false
	c.add(whole)
	must(repository.Copy(t.Context(), half, whole, nil))
	checkNoGap(t, whole, ids[1])
}

func TestHalfACopySetsNoPointOfALongerOneAside(t *testing.T) {
	c, lagging := newCluster(t, "c"), newStore()
	c.upgrading = true
	whole, half, ids := halfCopy(t, c, 1)
	if _, err := repository.Copy(t.Context(), whole, dyingAt(lagging, "points/"+ids[2]), nil); !errors.Is(err, errKilled) {
		t.Fatalf("the copy gave %v", err)
	}
	checkOwnerUnknown(t, half, lagging, true, "finish the copy")
	must(repository.Copy(t.Context(), whole, lagging, nil))
	checkTimes(t, lagging)
}

func TestATakeOverFromBeforeTheUpgradeEndedHoldsUntilThereIsAHistory(t *testing.T) {
	for _, replaced := range []bool{false, true} {
		s, lost, c := newStore(), newCluster(t, "lost"), newCluster(t, "c")
		lost.upgrading = true
		if lost.add(s); replaced {
			newCluster(t, "next").takeOver(s)
		}
		author := repository.Author{Cluster: c.id, Ledger: c, Terms: c.terms, EarlyTakeOver: true}
		if _, err := repositorytest.AddAs(t.Context(), s, author, 0, version(0)); replaced && !errors.Is(err, repository.ErrNotOwner) || !replaced && err != nil {
			t.Errorf("with replaced %v, the backup gave %v", replaced, err)
		}
	}
}

func TestTwoCopiesDoNotAwaitEachOther(t *testing.T) {
	for _, upgrading := range []bool{false, true} {
		c, b := newCluster(t, "c"), newStore()
		c.upgrading = upgrading
		main, a, ids := halfCopy(t, c, 1)
		must(0, errors.Join(copyAs(t, "a", a, b, false), copyAs(t, "b", b, a, false)))
		must(repository.Prune(t.Context(), main, nil, keepLast(1)))
		must(0, errors.Join(second(repository.Copy(t.Context(), main, a, nil)), copyAs(t, "a", a, b, false)))
		checkNoGap(t, a, ids[1])
		checkNoGap(t, b, ids[1])
	}
}

func TestHalfACopyAwaitsItsNewestPointAfterAnOlderHistoryArrives(t *testing.T) {
	c, older := newCluster(t, "c"), newStore()
	c.upgrading = true
	_, half, _ := halfCopy(t, c, 1)
	first := clone(t.Context(), half)
	giveUpAwaited(t, first)
	newCluster(t, "other").add(older)
	replaceHistory(t, first, older)
	must(repository.Copy(t.Context(), older, half, nil))
	var wrong error
	if found, err := repository.Find(t.Context(), half, nil, repository.Choice{}); !errors.Is(err, repository.ErrNoPoint) {
		wrong = cmp.Or(err, fmt.Errorf("it chose %s", found.ID))
	}
	knownbug.Expect(t, "Half a copy of a fourth-release repository can pass for whole after a copy from an older source", "it chose", wrong)
}
