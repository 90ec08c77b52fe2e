package restores

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/plan"
	"github.com/longshore-db/longshore/internal/storage/space"
)

const (
	// freeingPause is how long nodes may go without freeing any space while they still have some to free.
	freeingPause = 10 * time.Second
	// longestFreeing is how long after a drop or a cancel its space may still be coming back.
	longestFreeing = 10 * time.Minute
)

// awaitRoom delays a restore that does not fit for as long as nodes are freeing the space of discarded tables.
// It returns at once if nothing has been discarded lately.
func (rn *Runner) awaitRoom(ctx context.Context, r *api.RestoreRequest, shards []plan.Shard) {
	var most int64
	for grew := time.Now(); time.Since(grew) < freeingPause && rn.discardedLately(); {
		p, err := rn.scatterAll(r, shards)
		if !errors.Is(err, plan.ErrNoRoom) || !parallel.Sleep(ctx, time.Second) {
			return
		}
		var room int64
		for _, node := range p.nodes {
			room += node.Free
		}
		if room > most+most/100 {
			most, grew = room, time.Now()
		}
	}
}

// leastRoom returns the [manifest.Request.Room] of a request. A dry run is to show what the job takes, however much room there is.
func (rn *Runner) leastRoom(r *api.RestoreRequest) int64 {
	if r.DryRun {
		return 0
	}
	least := int64(plan.Unlimited)
	rn.Read(func(v *health.View) {
		for _, n := range restore.Takers(v, r) {
			least = min(least, balance.Room(v, n.Name, space.ForJob(r.Emergency)))
		}
	})
	return least
}

func (rn *Runner) discardedLately() bool {
	return time.Since(jobs.Get(rn, (*health.View).DiscardedAt)) < longestFreeing
}

// explainNoRoom adds to a refusal for lack of room what may yet be freed. It leaves other errors as they are.
func (rn *Runner) explainNoRoom(err error) error {
	if !errors.Is(err, plan.ErrNoRoom) {
		return err
	}
	held := jobs.Get(rn, (*health.View).SpaceHeldByBackups)
	switch {
	case held != "":
		return fmt.Errorf("%s. Until then %w", held, err)
	case rn.discardedLately():
		return fmt.Errorf("%w. Nodes may still be freeing the space of dropped or cancelled tables, which `longshore nodes` would show", err)
	}
	return err
}
