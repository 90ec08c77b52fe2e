package raftgroup

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/knownbug"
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
	if preserved := third.history.preserved.Load(); preserved == nil || !slices.Contains(*preserved, forgotten) {
		t.Errorf("%s preserved %v, without %q, which only it had", third.name, preserved, forgotten)
	}
}

func TestAReplicaIsReplacedIfTheOthersForgotItsTermAndUsedItAgain(t *testing.T) {
	c := startedCluster(t)
	third := c.all[2]
	forgotten, _ := c.forget(func() {
		c.crash(c.all...)
		c.start(c.all...)
	})
	c.leadWithoutTheThird()
	c.start(third)
	c.eventually("the third takes part", func() bool { return third.greeting().Running && third.status().Leader.ID != 0 })
	var err error
	if slices.Contains(third.history.list(), forgotten) {
		err = errors.New("the third takes part with another history")
	}
	knownbug.Expect(t, "Coordinators' copies can differ unnoticed after two went back to before an election", "another history", err)
}
