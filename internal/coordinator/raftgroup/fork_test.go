package raftgroup

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/knownbug"
)

// regrownCluster was rebuilt on its third coordinator, and has gone on with all three. It returns copies of
// that coordinator's disk from just before and just after the rebuild.
func regrownCluster(t *testing.T) (c *cluster, before, after *vfs.MemFS) {
	c = stoppedCluster(t)
	survivor := c.all[2]
	before = copyOf(survivor.disk)
	check(t, Rebuild(survivor.disk, dataDir, quiet))
	after = copyOf(survivor.disk)
	c.start(survivor, c.all[0], c.all[1])
	c.awaitOneGroup()
	c.follow()
	c.write(3, 10)
	c.settle()
	return c, before, after
}

// awaitNewSeat expects a coordinator to give up a replica that took itself for the group's only member.
func (c *cluster) awaitNewSeat(co *coordinator, disk *vfs.MemFS) {
	c.Helper()
	seat := named(co.store.Roster().Members, co.name).Replica
	c.restartOn(co, disk)
	c.eventually(co.name+" has a new replica", func() bool {
		r := co.replica.Load()
		return r != nil && r.Replica() != seat
	})
	c.awaitOneGroup()
}

func TestAVoidRebuildFromTheSameFolderGivesUpItsReplica(t *testing.T) {
	c, saved, _ := regrownCluster(t)
	check(t, rebuildAt(time.Now().Add(time.Hour), saved, dataDir, quiet))
	c.awaitNewSeat(c.all[2], saved)
}

func TestADiskFromWhenItWasTheOnlyMemberGivesUpItsReplica(t *testing.T) {
	c, _, saved := regrownCluster(t)
	c.awaitNewSeat(c.all[2], saved)
}

// It leads alone first, and so has the latest log. The others have restarted, and must hear from it.
func TestAForkedReplicaHoldsUpNoRecovery(t *testing.T) {
	c, _, saved := regrownCluster(t)
	survivor := c.all[2]
	c.crash(c.all...)
	survivor.disk = saved
	for range 10 { // each start is a new term
		c.start(survivor)
		c.eventually("it leads", func() bool { return survivor.Read(t.Context()) == nil })
		c.crash(survivor)
	}
	c.start(c.all...)
	c.eventually("another leads", func() bool { return c.all[0].Read(t.Context()) == nil || c.all[1].Read(t.Context()) == nil })
	c.awaitOneGroup()
}

func TestADiskFromWhenItWasTheOnlyMemberDoesNotAnswerAlone(t *testing.T) {
	knownbug.Open(t, "An old disk from when its coordinator was the only one can serve its old catalog")
	c, _, saved := regrownCluster(t)
	c.crash(c.all...)
	c.all[2].disk = saved
	c.start(c.all[2])
	c.staysSilent()
}
