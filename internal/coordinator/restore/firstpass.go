package restore

import (
	"slices"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/schedule"
	"github.com/longshore-db/longshore/internal/pb"
)

// Replicas do not leave their zone, so one that has lost nodes has more to load on each of the rest, and their repair besides.
// Tables need not wait for that. Where such a zone is behind with a replica of the first pass and another zone has the shard's
// late one, the two change passes. That moves no data, and changes no node's total.

// zoneLag is the share by which a zone's first pass must be longer than another's for that one to take some of it.
const zoneLag = 0.05

// firstPassByZone returns the zones' shares, or nil while speeds say little: early in the job, or when most nodes wait for the store.
func (s *stealing) firstPassByZone() map[string]*zoneShare {
	zones, measured := map[string]*zoneShare{}, 0
	for _, w := range s.workers {
		status, zone := s.View.Status(w.Name), s.targets[w.Name].Zone
		if zones[zone] == nil {
			zones[zone] = &zoneShare{}
		}
		zones[zone].bytes += float64(status.Left[s.job.Number] - status.SecondPassLeft(s.job.Number))
		zones[zone].speed += w.Usual
		if s.hasOwnSpeed(w) {
			measured++
		}
	}
	if 2*measured <= len(s.workers) {
		return nil
	}
	return zones
}

// evenFirstPass postpones the next replicas of the nodes in a zone that is behind, if late ones elsewhere can take their place.
func (s *stealing) evenFirstPass() {
	if !s.firstPass || s.View.Flow(s.job.Number).SecondPassLeft == 0 {
		return
	}
	zones := s.firstPassByZone()
	for _, from := range s.workers {
		own, behind := zones[s.targets[from.Name].Zone], false
		for _, other := range zones {
			behind = behind || own.gains(other, 0, zoneLag)
		}
		if behind && !from.Stalled && !s.Full() {
			s.postponeOne(from, zones)
		}
	}
}

// postponeOne postpones the first of a worker's replicas that it has not begun, and that the shard's late node has passed.
func (s *stealing) postponeOne(from *schedule.Worker, zones map[string]*zoneShare) {
	own, ahead := zones[s.targets[from.Name].Zone], 0.0
	for _, task := range from.Queue {
		begun := task.Left < task.Size || ahead < (schedule.Delay+from.Lag)*from.Speed
		shard := s.View.Shard(task.Order.Shard)
		if ahead += task.Left; begun || s.Busy(shard) || shard.State != pb.Shard_LOADING || shard.CountLate() != 1 {
			continue
		}
		replica, late := replicaOf(shard, from.Name), shard.Replicas[slices.IndexFunc(shard.Replicas, (*pb.Replica).GetLate)]
		to := s.named[late.Node]
		if replica.Late || replica.Id == shard.Leader || to == nil || to.Stalled || !s.View.NodeVerdict(to.Name).Fit(health.ToTakeExtraWork) || !s.View.LoadOrder(shard, late).SecondPass() {
			continue
		}
		zone := s.targets[to.Name].Zone
		passed := len(to.Queue) == 0 || task.Order.Compare(to.Queue[0].Order) < 0
		if passed && own.gains(zones[zone], task.Size, zoneLag) && zone != s.View.Node(shard.Member(shard.Leader).Node).Zone {
			exchange := &pb.ExchangeLate{At: catalog.At(shard), Postponed: replica.Id, Advanced: late.Id}
			s.Add(&pb.Command{Kind: &pb.Command_ExchangeLate{ExchangeLate: exchange}}, shard)
			own.bytes, zones[zone].bytes, to.Queue = own.bytes-task.Size, zones[zone].bytes+task.Size, slices.Insert(to.Queue, 0, task)
			return
		}
	}
}
