package raftgroup

import (
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// logBytes returns the size of the values in co's log database.
func (c *cluster) logBytes(co *coordinator) (size int) {
	iter, err := co.store.db.NewIter(nil)
	check(c, err)
	for iter.First(); iter.Valid(); iter.Next() {
		size += len(iter.Value())
	}
	check(c, iter.Close())
	return size
}

// installAndCrash starts co, lets it install a snapshot, and crashes everyone. It returns co's disk
// as it was before each sync.
func (c *cluster) installAndCrash(co *coordinator) (images []*vfs.MemFS) {
	var mu sync.Mutex
	disk := co.disk
	co.watcher = errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			mu.Lock()
			defer mu.Unlock()
			images = append(images, copyOf(disk))
		}
		return nil
	})
	c.start(co)
	c.settle()
	c.crash(c.all...)
	co.watcher = nil
	return images
}

// A voter loses power in an install, before or after it saves the checkpoint, and keeps its seat.
// Both outlast the loss of another's disk too.
func TestACoordinatorOutlivesACrashInItsInstall(t *testing.T) {
	c := startedCluster(t)
	holder := c.leader()
	victim, third := c.others(holder)[0], c.others(holder)[1]
	id := victim.replica.Load().Replica()
	c.crash(victim)
	c.write(36, 500_000) // more log than is kept for an absent member
	for _, co := range c.running() {
		c.eventually("the log is trimmed", func() bool { return c.logBytes(co) < 35*500_000 })
	}

	images := c.installAndCrash(victim)
	interrupted := map[bool]*vfs.MemFS{} // by whether the checkpoint was saved
	for _, image := range images {
		victim.disk = copyOf(image)
		c.start(victim) // alone, so it stays as it was stored
		if victim.host.Stored()[0].Installing != nil {
			interrupted[victim.replica.Load().machine.Durable() > 0] = image
		}
		c.crash(victim)
	}
	if len(interrupted) != 2 {
		t.Fatalf("%d syncs caught the install at %d of its 2 steps", len(images), len(interrupted))
	}

	held, acknowledged := holder.disk, c.saved
	for _, saved := range []bool{false, true} {
		t.Logf("the checkpoint was saved: %v", saved)
		holder.disk, victim.disk, third.disk, c.saved = copyOf(held), interrupted[saved], vfs.NewCrashableMem(), acknowledged
		c.start(c.all...)
		c.write(1, 10)
		c.settle()
		if now := victim.replica.Load().Replica(); now != id {
			t.Fatalf("replica %d was replaced by %d", id, now)
		}
		c.crash(c.all...)
	}
}
