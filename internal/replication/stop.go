package replication

import (
	"context"
	"slices"
	"sync"

	"go.etcd.io/raft/v3"
	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// A host that is asked to stop hands its leaderships over first, so that no group waits for an election.
// It says so in its frames: the others then hand nothing back to it, and count it as dead as soon as
// its links end. None of this affects safety.

const (
	// handOversAtOnce keeps each handover short, since its group refuses writes until it is over.
	handOversAtOnce = 16
	// In beats.
	stepAsidePoll  = 0.01
	stepAsideLimit = 2 // for one group, before the next gets its turn
)

// StepAside hands over every leadership that another member can take, and accepts none from then on.
// It also makes its witnesses sure. It returns when that is done or ctx ends. The host goes on as a follower until Close.
func (h *Host) StepAside(ctx context.Context) {
	h.stopping.Store(true)
	h.greet()
	var calls sync.WaitGroup
	defer calls.Wait()
	calls.Go(func() { h.makeWitnessesSure(ctx) })
	for again := true; again && ctx.Err() == nil; {
		var handOvers errgroup.Group
		handOvers.SetLimit(handOversAtOnce)
		for _, g := range h.replicas() {
			if g.Status().Leader.ID != g.Replica() || ctx.Err() != nil {
				continue
			}
			handOvers.Go(func() error {
				turn, cancel := context.WithTimeout(ctx, h.span(stepAsideLimit))
				defer cancel()
				for g.stepAside(turn) && h.sleep(turn, stepAsidePoll) {
				}
				return turn.Err()
			})
		}
		again = handOvers.Wait() != nil
	}
}

// stepAside has a leader hand over, and reports whether it has yet to.
func (g *Group) stepAside(ctx context.Context) bool {
	pending := make(chan bool, 1)
	g.post(func() {
		r := g.replica
		if l := r.leadership; l != nil && !l.yielding {
			l.yielding, l.heartbeat = true, true // the answers show who has caught up
		}
		pending <- r.leadership != nil && r.canCommit() && slices.ContainsFunc(r.roster().GetSeats(), r.mayTakeOver)
	})
	select {
	case still := <-pending:
		return still
	case <-ctx.Done(): // the replica may be waiting for a frozen disk
		return false
	}
}

// stopping reports whether a member's host is about to stop.
func (r *replica) stopping(id uint64) bool {
	p := r.peers[r.nodes[id]]
	return p != nil && p.stopping.Load()
}

// mayTakeOver reports whether a leader could hand over to a member, once that has caught up.
func (r *replica) mayTakeOver(s *wire.Seat) bool {
	f := r.leadership.of(s.Id)
	return s.Id != r.id && isVoter(s) && r.live(s.Id) && !f.absent && !f.skipped && f.couldServe() && !r.stopping(s.Id)
}

// nextLeader returns the member that a leader should hand over to now, or 0.
func (r *replica) nextLeader() uint64 {
	healthOf := func(id uint64) health {
		if r.stopping(id) || !r.leadership.of(id).couldServe() {
			return health{}
		}
		return r.health(id)
	}
	if r.finishesCopyFirst() {
		return raft.None
	}
	next := successor(r.roster(), r.soundSuccessor(r.preferredWithRoom()), r.id, healthOf)
	if next != raft.None || !r.leadership.yielding {
		return next
	}
	// Groups start at different seats, so that the leaderships spread over the other hosts.
	seats := r.roster().Seats
	for i := range seats {
		if s := seats[(r.log.group+uint64(i))%uint64(len(seats))]; r.mayTakeOver(s) && r.health(s.Id).caughtUp {
			return s.Id
		}
	}
	return raft.None
}

// end notes that an incoming link has ended. If its host was stopping, that is the last of it.
func (in *incoming) end() {
	p := in.peer
	p.receiving.Lock()
	defer p.receiving.Unlock()
	if in.number != p.link {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.hungUp = true; p.stopping.Load() {
		p.stalled = true // until a frame says otherwise
		p.judgeLocked(false, false)
	}
}
