package repository_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/backup/backuptest"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

var errKilled = errors.New("the process was killed")

// harmless matches the errors of a process that has died, or that another has kept from starting.
var harmless = regexp.MustCompile(errKilled.Error() + "|--release|is dated after")

// unsteady returns a process's view of s, whose requests stall now and then. It may die at any of them.
func unsteady(s store, seed uint64) store {
	var mu sync.Mutex
	random := rand.New(rand.NewPCG(seed, 1))
	life := random.IntN(300)
	return s.with(func(_, _ string) error {
		mu.Lock()
		var delay time.Duration
		if random.IntN(10) == 0 {
			delay = time.Duration(random.IntN(10)) * time.Millisecond
		}
		life--
		dead := life < 0
		mu.Unlock()
		if time.Sleep(delay); dead {
			return errKilled
		}
		return nil
	})
}

// Backups, restores, prunes and copies run at once on a repository and its copy. They stall and die at random.
func TestNothingThatRunsOrDiesHarmsAPoint(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			if t.Parallel(); testing.Short() && seed > 0 {
				t.Skip("the first seed is enough for a quick run")
			}
			race(t, seed)
		})
	}
}

func race(t *testing.T, seed uint64) {
	ctx, key, original, copied := t.Context(), backup.NewKey(), newStore(), newStore()
	must(add(ctx, original, key, 0))
	must(repository.Copy(ctx, original, copied, key))
	var actors sync.WaitGroup
	seeds := rand.New(rand.NewPCG(seed, 0))
	repeat := func(s store, act func(s store, random *rand.Rand) error) {
		random := rand.New(rand.NewPCG(seeds.Uint64(), 0))
		actors.Go(func() {
			for range 30 {
				err := act(unsteady(s, random.Uint64()), random)
				if err != nil && !errors.Is(err, repository.ErrNoPoint) && !harmless.MatchString(err.Error()) {
					t.Error(err)
				}
			}
		})
	}
	restore := func(s store, random *rand.Rand) error {
		steady := newStore()
		steady.memory = s.memory
		ids := must(repository.IDs(ctx, steady))
		b, err := repository.Open(ctx, s, key, ids[random.IntN(len(ids))])
		if err != nil {
			return err
		}
		hold := repository.Hold{Kind: repository.RestoreHold, Owner: backup.NewID()}
		if err = hold.Take(ctx, s, b); err == nil {
			time.Sleep(15 * time.Millisecond)
			checkPoint(t, must(backup.OpenWithKey(ctx, repository.Held(steady, b.Point.ID), key)))
		}
		return errors.Join(err, hold.Release(ctx, steady))
	}
	for range 2 {
		repeat(original, func(s store, random *rand.Rand) error { return second(add(ctx, s, key, random.IntN(14))) })
		repeat(original, func(s store, random *rand.Rand) error {
			return second(repository.Prune(ctx, s, key, keepLast(1+random.IntN(3))))
		})
		repeat(copied, func(s store, random *rand.Rand) error {
			time.Sleep(time.Duration(random.IntN(20)) * time.Millisecond)
			return second(repository.Copy(ctx, unsteady(original, random.Uint64()), s, key))
		})
		repeat(copied, func(s store, _ *rand.Rand) error {
			time.Sleep(30 * time.Millisecond)
			return second(repository.Prune(ctx, s, key, keepLast(1)))
		})
		repeat(original, restore)
	}
	repeat(copied, restore)
	actors.Wait()

	for _, s := range []store{original, copied} {
		versions(t, s, key)
		final := keepLast(1)
		for _, h := range must(repository.Holds(ctx, s)) {
			final.Release = append(final.Release, h.String())
		}
		must(repository.Prune(ctx, s, key, final))
		if left := versions(t, s, key); len(left) != 1 {
			t.Errorf("the last prune left the versions %v", left)
		}
		for name := range s.memory.Objects() {
			if strings.HasPrefix(name, "late/commit-") || strings.HasSuffix(name, ".pruned") { // a copy that died may only be paused
				s.memory.Remove(name)
			}
		}
		checkTidy(t, s, key)
	}
}

func second[T any](_ T, err error) error { return err }

// Another copy's success releases this one's hold, and a prune may then delete what it has just stored.
func TestACopyThatLosesItsHoldAndAnObjectStartsAgain(t *testing.T) {
	ctx, key, original, copied := t.Context(), backup.NewKey(), newStore(), newStore()
	must(add(ctx, original, key, 0))
	var once sync.Once
	must(repository.Copy(ctx, original, copied.with(func(verb, name string) error {
		if verb == "get" && strings.HasPrefix(name, "data/") && copied.memory.Objects()[name] != nil {
			once.Do(func() {
				copied.memory.Remove(name)
				copied.memory.Remove("holds/" + must(repository.Holds(ctx, copied))[0].String())
			})
		}
		return nil
	}), key))
	if held := versions(t, copied, key); len(held) != 1 {
		t.Errorf("the copy has the versions %v", held)
	}
}

