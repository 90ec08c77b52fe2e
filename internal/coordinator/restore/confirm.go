package restore

import (
	"cmp"
	"slices"

	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// What one node sees is not a fact about the backup, since its mount or cache may be at fault. In a restore, the node has
// the shard's other replicas read the file before it reports damage. A job that only verifies has no other replicas.

// soleDamage returns the damage that the one replica of a verifying job's shard reports. For any other shard it returns nil.
func soleDamage(v *health.View, s *pb.Shard) []*pb.Damage {
	if s.State != pb.Shard_LOADING || !catalog.Verifies(v.Job(s.Job)) {
		return nil
	}
	if report := v.Report(s, s.Replicas[0]); report.GetEpoch() == s.Content.Epoch {
		return report.GetDamage()
	}
	return nil
}

// confirm fails those of the damaged tables that have been found so in as many turns as a restore has replicas. If there are none,
// it moves the shard to the node that has been asked least, so that one which cannot read the store is not asked for ever.
// A finding that no other node has room to check is believed.
func confirm(r *balance.Round, s *pb.Shard, damage []*pb.Damage) *pb.Command {
	findings, replica := r.View.Findings(s), s.Replicas[0]
	findings.Asked[replica.Node] = max(findings.Asked[replica.Node], 1)
	var confirmed []*pb.Damage
	for _, d := range damage {
		if finders := findings.Finders[d.Table]; len(finders) == 0 || finders[len(finders)-1] != replica.Node {
			findings.Finders[d.Table] = append(finders, replica.Node)
		}
		if len(findings.Finders[d.Table]) >= catalog.Copies {
			confirmed = append(confirmed, d)
		}
	}
	if confirmed != nil {
		return exclude(s, confirmed)
	}
	others := slices.DeleteFunc(slices.Clone(r.Targets), func(t *balance.Target) bool { return t.Name == replica.Node || !r.Fits(s, replica, t) })
	if len(others) == 0 {
		return exclude(s, damage)
	}
	to := slices.MinFunc(others, func(a, b *balance.Target) int {
		return cmp.Or(findings.Asked[a.Name]-findings.Asked[b.Name], a.Replicas-b.Replicas)
	})
	findings.Asked[to.Name]++
	r.Move(s, replica, to, pb.Move_REPAIR)
	return r.Commands[len(r.Commands)-1]
}
