package coordinator

import (
	"testing"

	"github.com/longshore-db/longshore/internal/pb"
)

func TestTwoCatalogsAreNeverBothFollowedByMostNodes(t *testing.T) {
	nodes := []string{"node-0", "node-1", "node-2", "node-3"}
	for split := range len(nodes) + 1 {
		old, rebuilt := newTestLeader(t), newTestLeader(t)
		old.join("node-3", 1)
		rebuilt.join("node-3", 1)
		if rebuilt.beginSurvey(someRebuild, 0); rebuilt.view.MostFollow() {
			t.Fatal("nodes count for a rebuilt catalog before they have stored the rebuild")
		}
		rebuilt.survey()
		for i, node := range nodes {
			if i < split {
				old.view.Disconnect(node)
			} else {
				rebuilt.view.Disconnect(node)
			}
		}
		if a, b := old.view.MostFollow(), rebuilt.view.MostFollow(); a == b || b != (split > 2) {
			t.Errorf("with %d nodes at the rebuilt catalog, most follow the old: %t, and the rebuilt: %t", split, a, b)
		}
	}
}

func TestNodesThatWereDrainedOrGivenUpNeedNotFollow(t *testing.T) {
	l := newTestLeader(t)
	l.join("drained", 1)
	for _, node := range []string{"node-0", "node-1", "drained"} {
		l.view.Disconnect(node)
	}
	if l.apply(nodeStateCommand("drained", pb.NodeRecord_DRAINING)); l.view.MostFollow() {
		t.Fatal("one node of three is enough")
	}
	if l.apply(nodeStateCommand("node-0", pb.NodeRecord_GONE)); !l.view.MostFollow() {
		t.Error("one node of two is too few")
	}
}

// The second rebuild is made where the clock is behind, from a copy that has missed the first.
func TestARebuildThatNodesFollowLaterRanksHigher(t *testing.T) {
	first, second := newTestLeader(t), newTestLeader(t)
	first.beginSurvey(someRebuild, 0)
	second.beginSurvey(someRebuild-3_600_000, 0)
	second.beginSurvey(second.view.LastRebuild(), first.view.Revision())
	if a, b := first.view.LeapTime(), second.view.LeapTime(); a != someRebuild || b < a+1<<20 {
		t.Errorf("the first ranks at %d, and the second at %d", a, b)
	}
}
