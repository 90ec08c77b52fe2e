package raftgroup

import (
	"github.com/longshore-db/longshore/internal/coordinator/raftgroup/quorumpb"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

// Self describes this coordinator.
func (q *Quorum) Self() *quorumpb.Seat { return q.self }

// Disk returns this coordinator's disk, which is open until Close.
func (q *Quorum) Disk() *engine.Disk { return q.disk }

// Group identifies the group that this coordinator belongs to, and is zero if there is none.
func (q *Quorum) Group() uint64 { return q.store.Roster().GetGroup() }

// LastRebuild identifies the last time that an earlier release rebuilt the group from one member, and is zero if none did.
func (q *Quorum) LastRebuild() uint64 { return q.store.Roster().GetRebuilt() }

// Leading reports whether this coordinator believes that it leads the group.
func (q *Quorum) Leading() bool { return q.status().Leading }

// Seated returns the members, at the addresses where they were admitted.
func (q *Quorum) Seated() []*quorumpb.Seat { return q.store.Roster().GetMembers() }

// Answering returns the coordinators that answered the last greeting, whether or not they are members.
func (q *Quorum) Answering() (seats []*quorumpb.Seat) {
	for _, address := range q.addresses() {
		if answer := q.peers.outcome(address).answer; answer != nil {
			seats = append(seats, answer.Self)
		}
	}
	return seats
}

// Seats reports whether a coordinator of this name is a member, as far as this one knows.
func (q *Quorum) Seats(name string) bool { return named(q.store.Roster().GetMembers(), name) != nil }

// LastMet returns a coordinator as it described itself in its last greeting, or nil if this run has had none.
func (q *Quorum) LastMet(name string) *quorumpb.Seat { return q.peers.lastMet(name) }
