package node

import (
	"bytes"
	"cmp"
	"errors"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

// An install replaces the node's earlier copies of a shard's keys. It deletes nothing until the new copy is in place:
//
//  1. The snapshot's files are made durable.
//  2. One write removes the replica's log, stores the files' receipt, and makes a remnant of its pairs.
//     The replicas that the snapshot has outlived become remnants too, unless they are broken.
//  3. The engine puts the files in place of the remnants' pairs, atomically.
//  4. One write starts the new log, and removes the receipt and the remnants' records.
//
// After a failure or a crash the replica is empty, the node has the remnants and the files, and step 3 is repeated: see resume.go.
// A crash after step 3 leaves the remnants with the snapshot's pairs, which are as whole as the old ones.

// staged implements replication.DurableStaged.
type staged struct {
	r       *replica
	state   *shard.State
	data    *engine.Staged
	receipt []byte
	lease   *engine.Lease // claimed for a snapshot that replaces nothing

	stored   bool       // the replica's record has the receipt
	stalled  bool       // an earlier install of it has failed or was cut short
	replaced []*remnant // their pairs have gone, and their records have not
}

// prepare refuses a snapshot that Install is known to fail on. It erases nothing, since the replica may yet refuse the snapshot.
func (s *staged) prepare() error {
	r, span := s.r, s.state.Span
	dead, err := r.inTheWay(span, s.state)
	switch {
	case err != nil:
	case r.state.Load() != nil || len(dead) > 0 || r.n.remnants.overlap(span):
		err = r.n.engine.CheckInstall(s.data)
	default:
		s.lease, err = r.n.engine.Claim(span)
	}
	return err
}

func (s *staged) Receipt() []byte { return s.receipt }

func (s *staged) Keep(b *pebble.Batch, commands iter.Seq[[]byte]) error {
	s.stored = true
	return s.r.keepAll(b, commands)
}

// Install skips any splits on the way to the snapshot, so their right halves start empty here, and their pairs stay a remnant.
func (s *staged) Install(index uint64) error {
	r := s.r
	if s.stored {
		if earlier := r.unfinished.Swap(s); earlier != nil && earlier != s {
			earlier.Discard() // this one is durable, and has taken the place of its receipt
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	lease, err := s.replaceCopies()
	if err != nil {
		s.freeSpan()
		return err
	}
	r.sizes.refill()
	r.assume(s.state)
	r.hold(lease)
	r.lastChange.Store(index)
	r.watches.cancel()
	r.n.metrics.snapshots.Inc()
	r.n.work.kick(r.shard)
	return nil
}

// replaceCopies returns a lease on the snapshot's pairs. If it fails, the earlier copies are remnants. r.mu is held.
func (s *staged) replaceCopies() (lease *engine.Lease, err error) {
	r := s.r
	if s.lease != nil {
		if err = s.lease.Install(s.data); err == nil {
			lease, s.lease = s.lease, nil
		}
		return lease, err
	}
	if r.lease == nil && r.state.Load() != nil {
		return nil, errOutlived
	}
	if err := r.leaveRemnant(); err != nil {
		return nil, err
	}
	dead, err := r.inTheWay(s.state.Span, s.state)
	for _, other := range dead {
		if err == nil {
			err = other.giveWay(other.state.Load().Span.Start)
		}
	}
	if err == nil {
		lease, s.replaced, err = r.n.remnants.replace(s.data)
	}
	return lease, err
}

func (s *staged) Finish(b *pebble.Batch) (err error) {
	for _, m := range s.replaced {
		err = errors.Join(err, m.forget(b))
	}
	return err
}

func (s *staged) Discard() {
	s.r.unfinished.CompareAndSwap(s, nil)
	s.data.Discard()
	s.freeSpan()
}

// freeSpan releases a lease that the replica has not taken over.
func (s *staged) freeSpan() {
	if s.lease != nil {
		if err := s.lease.Release(); err != nil {
			s.r.n.log.Warn("cannot free the span of a discarded snapshot", "shard", s.r.shard, "error", err)
		}
		s.lease = nil
	}
}

// replace installs data over the remnants in its span, and returns its lease. They stay stored, and the caller must forget them.
// After a failure they are as they were.
func (s *remnants) replace(data *engine.Staged) (_ *engine.Lease, old []*remnant, err error) {
	old, gaps, err := s.takeParts(data.Span())
	if err != nil {
		return nil, nil, err
	}
	parts := slices.Clone(old)
	for _, gap := range gaps {
		lease, busy := s.engine.Claim(gap)
		if err = cmp.Or(err, busy); busy == nil {
			parts = append(parts, &remnant{state: &shard.State{Span: gap}, lease: lease})
		}
	}
	slices.SortFunc(parts, func(a, b *remnant) int { return bytes.Compare(a.state.Span.Start, b.state.Span.Start) })
	if err == nil {
		err = installOver(parts, data)
	}
	if err == nil {
		return parts[0].lease, old, nil
	}
	for _, m := range parts {
		if slices.Contains(old, m) {
			s.add(m)
		} else {
			err = errors.Join(err, m.lease.Release())
		}
	}
	return nil, nil, err
}

// installOver joins the leases of adjacent parts to the first, and installs data in that. If it fails, each part has its own again.
func installOver(parts []*remnant, data *engine.Staged) (err error) {
	whole := parts[0].lease
	joined := parts[1:]
	for i, m := range joined {
		if err = whole.Join(m.lease); err != nil {
			joined = joined[:i]
			break
		}
	}
	if err == nil {
		if err = whole.Install(data); err == nil {
			return nil
		}
	}
	for _, m := range slices.Backward(joined) {
		lease, closed := whole.Split(m.state.Span.Start)
		m.lease, err = cmp.Or(lease, m.lease), errors.Join(err, closed)
	}
	return err
}
