package raftgroup

import "github.com/longshore-db/longshore/internal/coordinator/raftgroup/quorumpb"

// Earlier releases let a group shrink to one member, and a disk from such a time can still turn up.
// A group's only member needs nobody's consent, so the rule for old disks cannot catch a copy of its folder. Such a copy writes
// a log of its own, under the replica id and in the terms that the original has used. Raft would not tell the two logs apart.

// forkedSeat returns the replica whose copy on a disk that knew own is not part of heard's history, although heard seats it; or zero.
// That is so if they are of different rebuilds, or if own has one member. A sole member makes every change of membership itself,
// so a later roster that it does not know means that its disk is old.
func forkedSeat(own, heard *quorumpb.Roster) uint64 {
	alone := len(own.GetMembers()) == 1 && len(own.Leaving) == 0
	if own.GetRebuilt() == heard.Rebuilt && (!alone || heard.Gen <= own.Gen) {
		return 0
	}
	return find(seated(own), func(s *quorumpb.Seat) bool { return withReplica(seated(heard), s.Replica) != nil }).GetReplica()
}
