package whole_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/test/whole"
)

// drainThrough has a copy that needs 21 s meet a fault again and again. It must end within so many rounds.
func drainThrough(w *whole.World, rounds int, fault func(c *whole.Cluster, receiver *whole.Machine)) {
	c := w.NewCluster("main", 3)
	url, data := w.Store.Generate("b", gen.Config{Tables: 1, Files: 2, Bytes: 1 << 20, Seed: w.Seed})
	c.Run("restore", url)
	added := c.AddNode()
	added.SetRate(50 << 10)
	added.Start()
	time.Sleep(5 * time.Second)
	drain := c.Start("node", "drain", "node-1")
	for round := 0; !isDrained(c, "node-1"); round++ {
		if round == rounds {
			w.Fatalf("the copy has not ended")
		}
		fault(c, added)
	}
	drain.Succeeds()
	w.Within(time.Minute, func() error { return c.Start("verify").Err() })
	c.Holds(data, "")
}

func isDrained(c *whole.Cluster, node string) bool {
	reply, err := c.Admin.ChangeNode(c.Context(), &api.ChangeNodeRequest{Action: api.ChangeNodeRequest_ACTION_DRAIN, Name: node})
	return err == nil && reply.ReplicasLeft == 0
}

// New connections take half of each opening, so the copy needs about 11.
func TestACopyGoesOnAfterEachPauseOfItsPath(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		drainThrough(w, 16, func(c *whole.Cluster, receiver *whole.Machine) {
			time.Sleep(5 * time.Second)
			defer c.Network.Partition([]*whole.Host{receiver.Host}, c.Nodes()[:3].Hosts())()
			time.Sleep(10 * time.Second)
		})
	})
}

func TestACopyEndsThoughItsPlannedLeaderKeepsPausing(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		var sender *whole.Machine
		drainThrough(w, 8, func(c *whole.Cluster, _ *whole.Machine) {
			time.Sleep(5 * time.Second)
			if sender == nil {
				sender = c.Machine(listShards(c)[0].Leader)
			}
			others := c.Nodes().Where(func(m *whole.Machine) bool { return m != sender })
			defer c.Network.Partition([]*whole.Host{sender.Host}, others.Hosts())()
			time.Sleep(10 * time.Second)
		})
	})
}

// drainToAThinLink writes 100 kB a second to a shard, and has it copied to a new node whose link carries 30.
func drainToAThinLink(c *whole.Cluster) (thin *whole.Machine, puts *traffic, drain *whole.Command) {
	_, followers := oneShard(c)
	writer := c.Client(client.WithTimeout(time.Minute))
	value := randomBytes(100 << 10)
	puts = startTraffic(c.World, 1, time.Second, func(ctx context.Context, _ int) error { return writer.Put(ctx, "t", []byte("key"), value) })
	time.Sleep(5 * time.Second)
	thin = c.AddNode()
	thin.SetRate(30 << 10)
	thin.Start()
	time.Sleep(5 * time.Second)
	return thin, puts, c.Start("node", "drain", followers[0].Name)
}

func TestACopyThatCannotKeepUpWithTheWritesSaysSoUntilItCan(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 3)
		thin, puts, drain := drainToAThinLink(c)
		cause := fmt.Sprintf("the copy to %s keeps failing: clients write to the shard faster", thin.Name)
		time.Sleep(30 * time.Second)
		for range 30 {
			if status := statusOf(c); !strings.Contains(status, cause) {
				w.Fatalf("`status` does not name the cause:\n%s", status)
			}
			time.Sleep(3 * time.Second)
		}
		thin.SetRate(1 << 20)
		drain.Succeeds()
		w.Must(puts.end())
		if _, stdout, stderr := drain.Wait(); !strings.Contains(stdout+stderr, cause) {
			w.Errorf("the drain did not name the cause:\n%s%s", stdout, stderr)
		}
		w.Within(time.Minute, func() error { return c.Start("status").Err() })
	})
}

func TestACopyThatCannotKeepUpWithTheWritesGoesToAnotherNode(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 3)
		_, puts, drain := drainToAThinLink(c)
		time.Sleep(5 * time.Second)
		c.AddNode().Start()
		defer time.AfterFunc(3*time.Minute, drain.Interrupt).Stop()
		drain.Succeeds()
		w.Must(puts.end())
	})
}
