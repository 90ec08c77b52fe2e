package replication

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

// strand stalls the disks of b and c, and then stops their leader.
func (c *cluster) strand() (thaw func()) {
	for _, node := range []string{"b", "c"} {
		c.process(node).stall.Lock()
	}
	c.powerOff("a")
	return sync.OnceFunc(func() {
		for _, node := range []string{"b", "c"} {
			c.process(node).stall.Unlock()
		}
	})
}

func (c *cluster) readRangeAt(ctx context.Context, node string, key byte) error {
	return c.replica(node, 1).handle.ReadRange(ctx, []byte{key}, []byte{key + 1})
}

func TestFollowersServeReadsWhileNoLeaderCanBeElected(t *testing.T) {
	c := three(t, 3)
	thaw := c.strand()
	defer thaw()
	for _, node := range []string{"b", "c"} {
		c.retry("a read at "+node, func(ctx context.Context) bool { return c.readRangeAt(ctx, node, 1) == nil })
	}
	thaw()
	c.put(1, "second")
}

// Only a and b hold an acknowledged write, and b never learns that it was committed.
func TestNoFollowerServesWhatALostLeaderMayHaveChanged(t *testing.T) {
	c := three(t, 3, realBeat)
	a, b := c.replica("a", 1).handle, c.replica("b", 1).handle
	c.cut("a", "c")
	releaseB := c.hold(b)
	proposeAside(a, putCommand(1, "second"))
	c.awaitLetter(b, "b is sent the write", func(m *raftpb.Message) bool {
		return slices.ContainsFunc(m.Entries, func(e *raftpb.Entry) bool { return bytes.Equal(e.Data, putCommand(1, "second")) })
	})
	c.cut("a", "b")
	releaseB()
	c.awaitValue("a", 1, 1, "second")
	b.Wait()
	thaw := c.strand()
	defer thaw()

	c.retry("a read of another key", func(ctx context.Context) bool { return c.readRangeAt(ctx, "b", 2) == nil })
	c.eventually("c knows that no leader can be elected", c.replica("c", 1).handle.cannotElect)
	for _, node := range []string{"b", "c"} {
		if c.readRangeAt(t.Context(), node, 1) == nil {
			t.Errorf("%s served %q", node, c.replica(node, 1).get(1))
		}
	}
	thaw()
	c.expect(1, "second")
}

// Clients here read at any follower at any time, which tries the rule far more than stalls would.
func TestLeaderlessReadsAreLinearizable(t *testing.T) {
	t.Parallel()
	var reads int
	for seed := *firstSimSeed; seed <= *firstSimSeed+*simSeeds/8; seed++ {
		w, failure := simulateWith(seed, nil, func(w *world) {
			w.clients.anywhere = true
			w.play()
		})
		if reads += w.clients.leaderlessReads; failure != "" {
			t.Fatalf("seed %d: %s", seed, failure)
		}
	}
	if t.Log(reads, "reads had no leader"); reads == 0 {
		t.Fail()
	}
}