// A standing backup can add a point, and change its hold, in the time that one listing takes.
func TestAPruneEndsAlthoughNoTwoListingsAgree(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		ctx, added := t.Context(), 0
		s, ids := filled(t, nil, 4)
		if damaged {
			s.memory.Remove(must(repository.Open(ctx, s, nil, ids[2])).Pages()[1])
		}
		hold := repository.Hold{Kind: repository.BackupHold, Owner: backup.NewID()}
		_, err := repository.Prune(ctx, s.with(func(verb, name string) error {
			if verb != "list" || name != "points" {
				return nil
			} else if added++; added > 30 {
				return errors.New("the prune keeps listing")
			}
			newest := must(repository.Open(ctx, s, nil, must(add(ctx, s, nil, 3+added))))
			return errors.Join(hold.Release(ctx, s), hold.Take(ctx, s, newest))
		}), nil, keepLast(3))
		if damaged && !errors.Is(err, backup.ErrInvalid) || !damaged && (err != nil || versions(t, s, nil)[0] != 2) {
			t.Errorf("with damage (%v), the prune gave %v", damaged, err)
		}
	}
}

func TestAPrunedRootIsReadFromAHoldThatRemains(t *testing.T) {
	ctx := t.Context()
	s, ids := filled(t, nil, 1)
	other := repository.Hold{Kind: repository.RestoreHold, Owner: strings.Repeat("0", 16)}
	own := repository.Hold{Kind: repository.RestoreHold, Owner: strings.Repeat("f", 16)}
	point := must(repository.Open(ctx, s, nil, ids[0]))
	must(0, errors.Join(other.Take(ctx, s, point), own.Take(ctx, s, point)))
	s.memory.Remove("points/" + ids[0] + ".json")
	releasing := before(s, "get", "holds/", func() { must(0, other.Release(ctx, s)) })
	checkPoint(t, must(backup.Open(ctx, repository.Held(releasing, ids[0]))))
}

// Each listing of holds comes while only a point needs the first point's objects, and each listing of points while only a hold does.
func TestAPruneKeepsWhatOtherPrunesHideFromItsListings(t *testing.T) {
	for races := 1; races <= 5; races++ {
		ctx, s := t.Context(), newStore()
		must(addTable(ctx, s, "orders"))
		stopped, resume := make(chan struct{}), make(chan struct{})
		proceed := func() {
			resume <- struct{}{}
			<-stopped
		}
		// overtake leaves a backup about to hold a parent that is no longer the newest point. It stops again before its root.
		overtake := func() {
			go func() {
				must(addTable(ctx, s.with(func(verb, name string) error {
					if verb == "put" && (strings.HasPrefix(name, "holds/") || strings.HasPrefix(name, "points/")) {
						stopped <- struct{}{}
						<-resume
					}
					return nil
				}), "orders"))
				stopped <- struct{}{}
			}()
			<-stopped
			newer := must(repository.Open(ctx, s, nil, must(addTable(ctx, s, "users"))))
			must(0, repository.Hold{Kind: repository.RestoreHold, Owner: backup.NewID()}.Take(ctx, s, newer)) // so no listed point goes
		}
		left, holding := races, false
		var deleting sync.Mutex // a prune deletes holds in parallel
		holdJustInTime := func(verb, name string) error {
			deleting.Lock()
			defer deleting.Unlock()
			if verb == "delete" && strings.HasSuffix(name, ".json") && !holding {
				proceed()
				left, holding = left-1, true
			}
			return nil
		}
		overtake()
		var mu sync.Mutex
		must(repository.Prune(ctx, s.with(func(verb, name string) error {
			mu.Lock()
			defer mu.Unlock()
			if verb == "list" && name != "points" && holding {
				proceed()
				holding = false
			} else if verb == "list" && name == "points" && 0 < left && left < races {
				overtake()
				must(repository.Prune(ctx, s.with(holdJustInTime), nil, keepLast(1)))
			}
			return holdJustInTime(verb, name)
		}), nil, keepLast(1)))
		if err := newAudit(s).check(ctx); err != nil {
			t.Errorf("after %d races: %v", races-left, err)
		}
	}
}

// The other prune chose the point before this one's scan began, so it leaves the scan's hold.
func TestAPruneSeesAHoldThatIsTakenAsAnEarlierPruneDeletesItsPoint(t *testing.T) {
	ctx, s := t.Context(), newStore()
	point := must(repository.Open(ctx, s, nil, must(addTable(ctx, s, "orders"))))
	must(addTable(ctx, s, "users"))
	root := "points/" + point.Point.ID + ".json"
	scanning := before(s, "list", "points", func() {
		must(0, repository.Hold{Kind: repository.RestoreHold, Owner: backup.NewID()}.Take(ctx, s, point))
		s.memory.Remove(root)
	})
	view := s
	must(repository.Prune(ctx, s.with(func(verb, name string) error {
		if verb == "put" && strings.HasPrefix(name, "holds/prune") { // a copy has just brought the point back
			must(0, s.Put(ctx, root, bytes.NewReader(point.Root())))
			view = scanning
		}
		return view.before(verb, name)
	}), nil, keepLast(1)))
	if got := backuptest.Contents(t, must(backup.Open(ctx, repository.Held(s, point.Point.ID)))); got["orders"]["key"] != "value" {
		t.Errorf("the held point has %v", got)
	}
}
