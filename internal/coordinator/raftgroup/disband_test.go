package raftgroup

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// disband ends co's group, and waits until all who run have left it. The next group starts empty.
func (c *cluster) disband(co *coordinator) {
	c.Helper()
	old := co.Group()
	check(c, co.Disband())
	c.eventually("all have left the group", func() bool {
		return !slices.ContainsFunc(c.running(), func(co *coordinator) bool { return co.Group() == old })
	})
	c.saved = nil
}

func TestAGroupThatLostItsMajorityIsPreservedAndFoundedAgain(t *testing.T) {
	c := startedCluster(t)
	survivor, held := c.all[1], c.leader().history.list()
	if survivor.Stuck(t.Context()) {
		t.Fatal("a working group is called stuck")
	}
	c.crash(c.all[0], c.all[2])
	c.all[0].disk, c.all[2].disk = vfs.NewCrashableMem(), vfs.NewCrashableMem()
	c.start(c.all[0])
	if survivor.PreserveAll(t.Context()) == nil {
		t.Fatal("a coordinator that is down is not missed")
	}
	c.start(c.all[2])
	c.staysSilent()
	c.eventually("the group is stuck", func() bool { return survivor.Stuck(t.Context()) })
	survivor.history.preserved.Store(nil)
	c.disband(survivor)
	c.write(1, 10)
	c.settle()
	if got := survivor.history.preserved.Load(); got == nil || !slices.Equal(*got, held) {
		t.Errorf("the survivor preserved %v of %v", got, held)
	}
	if got := survivor.history.list(); slices.Contains(got, held[0]) {
		t.Errorf("the new group has the old one's commands: %v", got)
	}
}

func TestADiskOfADisbandedGroupJoinsTheNextOne(t *testing.T) {
	c := startedCluster(t)
	old := copyOf(c.all[0].disk)
	c.disband(c.all[2])
	c.write(2, 10)
	c.settle()
	c.restartOn(c.all[0], old)
	c.write(1, 10)
	c.settle()
	c.crash(c.all[1])
	c.write(1, 10)
}

func TestARestartedSurvivorPreservesItsWholeLog(t *testing.T) {
	c := startedCluster(t)
	survivor, held := c.all[1], c.leader().history.list()
	c.crash(c.all...)
	c.all[0].disk, c.all[2].disk = vfs.NewCrashableMem(), vfs.NewCrashableMem()
	c.start(c.all...)
	c.eventually("all have preserved their states", func() bool { return survivor.PreserveAll(t.Context()) == nil })
	if got := *survivor.history.preserved.Load(); !slices.Equal(got, held) {
		t.Errorf("the survivor preserved %v of %v", got, held)
	}
}

// All three ran on other disks for a while, and one was tried on its own disk beside the two that still did.
func TestAMemberThatHasMetAnotherGroupDoesNotDisbandItsOwn(t *testing.T) {
	for written, other := range []string{"blank", "written"} {
		t.Run(other, func(t *testing.T) {
			c := startedCluster(t)
			group, saved := c.all[0].Group(), c.saved
			c.crash(c.all...)
			var own []*vfs.MemFS
			for _, co := range c.all {
				own, co.disk = append(own, co.disk), vfs.NewCrashableMem()
			}
			c.saved = nil
			c.start(c.all...)
			c.write(written, 10)
			c.settle()
			c.restartOn(c.all[0], own[0])
			c.eventually("it has met the other group, and joined it unless that is blank", func() bool {
				return c.all[0].peers.leading() != nil && (c.all[0].Group() == group) == (written == 0)
			})
			if written == 0 && (c.all[0].leaveIfDue() != nil || c.all[0].Group() != group) {
				t.Fatal("it left its group for a blank one")
			}
			c.crash(c.all...)
			c.all[1].disk, c.all[2].disk, c.saved = own[1], own[2], saved
			c.start(c.all...)
			c.write(1, 10)
			c.settle()
			if c.all[0].Group() != group {
				t.Error("the group was replaced")
			}
		})
	}
}
