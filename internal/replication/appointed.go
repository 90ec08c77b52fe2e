package replication

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// This file is about a group that begins with an appointed leader. See "Appointed leaders" in doc.go.
//
// Invariants of a replica that goes by the appointment:
//  1. It is trusted and has no Raft node. Its log ends at the origin, and its term is the origin's.
//  2. Its leader is the appointed one, and it has sent no message but hellos, and answers to the questions of confirm.go.

// beginAppointed starts a fresh first member of a group with an appointed leader.
func (r *replica) beginAppointed(leader uint64) {
	r.appointed, r.term, r.leader = true, origin.term, leader
}

// hasMetQuorum reports whether this host has heard from enough of the members' hosts. A new peer counts as live at
// first, so an appointed leader that is cut off would otherwise show as Leading, and its restore would succeed.
func (r *replica) hasMetQuorum() bool {
	return hasQuorum(r.roster(), raft.None, func(s *wire.Seat) bool {
		p := r.peers[s.Node]
		return p != nil && (p.local() || p.met.Load())
	})
}

// needsNoNode reports whether a replica that goes by the appointment would have nothing to do with a Raft node.
func (r *replica) needsNoNode() bool {
	preferred := r.preferred()
	switch {
	case r.want != nil && r.want.Gen > r.roster().Gen, preferred != raft.None && preferred != r.leader:
		return false
	case r.damaged(), r.wantsSnapshot(), r.full(r.id), r.full(r.leader), r.leader == r.id && r.unwilling():
		return false
	}
	return r.live(r.id) && r.live(r.leader) && hasQuorum(r.roster(), raft.None, r.seatLive)
}

// appointmentHasLapsed reports whether the appointed leader has lost its quorum, or this follower has lost that leader.
func (r *replica) appointmentHasLapsed() bool {
	if r.leader == r.id {
		return !hasQuorum(r.roster(), raft.None, func(s *wire.Seat) bool { return r.connected(s.Id) })
	}
	return r.leaderIsLost()
}

// endAppointment makes the replica a follower without a leader. It writes nothing, so the members' logs stay equal.
func (r *replica) endAppointment() {
	if r.appointed = false; r.leader == r.id {
		r.resign()
	}
	r.startNode()
}

// activate gives a replica that goes by the appointment its Raft node, in the state that it has stood for.
func (r *replica) activate() {
	if !r.appointed {
		return
	}
	leader := r.leader
	if r.appointed = false; leader == r.id {
		r.takeOffice()
		return
	}
	// The answer to this heartbeat wakes the leader, or shows that there is none.
	r.startNode()
	r.step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(leader), To: new(r.id), Term: new(origin.term)})
}

// takeOffice makes the replica the leader of the origin's term. The library has no call for this, so a node
// from the term before is taken through an election whose messages go nowhere.
func (r *replica) takeOffice() {
	r.log.hard.term = origin.term - 1
	node, err := raft.NewRawNode(r.raftConfig())
	r.log.hard.term = origin.term
	must(err)
	must(node.Campaign())
	for _, grant := range []raftpb.MessageType{raftpb.MsgPreVoteResp, raftpb.MsgVoteResp} {
		node.Advance(node.Ready())
		for _, voter := range r.voters {
			if voter.ID != r.id {
				must(node.Step(&raftpb.Message{Type: grant.Enum(), From: new(voter.ID), To: new(r.id), Term: new(origin.term)}))
			}
		}
	}
	r.node = node
	r.observe()
}
