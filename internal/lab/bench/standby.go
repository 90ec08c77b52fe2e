package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/lab/rig"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

const (
	outageSeconds     = "outage_seconds"
	backOutageSeconds = "back_outage_seconds"
	p99OverUsual      = "client_p99_over_usual"
	pointsBehind      = "points_behind"
	downloadedRatio   = "downloaded_over_stored"
	standbyDiskShare  = "standby_disk_share"
	applyGrowth       = "apply_growth"
)

// addStandbys adds the rows on a standby: each at the target's density, and with its count of shards and tables.
func addStandbys(add adder) {
	dense := capped(6, 0, gen.Config{Bytes: 1440 * gb, Tables: 2560, Files: 44_000, Thin: true})
	dense.Zones, dense.Memory, dense.Metered = 3, denseMemory, true
	shards := capped(36, 0, gen.TinyTables(148_000, 0))
	shards.Data.Tables, shards.Zones, shards.TinyShards, shards.Memory, shards.InRAM = 64_000, 3, true, 2*gb, true
	both := func(name, about string, script func(*move) error, goals ...Goal) {
		dense.script, shards.script = withStandby(script), withStandby(script)
		add(name, about, dense, goals...)
		add(name+"/shards", "the same with 148,000 small shards, nearly all written every minute", shards,
			slices.DeleteFunc(slices.Clone(goals), func(g Goal) bool { return g.Figure == standbyDiskShare })...)
	}
	both("follow/steady", "a standby follows a point a minute, beside 200 scattered writes a second for each node", (*move).followSteadily,
		atMost(pointsBehind, 2), atMost(downloadedRatio, 2), atMost(standbyDiskShare, 0.15))
	long := capped(6, 0, gen.FixedFiles(12, 2*gb, 32*mb, 0))
	long.Zones, long.script = 3, withStandby((*move).followForLong)
	add("follow/steady/1000", "a standby follows 1,000 points, one right after another", long, atMost(applyGrowth, flatGrowth), atMost(memoryGrowth, flatGrowth))

	clients := []Goal{atMost(p99OverUsual, 2), atMost(clientErrors, 0)}
	both("switch/planned", "those writers move to the standby, and back", (*move).thereAndBack,
		append(clients, atMost(outageSeconds, 60), atMost(backOutageSeconds, 60))...)
	both("switch/unplanned", "their cluster is lost, and the standby promoted", failOver(), append(clients, atMost(outageSeconds, 30))...)
	both("switch/unplanned/dead-node", "one of the standby's nodes dies with it", failOver(DestroyNode), atMost(outageSeconds, 45))
	both("switch/unplanned/leader", "the standby's leading coordinator is killed as the promotion begins", failOver(KillLeader), atMost(outageSeconds, 45))
}

// A move is a cluster that takes writes and has a standing backup, and another that follows it.
type move struct {
	result   *run // the first source, which keeps the figures
	from, to *run
	leg      string // begins the names of the figures
	writers  *writers
	standing *api.Job
	// stopWriting ends the writers, and returns what they have seen.
	// Their last requests get a moment to finish, unless abandon has been called.
	stopWriting func() latencies
	abandon     func()
}

// withStandby sets a move up, and checks every key of whichever cluster serves after the script.
func withStandby(script func(*move) error) func(*run, *api.RestoreRequest) error {
	return func(r *run, request *api.RestoreRequest) (err error) {
		config := r.config
		config.Backups, config.UploadsOf = nil, r.Rig
		second := &run{ctx: r.ctx, scenario: r.scenario, options: r.options, victims: r.victims, usage: usage{costs: map[string]cost{}}, Result: Result{Scenario: r.Scenario}}
		if second.Rig, err = rig.Start(r.ctx, config); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, second.Close()) }()
		m := &move{result: r, from: r, to: second, writers: r.newWriters(), stopWriting: func() (none latencies) { return none }}
		if m.writers.gets = true; r.scenario.TinyShards {
			m.writers.rate, m.writers.evenly = max(1, int(2*r.Files/60)), true
		}
		defer func() { m.stopWriting() }()
		r.limit(false)
		r.options.Logf("Restoring the tables, and taking a full point, untimed.")
		if err := r.await(r.submitRestore(request)); err != nil {
			return err
		}
		if m.standing, err = r.standBy(time.Minute); err != nil {
			return err
		}
		if err := m.startStandby(request, false); err != nil {
			return err
		}
		r.limit(true)
		if r.note(script(m)); len(r.Problems) == 0 {
			r.note(m.checkEveryKey())
		}
		return nil
	}
}

