package simulation

import (
	"slices"
	"testing"

	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// A zone that loses two of its ten nodes needs a quarter longer for its copy. The job must wait for that, but the tables need not.
func TestAZoneThatLosesNodesHoldsUpNoTable(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	w := newWorld(t, 7, 30, 3)
	w.readyCopies, w.slowCopies, w.fileSize = 2, true, 2<<20
	f := planFleet(w, slices.Repeat([]int64{40e6}, 100), someAt(0, 1))
	floor := f.floor()
	for f.seconds() < floor/4 {
		f.advance()
	}
	f.stop(f.nodes["node-1"])
	f.stop(f.nodes["node-4"])
	end, open := f.run(), f.ready[len(f.ready)-1]/floor
	t.Logf("tables open at %.3f of the floor without faults, and the job ends at %.3f, after %d moves", open, end, f.job.Moved)
	if open > 0.82 || end > 1.05*10/8 || f.doubledUp() > 0 {
		t.Errorf("that is too late, or %d shards are doubled up", f.doubledUp())
	}
}

func TestRepairAndBalancingKeepToFewPartners(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c := newInstantCluster(t, 120, 12_000)
	c.elect()
	c.connect(c.Nodes())
	check := func(when string) {
		c.rest()
		most, sum, live := 0, 0, c.view.Usable()
		for _, n := range live {
			most, sum = max(most, c.view.PartnerCount(n.Name)), sum+c.view.PartnerCount(n.Name)
		}
		verdict := balance.New().Even(balance.NewRound(c.view), nil)
		t.Logf("%s: %d partners on average, and at most %d; %v", when, sum/len(live), most, verdict.Balance)
		if most > balance.MaxPartners+4 || verdict.Balance.ReplicaSkew > 1.2 {
			t.Errorf("%s: too many partners, or uneven", when)
		}
	}
	check("after the restore")
	var dead []*pb.NodeRecord
	for _, i := range []int{0, 30, 61, 91, 17, 47} {
		dead = append(dead, c.Node(instantNode(i)))
	}
	for pair := range slices.Chunk(dead, 2) {
		c.stop(pair)
		c.pass(balance.AbsenceTimeout)
		c.rest()
	}
	check("after repair")
	c.start(dead)
	check("after the nodes were filled again")
}

func TestALostReplicaOfARestoringShardIsLoadedFromTheBackup(t *testing.T) {
	t.Parallel()
	for _, limit := range []int64{0, 1 << 40} {
		w, job, _ := betweenPasses(t, 9, 2)
		job.RateLimit = limit
		w.step()
		w.wipe(w.nodes["node-1"])
		refilled := false
		w.until("the job end", func() bool {
			for s := range w.catalog.ShardsFrom(nil) {
				refilled = refilled || slices.ContainsFunc(s.Replicas, func(r *pb.Replica) bool { return r.Joiner && r.Late })
			}
			return job.State != pb.JobRecord_RUNNING
		})
		if refilled != (limit == 0) || job.State != pb.JobRecord_SUCCEEDED || !w.every(func(s *pb.Shard) bool { return w.view.Availability(s) == health.Complete }) {
			t.Errorf("with a rate limit of %d the job is %v; from the backup: %t", limit, job.State, refilled)
		}
	}
}
