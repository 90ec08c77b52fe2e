package quorum

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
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
