package balance

import (
	"slices"
	"strings"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

const (
	// JobAbsenceTimeout is how long an absent node may hold up the end of a job, or a table that is wanted now.
	JobAbsenceTimeout = 3 * time.Second
	// timeoutPerAbsentNode is added for each further absent node. Many at once point at the
	// leader or the network, and moving their work would throw it away.
	timeoutPerAbsentNode = 100 * time.Millisecond
	// While the other nodes have work of their own, waiting costs a job nothing, and spares the copies if
	// the node returns. So it waits for idleShare of that work, but keeps no table hidden past hiddenTimeout.
	idleShare     = 0.25
	hiddenTimeout = 30 * time.Second
	// AbsenceTimeout is how long an absent node keeps its replicas otherwise.
	AbsenceTimeout = 2 * time.Minute
)

// grace says how long an absent or failing node keeps each replica.
type grace struct {
	least  time.Duration
	jobs   Owners                   // that are not paused
	spare  map[uint64]time.Duration // by job: how long it can wait at no cost
	hidden map[uint64]time.Duration // the same for its first pass, which its hidden tables wait for
	first  map[uint64]bool          // by unit: what wantedFirst has found
}

func (r *Round) newGrace() grace {
	absent := len(r.View.Absent())
	crowd := time.Duration(max(absent-1, 0)) * timeoutPerAbsentNode
	if absent > len(r.Targets) { // the few that are left would get all the work, and be the next to fall silent
		crowd = AbsenceTimeout
	}
	p := grace{least: min(JobAbsenceTimeout+crowd+r.View.Lag(), AbsenceTimeout), spare: map[uint64]time.Duration{}, hidden: map[uint64]time.Duration{}}
	p.first = map[uint64]bool{}
	jobs := slices.DeleteFunc(r.View.Running(), (*pb.JobRecord).GetHeld)
	p.jobs = NewOwners(jobs)
	for _, job := range jobs {
		var left, later, speed float64
		for name, own := range r.speeds {
			left, speed = left+float64(r.View.Status(name).Left[job.Number]), speed+own
			later += float64(r.View.Status(name).SecondPassLeft(job.Number))
		}
		if speed > 0 {
			p.spare[job.Number] = time.Duration(min(idleShare*left/speed, AbsenceTimeout.Seconds()) * float64(time.Second))
			p.hidden[job.Number] = time.Duration(min(idleShare*(left-later)/speed, hiddenTimeout.Seconds()) * float64(time.Second))
		}
	}
	return p
}

// forZone returns the wait for a replica of an unpublished shard whose whole zone has been away for so long. Giving the zone up throws
// away what it has loaded, and all that moves must move back. So the wait is longer by the time that the job had run before.
// Only a leader that saw the node go knows that time. Any other would begin the wait again.
func (p grace) forZone(v *health.View, s *pb.Shard, node string) time.Duration {
	job := v.Job(s.Job)
	if job == nil || !v.Status(node).Met() || p.wantedFirst(v, job, s) {
		return p.with(s)
	}
	return longerForZone(v, job, p.with(s), v.Away(node))
}

// longerForZone adds to a wait the time that a job had run before a zone went away.
func longerForZone(v *health.View, job *pb.JobRecord, wait, away time.Duration) time.Duration {
	ran := v.Now.Sub(time.UnixMilli(job.OpenedMs)) - away
	return min(wait+max(0, ran), AbsenceTimeout)
}

// AwaitedZone returns a zone that is away and keeps its part of a job's hidden tables, and about how much longer it does, or "".
func AwaitedZone(v *health.View, job *pb.JobRecord) (zone string, left time.Duration) {
	outages := v.ZoneOutages()
	if len(outages) == 0 || catalog.Loaded(job) {
		return "", 0
	}
	p := NewRound(v).newGrace()
	for _, node := range v.Absent() {
		n, away := v.Node(node), v.Away(node)
		if _, out := outages[n.Zone]; !out || away <= 0 || !v.Status(node).Met() || v.Holding(node).Replicas == 0 {
			continue
		}
		if rest := longerForZone(v, job, max(p.hidden[job.Number], p.least), away) - away; rest > left {
			zone, left = n.Zone, rest
		}
	}
	return zone, left
}

// wantedFirst reports whether the operator has asked for a table that waits for s. A shard that was sealed by then keeps its old priority.
func (p grace) wantedFirst(v *health.View, job *pb.JobRecord, s *pb.Shard) bool {
	if s.LoadOrder().Wanted() || len(job.Ranks) == 0 {
		return s.LoadOrder().Wanted()
	}
	wanted, known := p.first[s.UnitID()]
	if known {
		return wanted
	}
	var patterns []string
	for _, rank := range job.Ranks {
		patterns = append(patterns, rank.Patterns...)
	}
	globs, err := backup.CompileGlobs(patterns) // they compiled when they were given
	for t := range v.TablesIn(s.UnitSpan()) {
		wanted = wanted || err == nil && (globs.Match(t.Name) || globs.Match(strings.TrimPrefix(t.Name, job.Request.Prefix)))
	}
	p.first[s.UnitID()] = wanted
	return wanted
}

// with returns the wait for a replica of s.
func (p grace) with(s *pb.Shard) time.Duration {
	if s.Job == 0 && !s.Published {
		return p.least // a table is being created
	}
	wait := AbsenceTimeout
	for _, job := range p.jobs.Of(s) {
		switch {
		case s.Published:
			wait = min(wait, p.spare[job.Number])
		case s.Content.GetPriority() == 0:
			return p.least
		default:
			wait = min(wait, p.hidden[job.Number])
		}
	}
	return max(wait, p.least)
}
