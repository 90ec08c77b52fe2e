package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/gen"
)

const (
	denseMemory     = 4 * gb // that each node is told it has
	denseClientRate = 500
	// A stage of life on dense nodes lasts so long at full scale, and referenceTime at least.
	denseStageTime = time.Minute

	longestRequest = "longest_request_seconds"
	lifePeakMB     = "node_life_peak_mb"
)

// addDense adds the scenarios in which each node holds as much as one of 150 does of 36 TB.
func addDense(add adder) {
	s := capped(6, 0, gen.Config{Bytes: 1440 * gb, Tables: 2560, Files: 44_000, Thin: true})
	s.Zones, s.Memory = 3, denseMemory
	slow := s
	s.after = (*run).liveDensely
	add("dense", "720 GB on each node, on thin disks; then clients, a restart, a new node, a huge drop and a backup", s,
		atMost(longestRequest, 1), atMost(clientErrors, 0), atMost(lifePeakMB, denseMemory/mb))

	slow.DiskRate, slow.steer = 125<<20, writeToReadyTables
	add("dense/slow", "that restore on disks of 125 MiB/s, with steady writes to the tables that are ready", slow,
		atMost(floorRatio, 1.12), atMost("all_tables_ratio", 0.78), atMost(clientErrors, 0),
		atMost(nodePeakMB, denseMemory/mb), atMost(memoryGrowth, flatGrowth), atMost(logGrowth, flatGrowth))

	long := slow
	long.Data.Bytes, long.Data.Tables, long.Data.Files = 210*gb, 374, 6400
	long.DiskRate, long.steer = targetDiskRate, backUpReadyTables
	add("dense/long", "half an hour of restoring onto disks of 55 MiB/s, beside those writes and a point a minute", long,
		atMost(floorRatio, 1.10), atMost(clientErrors, 0), atMost(pointAge, 90))
}

// backUpReadyTables is writeToReadyTables beside a standing backup.
func backUpReadyTables(r *run, request *api.RestoreRequest) func(context.Context) (map[string]float64, error) {
	write := writeToReadyTables(r, request)
	return func(ctx context.Context) (map[string]float64, error) {
		var standing errgroup.Group
		var oldest time.Duration
		standing.Go(func() (err error) {
			oldest, err = r.keepPoints(ctx)
			return err
		})
		figures, err := write(ctx)
		r.note(errors.Join(err, standing.Wait()))
		figures[pointAge] = oldest.Seconds()
		return figures, nil
	}
}

// keepPoints runs a standing backup from when the restore has opened a table until ctx ends, and returns the greatest age of its newest point.
func (r *run) keepPoints(ctx context.Context) (oldest time.Duration, err error) {
	for restore := new(api.Job); restore.GetTablesDone() == 0 && parallel.Sleep(ctx, time.Second); {
		restore, _ = r.Admin.GetJob(ctx, &api.GetJobRequest{Id: jobID}) // it may not exist yet
	}
	job, err := r.Admin.Backup(r.ctx, &api.BackupRequest{Url: r.UploadURL(repositoryName), Repository: true, AllowPartial: true, EveryMs: time.Minute.Milliseconds()})
	for newest := time.Now(); err == nil && !job.Ended() && parallel.Sleep(ctx, time.Second); {
		job, err = r.Admin.GetJob(r.ctx, &api.GetJobRequest{Id: job.Id})
		oldest = max(oldest, time.Since(newest))
		if job.GetPoints() > 0 {
			newest = time.UnixMilli(job.AsOfUnixMs)
		}
	}
	if err != nil {
		return oldest, err
	}
	if job.Ended() {
		return oldest, fmt.Errorf("the standing backup has ended: %s", describe(job))
	}
	r.options.Logf("The standing backup made %d points.", job.Points)
	return oldest, r.cancelJob(job.Id)
}

// thinDiskSize returns the size of a disk that a node's share of thin data fills to 72%, or zero for other data.
func (s Scenario) thinDiskSize() int64 {
	if !s.Data.Thin {
		return 0
	}
	return max(4*gb, replicas*s.Data.Bytes/int64(s.Nodes)*100/72)
}

// A stage is something that happens to a cluster while clients use it.
type stage struct {
	name   string
	does   func() error
	writes bool // the clients only write, all over the tables
	fails  bool // a node fails, so requests may be slow or fail
}

