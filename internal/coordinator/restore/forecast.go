package restore

import (
	"slices"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/health"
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

// Forecast returns when the tables of each of a job's unpublished shards are expected to open, by shard
// id. It is nil while the job is paused or its rate is not known. It costs time in the job's shards.
//
// Each node works through its replicas in load order, and the time left of the first pass is that of the mean
// node's bytes. A shard therefore ends when its node with the most bytes ahead of it gets through those,
// and its tables open when the last shard that they are published with ends.
func Forecast(v *health.View, job *pb.JobRecord) map[uint64]Opening {
	progress := Progress(v, job, Notes{})
	if progress.State != api.JobRunning || progress.SecondsLeft < 0 {
		return nil
	}
	shards := slices.Collect(v.UnpublishedShards(job))
	slices.SortFunc(shards, func(a, b *pb.Shard) int { return a.LoadOrder().Compare(b.LoadOrder()) })

	queued := map[string]int64{} // by node: the bytes that it needs for the shards so far
	ahead := map[uint64]int64{}  // by the first table of a unit: the most that any of its nodes needs
	var total int64
	for _, s := range shards {
		if s.State != pb.Shard_LOADING {
			continue
		}
		unit := s.UnitID()
		for _, r := range s.Replicas {
			if left := v.Left(s, r); left > 0 && !v.LoadOrder(s, r).SecondPass() {
				queued[r.Node] += left
				total += left
				ahead[unit] = max(ahead[unit], queued[r.Node])
			}
		}
	}
	mean := float64(max(total, 1)) / float64(max(len(queued), 1))
	times := make(map[uint64]Opening, len(shards))
	for _, s := range shards {
		unit := s.UnitID()
		seconds := progress.ReadySecondsLeft * min(1, float64(ahead[unit])/mean)
		times[s.Id] = Opening{s.Span(), v.Now.Add(openDelay + time.Duration(seconds*float64(time.Second)))}
	}
	return times
}
