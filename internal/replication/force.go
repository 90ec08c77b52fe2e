package replication

import (
	"cmp"
	"context"
	"errors"
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// forcedTerms puts the survivor's term past any that the lost members are likely to have reached.
const forcedTerms = 1 << 20

// ForgetWitnesses gives up the disk's witnesses without their consent, and returns once that is durable. The host then
// chooses afresh, as on an empty disk. It must have no replica, and later ones must have new ids: a copy of the disk
// from before the call can still be proven by the former witnesses, and so must hold no replica that counts.
func (h *Host) ForgetWitnesses(ctx context.Context) error {
	s := &h.stamps
	var count uint64
	s.update(func() {
		s.witnesses, s.former, s.changed, count = nil, nil, true, s.begun+1
		s.updateContactsLocked()
	})
	for !s.isStored(count) {
		if !h.sleep(ctx, makeSurePoll) {
			return cmp.Or(ctx.Err(), ErrClosed)
		}
	}
	return nil
}

func (s *stamps) isStored(count uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return count <= s.stored
}

// whole reports whether the log belongs to a member that has data.
func (l *raftLog) whole() bool {
	return l.record.Installing == nil && !l.record.LogOnly && l.record.Applied <= l.last().index && findSeat(l.record.Roster.GetSeats(), l.replica) != nil
}

// makeSoleMember rewrites a whole log's record, which the caller stores.
func (l *raftLog) makeSoleMember(gen uint64) {
	self := []Member{memberOf(findSeat(l.record.Roster.Seats, l.replica))}
	l.record.Roster = &wire.Roster{Seats: seatsFor(self, asFounder), Gen: gen, Wanted: seatsFor(self, asLearner), Settled: gen}
	l.record.RosterIndex, l.record.Broken = l.last().index, ""
	l.record.FloorTerm, l.record.FloorIndex = 0, 0
	l.hard = hardState{term: l.hard.term + forcedTerms, commit: l.last().index}
}

// ForceSoleMember is an operator's last resort for a group that has lost most of its members. It makes the replica the only
// member at gen, which must be above any that the group or its owner has used. Every entry in its log becomes committed, and
// writes that it never received are lost. The other members must never return: together they would be a second group.
// It does not block, and does nothing to a replica that is empty or broken, or that has already reached gen, so it may be repeated.
func (g *Group) ForceSoleMember(gen uint64) {
	g.post(func() { g.replica.forceSoleMember(gen) })
}

// ForceSoleMemberIf is ForceSoleMember, but does nothing unless accept agrees to the commands that it would commit, as
// for a Keep. A split among them founds its new group with this replica alone. accept runs on the replica's goroutine.
func (g *Group) ForceSoleMemberIf(gen uint64, accept func(commands iter.Seq[[]byte]) bool) {
	g.post(func() {
		if r := g.replica; r.mayGoOnAlone(gen) && accept(r.log.unrecordedCommands) {
			r.forceSoleMember(gen)
		}
	})
}

func (r *replica) mayGoOnAlone(gen uint64) bool {
	return r.active() && r.log.whole() && r.roster().Gen < gen
}

func (r *replica) forceSoleMember(gen uint64) {
	if r.mayGoOnAlone(gen) {
		r.goOnAlone(gen, func(*pebble.Batch) {})
	}
}

// goOnAlone makes the replica the only member. prepare starts the write that stores this, and leaves the log whole.
func (r *replica) goOnAlone(gen uint64, prepare func(*pebble.Batch)) {
	r.logger().Warn("going on as the only member, on an operator's order")
	r.node = nil // whatever it had not flushed is lost, as in a crash
	r.observe()
	r.failRequests(errors.New("the group is being rebuilt"))
	r.write(pebble.Sync, func(b *pebble.Batch) {
		prepare(b)
		r.log.makeSoleMember(gen)
		r.log.putRecord(b)
	})
	r.trust, r.recovery, r.verdict = trusted, nil, verdict{}
	r.askAlarm, r.electAlarm, r.eager = alarm{}, alarm{}, true
	r.rosterChanged()
	r.startNode()
}
