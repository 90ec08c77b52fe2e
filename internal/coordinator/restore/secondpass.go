package restore

import (
	"cmp"
	"slices"

	"github.com/longshore-db/longshore/internal/coordinator/schedule"
	"github.com/longshore-db/longshore/internal/pb"
)

// Before the seal, moving a late replica costs one catalog write. After it, that takes a change of members and a snapshot.
// So the second pass is shared out on a forecast while the first runs, and stealing only corrects what is left.

// lateChoices is how many of a node's last replicas, and how many takers for each, one round considers.
const lateChoices = 16

// secondPassShare is one worker's part of both passes, in bytes.
type secondPassShare struct {
	*schedule.Worker
	late, all float64
	// untried is the share of its first pass's time that is still to come. Its speed so far may not last, and
	// its last replicas can move until they are sealed. So it gives one away only to a worker that ends that much sooner.
	untried float64
}

// seconds returns how long the worker's second pass would take with so many bytes more.
func (p *secondPassShare) seconds(more float64) float64 { return (p.late + more) / p.Usual }

// gains reports whether a move makes the second passes clearly more even, and the two workers end sooner.
func (p *secondPassShare) gains(to *secondPassShare, size float64) bool {
	return (1+schedule.SpeedError)*to.seconds(size) < p.seconds(0) && (1+p.untried)*(to.all+size)/to.Usual < (p.all-size)/p.Usual
}

// spreadSecondPass moves late replicas of loading shards until each node's second pass takes about as long.
func (s *stealing) spreadSecondPass() {
	if !s.firstPass || s.View.Flow(s.job.Number).SecondPassLeft == 0 {
		return
	}
	var shares []*secondPassShare
	for _, w := range s.workers {
		status := s.View.Status(w.Name)
		if w.Usual > 0 && !w.Stalled && status.Measured(s.job.Number) >= schedule.Recent && !waits(status.Jobs[s.job.Number].GetLimit()) {
			ahead := w.Backlog / w.Usual
			shares = append(shares, &secondPassShare{
				Worker: w, late: float64(status.SecondPassLeft(s.job.Number)), all: float64(status.Left[s.job.Number]),
				untried: ahead / (ahead + status.Measured(s.job.Number).Seconds()),
			})
		}
	}
	// While most nodes wait for the store, one that seems slow by itself only gets less of it.
	if 2*len(shares) <= len(s.workers) {
		return
	}
	slices.SortStableFunc(shares, func(a, b *secondPassShare) int { return cmp.Compare(a.seconds(0), b.seconds(0)) })
	takers := slices.DeleteFunc(slices.Clone(shares), func(p *secondPassShare) bool { return !p.Takes })
	for _, from := range slices.Backward(shares) {
		tried := 0
		for task := range s.View.Status(from.Name).QueueBackward(s.job.Number) {
			shard := s.View.Shard(task.Order.Shard)
			if tried++; tried > lateChoices || !task.Order.SecondPass() || shard.State != pb.Shard_LOADING || task.Left < task.Size || s.Full() {
				break
			}
			if to := s.lateTaker(shard, from, takers); to != nil {
				s.move(shard, s.targets[from.Name], s.targets[to.Name], pb.Move_FORECAST)
				from.late, from.all, to.late, to.all = from.late-task.Size, from.all-task.Size, to.late+task.Size, to.all+task.Size
			}
		}
	}
}

// lateTaker returns the taker that should have a worker's late replica of a shard, or nil. The takers were in order of their times
// when the round began.
func (s *stealing) lateTaker(shard *pb.Shard, from *secondPassShare, takers []*secondPassShare) (best *secondPassShare) {
	if s.Busy(shard) {
		return nil
	}
	replica, size, tried := replicaOf(shard, from.Name), float64(shard.StoredBytes), 0
	for _, to := range takers {
		if tried == lateChoices || (1+schedule.SpeedError)*to.seconds(0) >= from.seconds(0) {
			break
		}
		if !from.gains(to, size) || !s.nearOthers(shard, replica, to.Worker) {
			continue
		}
		target := s.targets[to.Name]
		if s.Harm(shard, replica, target) <= 0 && s.Fits(shard, replica, target) {
			if tried++; best == nil || to.seconds(size) < best.seconds(size) {
				best = to
			}
		}
	}
	return best
}

// nearOthers reports whether a worker is already a partner of another of a shard's replicas.
func (s *stealing) nearOthers(shard *pb.Shard, replica *pb.Replica, w *schedule.Worker) bool {
	return slices.ContainsFunc(shard.Replicas, func(o *pb.Replica) bool { return o != replica && s.partnersOf(o.Node).Bit(w.Index) == 1 })
}
