package raftgroup

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// regrownCluster once had its third coordinator as its only member, as earlier releases allowed, and has
// gone on with all three. It returns a copy of that coordinator's disk from then.
func regrownCluster(t *testing.T) (c *cluster, alone *vfs.MemFS) {
	c = newCluster(t, 3)
	sole := c.all[2]
	c.start(sole)
	roster, err := founding(7, append(sole.Seated(), sole.self))
	check(t, err)
	check(t, sole.store.learn(roster, nil))
	c.write(1, 10)
	alone = copyOf(sole.disk)
	c.start(c.all[:2]...)
	c.settle()
	c.write(3, 10)
	c.settle()
	return c, alone
}

func TestADiskFromWhenItWasTheOnlyMemberGivesUpItsReplica(t *testing.T) {
	c, alone := regrownCluster(t)
	co := c.all[2]
	seat := co.replica.Load().Replica()
	c.restartOn(co, alone)
	c.eventually(co.name+" has a new replica", func() bool {
		r := co.replica.Load()
		return r != nil && r.Replica() != seat
	})
	c.settle()
}

// It leads alone first, and so has the latest log. The others have restarted, and must hear from it.
func TestAForkedReplicaHoldsUpNoRecovery(t *testing.T) {
	c, alone := regrownCluster(t)
	sole := c.all[2]
	c.crash(c.all...)
	sole.disk = alone
	for range 10 { // each start is a new term
		c.start(sole)
		c.eventually("it leads", func() bool { return sole.Read(t.Context()) == nil })
		c.crash(sole)
	}
	c.start(c.all...)
	c.eventually("another leads", func() bool { return c.all[0].Read(t.Context()) == nil || c.all[1].Read(t.Context()) == nil })
	c.settle()
}
