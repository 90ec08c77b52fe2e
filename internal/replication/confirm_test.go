package replication

import (
	"context"
	"slices"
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
	if _, err := g.submit(putCommand(1, "new"), nil); err != nil {
		t.Fatal(err)
	}
	c.eventually("the leader is in a sync", func() bool { return p.syncs.Load() > syncs })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := g.Read(ctx); err != nil {
		t.Errorf("a read beside a sync: %v", err)
	}
}

// The host of a broken replica is live, so nothing but the last read shows that its answer will not come.
func TestReadsDoNotWaitAgainAndAgainForAMemberThatCannotConfirm(t *testing.T) {
	playScript(t, 6, func(w *world, r *simRecord) {
		members := w.leaderFirst(r)
		machine := func(n *simNode) *simMachine {
			return w.machineOf(r, r.want.Members[slices.IndexFunc(r.want.Members, func(m Member) bool { return m.Node == n.name })])
		}
		members[1].old, members[1].process.cutFromCatalog = true, true
		members[1].process.execute(func() { machine(members[1]).handle.Break(nil) })
		w.runFor(time.Second)
		leader := machine(members[0])
		read := func() { leader.p.execute(func() { _, _ = leader.handle.joinRead() }) }
		read()
		w.runFor(5 * time.Second)
		checks := &leader.p.host.stamps.checks
		before := checks.asked
		if read(); checks.asked == before {
			w.failf("the second read did not turn to the witnesses at once")
		}
	})
}
