package node

import (
	"errors"
	"sync"
	"time"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/pb"
)

// Measuring a shard reads its tables' metadata, and a few MiB of it if it may be small. Only one
// that is due for a split, or seems due for a merge, is read whole.
const (
	// A shard that is written to is measured after this long, or, until the writes
	// reach a quarter of its size, after a second for each 4 MiB that it holds.
	measureDelay = 2 * time.Second
	// Each measurement in a row that finds a shard within 1/steadyPart of its last size doubles the delay, up to mostDoublings times.
	steadyPart, mostDoublings = 16, 4
	// After a measurement that nothing waits for, the node rests this many times as long.
	measureRest = 4
	// No split may leave a half below this size.
	leastHalf = 1 << 20
)

// scales hold a token for each measurement in progress, and for each check of a damaged replica's other copies.
// Measurements queue by what waits for them, so that none waits behind a less pressing kind.
type scales struct {
	urgent  chan struct{} // an order waits
	awaited chan struct{} // a restore may wait to hear whether the shard can be split
	routine chan struct{} // nothing waits; while clients write, this queue may never be empty
	copies  chan struct{}
	edges   chan struct{} // searches for where to split a busy shard
}

func newScales() scales {
	return scales{
		urgent: make(chan struct{}, 2), awaited: make(chan struct{}, 1), routine: make(chan struct{}, 1),
		copies: make(chan struct{}, maxCopyChecks), edges: make(chan struct{}, 4),
	}
}

// sizes tracks how far a replica has drifted from its last measurement. Every
// replica keeps it, so that a new leader knows whether to measure.
type sizes struct {
	mu            sync.Mutex
	known         *pb.Sizes // the last measurement, or nil if the record's sizes are the latest
	version       int       // rises when known is replaced or voided, which outdates the measurements in progress
	drops         int       // rises with each drop
	measuredDrops int       // drops when the last measurement began
	reshaped      bool      // there has been a drop, split or merge since the last measurement began
	restarted     bool      // the replica was reopened or filled, so earlier drift is unknown
	written       int64     // bytes written since the last measurement began
	since         time.Time // when the first of them was
	quarter       int64     // the value of written that brings the measurement forward
	steady        int       // how many measurements in a row have found little change
	freed         int64     // bytes that purged has noted since they last counted as a drop
	running       map[chan struct{}]bool
}

// wrote notes a write, and reports whether the next measurement has moved.
func (s *sizes) wrote(bytes int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	before := s.written
	s.written += int64(bytes)
	if before == 0 {
		s.since = time.Now()
	}
	return before == 0 || before < s.quarter && s.written >= s.quarter
}

// drop outdates the sizes, and those of the measurements in progress. It is called before the new state is published.
func (s *sizes) drop() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.drops++
	s.reshaped = true
}

// purged notes what a patch has deleted, or a rollback has written, and reports whether that now counts as a drop. A promotion may follow at once, and must know the small shards.
func (s *sizes) purged(bytes int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.freed += bytes; s.freed < max(s.quarter, leastHalf/4) {
		return false
	}
	s.drops, s.reshaped, s.freed = s.drops+1, true, 0
	return true
}

// shrunk reports whether the last measurement may have counted a table that has been dropped.
// After a restart or a snapshot, any drop that the state records may have come after that measurement.
func (s *sizes) shrunk(state *shard.State) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.drops != s.measuredDrops || s.restarted && state.HasTombstones()
}

// tooSmallToSplit reports whether the last measurement, with all that has been written since, is too little for two halves.
func (s *sizes) tooSmallToSplit() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.known != nil && min(s.known.Stored, s.known.Logical)+s.written < 2*leastHalf
}

// reshape voids the sizes. It is called before the new state is published.
func (s *sizes) reshape() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.version++
	s.known, s.reshaped = nil, true
}

// refill notes that a snapshot has replaced the pairs.
func (s *sizes) refill() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.version++
	s.known, s.restarted = nil, true
}

// weigh returns the sizes that a leader should report, or nil if it has none, and whether a drop, split or merge
// has outdated the last ones. It starts a measurement if one is due, or else says when one will be.
//
// Sizes that a drop has outdated are reported only if they have a middle, in a table that remains. Drops may come
// faster than a middle can be found, and the shard must split all the same. At worst, a half is merged back.
func (n *node) weigh(r *replica, record *pb.Shard) (_ *pb.Sizes, void bool, retry time.Duration) {
	s := &r.sizes
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.reshaped && (s.known.GetMiddle() == nil || r.state.Load().Buries(s.known.Middle)) {
		s.known = nil
	}
	logical := record.LogicalBytes
	if s.known != nil {
		logical = s.known.Logical
	}
	s.quarter = logical / 4

	switch {
	case s.reshaped, s.known == nil && (record.Split != nil || record.Absorb != nil):
		if !record.Reshaping() || r.state.Load().Gen >= record.Gen {
			n.measure(r, record, n.scales.urgent)
		}
	case s.known == nil && record.WantsSplit(record.StoredBytes), record.Halve && !s.known.SoughtMiddle():
		n.measure(r, record, n.scales.awaited)
	case s.restarted:
		n.measure(r, record, n.scales.routine)
	case s.written > 0:
		if retry = s.delayLocked(logical) - time.Since(s.since); retry <= 0 {
			n.measure(r, record, n.scales.routine)
		}
	}
	return s.known, s.reshaped, retry
}

