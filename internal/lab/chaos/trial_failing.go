package chaos

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/chaos/history"
	"github.com/longshore-db/longshore/internal/lab/chaos/workload"
	"github.com/longshore-db/longshore/internal/lab/powercut"
	"github.com/longshore-db/longshore/internal/process/local"
)

// These are the faults and the trials of processes that are up, but get little or nothing done.

// impairedTime is the least time for which a trial's node is impaired.
const impairedTime = 12 * time.Second

var syncDelays = []time.Duration{100 * time.Millisecond, 400 * time.Millisecond, time.Second, 2 * time.Second}

// impair keeps up a freeze, slow syncs or a crash loop on processes that the caller holds, until wait returns.
func (n *nemesis) impair(f *fault, names []string, wait func() error) error {
	switch f.kind {
	case slowSyncs:
		delayBy := func(delay time.Duration) error {
			n.record.Addf(history.Note, "the syncs of %v are delayed by %v", names, delay)
			return n.inData(names, func(dir string) error { return powercut.DelaySyncs(dir, delay) })
		}
		return errors.Join(delayBy(syncDelays[f.choice%uint64(len(syncDelays))]), wait(), delayBy(0))
	case crashLoop:
		looping, stop := context.WithCancel(context.Background())
		var loop errgroup.Group
		loop.Go(func() error { return n.keepCrashing(looping, names, rand.New(rand.NewPCG(f.choice, 2))) })
		err := wait()
		stop()
		return errors.Join(err, loop.Wait())
	default:
		return errors.Join(n.inData(names, powercut.Freeze), wait(), n.inData(names, powercut.Thaw))
	}
}

// keepCrashing kills processes and starts them again until ctx ends. Some runs end as they start up, and some just after they have joined.
func (n *nemesis) keepCrashing(ctx context.Context, names []string, random *rand.Rand) (err error) {
	longestRun := 200*time.Millisecond + upTo(random, 2*time.Second)
	for again := true; again; again = err == nil && parallel.Sleep(ctx, upTo(random, longestRun)) {
		err = n.crash(names, nil, nil)
	}
	return err
}

// restoreBesideFailingNode checks that tables serve and a job ends while one node has the trial's kind of fault.
func (n *nemesis) restoreBesideFailingNode(ctx context.Context, random *rand.Rand, w *workload.Workload) error {
	if err := w.Settle(ctx); err != nil {
		return err
	}
	nodes := n.running(local.Node)
	victim, end := n.hold([]string{nodes[random.IntN(len(nodes))]}), time.Now().Add(impairedTime)
	defer n.release(victim)
	n.record.Addf(history.Fault, "%s %v until a restore has ended", n.trial.kind, victim)
	return errors.Join(n.impair(&fault{kind: n.trial.kind, choice: random.Uint64()}, victim, func() error {
		err := w.RestoreLate(ctx)
		parallel.Sleep(ctx, time.Until(end))
		return err
	}), w.Serve(ctx))
}
