package whole_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/test/whole"
)

// oneShard returns a cluster with one table, and the machines of its shard.
func oneShard(c *whole.Cluster) (leader *whole.Machine, followers whole.Machines) {
	c.Run("table", "create", "t")
	time.Sleep(10 * time.Second) // in which the nodes choose their witnesses
	s := listShards(c)[0]
	return c.Machine(s.Leader), c.Nodes().Where(func(m *whole.Machine) bool { return m.Name != s.Leader && slices.Contains(s.Replicas, m.Name) })
}

// rewrite has each worker put a key of its own again and again.
func rewrite(c *whole.Cluster, workers int, interval time.Duration, size int) *traffic {
	writer, value := c.Client(client.WithTimeout(10*time.Second)), make([]byte, size)
	return startTraffic(c.World, workers, interval, func(ctx context.Context, worker int) error {
		return writer.Put(ctx, "t", fmt.Append(nil, "key", worker), value)
	})
}

func statusOf(c *whole.Cluster) string {
	_, stdout, _ := c.Start("status").Wait()
	return stdout
}

var slowFollowers = []struct {
	name      string
	slowDisks bool
	behind    bool // it cannot keep up at all
	begin     func(*whole.Machine) (mend func())
}{
	{"thin link", false, true, func(m *whole.Machine) func() { m.SetRate(300 << 10); return func() { m.SetRate(0) } }},
	{"link that just keeps up", false, false, func(m *whole.Machine) func() { m.SetRate(1100 << 10); return func() { m.SetRate(0) } }},
	{"slow syncs", true, false, func(m *whole.Machine) func() { m.DelaySyncs(30 * time.Millisecond); return func() { m.DelaySyncs(0) } }},
	{"stutter", false, false, func(m *whole.Machine) func() {
		ctx, mend := context.WithCancel(context.Background())
		go func() {
			for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
				m.Pause()
				time.Sleep(800 * time.Millisecond)
				m.Resume()
			}
		}()
		return mend
	}},
}

// Clients write 1 MB/s. Puts may take twice as long as with the follower dead, and none may fail through a stop that was called safe.
func TestASlowFollowerCostsNoMoreThanADeadOne(t *testing.T) {
	whole.RunSeeds(t, uint64(len(slowFollowers)), func(w *whole.World) {
		fault := slowFollowers[w.Seed%uint64(len(slowFollowers))]
		if fault.slowDisks && !whole.SlowDisks {
			w.Skip("needs the flags of slowdisks.sh")
		}
		c := w.NewCluster("main", 6)
		_, followers := oneShard(c)
		slow, other := followers[0], followers[1]
		puts := rewrite(c, 20, 400*time.Millisecond, 20_000)

		mend := fault.begin(slow)
		time.Sleep(3 * time.Second)
		_, p99 := puts.watch(10 * time.Second)
		if status := statusOf(c); strings.Contains(status, "behind on "+slow.Name) != fault.behind {
			w.Errorf("%s on %s: the status is\n%s", fault.name, slow, status)
		}
		maintain := c.Start("node", "maintain", other.Name)
		safe := make(chan error, 1)
		go func() { safe <- maintain.Err() }()
		if time.Sleep(3 * time.Second); fault.behind {
			if len(safe) > 0 {
				w.Errorf("%s: %s was called safe to stop", fault.name, other)
			}
			mend()
		}
		w.Must(<-safe)
		other.Stop()
		time.Sleep(5 * time.Second)
		mend()
		other.Start()
		time.Sleep(8 * time.Second)

		slow.Kill()
		time.Sleep(5 * time.Second)
		_, dead := puts.watch(3 * time.Second)
		if w.Logf("%s: the p99 is %v, and %v with the follower dead", fault.name, p99, dead); p99 > 2*dead {
			w.Fail()
		}
		w.Must(puts.end())
	})
}

// A copy takes 40 s under the limit, in which clients write more than the small disks keep of a log.
func TestABusyShardFinishesMoving(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 6)
		c.Nodes().Each(func(m *whole.Machine) { m.ResizeDisk(256<<20, 0) })
		_, followers := oneShard(c)
		noise := make([]byte, 4<<20)
		for i := range noise {
			noise[i] = byte(w.Random.Uint32())
		}
		w.Must(c.Client().Put(w.Context(), "t", []byte("large"), noise))
		c.Run("repair", "limit", "100kB/s")
		puts := rewrite(c, 4, time.Second, 100_000)
		drain := c.Start("node", "drain", followers[0].Name)
		defer time.AfterFunc(100*time.Second, drain.Interrupt).Stop()
		drain.Succeeds()
		w.Must(puts.end())
	})
}
