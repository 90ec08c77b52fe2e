package node

import (
	"testing"

	"github.com/longshore-db/longshore/internal/pb"
)

func TestAHelloNamesTheTermInWhichTheDiskLastActed(t *testing.T) {
	var running, stored trail
	for _, step := range []struct {
		what                 string
		restarts             bool
		seen, term, revision uint64 // what it has acted on when it gets these orders
		want                 uint64
	}{
		{"its first orders", false, 0, 1, 10, 0},
		{"acting on them", false, 10, 1, 20, 1},
		{"a long term", false, 20, 1, 5000, 1},
		{"orders that are not stored", false, 5000, 1, 5010, 1},
		{"a restart into a new term", true, 5010, 2, 6100, 1},
		{"a restart into another, with nothing done", true, 5010, 3, 7200, 1},
		{"acting in that", false, 7200, 3, 7201, 3},
		{"a later term's data from a peer", false, 8300, 4, 8400, 4},
		{"the term after that", false, 8300, 5, 9500, 4},
	} {
		if step.restarts {
			running = stored
		}
		if running.follow(place{1, step.term, step.revision}, func() uint64 { return step.seen }) {
			stored = running
		}
		h := &pb.Hello{Lineage: 1, SeenGen: step.seen}
		if running.addTo(h); h.ActedTerm != step.want || h.HeardTerm != step.term || h.HeardRevision != step.revision {
			t.Errorf("after %s, the hello is %v; want acts in term %d", step.what, h, step.want)
		}
	}
}
