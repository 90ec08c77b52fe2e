package replication

import (
	"context"
	"testing"
	"time"
)

func TestAReadDoesNotWaitForASyncOfTheLog(t *testing.T) {
	c := newCluster(t, 3, func(c *cluster) { c.beat = 10 * time.Second }) // so that the sync does not count as a stall
	c.found(1, allKeys, "abc")
	c.put(1, "old")
	c.expect(1, "old")
	leader := c.leaderFor(1)
	g, p := leader.handle, leader.p
	p.stall.Lock()
	defer p.stall.Unlock()
	syncs := p.syncs.Load()
	if _, err := g.submit(putCommand(1, "new")); err != nil {
		t.Fatal(err)
	}
	c.eventually("the leader is in a sync", func() bool { return p.syncs.Load() > syncs })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := g.Read(ctx); err != nil {
		t.Errorf("a read beside a sync: %v", err)
	}
}
