package load

import (
	"testing"

	"github.com/longshore-db/longshore/internal/storage/engine"
)

func TestDownloadsWaitForLongReadBacks(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	first, second, third := w.shard(1, 1, 2, 2), w.shard(2, 1, 2, 2), w.shard(3, 1, 2, 2)
	n := w.node(1)
	n.longReadBack = 1
	for range cap(n.reading) { // every core is taken
		n.reading <- struct{}{}
	}
	n.load(first, second)
	eventually(t, "two read-backs", func() (both bool) {
		n.locked(func() { both = n.behind.long == 2 })
		return both
	})
	n.load(third)
	n.awaitFetching(1)
	n.locked(func() {
		if n.dispatch(n.ticked); n.replicas[third.Id].download.started {
			t.Error("a download began beside two long read-backs")
		}
	})
	for range cap(n.reading) {
		<-n.reading
	}
	n.seal(first)
	n.seal(second)
	n.seal(third)
}

func TestStreamsGiveWayAsShortReadBacksPileUp(t *testing.T) {
	t.Parallel()
	const cores, many = 8, 64
	for shards, want := range []int{many, many, 4, 2, 2} {
		l := &Loader{reading: make(slots, readers(cores)), longReadBack: cores * longReadBack, unread: int64(shards) * 256 << 20}
		l.Engine = &engine.Engine{Disk: new(engine.Disk)}
		for l.window.InFlight() < many && !l.readingBack() {
			l.window.Take(1)
		}
		if got := l.window.InFlight(); got != want {
			t.Errorf("%d requests started beside %d unread shards, want %d", got, shards, want)
		}
	}
}