// limit gives a cluster the target's disks and its store's latency, or takes both away.
func (r *run) limit(on bool) {
	if r.Meter.Instant.Store(!on); on {
		r.CapDisks(targetDiskRate, targetIOPS)
	} else {
		r.CapDisks(0, 0)
	}
}

func (m *move) logf(format string, args ...any) { m.result.options.Logf(format, args...) }

func (m *move) set(figure string, value float64) { m.result.set(m.leg+figure, value) }

func (m *move) standbyID() string { return m.leg + "standby" }

// startStandby returns once the other cluster has caught up, and has all three copies.
func (m *move) startStandby(like *api.RestoreRequest, replace bool) error {
	m.logf("Starting the standby, with no caps until it has caught up.")
	m.to.limit(false)
	defer m.to.limit(true)
	request, began := proto.CloneOf(like), time.Now()
	request.Id, request.Url, request.Follow, request.Replace = m.standbyID(), m.to.UploadURL(repositoryName), true, replace
	if _, err := m.to.Admin.Restore(m.to.ctx, request); err != nil {
		return err
	}
	err := m.awaitStandby(timeoutFloors*timeoutBase, func(job *api.Job) bool {
		if !job.Following.GetCaughtUp() {
			return false
		}
		all, err := m.to.Admin.ListJobs(m.to.ctx, &api.ListJobsRequest{})
		return err == nil && !slices.ContainsFunc(all.Jobs, func(load *api.Job) bool { return load.Standby != "" && !load.Ended() })
	})
	m.set("catch_up_seconds", time.Since(began).Seconds())
	return err
}

// awaitStandby polls the standby's job until it passes a test.
func (m *move) awaitStandby(limit time.Duration, passes func(*api.Job) bool) error {
	ctx, cancel := context.WithTimeout(m.to.ctx, limit)
	defer cancel()
	for job := new(api.Job); ; {
		latest, err := m.to.Admin.GetJob(ctx, &api.GetJobRequest{Id: m.standbyID()})
		if err == nil {
			job = latest
		}
		if err == nil && passes(job) {
			return nil
		} else if job.Ended() || !parallel.Sleep(ctx, pollInterval/5) {
			return errors.Join(errors.New("waiting for the standby: "+describe(job)), err)
		}
	}
}

// startWriting runs the writers on the source, through a client that knows nothing of it yet.
func (m *move) startWriting() error {
	c, err := client.Open(m.from.Cluster.Dir())
	if err != nil {
		return err
	}
	ctx, abandon := context.WithCancel(m.from.ctx)
	writing, stop := context.WithCancel(ctx)
	result := make(chan latencies)
	go func() { result <- m.writers.run(ctx, writing, c) }()
	m.abandon = abandon
	m.stopWriting = sync.OnceValue(func() latencies {
		stop()
		defer time.AfterFunc(stallTime, abandon).Stop()
		seen := <-result
		abandon()
		m.result.note(errors.Join(seen.wrong, c.Close()))
		return seen
	})
	return nil
}

