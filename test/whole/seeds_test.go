package whole_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/lab/chaos/history"
	"github.com/longshore-db/longshore/internal/lab/chaos/workload"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/test/whole"
)

// TestARestoreOutlastsFaults has nothing but one command, which must succeed whatever happens meanwhile.
func TestARestoreOutlastsFaults(t *testing.T) {
	whole.RunSeeds(t, 8, func(w *whole.World) {
		url, data := w.Store.Generate("b", gen.Config{Tables: 30, Files: 60, Bytes: 8 << 20, Seed: w.Seed})
		c := w.NewCluster("main", 3+w.Random.IntN(5))
		w.Store.SetCaps(200<<10, 0)
		c.Run("restore", url, "--shard-size", "1MiB", "--id", "job", "--detach", "--source", []string{"auto", "store", "peers"}[w.Seed%3])
		follower := c.Start("job", "wait", "job")
		c.Inflict(3*time.Minute, whole.Faults...)
		w.Store.SetCaps(0, 0)
		follower.Succeeds()
		c.Holds(data, "")
	})
}

// TestPromisesHoldUnderFaults runs the restores, clients and checks of `lab chaos`, with splits, merges, backups
// and recovery points. A second cluster then restores those, and must hold what the clients had written.
func TestPromisesHoldUnderFaults(t *testing.T) {
	whole.RunSeeds(t, 16, func(w *whole.World) {
		const length = time.Minute
		ctx, sometimes := w.Context(), func() bool { return w.Random.IntN(3) == 0 }
		c := w.NewCluster("main", 3+w.Random.IntN(4))
		load := c.Workload(workload.Config{
			Duration: length, Slowdown: 10, Small: true, Tiny: sometimes(), First: sometimes(), Grouped: sometimes(),
			ReadyCopies: []uint32{0, 0, 1, 3}[w.Random.IntN(4)],
		})
		w.Store.SetCaps(load.StoreRate(), 0)
		load.Start(ctx)
		load.Go(ctx, "recovery points", func(ctx context.Context, random *rand.Rand) error { return load.AddPoints(ctx, random, c.AllRebooted) })
		if change := w.Random.IntN(2 * len(memberChanges)); change < len(memberChanges) && len(c.Nodes()) > 3 {
			load.Go(ctx, "changing the members", func(ctx context.Context, random *rand.Rand) error {
				time.Sleep(time.Duration(random.Int64N(int64(length))))
				return memberChanges[change](ctx, c, load)
			})
		}
		c.Inflict(length, whole.Faults...)
		w.Store.SetCaps(0, 0)
		if !load.Finish(ctx, nil) {
			return // the history says why
		}
		c.Machines().Each((*whole.Machine).Kill)
		second := w.NewCluster("second", 3)
		for i, b := range load.Written() {
			prefix := fmt.Sprint(i, "/")
			args := []string{"restore", b.URL, "--prefix", prefix}
			if b.Point != "" {
				args = append(args, "--point", b.Point)
			}
			second.Run(args...)
			w.Must(b.CheckRestored(ctx, second.Client(), prefix))
		}
		w.Logf("%v: %+v", w.Record.Now(), history.Count(w.Record.Events()))
	}, 102, 249, 1022, 100025) // these once failed
}

// memberChanges add a node, retire one, and give up one that has died.
var memberChanges = []func(context.Context, *whole.Cluster, *workload.Workload) error{
	func(ctx context.Context, c *whole.Cluster, load *workload.Workload) error {
		added := c.AddNode()
		added.Start()
		return workload.Retry(ctx, func() error { return load.FindNodes(ctx, added.Name) })
	},
	func(ctx context.Context, c *whole.Cluster, _ *workload.Workload) error {
		last := c.Nodes()[len(c.Nodes())-1]
		if err := insist(ctx, c, "node", "drain", last.Name); err != nil {
			return err
		}
		c.Spare(last)
		defer last.Kill()
		return insist(ctx, c, "node", "remove", last.Name)
	},
	func(ctx context.Context, c *whole.Cluster, _ *workload.Workload) error {
		victim := c.Victims()[1]
		c.Spare(victim)
		victim.CutPower()
		c.Record.Addf(history.Fault, "lose %s for good", victim)
		return insist(ctx, c, "recover", "--gone", victim.Name, "--yes")
	},
}

// insist repeats a command until it succeeds.
func insist(ctx context.Context, c *whole.Cluster, args ...string) error {
	return workload.Retry(ctx, func() error { return c.Start(args...).Err() })
}
