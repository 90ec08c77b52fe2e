package repository_test

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
	"github.com/longshore-db/longshore/internal/storage/repository/repositorytest"
)

var schedules = flag.Uint64("schedules", 10, "how many seeds TestNoScheduleHarmsAPoint runs")

// A scheduler lets one process make requests at a time. Each seed switches between them at a few kinds of request,
// so that one race can happen several times in a row. A process's parallel requests keep a seed from replaying exactly.
type scheduler struct {
	mu       sync.Mutex
	switched sync.Cond
	random   *rand.Rand
	chances  map[string]float64 // of a switch, by kind of request
	live     []int              // processes; the first has the turn
	between  func()             // called between any two requests
}

// await returns when it is the process's turn to make a request.
func (s *scheduler) await(process int, verb, name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.live[0] == process && s.random.Float64() < s.chance(process, verb, name) {
		s.switchTurn()
	}
	for s.live[0] != process {
		s.switched.Wait()
	}
	s.between()
}

func (s *scheduler) exit(process int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.live = slices.DeleteFunc(s.live, func(p int) bool { return p == process })
	s.switchTurn()
}

func (s *scheduler) switchTurn() {
	s.random.Shuffle(len(s.live), func(i, j int) { s.live[i], s.live[j] = s.live[j], s.live[i] })
	s.switched.Broadcast()
}

func (s *scheduler) chance(process int, verb, name string) float64 {
	step, chances := strings.Split(name, "/")[0], []float64{0, 0, 0.1}
	if step == "holds" || step == "points" {
		step, chances = strings.Split(name, "-")[0], []float64{0, 0, 0.3, 1}
	}
	kind := fmt.Sprint(process, verb, step)
	if _, drawn := s.chances[kind]; !drawn {
		s.chances[kind] = chances[s.random.IntN(len(chances))]
	}
	return s.chances[kind]
}

// A pagedStore's listings take time, and show only the objects that were there at both ends.
type pagedStore struct{ store }

func (s pagedStore) List(ctx context.Context, folder string, each func(objstore.Entry)) error {
	atFirst := map[string]bool{}
	if err := s.store.List(ctx, folder, func(e objstore.Entry) { atFirst[e.Name] = true }); err != nil {
		return err
	}
	return s.store.List(ctx, folder, func(e objstore.Entry) {
		if atFirst[e.Name] {
			each(e)
		}
	})
}

// An audit checks that a store has all that its points and running restores need.
type audit struct {
	store    store
	needs    map[string][]string // by the name of a root
	restores sync.Map            // the names of their roots, by hold
}

func newAudit(s store) *audit { return &audit{store: s, needs: map[string][]string{}} }

func (a *audit) check(ctx context.Context) error {
	objects := a.store.memory.Objects()
	roots := slices.DeleteFunc(slices.Collect(maps.Keys(objects)), func(name string) bool {
		return !strings.HasPrefix(name, "points/") || !strings.HasSuffix(name, ".json")
	})
	for _, root := range a.restores.Range {
		roots = append(roots, root.(string))
	}
	for _, root := range roots {
		if a.needs[root] == nil {
			b := must(repository.Open(ctx, a.store, nil, strings.TrimSuffix(strings.TrimPrefix(root, "points/"), ".json")))
			if err := b.Extents(ctx, map[string]bool{}, func(e backup.Extent) { a.needs[root] = append(a.needs[root], e.Name) }); err != nil {
				return fmt.Errorf("%s: %w", root, err)
			}
		}
		for _, name := range a.needs[root] {
			if objects[name] == nil {
				return fmt.Errorf("%s has lost %s", root, name)
			}
		}
	}
	return nil
}

// addTable adds a point with one table. It shares its parent's objects if that has the same table, and otherwise none.
func addTable(ctx context.Context, s repository.Store, name string) (string, error) {
	return repositorytest.Add(ctx, s, nil, repositorytest.Tables{name: {"key": "value"}}, 1<<20)
}

// Backups, restores, prunes and copies take turns in one repository, and some die. It is checked after every request.
func TestNoScheduleHarmsAPoint(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range *schedules {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { runSchedule(t, seed) })
	}
}

func runSchedule(t *testing.T, seed uint64) {
	ctx, source, shared := t.Context(), newStore(), newStore()
	must(addTable(ctx, source, "orders"))
	must(repository.Copy(ctx, source, shared, nil))
	must(0, repositorytest.Owner.TakeOver(ctx, shared, nil, ""))
	checks := newAudit(shared)
	backUp := func(table string) func(repository.Store) error {
		return func(s repository.Store) error { return second(addTable(ctx, s, table)) }
	}
	prune := func(s repository.Store) error { return second(repository.Prune(ctx, s, nil, keepLast(1))) }
	copyIn := func(s repository.Store) error { return second(repository.Copy(ctx, source, s, nil)) }
	restore := func(s repository.Store) error {
		b, err := repository.Open(ctx, s, nil, must(repository.IDs(ctx, shared))[0])
		if err != nil {
			return err
		}
		hold := repository.Hold{Kind: repository.RestoreHold, Owner: backup.NewID()}
		if err = hold.Take(ctx, s, b); err == nil {
			checks.restores.Store(hold, "points/"+b.Point.ID+".json")
			_, err = backup.Open(ctx, repository.Held(s, b.Point.ID))
			checks.restores.Delete(hold)
		}
		return errors.Join(err, hold.Release(ctx, s))
	}

	var harm error
	s := &scheduler{random: rand.New(rand.NewPCG(seed, 0)), chances: map[string]float64{}, between: func() { harm = cmp.Or(harm, checks.check(ctx)) }}
	s.switched.L = &s.mu
	roles := []func(repository.Store) error{backUp("orders"), backUp("users"), prune, prune}
	for _, optional := range []func(repository.Store) error{prune, copyIn, copyIn, restore} {
		if s.random.IntN(2) == 0 {
			roles = append(roles, optional)
		}
	}
	deaths := s.random.IntN(3) == 0
	s.live = s.random.Perm(len(roles))
	var processes sync.WaitGroup
	for i, act := range roles {
		random := rand.New(rand.NewPCG(seed, uint64(1+i)))
		processes.Go(func() {
			defer s.exit(i)
			for range 8 {
				var life atomic.Int64 // in requests
				life.Store(random.Int64N(150))
				err := act(pagedStore{shared.with(func(verb, name string) error {
					if s.await(i, verb, name); deaths && life.Add(-1) < 0 {
						return errKilled
					}
					return nil
				})})
				if err != nil && life.Load() >= 0 && !errors.Is(err, repository.ErrNoPoint) &&
					!harmless.MatchString(err.Error()) && !strings.Contains(err.Error(), "shows no recovery point") {
					t.Errorf("process %d: %v", i, err)
				}
			}
		})
	}
	processes.Wait()
	if s.between(); harm != nil {
		t.Error(harm)
	}
}