// delayLocked returns how long after its first unmeasured write a shard of that size is measured.
func (s *sizes) delayLocked(logical int64) time.Duration {
	if s.written >= s.quarter {
		return measureDelay
	}
	return max(measureDelay<<min(s.steady, mostDoublings), time.Duration(logical>>22)*time.Second)
}

// compareLocked counts a new measurement as steady or not.
func (s *sizes) compareLocked(next *pb.Sizes) {
	if s.steady++; s.known == nil || max(next.Logical-s.known.Logical, s.known.Logical-next.Logical) > s.known.Logical/steadyPart {
		s.steady = 0
	}
}

// measure starts a measurement on the given scale, unless one is under way there.
// r.sizes.mu is held.
func (n *node) measure(r *replica, record *pb.Shard, scale chan struct{}) {
	s := &r.sizes
	if s.running[scale] {
		return
	}
	if s.running == nil {
		s.running = map[chan struct{}]bool{}
	}
	s.running[scale] = true
	queued := time.Now()
	n.tasks.Go(func() {
		select {
		case scale <- struct{}{}:
			defer func() { <-scale }()
		case <-n.ctx.Done():
			return
		}
		began := time.Now()
		rest := time.Duration(0)
		if err := r.measure(record); err != nil {
			n.log.Debug("cannot measure a shard", "shard", r.shard, "error", err)
			rest = time.Second
		} else if scale == n.scales.routine {
			rest = measureRest * time.Since(began)
		}
		s.mu.Lock()
		delete(s.running, scale)
		known := s.known
		s.mu.Unlock()
		if scale != n.scales.routine {
			n.log.Debug("measured a shard", "shard", r.shard, "stored", known.GetStored(), "logical", known.GetLogical(),
				"divisible", known.GetMiddle() != nil, "waited_seconds", began.Sub(queued).Seconds(), "seconds", time.Since(began).Seconds())
		}
		n.work.kick(r.shard)
		parallel.Sleep(n.ctx, rest)
	})
}

func (r *replica) measure(record *pb.Shard) error {
	s := &r.sizes
	r.mu.RLock()
	lease := r.lease
	s.mu.Lock()
	version, drops, written := s.version, s.drops, s.written
	s.mu.Unlock()
	r.mu.RUnlock()
	if lease == nil {
		return errOutlived
	}

	size, err := lease.Size(r.n.ctx)
	if err != nil {
		return err
	}
	known := &pb.Sizes{Stored: size.Stored, Logical: size.Logical}
	switch {
	case record.WantsSplit(size.Stored):
		known.Middle, err = r.fairMiddle()
		known.Indivisible = known.Middle == nil
	case size.Stored < leastHalf && size.Logical >= leastHalf:
		known.Stored, err = r.confirmSmall(size.Stored)
	}
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.version == version {
		s.version++
		s.compareLocked(known)
		s.known, s.reshaped, s.restarted, s.measuredDrops = known, s.drops != drops, false, drops
		s.written, s.since = max(s.written-written, 0), time.Now()
	}
	return nil
}

// confirmSmall returns a small estimate of the stored size, unless fairMiddle would accept the shard as a half.
// If the two disagreed, the shard would be merged and split again without end.
func (r *replica) confirmSmall(estimate int64) (int64, error) {
	view, err := r.view()
	if err != nil {
		return 0, err
	}
	defer view.Close()
	size, err := view.MeasureStart(r.n.ctx, view.Span())
	if size.Stored >= leastHalf {
		return leastHalf, err
	}
	return estimate, err
}

// fairMiddle returns a key that divides the shard, or nil if every key would leave a part that is small, and so be merged
// back. It begins halfway through the logical bytes. Values differ in how well they compress, so each part
// is measured, and if one is small the search goes on in the other direction.
func (r *replica) fairMiddle() ([]byte, error) {
	view, err := r.view()
	if err != nil {
		return nil, err
	}
	defer view.Close()
	small := func(start, end []byte) (bool, error) {
		part, err := view.MeasureStart(r.n.ctx, keys.Span{Start: start, End: end})
		return min(part.Stored, part.Logical) < leastHalf, err
	}
	candidates := view.Span()
	size, err := view.Measure(r.n.ctx, candidates)
	if min(size.Stored, size.Logical) < 2*leastHalf {
		return nil, err
	}
	for ; err == nil && size.Middle != nil; size, err = view.Measure(r.n.ctx, candidates) {
		left, leftErr := small(view.Span().Start, size.Middle)
		right, rightErr := small(size.Middle, view.Span().End)
		switch err := errors.Join(leftErr, rightErr); {
		case err != nil || left && right:
			return nil, err
		case left:
			candidates.Start = size.Middle
		case right:
			candidates.End = size.Middle
		default:
			return size.Middle, nil
		}
	}
	return nil, err
}