// followSteadily measures three points after a first, and then makes a planned move, to check what the standby has.
func (m *move) followSteadily() error {
	const points = 3
	err := m.startWriting()
	if m.standing, err = m.from.nextPoint(m.standing, err); err != nil {
		return err
	}
	stored := m.from.Meter.Stats().Received
	if err := m.awaitStandby(timeoutBase, func(job *api.Job) bool { return job.Point >= m.standing.Point }); err != nil {
		return err
	}
	began, traffic, usage, downloaded := time.Now(), m.to.diskTraffic(), m.to.readUsage(), m.to.Meter.Stats().Bytes
	known := []*api.Job{m.standing}
	err = m.awaitStandby(timeoutBase, func(job *api.Job) bool {
		if len(known) <= points {
			if latest, err := m.from.Admin.GetJob(m.from.ctx, &api.GetJobRequest{Id: m.standing.Id}); err == nil && latest.Points > m.standing.Points {
				m.standing, known = latest, append(known, latest)
				m.logf("The source has point %d, and the standby's data is %.0f s old.", latest.Points, time.Since(time.UnixMilli(job.AsOfUnixMs)).Seconds())
			}
		}
		behind := slices.DeleteFunc(slices.Clone(known), func(point *api.Job) bool { return point.Point <= job.Point })
		m.result.raise(pointsBehind, float64(len(behind)))
		if len(behind) > 0 {
			m.result.raise("applied_age_seconds", time.Since(time.UnixMilli(behind[0].AsOfUnixMs)).Seconds())
		}
		return len(known) > points && len(behind) == 0
	})
	if err != nil {
		return err
	}
	m.result.Seconds = time.Since(began).Seconds()
	period, after := max(m.result.Seconds, points*time.Minute.Seconds()), m.to.readUsage()
	for i, now := range m.to.diskTraffic() {
		work := now.since(traffic[i])
		m.result.raise(standbyDiskShare, work.seconds()/period)
		m.result.raise("standby_point_disk_mb", float64(work.bytes)/mb/points)
		m.result.raise("standby_point_disk_operations", float64(work.operations)/points)
	}
	m.set(downloadedRatio, float64(m.to.Meter.Stats().Bytes-downloaded)/float64(m.from.Meter.Stats().Received-stored))
	m.set("standby_point_written_mb", between(usage, after, m.to.Cluster.Nodes()).written/mb/points/float64(m.result.Nodes))
	m.set("standby_node_cores", between(usage, after, m.to.Cluster.Nodes()).mostCPU/period)
	m.set("standby_coordinator_cores", between(usage, after, m.to.Cluster.Coordinators()).mostCPU/period)
	return m.planned()
}

// followForLong compares the second tenth of many points with the last: how long the standby takes to apply one, and its peak memory.
func (m *move) followForLong() error {
	points := max(20, int(1000*m.result.Scale))
	var took, peaks []float64
	err := m.startWriting()
	for start := time.Now(); len(took) < points && err == nil; m.result.Seconds = time.Since(start).Seconds() {
		var point *api.Job
		if point, err = m.from.addPoint(); err == nil {
			began := time.Now()
			err = m.awaitStandby(timeoutBase, func(job *api.Job) bool { return job.Point >= point.Point })
			took, peaks = append(took, time.Since(began).Seconds()), append(peaks, between(reading{}, m.to.readUsage(), m.to.Cluster.Processes()).peak)
		}
	}
	if err != nil {
		return err
	}
	tenth := points / 10
	m.set("apply_seconds", median(took))
	m.set(applyGrowth, median(took[points-tenth:])/median(took[tenth:2*tenth]))
	m.set(memoryGrowth, peaks[points-1]/peaks[points/2])
	return m.planned()
}

// checkEveryKey reads all that the serving cluster has, and compares its replicas.
func (m *move) checkEveryKey() error {
	m.logf("Reading every key back. The figures so far: %v", m.result.Figures)
	m.stopWriting()
	r, w := m.from, m.writers
	r.limit(false)
	if err := cmp.Or(w.readAll(r.ctx, r.Client, slices.Collect(maps.Keys(w.keys))), r.ReadBackUnwritten(r.ctx, w.dataset, w.knows)); err != nil || r.degraded {
		return err
	}
	var problem error
	stream, err := r.Admin.Verify(r.ctx, &api.VerifyRequest{})
	if err == nil {
		err = rpc.Receive(stream, func(page *api.VerifyResponse) {
			for _, t := range page.Tables {
				if t.Problem != "" {
					problem = fmt.Errorf("table %s: %s", t.Name, t.Problem)
				}
			}
		})
	}
	return cmp.Or(err, problem)
}

// diskWork is what a metered disk has carried.
type diskWork struct{ bytes, operations int64 }

func (r *run) diskTraffic() (all []diskWork) {
	for _, disk := range r.Disks {
		all = append(all, diskWork{disk.Bytes.Passed(), disk.Operations.Passed()})
	}
	return all
}

func (w diskWork) since(before diskWork) diskWork {
	return diskWork{w.bytes - before.bytes, w.operations - before.operations}
}

// seconds returns how long the work takes one of the target's disks.
func (w diskWork) seconds() float64 {
	return max(float64(w.bytes)/targetDiskRate, float64(w.operations)/targetIOPS)
}
