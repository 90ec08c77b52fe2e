package replication

import (
	"context"
	"errors"
	"testing"
)

// The coordinators are one such group. Theirs cannot replace a broken replica until it has a leader.
func TestABrokenReplicaWithTheLongestLogBlocksNoElection(t *testing.T) {
	c := three(t, 6, realBeat)
	c.witnessAll()
	c.put(1, "second")
	c.awaitLeader(1, "a")
	c.cut("a", "b")
	c.cut("a", "c")
	ctx, cancel := context.WithTimeout(t.Context(), c.beat)
	defer cancel()
	if err := c.tryPropose(ctx, putCommand(2, "only a has this"), 2); !errors.Is(err, ErrUnknown) {
		t.Fatalf("a write that reaches no follower gave %v", err)
	}
	diskOfB, diskOfC := c.powerOff("b"), c.powerOff("c")
	c.replica("a", 1).handle.Break(errors.New("bad checkpoint"))
	c.awaitPhase("a", 1, Broken)
	c.heal()
	c.cut("b", "c")
	c.cut("c", "b")
	c.boot("b", diskOfB)
	c.boot("c", diskOfC)
	c.relocateAll()
	// They must hear from a before they meet, or they would excuse it as absent.
	for _, node := range []string{"b", "c"} {
		c.eventually(node+" is proven", c.process(node).host.Proven)
		c.eventually(node+" has a's answer", func() (answered bool) {
			if m := c.replica(node, 1); m != nil {
				g := m.handle
				g.call(func() {
					r, a := g.replica, g.replica.peers["a"]
					answered = r.trust == trusted || a != nil && a.live.Load() && r.recovery != nil && r.recovery.answers["a"] != nil
				})
			}
			return answered
		})
	}
	c.heal()

	c.eventually("two sound replicas on proven disks elect a leader", func() bool { return !c.noLeader("b", "c")() })
	c.expect(1, "second")
}
