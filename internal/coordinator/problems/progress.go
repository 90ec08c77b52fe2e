package problems

import (
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/health"
)

const (
	// SampleEvery is how often Progress.Sample must be called. Progress counts the calls and reads no
	// clock, so that a coordinator that was paused does not blame the jobs.
	SampleEvery = time.Second
	// stalledAfter is how long a running job may show no progress.
	stalledAfter = 25 * time.Second
	// mostBehind is how long a standby may go on lacking points without reaching the one that was newest when that began.
	mostBehind = 5 * time.Minute
)

// Progress notices running jobs that stand still, whatever the cause. Its zero value is ready for use.
type Progress struct {
	jobs   map[string]standstill
	behind map[string]chase
}

// A chase is a standby's way to a point that it lacks.
type chase struct {
	point  string
	length time.Duration
}

type standstill struct {
	at     position
	length time.Duration
}

// A position changes whenever a job gets anywhere. Requests do not count, since they may all fail.
type position struct {
	phase                                  string
	tables, shards, files, bytes, received int64
	revision                               uint64 // of the catalog, in the phases whose steps are its commands
}

// Sample takes the present state of the jobs that have not ended.
func (p *Progress) Sample(v *health.View, jobs []*api.Job) {
	earlier, wasBehind := p.jobs, p.behind
	p.jobs, p.behind = map[string]standstill{}, map[string]chase{}
	for _, job := range jobs {
		if was := wasBehind[job.Id]; was.point > job.Point {
			p.behind[job.Id] = chase{was.point, was.length + SampleEvery}
		} else if f := job.Following; f.GetCaughtUp() {
			p.behind[job.Id] = chase{point: f.NewestPoint}
		}
		if job.State != api.JobRunning || job.Following != nil || job.Phase == "check" || job.Phase == "settle" && copying(v) {
			continue // a pause, a disk that does not answer and a stuck copy are problems of their own
		}
		at := position{
			phase: job.Phase, tables: job.TablesDone + job.TablesFailed, shards: job.ShardsDone, files: job.Files, bytes: job.BytesDone,
			received: job.Traffic.GetStoreBytes() + job.Traffic.GetPeerBytes() + job.InPlace.GetSteps(),
		}
		if job.Phase == "split" || job.Phase == "settle" {
			at.revision = v.Revision()
		}
		now := standstill{at: at}
		was, ok := earlier[job.Id]
		if was.at.bytes = min(was.at.bytes, at.bytes); ok && was.at == at { // work that begins again is no progress
			now.length = was.length + SampleEvery
		}
		p.jobs[job.Id] = now
	}
}

// Excuse notes that a job does not stand still, although its status may not show that.
func (p *Progress) Excuse(id string) { delete(p.jobs, id) }

// copying reports whether a replica is on its way to a node that is there to take it.
func copying(v *health.View) bool {
	for _, n := range v.Usable() {
		for id := range v.Holding(n.Name).Moving {
			if s := v.Shard(id); v.Unfilled(s, s.ReplicaOn(n.Name, n.Disk)) && v.Availability(s).Serves() {
				return true
			}
		}
	}
	return false
}

func stalledJobs(f Facts) (subjects []subject) {
	for _, job := range f.Jobs {
		if still := f.Progress.jobs[job.Id].length; still >= stalledAfter && job.State == api.JobRunning {
			detail := "for " + still.String() + " in the phase " + job.Phase
			if job.Bottleneck != "" {
				detail += ": " + job.Bottleneck
			}
			subjects = append(subjects, subject{job.Id, detail})
		}
	}
	return subjects
}

func laggingStandbys(f Facts) (subjects []subject) {
	for _, job := range f.Jobs {
		if c := f.Progress.behind[job.Id]; c.length >= mostBehind && c.point > job.Point && job.State == api.JobRunning {
			detail := "it has lacked point " + c.point + " for " + c.length.String() + ", and is in the phase " + job.Phase
			if job.Bottleneck != "" {
				detail += ": " + job.Bottleneck
			}
			subjects = append(subjects, subject{job.Id, detail})
		}
	}
	return subjects
}
