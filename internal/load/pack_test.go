package load

import "testing"

func TestALargeShardIsWrittenInParts(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.shard(1, 3, 1, partSize*2/3/1000) // two files fill a part
	leader, follower := w.node(1), w.node(2)
	leader.share(s)
	leader.outcome(s)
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
