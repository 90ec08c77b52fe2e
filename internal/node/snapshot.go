package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/replication"
	"github.com/longshore-db/longshore/internal/storage/engine"
	"github.com/longshore-db/longshore/internal/storage/space"
)

var errInstallRefused = errors.New("the snapshot cannot be put in place now")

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
	if err != nil {
		s.Discard()
		return nil, err
	}
	return s.preserve()
}

type staged struct {
	r     *replica
	state *shard.State
	data  *engine.Staged
	lease *engine.Lease // claimed for a replica that has none yet
	// receipt is set if the data is to outlast Install: see resume.go.
	receipt []byte
}

// prepare refuses a snapshot that Install is known to fail on. It erases nothing, since the replica may yet refuse the snapshot.
func (s *staged) prepare() error {
	r, span := s.r, s.state.Span
	dead, err := r.inTheWay(span, s.state)
	switch {
	case err != nil:
	case r.state.Load() != nil:
		err = s.checkEdges()
	case len(dead) == 0 && !r.n.remnants.overlap(span):
		s.lease, err = r.n.engine.Claim(span)
	}
	return err
}

// makeWay erases the earlier copies of the snapshot's keys, and returns the lease to install it in. r.mu is held.
func (s *staged) makeWay() (_ *engine.Lease, err error) {
	r, span := s.r, s.state.Span
	switch {
	case s.lease != nil:
		return s.lease, nil
	case r.lease != nil:
		if err := r.leaveRemnant(); err != nil {
			return nil, err
		}
		return r.lease, r.evict(span, s.state)
	case r.state.Load() != nil:
		return nil, errOutlived
	}
	if err = r.evict(span, s.state); err == nil {
		s.lease, err = r.n.engine.Claim(span)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errInstallRefused, err)
	}
	return s.lease, nil
}

// checkEdges refuses a snapshot that damage beside the replica's keys would keep from being installed.
func (s *staged) checkEdges() error {
	s.r.mu.RLock()
	defer s.r.mu.RUnlock()
	if s.r.lease == nil {
		return errOutlived
	}
	return s.r.lease.CheckInstall(s.data)
}

// Keep implements replication.KeepingStaged.
func (s *staged) Keep(b *pebble.Batch, commands iter.Seq[[]byte]) error {
	return s.r.storeRemnant(b, s.state.Span.End, commands)
}

// Install skips any splits on the way to the snapshot, so their right halves
// start empty here, and their pairs become a remnant.
func (s *staged) Install(index uint64) error {
	defer s.freeSpan()
	if s.receipt == nil {
		defer s.data.Discard()
	}
	r := s.r
	r.mu.Lock()
	defer r.mu.Unlock()
	lease, err := s.makeWay()
	if err != nil {
		return err
	}
	r.n.writes.NoteSnapshot(&s.state.Span)
	if err := s.installIn(lease); err != nil {
		return err
	}
	r.sizes.refill()
	r.assume(s.state) // a crash before it is stored breaks the replica
	if s.lease != nil {
		r.hold(s.lease)
		s.lease = nil
	}
	r.lastChange.Store(index)
	r.watches.cancel()
	r.n.rechecks.add(r)
	r.n.metrics.snapshots.Inc()
	r.n.work.kick(r.shard)
	return nil
}

// installIn outlasts a brief failure of the disk, during which the replica answers nothing. Its log has gone by now,
// so after a longer one it must start over.
func (s *staged) installIn(lease *engine.Lease) error {
	const tries, pause = 20, 250 * time.Millisecond
	for try := 1; ; try++ {
		err := lease.Install(s.data)
		if _, refused := errors.AsType[syscall.Errno](err); !refused {
			return err
		}
		if try == tries {
			return fmt.Errorf("%w: %w", errInstallRefused, err)
		}
		if !parallel.Sleep(s.r.n.ctx, pause) {
			return replication.ErrClosed
		}
	}
}

// startOver puts an empty replica with the same id in the place of one that has stopped with errInstallRefused or replication.ErrDataless, as a restart
// would. It votes, and takes another snapshot. Broken, it would count as a lost disk, and an outage may strike several.
func (n *node) startOver(r *replica) {
	r.ending.Lock()
	defer r.ending.Unlock()
	r.erase()
	empty := n.newReplica(r.shard, r.id)
	g, err := r.group.Load().Reload(empty)
	if err != nil {
		r.fail(err)
		return
	}
	n.log.Warn("the replica starts over, and waits for another snapshot", "shard", r.shard, "replica", r.id)
	empty.start(g)
	n.mu.Lock()
	defer n.mu.Unlock()
	if i := slices.Index(n.replicas[r.shard], r); i >= 0 {
		n.replicas[r.shard][i] = empty
	}
}

func (s *staged) Discard() {
	s.data.Discard()
	s.freeSpan()
}

// freeSpan releases a lease that the replica has not taken over.
func (s *staged) freeSpan() {
	if s.lease != nil {
		if err := s.lease.Release(); err != nil {
			s.r.n.log.Warn("cannot free the span of a discarded snapshot", "shard", s.r.shard, "error", err)
		}
	}
}
