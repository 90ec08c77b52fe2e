package replication

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// This file is about a group that begins with an appointed leader. See "Groups that begin asleep" in doc.go.
//
// Invariants of a replica that is asleep:
//  1. It is trusted and has no Raft node. Its log ends at the origin, and its term is the origin's.
//  2. Its leader is the appointed one, and it has sent no message but hellos, and answers to the questions of confirm.go.

// beginAsleep starts a fresh first member of a group with an appointed leader.
func (r *replica) beginAsleep(leader uint64) {
	r.asleep, r.term, r.leader = true, origin.term, leader
}

// hasMetQuorum reports whether this host has heard from enough of the members' hosts. A new peer counts as live at
// first, so an appointed leader that is cut off would otherwise show as Leading, and its restore would succeed.
func (r *replica) hasMetQuorum() bool {
	return hasQuorum(r.roster(), raft.None, func(s *wire.Seat) bool {
		p := r.peers[s.Node]
		return p != nil && (p.local() || p.met.Load())
	})
}

// maySleepOn reports whether a replica that is asleep would have nothing to do if it were awake.
func (r *replica) maySleepOn() bool {
	preferred := r.preferred()
	switch {
	case r.want != nil && r.want.Gen > r.roster().Gen, preferred != raft.None && preferred != r.leader:
		return false
	case r.damaged(), r.wantsSnapshot(), r.full(r.id), r.full(r.leader), r.leader == r.id && r.unwilling():
		return false
	}
	return r.live(r.id) && r.live(r.leader) && hasQuorum(r.roster(), raft.None, r.seatLive)
}

// awaken gives a replica that is asleep its Raft node, in the state that it has stood for.
func (r *replica) awaken() {
	if !r.asleep {
		return
	}
	leader := r.leader
	if r.asleep = false; leader == r.id {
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
