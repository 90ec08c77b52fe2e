package load

import (
	"testing"

	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

func TestALargeShardIsWrittenAndReadBackInParts(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	w := newWorld(t)
	s := w.shard(1, 2, 3, engine.PartSize*3/10/1000) // four files fill a part, and two a section
	leader, follower := w.nodeOnRealDisk(1), w.nodeOnRealDisk(2)
	leader.share(s)
	if got := leader.outcome(s).ReadBack.GetKeys(); got != uint64(2*len(w.pairs[100])) {
		t.Errorf("read back %d keys, want two tables of %d", got, len(w.pairs[100]))
	}
	follower.share(s)
	for _, n := range []*node{follower, leader} {
		if n.seal(s); len(n.packs()) != 2 {
			t.Errorf("%s has the files %v, want two", n.Node, n.packs())
		}
	}
	if reads := follower.traffic().StoreBytes; reads != 0 {
		t.Errorf("the follower read %d bytes from the store", reads)
	}
}

func TestAFollowerLoadsALargeFileCold(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	w := newWorld(t)
	s := w.shard(1, 1, 1, engine.PartSize*11/10/1000)
	leader, follower := w.nodeOnRealDisk(1), w.nodeOnRealDisk(2)
	leader.share(s)
	leader.outcome(s)
	follower.share(s)
	follower.outcome(s)
	for _, n := range []*node{leader, follower} {
		eventually(t, "the end of the watches that keep files in the page cache", func() (ended bool) {
			n.locked(func() { ended = n.replicas[s.Id].download.watches.Load() == 0 })
			return ended
		})
	}
	follower.seal(s)
}
