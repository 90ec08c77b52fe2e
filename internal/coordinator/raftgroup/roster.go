package raftgroup

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/coordinator/raftgroup/quorumpb"
	"github.com/longshore-db/longshore/internal/replication"
)

// This file holds the rules for rosters, which are never changed once made. A seat's replica id
// is at most the gen of the roster that adds it and above all earlier gens, so it is never reused.

// fewestMembers is the size below which no removal takes the group. A sole member needs nobody's vote, so any old copy of its disk could lead.
const fewestMembers = 2

// ErrNotMember marks a name that is not a coordinator's.
var ErrNotMember = errors.New("no coordinator has that name")

func find(seats []*quorumpb.Seat, match func(*quorumpb.Seat) bool) *quorumpb.Seat {
	if i := slices.IndexFunc(seats, match); i >= 0 {
		return seats[i]
	}
	return nil
}

func named(seats []*quorumpb.Seat, name string) *quorumpb.Seat {
	return find(seats, func(s *quorumpb.Seat) bool { return s.Name == name })
}

func withDisk(seats []*quorumpb.Seat, disk uint64) *quorumpb.Seat {
	return find(seats, func(s *quorumpb.Seat) bool { return s.Disk == disk })
}

func withReplica(seats []*quorumpb.Seat, id uint64) *quorumpb.Seat {
	return find(seats, func(s *quorumpb.Seat) bool { return s.Replica == id })
}

// seated returns everyone who may be in the Raft group, members first.
func seated(r *quorumpb.Roster) []*quorumpb.Seat {
	return slices.Concat(r.GetMembers(), r.GetLeaving())
}

// founding returns a group's first roster.
func founding(group uint64, founders []*quorumpb.Seat) (*quorumpb.Roster, error) {
	r := &quorumpb.Roster{Group: group}
	for _, founder := range founders {
		if twin := named(r.Members, founder.Name); twin != nil {
			return nil, fmt.Errorf("the coordinators at %s and %s are both named %q; give each its own name",
				twin.Address, founder.Address, founder.Name)
		}
		if twin := withDisk(r.Members, founder.Disk); twin != nil {
			return nil, fmt.Errorf("the data folders of the coordinators at %s and %s are copies of one; move them away, and start each on an empty folder", twin.Address, founder.Address)
		}
		r = admitting(r, founder)
	}
	r.Founders = r.Members
	return r, nil
}

// following starts the roster after r, in which the member called name, if any, is leaving.
func following(r *quorumpb.Roster, name string) *quorumpb.Roster {
	next := proto.CloneOf(r)
	next.Gen++
	if old := named(next.Members, name); old != nil {
		next.Members = slices.DeleteFunc(next.Members, func(s *quorumpb.Seat) bool { return s == old })
		next.Leaving = append(next.Leaving, old)
	}
	return next
}

// admitting gives newcomer a seat, in place of any under the same name.
func admitting(r *quorumpb.Roster, newcomer *quorumpb.Seat) *quorumpb.Roster {
	next, seat := following(r, newcomer.Name), proto.CloneOf(newcomer)
	seat.Replica = next.Gen
	next.Members = append(next.Members, seat)
	return next
}

// removing takes a member's seat away for good.
func removing(r *quorumpb.Roster, member *quorumpb.Seat, token uint64) *quorumpb.Roster {
	next, seat := following(r, member.Name), proto.CloneOf(member)
	seat.RemovedBy = token
	next.Removed = append(next.Removed, seat)
	return next
}

// removedBy reports whether the command with this token has taken a seat away.
func removedBy(r *quorumpb.Roster, token uint64) bool {
	return token != 0 && find(r.Removed, func(s *quorumpb.Seat) bool { return s.RemovedBy == token }) != nil
}

// settling forgets the former members.
func settling(r *quorumpb.Roster) *quorumpb.Roster {
	next := proto.CloneOf(r)
	next.Gen++
	next.Leaving = nil
	return next
}

// goneNames returns the coordinators all of whose seats are among the gone replicas. One that
// came back and got a new seat is therefore no longer gone.
func goneNames(r *quorumpb.Roster, gone []uint64) (names []string) {
	seats := seated(r)
	for _, seat := range seats {
		present := find(seats, func(s *quorumpb.Seat) bool { return s.Name == seat.Name && !slices.Contains(gone, s.Replica) })
		if present == nil && !slices.Contains(names, seat.Name) {
			names = append(names, seat.Name)
		}
	}
	return names
}

func replicas(seats []*quorumpb.Seat) []replication.Member {
	members := make([]replication.Member, len(seats))
	for i, seat := range seats {
		members[i] = replication.Member{ID: seat.Replica, Node: seat.Name}
	}
	return members
}
