package restore

import (
	"iter"
	"slices"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/schedule"
	"github.com/longshore-db/longshore/internal/pb"
)

// openDelay is how much later a shard opens than if its nodes loaded nothing beside it. Their last
// requests for it overlap those for the next, and it is then sealed, elects a leader and is published.
const openDelay = 500 * time.Millisecond

// An Opening says when the tables in a shard's span are expected to become readable.
type Opening struct {
	Span keys.Span
	At   time.Time
}

// A Forecast is a snapshot of a job's loading, from which to work out when its tables will open.
type Forecast struct {
	job         uint64
	start       []byte // of its keys
	now         time.Time
	secondsLeft float64 // of the first pass
	layout      *catalog.Catalog
	queues      []iter.Seq[schedule.Task]
}

// NewForecast returns nil while the job is paused or its rate is not known. It costs time in nodes, and counts as a change to the view.
func NewForecast(v *health.View, job *pb.JobRecord) *Forecast {
	progress := Progress(v, job, Notes{})
	if progress.State != api.JobRunning || progress.SecondsLeft < 0 {
		return nil
	}
	f := &Forecast{job: job.Number, start: catalog.JobSpan(job).Start, now: v.Now, layout: v.Layout()}
	f.secondsLeft = max(0, firstPassTimeLeft(v, job, progress.SecondsLeft)-openDelay.Seconds())
	for _, n := range v.Nodes() {
		f.queues = append(f.queues, v.Status(n.Name).QueueSnapshot(job.Number))
	}
	return f
}

// Openings returns, in key order, when the tables of each unpublished shard are expected to open. It leaves out
// those that wait for a move. It costs time in the job's shards, and may run while the view changes.
//
// Each node works through its replicas in load order, and the time left of the first pass is that of the mean
// node's bytes. A shard therefore ends when its node with the most bytes ahead of it gets through those,
// and its tables open when the last shard that they are published with ends.
func (f *Forecast) Openings() []Opening {
	needed := map[uint64]float64{} // by shard: the most bytes that any of its nodes needs until it has loaded
	var total, nodes float64
	for _, queue := range f.queues {
		var queued float64
		for task := range queue {
			if !task.Order.SecondPass() {
				queued += task.Left
				needed[task.Order.Shard] = max(needed[task.Order.Shard], queued)
			}
		}
		if total += queued; queued > 0 {
			nodes++
		}
	}
	var shards []*pb.Shard
	ahead := map[uint64]float64{} // the same, by the first table of a unit
	held := map[uint64]bool{}     // likewise
	for s := range f.layout.ShardsFrom(f.start) {
		if s.Job != f.job || s.Published {
			continue
		}
		if shards = append(shards, s); s.State == pb.Shard_LOADING {
			unit := s.UnitID()
			ahead[unit] = max(ahead[unit], needed[s.Id])
		} else if moving(s) {
			held[s.UnitID()] = true
		}
	}
	shards = slices.DeleteFunc(shards, func(s *pb.Shard) bool { return held[s.UnitID()] })
	mean := max(total, 1) / max(nodes, 1)
	openings := make([]Opening, len(shards))
	for i, s := range shards {
		seconds := f.secondsLeft * min(1, ahead[s.UnitID()]/mean)
		openings[i] = Opening{s.Span(), f.now.Add(openDelay + time.Duration(seconds*float64(time.Second)))}
	}
	return openings
}
