package health

import (
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/pb"
)

func TestANodeIsNotBlamedForAMergeThatWaitedForTheCoordinator(t *testing.T) {
	const waited = 4 * time.Second
	turns := func(h *handover, share float64) {
		const turn = 200 * time.Millisecond
		for range waited / turn {
			h.failsWithin(turn, share)
			h.Touched(PieceShards)
		}
	}
	for name, c := range map[string]struct {
		wait   func(*handover)
		blamed bool
	}{
		"the node was heard at once":   {func(h *handover) { turns(h, 1) }, true},
		"its reports were queued":      {func(h *handover) { turns(h, 0.25) }, false},
		"the coordinator took no turn": {func(h *handover) { h.Now = h.Now.Add(waited) }, false},
	} {
		h := newHandover()
		h.leader = h.successor
		h.report(false)
		turns(h, 1)
		h.shard.Freeze, h.shard.Gen = &pb.Freeze{}, h.shard.Gen+1
		h.report(false)
		c.wait(h)
		h.Touched(PieceShards)
		h.MissedFreeze(h.shard)
		if blamed := !h.Status(h.leader.Node).account.slowness.missedFreeze.IsZero(); blamed != c.blamed {
			t.Errorf("%s: blamed is %v", name, blamed)
		}
	}
}
