package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/chaos/history"
	"github.com/longshore-db/longshore/internal/lab/chaos/workload"
	"github.com/longshore-db/longshore/internal/process/local"
)

// witnessTime is how long a process that has just caught up needs to choose its witnesses and call them.
const witnessTime = 2 * time.Second

// restoreWithoutOne stops one process for good during a restore, and restarts the others: all at once in
// a power cut, or one by one. Or it takes a zone away and restarts two others. Every table must then
// serve, and the restore must succeed, with no operator step.
func (n *nemesis) restoreWithoutOne(ctx context.Context, random *rand.Rand, w *workload.Workload) error {
	if err := errors.Join(w.Settle(ctx), n.awaitAllLive(ctx)); err != nil {
		return err
	}
	parallel.Sleep(ctx, witnessTime)
	everyone := n.matching(func(local.Process) bool { return true })
	random.Shuffle(len(everyone), func(i, j int) { everyone[i], everyone[j] = everyone[j], everyone[i] })
	lost, others, choice := everyone[0], everyone[1:], random.Uint64()
	if choice%4 == 0 {
		return n.restartWithoutZone(ctx, fmt.Sprint("zone-", random.IntN(zones)+1), others, w)
	}
	err := w.RestoreThrough(ctx, upTo(random, 2*time.Second), func() error {
		n.holdForGood(ctx, lost)
		defer n.release(n.hold(others))
		n.record.Addf(history.Fault, "lose %s for good", lost)
		err := n.Kill(lost)
		parallel.Sleep(ctx, time.Duration(choice%3)*2*time.Second) // the others may write without it first
		if choice%4 == 1 {
			return errors.Join(err, n.restartInTurn(ctx, others, 0))
		}
		n.record.Addf(history.Fault, "power cut %v", others)
		return errors.Join(err, n.crash(others, func(dir string) error { return cutPower(dir, choice) }, nil))
	})
	if err != nil || !slices.ContainsFunc(n.Nodes(), func(p local.Process) bool { return p.Name == lost }) {
		return err
	}
	return n.giveUp(ctx, lost) // the last checks expect three copies of every shard
}

// restartWithoutZone stops a zone until every table has served after two restarts elsewhere.
func (n *nemesis) restartWithoutZone(ctx context.Context, zone string, order []string, w *workload.Workload) error {
	away := n.hold(n.matching(func(p local.Process) bool { return p.Zone == zone }))
	restarted := n.hold(slices.DeleteFunc(order, func(name string) bool { return slices.Contains(away, name) })[:2])
	defer n.release(slices.Concat(away, restarted))
	n.record.Addf(history.Fault, "kill %v (%s) until every table has served", away, zone)
	return n.crash(away, nil, func() error {
		return errors.Join(n.restartInTurn(ctx, restarted, 2*witnessTime), w.ServeAfterRestarts(ctx))
	})
}

func (n *nemesis) restartInTurn(ctx context.Context, names []string, gap time.Duration) (err error) {
	for _, name := range names {
		n.record.Addf(history.Fault, "restart %s", name)
		err = errors.Join(err, n.crash([]string{name}, nil, nil))
		parallel.Sleep(ctx, gap)
	}
	return err
}

// awaitAllLive returns once every node is in touch and every coordinator votes.
func (n *nemesis) awaitAllLive(ctx context.Context) error {
	return workload.Retry(ctx, func() error {
		reply, err := n.admin.ListNodes(ctx, &api.ListNodesRequest{})
		for _, member := range reply.GetNodes() {
			if !member.Live {
				return fmt.Errorf("%s is not live", member.Name)
			}
		}
		return err
	})
}
