package node

import (
	"bytes"
	"context"
	"errors"
	"io"
	"time"

	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/replication"
	"github.com/longshore-db/longshore/internal/storage/engine"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// Capture implements replication.Machine.
func (r *replica) Capture() (replication.Image, error) {
	r.n.mu.RLock()
	behind := r.n.orders.isBehind(r.state.Load(), r.n.recordOf(r))
	r.n.mu.RUnlock()
	if behind {
		return nil, errMissedOrder
	}
	view, err := r.view()
	if err != nil {
		return nil, err
	}
	return image{view, r, r.failedCopies.begin(time.Now())}, nil
}

func (r *replica) view() (*engine.View, error) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if r.lease == nil {
		return nil, errOutlived
	}
	return r.lease.View()
}

type image struct {
	*engine.View
	r     *replica
	pairs bool // no file is to travel as it is
}

func (i image) Send(ctx context.Context, w io.Writer) error {
	if w = (outgoingCopy{ctx, i.r.n, w}); i.pairs {
		return i.StreamPairs(ctx, w)
	}
	return i.Stream(ctx, w)
}

// Delivered implements replication.TrackedImage.
func (i image) Delivered(node string, err error) {
	if i.r.failedCopies.note(time.Now(), node, err) {
		i.r.n.log.Warn("a copy of a shard keeps failing; will also try sending it as plain pairs", "shard", i.r.shard, "to", node, "error", err)
		i.r.n.work.kick(i.r.shard)
	}
}

func (i image) Close() {
	i.View.Close()
	i.r.failedCopies.end(time.Now())
}

// Stage implements replication.Machine. A snapshot waits while its span overlaps
// a local replica that may still be alive.
func (r *replica) Stage(ctx context.Context, stored []byte, body io.Reader) (replication.Staged, error) {
	return r.stage(ctx, stored, body, r.snapshotLimit())
}

func (r *replica) stage(ctx context.Context, stored []byte, body io.Reader, limit space.Limit) (replication.Staged, error) {
	state, err := shard.Unmarshal(stored)
	if err != nil {
		return nil, err
	}
	dead, err := r.inTheWay(state.Span, state)
	if err == nil {
		err = r.releaseWay(state.Span, dead)
	}
	if err != nil {
		return nil, err
	}
	if body = r.n.loader.CountFill(r.shard, body); !r.n.repairLimit.IsSet() {
		var done func()
		body, done = r.n.loader.YieldToSnapshot(body, r.status().LogOnly)
		defer done()
	}
	data, err := r.n.engine.Stage(ctx, incomingCopy{ctx, r, body}, limit)
	if err != nil {
		return nil, err
	}
	s := &staged{r: r, state: state, data: data}
	if span := data.Span(); !bytes.Equal(span.Start, state.Span.Start) || !bytes.Equal(span.End, state.Span.End) {
		err = errors.New("the snapshot's pairs and state cover different keys")
	} else {
		err = s.prepare()
	}
	if damaged := errors.Is(err, engine.ErrDamaged); r.awaitsNeighbours.Swap(damaged) != damaged {
		r.n.work.kick(r.shard)
	}
	if err == nil {
		s.receipt, err = data.Preserve()
	}
	if err != nil {
		s.Discard()
		return nil, err
	}
	return s, nil
}
