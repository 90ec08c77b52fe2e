package restore

import (
	"math/big"
	"slices"

	"github.com/longshore-db/longshore/internal/coordinator/schedule"
)

// reach tells cheaply which takers stealing.allowed would refuse for every task of one node that is
// not stalled. Without it a round costs nodes x nodes x schedule.Window. It works each answer out
// on first use, as most nodes have no taker ahead of them in most rounds.
type reach struct {
	*stealing
	from *schedule.Worker

	near  *big.Int        // a bit for each worker that is a partner of another holder of one of the tasks
	zones map[string]bool // whether one of the tasks can move there without doubling up
}

func (r *reach) includes(to *schedule.Worker) bool {
	return (to.Idle() && !r.Stretched(to.Name) || r.isNear(to)) && r.suitsZone(to)
}

func (r *reach) isNear(to *schedule.Worker) bool {
	if r.near == nil {
		r.near = new(big.Int)
		for _, task := range r.from.Queue {
			for _, o := range r.View.Shard(task.Order.Shard).Replicas {
				if o.Node != r.from.Name {
					r.near.Or(r.near, r.partnersOf(o.Node))
				}
			}
		}
	}
	return r.near.Bit(to.Index) == 1
}

func (r *reach) suitsZone(to *schedule.Worker) bool {
	target := r.targets[to.Name]
	suits, known := r.zones[target.Zone]
	if !known {
		suits = slices.ContainsFunc(r.from.Queue, func(task schedule.Task) bool {
			shard := r.View.Shard(task.Order.Shard)
			return !r.Busy(shard) && r.Harm(shard, replicaOf(shard, r.from.Name), target) <= 0
		})
		if r.zones == nil {
			r.zones = map[string]bool{}
		}
		r.zones[target.Zone] = suits
	}
	return suits
}

func (s *stealing) partnersOf(node string) *big.Int {
	set := s.partners[node]
	if set == nil {
		set = new(big.Int)
		for partner := range s.View.Status(node).Partners() {
			if w := s.named[partner]; w != nil {
				set.SetBit(set, w.Index, 1)
			}
		}
		s.partners[node] = set
	}
	return set
}
