package whole_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/knownbug"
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
	whole.Run(t, func(w *whole.World) {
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
		if replicas := 3 * job.Shards; job.Moved > replicas/2 {
			w.Errorf("%d moves for %d replicas: %v", job.Moved, replicas, job.Moves)
		} else if job.Moved > replicas/10 {
			knownbug.Expect(w, "A restore on overloaded machines can give up a sound node", "moves for", fmt.Errorf("%d moves for %d replicas: %v", job.Moved, replicas, job.Moves))
		}
	})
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
