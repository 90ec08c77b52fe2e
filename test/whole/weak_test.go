package whole_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/lab/probe"
	"github.com/longshore-db/longshore/test/whole"
)

// This is the lab's row weak/fleet in small. journal/testing/weak-fleet.md says what it does and does not reproduce.
const (
	weakNodes    = 9
	weakClients  = 2
	weakRate     = 3 << 20 // of the mean node's processor
	weakSpread   = 0.35
	weakBytes    = 64 << 20 // on the mean node
	weakReplicas = 36       // likewise
	weakFileSize = 200_000
)

// weakSlack is how far the mean of each measure may rise above its record. Chance exceeds each less than once in 10,000 times.
var weakSlack = work{
	"seconds over the floor":             0.2,
	"network bytes for each stored byte": 0.03,
	"share of bytes from peers":          0.04,
	"share of bytes loaded twice":        0.02,
	"share of replicas moved":            0.05,
	"store requests for each file":       0.5,
	"replicas given up to snapshots":     1,
	"nodes named as stalled":             0.5,
}

// TestWorkOnWeakMachines fails when a restore with no fault, on unequal nodes whose processors are full, wastes more than when it was
// last recorded. Such runs differ too much from each other to notice small gains, so record those yourself.
func TestWorkOnWeakMachines(t *testing.T) {
	whole.Sample(t, 7, measureWeakRestore, func(runs []work) {
		const file = "testdata/costs/weak.json"
		got := mean(runs)
		want := recorded(t, file, got)
		for _, name := range slices.Sorted(maps.Keys(got)) {
			if got[name] > want[name]+weakSlack[name] {
				t.Errorf("%s: %v, and %s has %v. If that is meant, run `go test ./test/whole -run TestWorkOnWeak -record`, and say why in the commit",
					name, got[name], file, want[name])
			}
		}
	})
}

// mean is used in place of median, since a node goes wrong in some runs and not in others.
func mean(runs []work) work {
	means := work{}
	for name := range runs[0] {
		for _, run := range runs {
			means[name] += run[name] / float64(len(runs))
		}
		means[name] = math.Round(1000*means[name]) / 1000
	}
	return means
}

func measureWeakRestore(w *whole.World) work {
	const size = weakNodes * weakBytes / 3
	c := w.NewCluster("main", weakNodes)
	url, data := w.Store.Generate("b", gen.Config{Tables: 50, Files: size / weakFileSize, Bytes: size, Seed: w.Seed})
	stopClients, strengthen := probeNewTables(c), weaken(c)
	before := c.Network.Traffic()
	_, err := c.Admin.Restore(w.Context(), &api.RestoreRequest{Id: "job", Url: url, ShardSize: weakBytes / weakReplicas})
	w.Must(err)
	job, stalled := followStalls(c, "job")
	carried := c.Network.Traffic().Bytes - before.Bytes
	stopClients()
	strengthen()
	c.Holds(data, "")

	var twice int64
	for _, moves := range job.Moves {
		twice += moves.RepeatedBytes
	}
	var givenUp int
	for _, m := range c.Nodes() {
		log, err := os.ReadFile(m.LogFile)
		w.Must(err)
		givenUp += bytes.Count(log, []byte("a late replica will get its data from a peer"))
	}
	share := func(part, all int64) float64 { return float64(part) / float64(all) }
	stored := 3 * job.Bytes
	return work{
		"seconds over the floor":             share(int64(job.Seconds*weakNodes*weakRate), stored),
		"network bytes for each stored byte": share(carried, stored),
		"share of bytes from peers":          share(job.Traffic.PeerBytes, stored),
		"share of bytes loaded twice":        share(twice, stored),
		"share of replicas moved":            share(job.Moved, 3*job.Shards),
		"store requests for each file":       share(job.Traffic.Requests, 3*job.Files),
		"replicas given up to snapshots":     float64(givenUp),
		"nodes named as stalled":             float64(stalled),
	}
}

// weaken gives the nodes of each zone processors of unequal speeds, until end is called.
//
// A real node also takes little from the store while it reads a large shard back, although peers could send it more. Here a
// read-back takes no time. So in its place, each node hears the store only a tenth of the time for about two seconds in every five.
func weaken(c *whole.Cluster) (end func()) {
	const zones, heard, unheard = 3, 10 * time.Millisecond, 90 * time.Millisecond
	ctx, cancel := context.WithCancel(c.Context())
	var nodes sync.WaitGroup
	for i, m := range c.Nodes() {
		place := float64(i/zones) / (weakNodes/zones - 1)
		m.SetProcessor(int64(weakRate * (1 + weakSpread*(2*place-1))))
		random := rand.New(rand.NewPCG(c.Seed, uint64(i)))
		nodes.Go(func() {
			defer m.SetProcessor(0)
			for parallel.Sleep(ctx, time.Duration(random.ExpFloat64()*float64(3*time.Second))) {
				for range 15 + random.IntN(15) {
					mend := c.Network.Cut([]*whole.Host{c.Store.Host}, []*whole.Host{m.Host})
					time.Sleep(unheard)
					mend()
					time.Sleep(heard)
				}
			}
		})
	}
	return func() { cancel(); nodes.Wait() }
}

var stalledNode = regexp.MustCompile(`\bnode-\d+`)

// followStalls returns a job once it has succeeded, and how many nodes it has meanwhile named as making no progress.
func followStalls(c *whole.Cluster, id string) (job *api.Job, stalled int) {
	named := map[string]bool{}
	c.Within(10*time.Minute, func() (err error) {
		job, err = c.Admin.GetJob(c.Context(), &api.GetJobRequest{Id: id})
		if c.Must(err); strings.Contains(job.Bottleneck, "no progress") {
			for _, name := range stalledNode.FindAllString(job.Bottleneck, -1) {
				named[name] = true
			}
		}
		if job.State != api.JobSucceeded {
			return fmt.Errorf("the job is %v", job)
		}
		return nil
	})
	return job, len(named)
}

// probeNewTables runs the lab's probe until stop is called. No request may fail.
func probeNewTables(c *whole.Cluster) (stop func()) {
	user := c.Client(client.WithTimeout(time.Minute))
	p := probe.Probe{Clients: weakClients, Seed: c.Seed}
	for table := range weakNodes {
		p.Tables = append(p.Tables, fmt.Sprint("live/", table))
		c.Must(user.CreateTable(c.Context(), p.Tables[table]))
	}
	running, cancel := context.WithCancel(c.Context())
	var ended sync.WaitGroup
	ended.Go(func() {
		p.Run(c.Context(), running, user, func(r probe.Request, _ bool) {
			if err := errors.Join(r.Failed, r.Wrong); err != nil {
				c.Error(err)
			}
		})
	})
	return func() { cancel(); ended.Wait() }
}
