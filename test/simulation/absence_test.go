package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

func restoredInstantCluster(t *testing.T, nodes, shards int) *instantCluster {
	c := newInstantCluster(t, nodes, shards)
	c.elect()
	c.connect(c.Nodes())
	c.rest()
	return c
}

func TestAZonesShortAbsenceChangesNoPlannedLeader(t *testing.T) {
	c := restoredInstantCluster(t, 30, 1200)
	c.pass(5 * time.Minute)
	before := c.Revision()
	c.stop(slices.DeleteFunc(slices.Clone(c.Nodes()), func(n *pb.NodeRecord) bool { return n.Zone != "zone-1" }))
	if c.pass(time.Minute); c.Revision() != before {
		t.Errorf("the leader made %d writes", c.Revision()-before)
	}
}

func TestShardsThatANewLeaderHasYetToHearOfAreNotCalledUnavailableAtFirst(t *testing.T) {
	const shards = 200
	c := restoredInstantCluster(t, 6, shards)
	c.work = func(*pb.NodeRecord) *pb.Report { return &pb.Report{} }
	c.elect()
	c.connect(c.Nodes())
	for _, want := range []struct{ unreported, stopped int }{{shards, 0}, {0, shards}} {
		c.pass(40 * time.Second)
		if unreported, stopped := c.view.Count(health.IsUnreported), c.view.Count(health.IsStopped); unreported != want.unreported || stopped != want.stopped {
			t.Errorf("%d shards are unreported and %d unavailable, want %+v", unreported, stopped, want)
		}
	}
}
