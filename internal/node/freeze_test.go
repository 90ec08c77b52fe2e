package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/pb"
)

// The replica does not lead, so once its wait is over it looks each second whether it has come to.
func TestAFrozenShardWaitsFourSecondsForTheCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := new(node)
		r := n.newReplica(2, 1)
		for gen := uint64(1); gen <= 2; gen++ {
			r.state.Store(&shard.State{Gen: gen, FrozenFor: 1})
			for _, step := range []struct{ after, want time.Duration }{{0, 4 * time.Second}, {time.Second, 3 * time.Second}, {3 * time.Second, time.Second}} {
				time.Sleep(step.after)
				if got := n.endFreeze(r, &pb.Shard{}); got != step.want {
					t.Fatalf("at gen %d, %v later, it waits for %v; want %v", gen, step.after, got, step.want)
				}
			}
		}
	})
}
