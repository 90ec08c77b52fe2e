package restore

import (
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/schedule"
	"github.com/longshore-db/longshore/internal/pb"
)

// Each zone loads a whole copy, so one that is slow or has lost nodes ends last. But a shard's planned leader also hashes it
// and reads it back, unless another replica claims it first, which none does for a small shard or beside a leader of an earlier
// release. Where processors are the limit, other zones take the lead over.

const (
	// leadLag is the share by which a zone must end later than another for that one to lead in its place.
	leadLag = 0.02
	// A node keeps between these shares of the mean count of leads, so that the job need not even them out before it ends.
	fewestLeads, mostLeads = 0.6, 1.2
)

// shiftLeads has other zones lead the next shards of a zone that will end late because of its processors.
func (s *stealing) shiftLeads() {
	zones := map[string]*zoneShare{}
	var bound []*schedule.Worker
	for _, w := range s.workers {
		status, zone := s.View.Status(w.Name), s.targets[w.Name].Zone
		if zones[zone] == nil {
			zones[zone] = &zoneShare{}
		}
		zones[zone].bytes += float64(status.Left[s.job.Number])
		zones[zone].speed += w.Usual
		if status.Jobs[s.job.Number].GetLimit() == pb.JobReport_PROCESSOR && status.Measured(s.job.Number) >= schedule.Memory {
			bound = append(bound, w)
		}
	}
	if !s.firstPass || len(zones) != catalog.Copies {
		return
	}
	for name, bytes := range orphaned(s.View, s.job) {
		if zone := zones[name]; zone != nil {
			zone.bytes += bytes
		}
	}
	mean, gained := float64(s.View.ShardCount())/float64(len(s.Targets)), map[string]int{}
	leads := func(node string) float64 { return float64(s.View.Holding(node).Leaders + gained[node]) }
	for _, from := range bound {
		task := from.Next()
		if task == nil || leads(from.Name)-1 < fewestLeads*mean {
			continue
		}
		shard, own := s.View.Shard(task.Order.Shard), zones[s.targets[from.Name].Zone]
		if s.Busy(shard) || s.Full() || shard.State != pb.Shard_LOADING || shard.Member(shard.Leader).Node != from.Name {
			continue
		}
		for _, r := range shard.Replicas {
			to, zone := s.named[r.Node], zones[s.View.Node(r.Node).Zone]
			if !r.Late && to != nil && !to.Stalled && s.View.NodeVerdict(r.Node).Fit(health.ToLead) && leads(r.Node)+1 <= mostLeads*mean && own.gains(zone, task.Size, leadLag) {
				s.Add(&pb.Command{Kind: &pb.Command_Lead{Lead: &pb.Lead{Shard: shard.Id, Replica: r.Id}}}, shard)
				gained[r.Node]++
				break
			}
		}
	}
}
