package decide

import (
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// A create, drop or rename gives its shards a new order, which outdates the reports on the last one.
// If changes began whenever they arrived, a steady flow of them would let no order be completed, and
// leave no shard at rest for a move, a split or a merge. So they begin in rounds. Those that arrive
// during one round share the next, and a round ends once its shards are at rest and the balancer has
// seen them so. Rounds only ensure progress: the catalog is safe with commands in any order.

// roundTimeout is how long a round may last, so that a stuck shard does not hold up the others' changes.
const roundTimeout = 5 * time.Second

// A round is the table changes that began together.
type round struct {
	began  time.Time
	tables []uint64
	// stepped and counted say that its shards, at rest, have been through a step and a census.
	stepped, counted bool
}

// BeginRound notes that these commands, which change tables, have been applied or refused. The caller
// commits no other such commands until a Decision has RoundEnded.
func (d *Decider) BeginRound(commands []*pb.Command) {
	d.round = &round{began: d.View.Now}
	for _, command := range commands {
		table := command.GetMarkTable()
		if change := command.GetChangeTable(); change != nil {
			table, _ = d.View.Changed(change.Request.Token)
			for _, listed := range change.Request.Tables {
				d.round.tables = append(d.round.tables, listed.Id)
			}
		}
		if table != 0 {
			d.round.tables = append(d.round.tables, table)
		}
	}
}

// nextInRound is Next while a round is under way.
func (d *Decider) nextInRound() (next Decision) {
	v, r := d.View, d.round
	switch {
	case v.Now.Sub(r.began) > roundTimeout:
	case !r.atRest(v):
		return d.next()
	case r.counted, v.Now.Before(d.nextRest):
	case !r.stepped:
		r.stepped, d.moves = true, periodicTask{}
		next = d.next()
		next.Wait = 0
		return next
	default:
		r.counted, d.census, d.stale = true, periodicTask{}, true
		began := d.Clock()
		next.Commands, next.WaitsFor = d.takeCensus()
		d.nextRest = slices.MaxFunc([]time.Time{began.Add(Tick), d.census.next, d.moves.next}, time.Time.Compare)
		return next
	}
	d.round = nil
	return Decision{RoundEnded: true}
}

func (r *round) atRest(v *health.View) bool {
	for _, table := range r.tables {
		for s := range v.ShardsIn(keys.TableSpan(table)) {
			if finishing(v, s) {
				return false
			}
		}
	}
	return true
}

// finishing reports whether s has work under way that a new order would make it repeat, and that it can soon finish.
// A copy to a new member may take minutes, and is not repeated.
func finishing(v *health.View, s *pb.Shard) bool {
	copying := slices.ContainsFunc(s.Replicas, func(r *pb.Replica) bool { return !v.Runs(s, r) })
	return (len(s.Fences) > 0 || !s.Settled && !copying || aboutToAbsorb(v, s)) && v.Availability(s).Serves() && soundDisks(v, s) > catalog.Copies/2
}

// soundDisks counts the replicas of s whose disks take writes. A shard on full ones serves reads, while its orders may wait for room.
func soundDisks(v *health.View, s *pb.Shard) (count int) {
	for _, r := range s.Replicas {
		if v.NodeVerdict(r.Node).Fit(health.ToStorePuts) {
			count++
		}
	}
	return count
}

// aboutToAbsorb reports whether the shard after s is being frozen for s to absorb.
func aboutToAbsorb(v *health.View, s *pb.Shard) bool {
	return v.ShardAfter(s).GetFreeze().GetLeft() == s.Id
}
