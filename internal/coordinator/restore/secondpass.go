package restore

import (
	"cmp"
	"slices"

	"github.com/longshore-db/longshore/internal/coordinator/schedule"
	"github.com/longshore-db/longshore/internal/pb"
)

// Before the seal, moving a late replica costs one catalog write. After it, that takes a change of members.
// So the second pass is shared out on a forecast while the first runs, and stealing only corrects what is left.

// lateChoices is how many of a node's last replicas, and how many takers for each, one round considers.
const lateChoices = 16

// Forecasts improve as the first pass goes on, so a node keeps its excess until that is more than
// waitingShare of what it can still give away before the seal.
const waitingShare = 0.6

// secondPassShare is one worker's part of both passes.
type secondPassShare struct {
	*schedule.Worker
	speed               float64
	late, unsealed, all float64 // bytes left: in the second pass, in its loading shards, and in both passes
	// excess is the bytes by which both late and all are above the worker's part of its pool's. It is negative if both are below.
	excess float64
}

// spreadSecondPass moves late replicas of loading shards until each node's second pass takes about as long.
func (s *stealing) spreadSecondPass() {
	flow := s.View.Flow(s.job.Number)
	rate, _ := flow.Rate(schedule.Memory)
	if !s.firstPass || flow.SecondPassLeft == 0 || rate == 0 {
		return
	}
	// The speeds go back as far as the forecast looks ahead.
	speeds, _ := s.View.Speeds(s.job.Number, max(schedule.Memory, schedule.Span(float64(flow.Left)/rate)))
	ignoreLateStarts(s.View, s.job, speeds)
	var shares []*secondPassShare
	for _, w := range s.workers {
		// A node that loads in one pass would hold tables up with a late replica, and so lose it again.
		if status := s.View.Status(w.Name); w.Usual > 0 && !w.Stalled && s.hasOwnSpeed(w) && !status.OnePass(s.job.Number) {
			shares = append(shares, &secondPassShare{
				Worker: w, speed: speeds[w.Name], all: float64(status.Left[s.job.Number]),
				late: float64(status.SecondPassLeft(s.job.Number)), unsealed: float64(status.SecondPassUnsealed(s.job.Number)),
			})
		}
	}
	// While most nodes wait for the store, one that seems slow by itself only gets less of it.
	if 2*len(shares) <= len(s.workers) {
		return
	}
	for _, pool := range pools(s.job, shares, func(p *secondPassShare) string { return s.targets[p.Name].Zone }) {
		s.spreadWithin(pool)
	}
}

// spreadWithin moves late replicas from the workers that have more than their part of a pool's work to those that have less.
func (s *stealing) spreadWithin(pool []*secondPassShare) {
	var late, all, speed float64
	for _, p := range pool {
		late, all, speed = late+p.late, all+p.all, speed+p.speed
	}
	for _, p := range pool {
		ofLate, ofAll := p.late-late*p.speed/speed, p.all-all*p.speed/speed
		p.excess = max(0, min(ofLate, ofAll)) + min(0, max(ofLate, ofAll))
	}
	slices.SortStableFunc(pool, func(a, b *secondPassShare) int { return cmp.Compare(a.delay(0), b.delay(0)) })
	for _, from := range slices.Backward(pool) {
		tried := 0
		for task := range s.View.Status(from.Name).QueueBackward(s.job.Number) {
			if tried++; tried > lateChoices || from.excess <= waitingShare*from.unsealed || !task.Order.SecondPass() || task.Left < task.Size || s.Full() {
				break
			}
			shard := s.View.Shard(task.Order.Shard)
			if to := s.lateTaker(shard, from, pool); to != nil {
				s.move(shard, s.targets[from.Name], s.targets[to.Name], pb.Move_FORECAST)
				from.excess, from.unsealed, to.excess = from.excess-task.Size, from.unsealed-task.Size, to.excess+task.Size
			}
		}
	}
}

// delay returns how many seconds after its pool the worker would end with so many bytes more.
func (p *secondPassShare) delay(more float64) float64 { return (p.excess + more) / p.speed }

// lateTaker returns the worker that should have another's late replica of a shard, or nil. The pool was in order of delay when the round began.
func (s *stealing) lateTaker(shard *pb.Shard, from *secondPassShare, pool []*secondPassShare) (best *secondPassShare) {
	if s.Busy(shard) || shard.State != pb.Shard_LOADING {
		return nil
	}
	replica, size, tried := replicaOf(shard, from.Name), float64(shard.StoredBytes), 0
	for _, to := range pool {
		if tried == lateChoices {
			break
		}
		// The taker must still end first, so that no move calls for its reverse.
		if !to.Takes || to.excess+size/2 > 0 || to.delay(size) >= from.delay(-size/2) || !s.nearOthers(shard, replica, to.Worker) {
			continue
		}
		target := s.targets[to.Name]
		if s.Harm(shard, replica, target) <= 0 && s.Fits(shard, replica, target) && !s.Overstretches(shard, replica, target) {
			if tried++; best == nil || to.delay(size) < best.delay(size) {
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
