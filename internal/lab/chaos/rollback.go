package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/longshore-db/longshore/internal/lab/chaos/history"
	"github.com/longshore-db/longshore/internal/lab/chaos/undo"
	"github.com/longshore-db/longshore/internal/lab/chaos/workload"
)

// rollBackAmidFaults is Run for Options.Rollback.
func rollBackAmidFaults(ctx context.Context, o Options, dir string) (Result, error) {
	record := workload.NewRecorder()
	record.Addf(history.Note, "seed %d, time 0 is %s", o.Seed, record.Began.Format(time.RFC3339Nano))
	r := Result{Rollbacks: new(undo.Tally)}
	err := runRollbacks(ctx, o, dir, record, r.Rollbacks)
	return conclude(ctx, o, r, dir, "rollback", record, err, dir)
}

// runRollbacks goes on for the length of the faults, and then until a switch in place has been struck.
func runRollbacks(ctx context.Context, o Options, dir string, record *workload.Recorder, tally *undo.Tally) (err error) {
	n := newNemesis(o, o.Seed, record)
	if n.cluster, err = startCluster(ctx, dir, o.Binary, n.nodes, false, o.Seed); err != nil {
		return fmt.Errorf("start the cluster: %w", err)
	}
	defer func() { err = errors.Join(err, n.close()) }()
	n.members = n.started
	t, err := undo.Prepare(ctx, undo.Config{Cluster: n.Dir(), Store: n.storeURL, LocalStore: "file://" + n.storeDir, Seed: o.Seed, Record: record, Strike: n.strikeSwitch})
	if err != nil {
		return err
	}
	defer t.Close()
	defer n.noticeDamage()
	defer func() { *tally = t.Tally }()
	end := n.strikeUntil(ctx, t.Admin)
	defer end(0)
	const mostRounds = 100
	for began := time.Now(); time.Since(began) < n.length || t.InPlace < 2 || t.Struck == 0; {
		if err := t.Round(ctx, n.length); err != nil {
			return err
		} else if t.Rollbacks == mostRounds && (t.InPlace < 2 || t.Struck == 0) {
			return errors.New("too few rollbacks have been in place, or none has been struck")
		}
	}
	end(0)
	return t.Finish(ctx)
}

// strikeSwitch kills the leading coordinator, or a node and so the leader of some shards.
func (n *nemesis) strikeSwitch(ctx context.Context, random *rand.Rand) {
	f := drawFault([]kind{kill, powerCut}[random.IntN(2)], random)
	f.aim = []aim{leader, leader, oneNode}[random.IntN(3)]
	if err := n.inflict(ctx, &f); err != nil {
		n.record.Addf(history.Failed, "the lab could not %s %s: %v", f.kind, f.aim, err)
	}
}
