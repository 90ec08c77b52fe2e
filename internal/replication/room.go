package replication

import (
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// A small disk can overflow before it counts as full (full.go), since the commands of all its leaders arrive at once. So:
//
//  1. A follower stores commands that grow only if its machine sets room aside for them. Otherwise it says so, and is sent them again.
//  2. Hosts tell each other how much they could store. A leader accepts no more than a majority could.
//  3. That word may be out of date, and an entry that no majority stores would hold up all later ones, even those that free room.
//     A leader withdraws such an entry after a while. If it is of an earlier term, the leader makes way for those that lack it.

const (
	// smallBacklog is how many bytes of missed commands a member takes however full it is.
	smallBacklog = 64 << 10
	// ampleRoom is far more than arrives between two looks at the disk. With that much, new commands are not counted.
	ampleRoom = 1 << 30
	// withdrawAfter is how many beats a leader waits for its followers to find room.
	withdrawAfter = 8
)

// measureRoom asks the owner how many bytes of commands would fit.
func (h *Host) measureRoom() {
	if h.config.Room != nil {
		h.shortfall.Store(max(ampleRoom-h.config.Room(), 0))
	}
}

// room returns what measureRoom found, or far more if that is ample.
func (h *Host) room() int64 {
	if shortfall := h.shortfall.Load(); shortfall > 0 {
		return ampleRoom - shortfall
	}
	return math.MaxInt64 / 2
}

// checkFit returns the error with which a leader refuses a command that too few members have room for, or nil.
func (r *replica) checkFit(command []byte) error {
	if r.outgrowsRoom(command) {
		return &DiskFullError{Nodes: []string{r.host.config.Name}}
	}
	if node := r.outgrowsNeededLog(command); node != "" {
		return &DiskFullError{Nodes: []string{node}}
	}
	waiting := max(r.host.proposals.used.Load(), weigh(command))
	if r.lackRoom(waiting) == nil && !r.host.awaitsCompaction() || !r.host.config.Grows(command) {
		return nil
	}
	if nodes := r.lackRoom(weigh(command)); nodes != nil {
		return &DiskFullError{Nodes: nodes}
	}
	return ErrBusy
}

// lackRoom returns the nodes of the followers that have no room for so many bytes, unless a majority has.
func (r *replica) lackRoom(bytes int64) (nodes []string) {
	for _, s := range r.roster().GetSeats() {
		if isVoter(s) && bytes > r.roomAt(s.Id) {
			nodes = append(nodes, s.Node)
		}
	}
	if nodes == nil || hasQuorum(r.roster(), raft.None, func(s *wire.Seat) bool { return r.hasRoom(s) && !slices.Contains(nodes, s.Node) }) {
		return nil
	}
	return nodes
}

// takeRoom reports whether a follower may store an append, and has room set aside for it until the end of the round.
func (r *replica) takeRoom(m *raftpb.Message) bool {
	machine, sized := r.machine.(SizedMachine)
	if !sized || len(m.Entries) == 0 || m.GetIndex() > max(r.log.last().index, r.admitted) {
		return true // the library rejects an append that leaves a gap
	}
	full, ample := r.full(r.id), r.host.shortfall.Load() == 0
	var missed, fresh int64
	var firstFresh uint64
	inherited, overflows := false, false
	for _, e := range slices.Backward(m.Entries) {
		switch term, _ := r.log.Term(e.GetIndex()); {
		case e.GetIndex() <= r.log.hard.commit, term == e.GetTerm():
		case !isConfig(e) && r.outgrowsRoom(e.Data):
			overflows, firstFresh = true, e.GetIndex()
		case e.GetIndex() > m.GetCommit():
			if !ample && r.grows(e) {
				fresh, firstFresh, inherited = fresh+weigh(e.Data), e.GetIndex(), e.GetTerm() < m.GetTerm()
			}
		case !full || r.grows(e):
			missed += weigh(e.Data)
		}
	}
	if missed <= smallBacklog {
		missed = 0
	}
	if overflows || missed+fresh > smallBacklog && r.host.awaitsCompaction() || missed+fresh > 0 && !machine.TakeRoom(missed+fresh, inherited && missed == 0) {
		r.send(m.GetFrom(), &wire.Envelope{Kind: wire.Envelope_NO_ROOM, Term: m.GetTerm(), Match: firstFresh})
		return false
	}
	r.roomTaken, r.admitted = r.roomTaken+missed+fresh, max(r.admitted, m.GetIndex()+uint64(len(m.Entries)))
	return true
}

// returnRoom ends a round, by when the appends that it admitted are stored.
func (r *replica) returnRoom() {
	if r.admitted = 0; r.roomTaken > 0 {
		r.machine.(SizedMachine).ReturnRoom(r.roomTaken)
		r.roomTaken = 0
	}
}

func (r *replica) receiveNoRoom(l letter) {
	if r.leadership == nil || l.Term != r.term || r.seat(l.From) == nil {
		return
	}
	if l.Match > r.log.hard.commit {
		r.leadership.of(l.From).refused = l.Match
	}
	if r.mayWithdraw(l.Match) {
		r.leadership.nudge.rings = 0 // so that it is sent again soon
	}
	r.noteRefusal(l.From)
	if r.full(l.From) && r.describeOffer(l.From).GetDataless() || !r.full(l.From) && r.missesTooLarge(l.From) {
		r.beginSnapshot(l.From)
	}
}

// mayWithdraw reports whether a leader's entry is of its own term, and not committed.
func (r *replica) mayWithdraw(index uint64) bool {
	term, _ := r.log.Term(index)
	return index > r.log.hard.commit && term == r.term
}

// reviewRefusals has a leader withdraw its last entries if a follower has no room for them, and nothing has been
// committed for a while. It reports whether it did.
func (r *replica) reviewRefusals() bool {
	l := r.leadership
	refuses := func(s *wire.Seat) bool { return l.of(s.Id).refused > max(r.log.hard.commit, r.gate.of(s.Id).index) }
	refusesOwn := slices.ContainsFunc(r.roster().Seats, func(s *wire.Seat) bool { return refuses(s) && r.mayWithdraw(l.of(s.Id).refused) })
	if !refusesOwn && !hasQuorum(r.roster(), raft.None, func(s *wire.Seat) bool { return refuses(s) && r.live(s.Id) }) {
		l.withdrawal = alarm{}
		return false
	}
	if l.stuckAt != r.log.hard.commit {
		l.stuckAt, l.withdrawal = r.log.hard.commit, alarm{}
	}
	if !r.isDue(&l.withdrawal, func() time.Duration { return r.host.span(withdrawAfter) }) || r.node.HasReady() {
		return false
	}
	if r.withdraw(); !refusesOwn {
		r.electAlarm = alarm{due: r.host.env.now().Add(r.host.span(withdrawAfter))}
	}
	return true
}

// withdraw deletes the entries that a flushed leader may withdraw, and ends its leadership.
//
// No decision has counted its copy of them: in its term only it commits, and it has acknowledged nothing to a later leader.
// So this is as if it had crashed before it synced them. A follower's copy may still be committed, so their proposals wait on.
func (r *replica) withdraw() {
	r.logger().Warn("withdrawing writes for which too few disks have room")
	kept := r.log.last().index
	for r.mayWithdraw(kept) {
		kept--
	}
	r.write(pebble.Sync, func(b *pebble.Batch) {
		r.log.dropAfter(b, kept)
		r.log.putHard(b)
	})
	r.requests.withdrawn = true
	r.startNode()
	r.follow()
}
