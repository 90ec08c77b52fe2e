package replication

import (
	"cmp"
	"iter"
	"slices"
	"sync"
)

// A change in a peer's liveness is news to thousands of replicas. If all woke at once, frames and requests would wait
// behind them for seconds. Peers would then take this host for dead, which is news to thousands more.
// So a sweep wakes them a few at a time. A request or a message still wakes its replica at once.
const (
	sweepBatch = 16
	sweepPause = 0.008 // in beats; so 4,000 replicas a second
)

// A sweep holds the replicas that have news and have yet to be woken.
type sweep struct {
	mu      sync.Mutex
	batch   int      // sweepBatch, if zero
	queue   []*Group // an entry counts only while its hasNews is set
	pausing bool
}

// wakeInSweep wakes the groups soon. Hosts go through them in the same order, so that a group's members hear at about the same time.
func (h *Host) wakeInSweep(groups iter.Seq[*Group]) {
	var added []*Group
	for g := range groups {
		if !g.hasNews.Swap(true) {
			added = append(added, g)
		}
	}
	slices.SortFunc(added, func(a, b *Group) int {
		return cmp.Or(cmp.Compare(a.group, b.group), cmp.Compare(a.name.replica, b.name.replica))
	})
	s := &h.sweep
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.queue = append(s.queue, added...); !s.pausing {
		h.sweepLocked()
	}
}

// sweepLocked wakes a batch, and arranges for the next.
func (h *Host) sweepLocked() {
	s, woken := &h.sweep, 0
	for ; len(s.queue) > 0 && woken < cmp.Or(s.batch, sweepBatch); s.queue = s.queue[1:] {
		if g := s.queue[0]; g.hasNews.Load() {
			g.wake()
			woken++
		}
	}
	if s.pausing = woken > 0; !s.pausing {
		s.queue = nil
		return
	}
	h.after(h.span(sweepPause*float64(h.turns.pace.slowdown())), func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		h.sweepLocked()
	})
}
