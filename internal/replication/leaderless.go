package replication

import (
	"slices"
	"sync"

	"go.etcd.io/raft/v3"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// An election needs writes on most disks. While those are stalled, as when they have no free byte, a group that
// loses its leader gets no other. A member then serves reads by itself, from what an election would have shown:
//
//  1. It notes where its log ends, and which keys its unapplied entries change. The read must be of other keys.
//  2. A quorum answers that their logs end no later. A member publishes an entry's position before it acknowledges
//     the entry, so by Raft's rule for votes the noted log holds all that was committed when the read began.
//
// Nobody promises anything, so nothing is written. The answers must be as firm as in confirm.go, whose rounds ask for them.

// A logTail describes the entries that a follower had not applied, at some moment. It is never changed.
type logTail struct {
	applied uint64
	end     position
	// keys is keysOf those entries. Any goroutine may call it.
	keys func() (_ keySet, single bool)
}

// leavesAlone reports whether the entries change none of the keys from start up to end.
func (t *logTail) leavesAlone(start, end []byte) bool {
	keys, single := t.keys()
	return single && !keys.anyIn(start, end)
}

// reviewTail shows a follower's tail, which it cannot do once it is stuck in a write. Any write may be the one.
// A tail that must be read from the disk is too dear for that, and is shown only if the follower has reason to expect a stall.
func (r *replica) reviewTail() {
	if r.leader == raft.None || r.full(r.id) || r.log.cachesUnapplied() {
		r.showTail()
	}
}

// showTailBeforeSync shows a follower's tail before it applies an entry that needs a sync. Those are rare, and
// may be the first to find the disk full: a move off it is ordered before the host has heard why.
func (r *replica) showTailBeforeSync() {
	if r.leadership == nil {
		r.showTail()
		r.log.reading.release()
	}
}

// showTail tells the replica's readers of its tail. One that replays has yet to show any: its tail is its whole log, and
// would be read again for each slice.
func (r *replica) showTail() {
	machine, keyed := r.machine.(KeyedMachine)
	if !keyed || !r.showsItsLog() || r.log.empty() || r.logOnly() || r.replaying() {
		return
	}
	if r.tail != nil && r.tail.applied == r.log.applied && r.tail.end == r.log.last() {
		return
	}
	tail := &logTail{applied: r.log.applied, end: r.log.last()}
	if roster, entries := r.roster(), r.unapplied(tail.end.term+1); r.log.cachesUnapplied() {
		cached := slices.Collect(entries) // nearly all tails have no reader, so the first one decodes them
		tail.keys = sync.OnceValues(func() (keySet, bool) { return keysOf(machine, roster, slices.Values(cached)) })
	} else {
		keys, single := keysOf(machine, roster, entries)
		tail.keys = func() (keySet, bool) { return keys, single }
	}
	// Its rounds must count the voters that the applied entries have left.
	r.publish()
	r.g.noteProgress(r.log.hard.commit, r.log.applied)
	r.setTail(tail)
}

// setTail replaces the tail that readers see. With nil they see none, which frees its entries.
func (r *replica) setTail(tail *logTail) {
	r.tail = tail
	r.g.mu.Lock()
	defer r.g.mu.Unlock()
	q := &r.g.confirming
	if q.leaderless != nil {
		r.g.refuseLocked(q.leaderless) // they were admitted under an earlier tail
	}
	q.tail, q.leaderless = r.tail, nil
}

// showsItsLog reports whether the end in the replica's summary covers every entry that a leader may count on it to have.
func (r *replica) showsItsLog() bool { return r.trust == trusted && isVoter(r.seat(r.id)) }

// cannotElect reports whether stalled disks, its members' or their witnesses', may keep the group from electing a leader. It does not ask whether there
// is one, since a replica that is stuck in a write goes on naming the last, even after that one's host has restarted.
func (g *Group) cannotElect() bool {
	g.mu.Lock()
	roster := g.summary.roster
	g.mu.Unlock()
	connected := func(s *wire.Seat) bool {
		p := g.host.findPeer(s.Node)
		return p != nil && p.connected.Load()
	}
	live := func(s *wire.Seat) bool {
		p := g.host.findPeer(s.Node)
		return p != nil && p.live.Load()
	}
	// A replica that waits for its machine casts no vote either, though the host's log may still have room.
	stuck := g.host.applies.longest(g.host.beats.Load()) > stalledAfter
	return (stuck || !hasQuorum(roster, raft.None, live) || g.host.stamps.lacksWitnesses()) && hasQuorum(roster, raft.None, connected)
}

// joinLeaderlessRead is joinReadOf for a replica that does not lead. It is safe at any time.
func (g *Group) joinLeaderlessRead(start, end []byte) (*read, error) {
	g.mu.Lock()
	q := &g.confirming
	if q.tail == nil || !q.tail.leavesAlone(start, end) {
		defer g.mu.Unlock()
		return nil, &NotLeaderError{Leader: g.status.Leader}
	}
	batch := joinBatch(&q.leaderless)
	g.mu.Unlock()
	g.advanceReads()
	return batch, nil
}

// beginLeaderlessLocked starts a round for the leaderless reads that are waiting.
func (g *Group) beginLeaderlessLocked() *confirmation {
	q := &g.confirming
	if q.leaderless == nil || len(q.rounds) == maxReadBatches {
		return nil
	}
	return g.openRoundLocked(&q.leaderless, &confirmation{tail: q.tail, term: q.tail.end.term, index: q.tail.applied})
}

// lapsedLocked reports whether a round can no longer succeed. No change of leader ends a leaderless one, so it has a time limit.
func (g *Group) lapsedLocked(c *confirmation) bool {
	if c.tail == nil {
		return g.status.Leader.ID != g.Replica() || g.status.Term != c.term
	}
	// As in an election, a minority may have later logs. This replica's own no means that its tail is out of date.
	mayAgree := func(s *wire.Seat) bool { return !slices.Contains(c.refused, s.Id) }
	refused := slices.Contains(c.refused, g.Replica()) || !hasQuorum(g.summary.roster, raft.None, mayAgree)
	return refused || c.pause == confirmRepeat || c.tail != g.confirming.tail || !g.summary.showsItsLog
}
