package raftgroup

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// forget crashes all three after more work, and puts the first two back on their disks from before it.
// It returns a command that only the third still has, and the third's term.
func (c *cluster) forget(work func()) (forgotten string, term uint64) {
	old, remembered := []*vfs.MemFS{copyOf(c.all[0].disk), copyOf(c.all[1].disk)}, len(c.saved)
	work()
	c.write(30, 10)
	c.settle()
	third := c.all[2].replica.Load()
	c.crash(c.all...)
	c.all[0].disk, c.all[1].disk = old[0], old[1]
	forgotten, c.saved = c.saved[remembered], c.saved[:remembered]
	return forgotten, third.Status().Term
}

// leadWithoutTheThird starts the first two, as if their witnesses had proven their disks.
func (c *cluster) leadWithoutTheThird() {
	for _, co := range c.all[:2] {
		c.start(co)
		co.host.Repaired()
	}
	c.write(1, 10)
}

func TestAReplicaThatTheOthersLeftBehindOnOldDisksIsPreservedAndReplaced(t *testing.T) {
	c := startedCluster(t)
	third := c.all[2]
	forgotten, term := c.forget(func() {})
	for c.leadWithoutTheThird(); c.leader().status().Term <= term; c.leadWithoutTheThird() {
		c.crash(c.all[:2]...)
	}
	c.start(third)
	c.settle()
	c.checkPreserved(forgotten)
}

func (c *cluster) checkPreserved(forgotten string) {
	c.Helper()
	if preserved := c.all[2].history.preserved.Load(); preserved == nil || !slices.Contains(*preserved, forgotten) {
		c.Errorf("the third preserved %v, without %q, which only it had", preserved, forgotten)
	}
}

// reuseATerm has the first two lead in the very term of the entries that they have forgotten, and returns one of those commands.
// A split vote skips a term, so that may take several tries.
func (c *cluster) reuseATerm() (forgotten string) {
	for range 10 {
		forgotten, term := c.forget(func() {
			c.crash(c.all...)
			c.start(c.all...)
		})
		if c.leadWithoutTheThird(); c.leader().status().Term == term {
			return forgotten
		}
		c.all[2].disk = vfs.NewCrashableMem()
		c.start(c.all[2])
		c.settle()
	}
	c.Fatal("no term was used twice")
	return ""
}

func TestAReplicaIsReplacedIfTheOthersForgotItsTermAndUsedItAgain(t *testing.T) {
	for name, writes := range map[string]int{"its log is longer": 0, "its log is shorter": 60} {
		t.Run(name, func(t *testing.T) {
			c := startedCluster(t)
			forgotten := c.reuseATerm()
			c.write(writes, 10)
			c.start(c.all[2])
			c.settle()
			c.checkPreserved(forgotten)
		})
	}
}

func TestAStaleReplicaVotesUntilTheOthersCanSpareIt(t *testing.T) {
	c := startedCluster(t)
	third, forgotten := c.all[2], c.reuseATerm()
	c.write(60, 10)
	away := c.others(c.leader())[0]
	c.crash(away)
	c.start(third)
	third.host.Repaired()
	c.eventually("the third knows that it is stale", func() bool { return third.greeting().LogOnly && !third.Ready() })
	c.write(3, 10)
	c.start(away)
	c.settle()
	c.checkPreserved(forgotten)
}

func TestNoReplicaSeemsStaleUnderSteadyWritesOrAfterARestart(t *testing.T) {
	c := startedCluster(t)
	for _, co := range c.all {
		c.write(300, 10)
		c.crash(co)
		c.write(30, 10)
		c.start(co)
		c.settle()
	}
	if roster := c.leader().store.Roster(); roster.Gen != uint64(len(roster.Founders)) {
		t.Errorf("a replica was replaced: %v", roster)
	}
}

// The third's log ends latest, so only it can be elected, and both others have another history than their leader.
func TestBothOthersAreReplacedIfTheThirdLeads(t *testing.T) {
	for name, diverge := range map[string]func(*cluster){
		"after a reused term": func(c *cluster) { c.reuseATerm() },
		"from a later term": func(c *cluster) {
			c.forget(func() {
				for range 3 {
					c.crash(c.all...)
					c.start(c.all...)
					c.leader()
				}
			})
			c.leadWithoutTheThird()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startedCluster(t)
			diverge(c)
			c.crash(c.all[:2]...)
			c.saved = nil // the group alone cannot keep both histories
			c.start(c.all...)
			c.write(1, 10)
			c.settle()
		})
	}
}
