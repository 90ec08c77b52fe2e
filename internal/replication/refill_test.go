package replication

import "testing"

// It may come to lead, and a new member can load its own data only if it is sent the whole log.
func TestAFillKeepsALogThatHasNoCommands(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, func(c *cluster) { c.logOnly = "c" })
	c.found(1, allKeys, "abc")
	c.awaitLeader(1, "a")
	late := c.replica("c", 1).handle
	stored := func() (record, applied uint64) {
		late.call(func() { record, applied = late.replica.log.record.Applied, late.replica.log.applied })
		return record, applied
	}
	origin, _ := stored()
	c.eventually("it has the leader's first entry", func() bool { _, applied := stored(); return applied > origin })
	late.Fill(func([]byte) error { return nil })
	c.eventually("it has replayed that", func() bool { _, applied := stored(); return !late.Status().LogOnly && applied > origin })
	late.host.checkpoint(late.host.checkpoints.take())
	if record, _ := stored(); record != origin {
		t.Errorf("its log may be cut up to %d, and began at %d", record, origin)
	}
}
