package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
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

// Nodes that are short of processor time may need long to find a new leader.
func TestTheWorkOfMostNodesIsNotHeapedOnTheFewThatANewLeaderHasMet(t *testing.T) {
	c := newInstantCluster(t, 30, 1200)
	for _, n := range c.Nodes() {
		c.speeds[n.Name] = instantShardSize / 16
	}
	c.elect()
	for i := 9; i < 30; i++ {
		c.down[instantNode(i)] = true
	}
	c.connect(c.Nodes())
	if c.pass(time.Minute); c.Job(1).Moved > 0 {
		t.Errorf("%d replicas moved", c.Job(1).Moved)
	}
	if c.pass(2 * time.Minute); c.Job(1).Moved == 0 {
		t.Error("the job waits for those nodes for good")
	}
}

func TestMostNodesBeingLateIsNamedAndExcusesAStall(t *testing.T) {
	for _, late := range []struct {
		stutterMs int64
		says      string
	}{{0, "most nodes are heard late"}, {200, "processors are the limit"}} {
		c := newInstantCluster(t, 9, 360)
		c.work = func(n *pb.NodeRecord) *pb.Report {
			report := c.loadInOnePass(n)
			report.StutterMs, report.Jobs = late.stutterMs, []*pb.JobReport{{Job: 1, Limit: pb.JobReport_LINK}}
			return report
		}
		for _, n := range c.Nodes() {
			c.speeds[n.Name] = instantShardSize / 16
		}
		c.elect()
		c.connect(c.Nodes())
		says := func() string { return restore.Progress(c.view, c.Job(1), restore.Notes{}).Bottleneck }
		for round := range 12 {
			if c.now = c.now.Add(2 * time.Second); round == 3 {
				c.speeds[instantNode(0)] = 1
			}
			c.step()
		}
		if !strings.Contains(says(), late.says) || c.Job(1).Moved > 0 || c.view.Slack() < 10*time.Second {
			t.Errorf("%d replicas moved, timeouts are %v longer, and the job says %q", c.Job(1).Moved, c.view.Slack(), says())
		}
		if c.pass(time.Minute); c.view.Slack() != 0 || c.Job(1).Moved == 0 {
			t.Errorf("a minute later, timeouts are %v longer, and %d replicas have left the slow node", c.view.Slack(), c.Job(1).Moved)
		}
	}
}
