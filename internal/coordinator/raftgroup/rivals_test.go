package raftgroup

import (
	"errors"
	"testing"
	"time"
)

// rivalRebuilds returns a cluster that was rebuilt on its first coordinator and then on its third.
// The first two are at work and followed by nodes. The third has yet to start.
func rivalRebuilds(t *testing.T) *cluster {
	c := stoppedCluster(t)
	now := time.Now()
	check(t, rebuildAt(now, c.all[0].disk, dataDir, quiet))
	check(t, rebuildAt(now.Add(time.Minute), c.all[2].disk, dataDir, quiet))
	c.start(c.all[:2]...)
	c.settle()
	c.follow()
	c.write(2, 10)
	return c
}

// follow does what the leader does before a node's first session, and waits until all who run know of it.
func (c *cluster) follow() {
	c.Helper()
	c.eventually("nodes may follow", func() bool {
		leader := c.leader()
		return leader.MarkFollowed(c.Context(), leader.LastRebuild()) == nil
	})
	for _, co := range c.running() {
		c.eventually(co.name+" knows that nodes follow", func() bool { return co.store.Roster().Followed })
	}
}

func TestARebuildThatNoNodeFollowedGivesWayToOneThatIsAtWork(t *testing.T) {
	c := rivalRebuilds(t)
	c.start(c.all[2])
	c.awaitOneGroup()
}

func TestARebuildThatNoNodeFollowedGivesWayToOneThatStartsAfterIt(t *testing.T) {
	c := rivalRebuilds(t)
	unfollowed := c.all[2]
	c.crash(c.running()...)
	c.start(unfollowed)
	c.eventually("it leads", func() bool { return unfollowed.Read(t.Context()) == nil })
	rebuild := unfollowed.LastRebuild()
	if err := unfollowed.MarkFollowed(t.Context(), rebuild); !errors.Is(err, errRival) {
		t.Fatalf("while the others may be starting, the first node gets %v", err)
	}
	c.start(c.all[:2]...)
	c.awaitOneGroup()
	if err := unfollowed.MarkFollowed(t.Context(), rebuild); !errors.Is(err, errRival) {
		t.Errorf("once the rebuild is void, a node gets %v", err)
	}
}

func TestARebuildWinsOverARivalThatGetsNoLeader(t *testing.T) {
	c := rivalRebuilds(t)
	c.crash(c.running()...)
	c.saved = c.saved[:len(c.saved)-2] // the rival's
	c.start(c.all[1:]...)
	want := c.all[2].LastRebuild()
	c.follow()
	c.start(c.all[0])
	c.awaitOneGroup()
	if got := c.leader().LastRebuild(); got != want {
		t.Errorf("the rebuild of %d gave way to that of %d", want, got)
	}
}

func TestARebuildWinsOverTheFollowedOneThatItWasMadeFrom(t *testing.T) {
	c := rivalRebuilds(t)
	survivor, other := c.all[0], c.all[1]
	c.crash(survivor, other)
	for range 2 {
		check(t, Rebuild(survivor.disk, dataDir, quiet))
	}
	c.start(other, survivor)
	want := survivor.LastRebuild()
	if c.settle(); other.LastRebuild() != want {
		t.Errorf("the rebuild of %d gave way to that of %d", want, other.LastRebuild())
	}
}

func TestARebuildThatIsRepeatedAfterItRanWithoutNodesStillGivesWay(t *testing.T) {
	c := rivalRebuilds(t)
	unfollowed := c.all[2]
	c.crash(c.running()...)
	c.start(unfollowed)
	c.eventually("it leads", func() bool { return unfollowed.Read(t.Context()) == nil })
	c.crash(unfollowed)
	check(t, rebuildAt(time.Now().Add(time.Hour), unfollowed.disk, dataDir, quiet))
	c.start(c.all[:2]...)
	c.settle()
	c.start(unfollowed)
	c.awaitOneGroup()
}
