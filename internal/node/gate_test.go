package node

import (
	"context"
	"testing"
)

func TestAGateHoldsNewWritesAndWaitsForOldOnes(t *testing.T) {
	var g gate
	g.enter()
	over, cancel := context.WithCancel(t.Context())
	cancel()
	if g.hold(over) == nil {
		t.Fatal("a hold did not wait for a write that had passed")
	}
	g.enter() // a hold that is over stops nothing
	go func() { g.leave(); g.leave() }()

	ctx, release := context.WithCancel(t.Context())
	if err := g.hold(ctx); err != nil {
		t.Fatal(err)
	}
	released := make(chan bool)
	go func() {
		g.enter()
		released <- ctx.Err() != nil
	}()
	go release()
	if !<-released {
		t.Error("a write passed a held gate")
	}
}
