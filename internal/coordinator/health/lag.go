package health

import (
	"time"

	"github.com/longshore-db/longshore/internal/coordinator/schedule"
	"github.com/longshore-db/longshore/internal/pb"
)

// lag measures how far the leader itself is behind, and the nodes as a whole.
type lag struct {
	caughtUp        time.Time     // when it last had no changed shard left to look at
	longest         time.Duration // between two such times, of late
	until           time.Time     // when that is forgotten
	overloadedSince time.Time     // since when it has had to leave shards that await only itself; zero if it left none

	// These are of the median node, as of nodesMeasured: see slack.go.
	nodesLate, nodesStutter time.Duration
	nodesMeasured           time.Time
}

// note is called in each of the leader's turns.
func (l *lag) note(now time.Time, behind, overloaded bool) {
	if since := min(now.Sub(l.caughtUp), schedule.Memory); since >= l.longest || now.After(l.until) {
		l.longest, l.until = since, now.Add(schedule.Recent)
	}
	if !behind {
		l.caughtUp = now
	}
	if !overloaded {
		l.overloadedSince = time.Time{}
	} else if l.overloadedSince.IsZero() {
		l.overloadedSince = now
	}
}

// Overloaded reports whether shards have lately been changing faster than this leader can see to them.
func (v *View) Overloaded() bool {
	return !v.lag.overloadedSince.IsZero() && v.Now.Sub(v.lag.overloadedSince) > time.Second
}

// stepsOf counts the leader's work for a job: done, and in all. Writing a shard into the plan costs about as much as sealing and publishing it.
func (v *View) stepsOf(job *pb.JobRecord) (done, all int64) {
	return 3*job.ShardsWritten + job.ShardsSealed - int64(v.OpenShards(job.Number)), 4 * job.Shards
}

func (v *View) measureSteps(elapsed time.Duration) {
	for _, job := range v.Running() {
		f := v.flow(job.Number)
		done, _ := v.stepsOf(job)
		if f.stepsDone > 0 {
			f.steps.Add(elapsed, done-f.stepsDone)
		}
		f.stepsDone = done
	}
}

// SecondsOfSteps returns how long the leader's own work for a job will take at its recent rate, or -1 if it has no rate.
func (v *View) SecondsOfSteps(job *pb.JobRecord) float64 {
	f := v.Flow(job.Number)
	if rate, _ := f.steps.Rate(schedule.Memory / 2); rate > 0 {
		done, all := v.stepsOf(job)
		return max(0, float64(all-done)/rate)
	}
	return -1
}

// Lag returns how much longer than usual a change has lately waited for this leader, whether that was busy, paused or writing
// its log. Reports may be as much out of date, and nodes may have waited as long for orders, so that is not held against them.
// It includes the Slack.
func (v *View) Lag() time.Duration {
	return max(0, v.lag.longest-time.Duration(schedule.Delay*float64(time.Second))) + v.Slack()
}

// nextReportDelay returns how long a node's report was queued, given that of the one before, and how far apart the two were
// taken and sent. A busy leader leaves reports in their streams, for longer the more a node sends. The sum leaks
// a hundredth of the time, so that a node's slow clock does not add up to a delay.
func nextReportDelay(before, takenApart, sentApart time.Duration) time.Duration {
	return max(0, before+takenApart-sentApart-sentApart/100)
}