// liveDensely takes the restored cluster through several stages, and records the slowest request of each.
func (r *run) liveDensely() error {
	d, victim := r.backup.Dataset, r.victims[0]
	bySize := make([]int, d.Tables)
	for t := range bySize {
		bySize[t] = t
	}
	slices.SortFunc(bySize, func(a, b int) int { return cmp.Compare(d.Keys(b), d.Keys(a)) })
	largest, next := d.TableName(bySize[0]), d.TableName(bySize[min(1, d.Tables-1)])
	clients := workload{client: r.Client, dataset: d, rate: denseClientRate, coldGets: true}
	nothing := func() error { return nil }
	for _, s := range []stage{
		{name: "writes", does: nothing, writes: true},
		{name: "clients", does: nothing},
		{name: "failover", does: func() error { return r.kill(victim) }, fails: true},
		{name: "return", does: func() error { return r.Cluster.Up(r.ctx) }},
		{name: "new_node", does: func() error { return r.AddNode(r.ctx) }},
	} {
		if err := r.runStage(s, clients); err != nil {
			return err
		}
	}
	clients.usable = func(t int) bool { return t != bySize[0] }
	for _, s := range []stage{
		{name: "drop", does: func() error { return r.dropTable(largest) }},
		{name: "backup", does: func() error { return r.await(r.submitBackup) }},
	} {
		if err := r.runStage(s, clients); err != nil {
			return err
		}
	}
	// Every key is read back afterwards. The second largest table thereby checks the new backup.
	r.options.Logf("Restoring the dropped table, and another from the new backup.")
	if err := r.dropTable(next); err != nil {
		return err
	}
	r.note(r.await(r.submitRestore(&api.RestoreRequest{Id: "copy", Url: r.UploadURL(uploadName), Tables: []string{next}})))
	r.note(r.await(r.submitRestore(&api.RestoreRequest{Id: "dropped", Url: r.backup.URL, Tables: []string{largest}})))
	return nil
}

func (r *run) dropTable(name string) error {
	_, err := r.Admin.ChangeTable(r.ctx, &api.ChangeTableRequest{Action: api.ChangeTableRequest_ACTION_DROP, Name: name})
	return err
}

func (r *run) await(job submit) error {
	_, err := r.follow(r.ctx, job, func(*api.Job) {})
	return err
}

// runStage runs clients from before a stage's action until both that and the stage's time have ended.
func (r *run) runStage(s stage, clients workload) error {
	r.options.Logf("Timing clients in the stage %q.", s.name)
	length := max(time.Duration(float64(denseStageTime)*r.Scale), referenceTime)
	if s.fails {
		length = referenceTime // the node returns before its replicas are replaced
	}
	if s.writes {
		clients.writes, clients.uniform = 1, true
	}
	running, stop := context.WithCancel(r.ctx)
	results := make(chan latencies)
	go func() { results <- clients.run(r.ctx, running) }()
	start, before := time.Now(), r.readUsage()
	err := s.does()
	r.set(s.name+"_action_seconds", time.Since(start).Seconds())
	for err == nil && time.Since(start) < length && parallel.Sleep(r.ctx, sampleInterval) {
		if shape, err := r.Shape(r.ctx); err == nil { // one sample more or less does not matter
			_, led, _ := shape.Loads()
			r.raise(s.name+"_leader_skew", led.Skew())
		}
	}
	stop()
	seen := <-results
	if err != nil {
		return fmt.Errorf("the stage %q: %w", s.name, err)
	}
	r.options.Logf("%v", seen)
	r.note(seen.wrong)
	r.set(s.name+"_p50_ms", milliseconds(seen.percentile(50)))
	r.set(s.name+"_longest_seconds", seen.longest().Seconds())
	nodes := between(before, r.readUsage(), r.Cluster.Nodes())
	r.raise(lifePeakMB, nodes.peak/mb)
	r.raise(s.name+"_written_mb", nodes.written/mb) // a restart resets a node's count, and this then gives zero
	if !s.fails {
		r.raise(longestRequest, seen.longest().Seconds())
		r.set(clientErrors, r.Figures[clientErrors]+float64(seen.errors))
	}
	return nil
}

// raise makes a figure the largest of the values that it is given.
func (r *Result) raise(figure string, value float64) { r.set(figure, max(r.Figures[figure], value)) }
