package whole_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/lab/chaos/history"
	"github.com/longshore-db/longshore/internal/lab/chaos/workload"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/test/whole"
)

// lastingFaults strike a healthy cluster alone. Each returns what mends it.
var lastingFaults = []struct {
	name string
	// slowDisks marks those that need them. They may take up to 10 s to be noticed, and get that much longer.
	slowDisks bool
	begin     func(*whole.Cluster, *rand.Rand) (mend func())
}{
	{"broken path", false, func(c *whole.Cluster, random *rand.Rand) func() { return breakPath(c, random, c.Network.Cut) }},
	{"large packets", false, func(c *whole.Cluster, random *rand.Rand) func() { return breakPath(c, random, c.Network.CutLarge) }},
	{"no path to the store", false, func(c *whole.Cluster, random *rand.Rand) func() {
		return c.Network.Partition([]*whole.Host{anyNode(c, random).Host}, []*whole.Host{c.Store.Host})
	}},
	{"nearly full disk", false, func(c *whole.Cluster, random *rand.Rand) func() { return anyNode(c, random).FillDisk(99) }},
	{"forgotten connections", false, func(c *whole.Cluster, _ *rand.Rand) func() { c.Network.Forget(); return func() {} }},
	{"dead leader", false, func(c *whole.Cluster, _ *rand.Rand) func() { m := c.Leader(); m.CutPower(); return m.Start }},
	{"dead node", false, func(c *whole.Cluster, random *rand.Rand) func() {
		m := anyNode(c, random)
		m.CutPower()
		return m.Start
	}},
	{"frozen disk", true, func(c *whole.Cluster, random *rand.Rand) func() { return anyNode(c, random).FreezeDisk() }},
	{"frozen disk of the leader", true, func(c *whole.Cluster, _ *rand.Rand) func() { return c.Leader().FreezeDisk() }},
	{"slow syncs", true, func(c *whole.Cluster, random *rand.Rand) func() {
		m := anyNode(c, random)
		m.DelaySyncs(100 * time.Millisecond << random.IntN(5))
		return func() { m.DelaySyncs(0) }
	}},
}

func anyNode(c *whole.Cluster, random *rand.Rand) *whole.Machine {
	return c.Nodes()[random.IntN(len(c.Nodes()))]
}

// breakPath breaks one path, in one direction or both: from a node to a coordinator, another node or the store, or between coordinators.
func breakPath(c *whole.Cluster, random *rand.Rand, cut func(from, to []*whole.Host) func()) (mend func()) {
	node, leader := anyNode(c, random), c.Leader()
	other, follower := c.Nodes().Without(whole.Machines{node})[random.IntN(len(c.Nodes())-1)], c.Coordinators().Without(whole.Machines{leader})[0]
	paths := [][2]*whole.Host{
		{node.Host, leader.Host}, {node.Host, other.Host}, {node.Host, c.Store.Host}, {node.Host, follower.Host}, {leader.Host, follower.Host},
	}
	path, first := paths[random.IntN(len(paths))], random.IntN(2)
	from, to := path[first:first+1], path[1-first:2-first]
	c.Notef("the path from %s to %s is broken", from[0].IP, to[0].IP)
	there, back := cut(from, to), func() {}
	if random.IntN(2) == 0 {
		back = cut(to, from)
	}
	return func() { there(); back() }
}

// TestEveryShardServesThroughLastingFaults first shakes a cluster. Once that has settled, one fault strikes and stays.
// Every shard must then serve within 10 s, and one more restore must succeed within a minute.
func TestEveryShardServesThroughLastingFaults(t *testing.T) {
	whole.RunSeeds(t, 2*uint64(len(lastingFaults)), func(w *whole.World) {
		const length, atLeast = 15 * time.Second, 12 * time.Second
		fault := lastingFaults[w.Seed%uint64(len(lastingFaults))]
		if fault.slowDisks && !whole.SlowDisks {
			w.Skip("needs the flags of slowdisks.sh")
		}
		ctx, c := w.Context(), w.NewCluster("main", 6)
		load := c.Workload(workload.Config{Duration: length, Slowdown: 10, Small: true, Grow: true, LateBytes: 12 << 20, SlowFailover: fault.slowDisks})
		load.StorePathBroken.Store(true)
		load.Start(ctx)
		c.Inflict(length, whole.Faults...)
		load.Finish(ctx, func(ctx context.Context) error {
			if err := errors.Join(load.AwaitVerified(ctx), load.Settle(ctx), c.AwaitLive(ctx)); err != nil {
				return err
			}
			w.Record.Addf(history.Fault, "%s, until a restore has ended", fault.name)
			end, mend := time.Now().Add(atLeast), fault.begin(c, w.Random)
			err := load.RestoreLate(ctx)
			time.Sleep(time.Until(end))
			mend()
			return errors.Join(err, load.Serve(ctx))
		})
	})
}

// An idle connection's death shows only when it is used, after 2.5 s. A client must not find out about each in turn.
func TestAClientReplacesAllItsForgottenConnectionsTogether(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		url, data := w.Store.Generate("b", gen.Config{Tables: 12, Files: 12, Bytes: 16 << 20, UniformTables: true, Seed: 1})
		c := w.NewCluster("main", 6)
		c.Run("restore", url, "--shard-size", "1MiB")
		reader := c.Client(client.WithTimeout(time.Minute))
		readAll := func() {
			for table := range data.Tables {
				key, _ := data.Pair(table, 0)
				_, err := reader.Get(w.Context(), data.TableName(table), key)
				w.Must(err)
			}
		}
		readAll()
		w.Network.Forget()
		began := time.Now()
		if readAll(); time.Since(began) > 6*time.Second {
			w.Errorf("reading from each node in turn took %v", time.Since(began))
		}
	})
}
