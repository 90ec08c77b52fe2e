package whole_test

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/test/whole"
)

// A grid is tables t000, t001 and so on, which all have the keys k000, k001 and so on.
type grid struct{ tables, keys int }

func (g grid) table(i int) string { return fmt.Sprintf("t%03d", i) }

// file returns the name of a file of JSON lines that gives each key a value.
func (g grid) file(w *whole.World, value func() string) string {
	var lines strings.Builder
	for table := range g.tables {
		for key := range g.keys {
			fmt.Fprintf(&lines, `{"table":"%s","key":"k%03d","value":"%s"}`+"\n", g.table(table), key, value())
		}
	}
	return saved(w, lines.String())
}

// damaged restores a new backup of good values, overwrites them all with bad ones, and returns the backup's URL.
func (g grid) damaged(c *whole.Cluster, good, bad func() string, restoreFlags ...string) (url string) {
	url = c.Store.URL("good")
	c.Run("import", g.file(c.World, good), "--to", url)
	c.Run(append([]string{"restore", url}, restoreFlags...)...)
	c.Run("load", g.file(c.World, bad))
	return url
}

// plainValues compress to almost nothing, and noisyValues hardly at all.
func plainValues(size int) func() string {
	value := strings.Repeat("x", size)
	return func() string { return value }
}

func noisyValues(size int) func() string {
	return func() string { return base64.StdEncoding.EncodeToString(randomBytes(size * 3 / 4)) }
}

// shrinkDisks gives every node a disk of some size, and fills it to a percentage with other data.
func shrinkDisks(c *whole.Cluster, size, percent int64) {
	for _, m := range c.Nodes() {
		m.ResizeDisk(size, 0)
		usage, err := m.Disk().GetDiskUsage(m.Data)
		c.Must(err)
		m.ResizeDisk(size, size*percent/100-int64(usage.UsedBytes))
	}
	time.Sleep(5 * time.Second) // until the leader knows
}

// diskPercents returns how full each node's disk is.
func diskPercents(c *whole.Cluster) (percents []uint64) {
	for _, m := range c.Nodes() {
		usage, err := m.Disk().GetDiskUsage(m.Data)
		c.Must(err)
		percents = append(percents, 100*usage.UsedBytes/usage.TotalBytes)
	}
	return percents
}

// watchDisks notes how full the fullest disk gets, until end is called. One reading can miss that, since a node whose disk has filled frees its reserve.
func watchDisks(c *whole.Cluster) (end func() (percent uint64)) {
	ctx, cancel := context.WithCancel(c.Context())
	var most uint64
	var watching sync.WaitGroup
	watching.Go(func() {
		for parallel.Sleep(ctx, 100*time.Millisecond) {
			most = max(most, slices.Max(diskPercents(c)))
		}
	})
	return func() uint64 { cancel(); watching.Wait(); return most }
}

// watchJob returns a job once it is as wanted or has ended, or else as it is after limit.
func watchJob(c *whole.Cluster, id string, limit time.Duration, wanted func(*api.Job) bool) *api.Job {
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		if job := jobNamed(c, id); wanted(job) || job.Ended() || time.Since(began) > limit {
			return job
		}
	}
}

// unlessSucceeds returns an error that describes a job, unless it succeeds within limit.
func unlessSucceeds(c *whole.Cluster, id string, limit time.Duration) error {
	job := watchJob(c, id, limit, func(*api.Job) bool { time.Sleep(time.Second); return false })
	if job.State == api.JobSucceeded {
		return nil
	}
	return describeJob(job)
}

func describeJob(job *api.Job) error {
	return fmt.Errorf("the job is %s in phase %s: %s", job.State, job.Phase, strings.TrimSpace(job.Reason+" "+job.Bottleneck))
}

// runWithin runs a command, and interrupts it after limit.
func runWithin(c *whole.Cluster, limit time.Duration, args ...string) error {
	command := c.Start(args...)
	timer := time.AfterFunc(limit, command.Interrupt)
	if err := command.Err(); timer.Stop() {
		return err
	}
	return fmt.Errorf("the command has not ended after %v", limit)
}

func leadingCoordinator(c *whole.Cluster) (leader *whole.Machine) {
	c.Within(time.Minute, func() error {
		if leader = c.Leader(); leader == nil {
			return errors.New("no coordinator leads")
		}
		return nil
	})
	return leader
}

// startAndFound starts and founds a stopped cluster.
func startAndFound(c *whole.Cluster) {
	c.Machines().Each((*whole.Machine).Start)
	c.Run("nodes", "--wait", fmt.Sprint(len(c.Nodes())))
	c.Run("bootstrap")
}

func setRates(machines whole.Machines, rate int64) {
	machines.Each(func(m *whole.Machine) { m.SetRate(rate) })
}
