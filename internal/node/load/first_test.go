package load

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestLaterShardsWaitWhileFirstOnesArrive(t *testing.T) {
	at := func(priority uint32) *download {
		span := keys.TableSpan(1)
		return &download{replica: &replica{shard: &pb.Shard{Start: span.Start, End: span.End, Content: &pb.Content{Priority: priority}}}}
	}
	j := &job{fetching: []*download{at(0), at(0), at(1), at(2)}}
	for i, step := range []struct {
		arrives  int64
		pressing int
	}{{0, 2}, {1, 2}, {0, 2}, {0, 4}, {1, 2}} {
		j.fetching[1].fetched.Add(step.arrives)
		if j.precedence.tick(firstTimeout/2+time.Millisecond, j.firsts(), true); len(j.pressing()) != step.pressing {
			t.Errorf("after step %d, %d downloads may go on, want %d", i, len(j.pressing()), step.pressing)
		}
	}
	if j.fetching = j.fetching[2:]; len(j.pressing()) != 2 {
		t.Errorf("with no first shard left, %d of 2 downloads may go on", len(j.pressing()))
	}
	for source, want := range map[api.Source]int{api.Source_SOURCE_PEERS: 0, api.Source_SOURCE_STORE: 2} {
		if j.order = (&pb.JobOrder{FirstPending: true, Source: source}); len(j.pressing()) != want {
			t.Errorf("with %v and first shards on other nodes, %d downloads may go on, want %d", source, len(j.pressing()), want)
		}
	}
}

func TestAFirstShardThatCannotBeReadHoldsUpNoOther(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	w := newWorld(t)
	first := w.shard(1, 1, 2, 2)
	w.shard(2, 1, 1, 2)
	later := w.change(2, func(s *pb.Shard) { s.Content.Priority = 1 })
	w.setFault(func(_ context.Context, name string, _ int, _ []byte) (io.Reader, error) {
		if name == fileName(100, 0) {
			return nil, errors.New("access denied")
		}
		return nil, nil
	})
	n := w.node(1)
	n.load(first)
	n.awaitFetching(1)
	n.load(later)
	n.seal(later)
	w.setFault(nil)
	n.seal(first)
}
