package whole_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/test/whole"
)

// starve has the coordinators hear each of some machines only now and then, as on overloaded machines, until end is called.
// Most silences last about two seconds. Once those have gone on for a while, some last far longer.
func starve(c *whole.Cluster, machines whole.Machines) (end func()) {
	ctx, cancel := context.WithCancel(c.Context())
	var nodes sync.WaitGroup
	for i, m := range machines {
		random := rand.New(rand.NewPCG(c.Seed, uint64(i)))
		between := func(least, most time.Duration) time.Duration {
			return least + time.Duration(random.Int64N(int64(most-least)))
		}
		nodes.Go(func() {
			for turn := 0; parallel.Sleep(ctx, between(time.Second, 2*time.Second)); turn++ {
				silence := between(1500*time.Millisecond, 2500*time.Millisecond)
				if turn > 2 && random.IntN(6) == 0 {
					silence = between(8*time.Second, 12*time.Second)
				}
				mend := c.Network.Cut([]*whole.Host{m.Host}, c.Coordinators().Hosts())
				parallel.Sleep(ctx, silence)
				mend()
			}
		})
	}
	return func() { cancel(); nodes.Wait() }
}

func TestARestoreOnStarvedNodesEndsAndMovesLittle(t *testing.T) {
	whole.RunSeeds(t, 3, func(w *whole.World) {
		c := w.NewCluster("main", 9)
		url, data := w.Store.Generate("b", gen.Config{Tables: 18, Files: 72, Bytes: 20 << 20, UniformTables: true, Seed: w.Seed})
		c.Nodes().Each(func(m *whole.Machine) { m.SetRate(100 << 10) })
		_, err := c.Admin.Restore(w.Context(), &api.RestoreRequest{Id: "job", Url: url, ShardSize: 1 << 20})
		w.Must(err)
		end := starve(c, c.Nodes())
		defer end()
		job := awaitSuccess(c, "job", 6*time.Minute)
		t.Logf("%.0f s, %d shards, moves %v", job.Seconds, job.Shards, job.Moves)
		end()
		time.Sleep(10 * time.Second)
		c.Holds(data, "")
		if replicas := 3 * job.Shards; job.Moved > replicas/10 {
			w.Errorf("%d moves for %d replicas: %v", job.Moved, replicas, job.Moves)
		}
	}, 46)
}

// awaitSuccess returns a job once it has succeeded.
func awaitSuccess(c *whole.Cluster, id string, limit time.Duration) (job *api.Job) {
	c.Within(limit, func() (err error) {
		time.Sleep(5 * time.Second)
		if job, err = c.Admin.GetJob(c.Context(), &api.GetJobRequest{Id: id}); err == nil && job.State != api.JobSucceeded {
			err = fmt.Errorf("the job is %v", job)
		}
		return err
	})
	return job
}

// The other nodes cannot connect to it for a while, which is shorter than the slack that their own lateness gives.
func TestAStarvedNodeThatMissesOneTestIsNotCalledCutOff(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 9)
		c.Run("table", "create", "t")
		node := c.Nodes()[0]
		defer starve(c, c.Nodes()[1:])()
		time.Sleep(40 * time.Second)
		mend := c.Network.Partition([]*whole.Host{node.Host}, c.Nodes()[1:].Hosts())
		time.Sleep(20 * time.Second)
		mend()
		for _, m := range c.Coordinators() {
			log, err := os.ReadFile(m.LogFile)
			if w.Must(err); bytes.Contains(log, []byte("is cut off from the others")) {
				w.Errorf("%s has given a node up", m)
			}
		}
	})
}
