package replication

import (
	"cmp"
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/replication/wire"
	"github.com/longshore-db/longshore/internal/version"
)

// Rosters are never changed once made, and a nil one is that of an empty replica.

// Values of Seat.Promoted. Any other is the run that was promoted.
const (
	asLearner = 0
	asFounder = 1
)

func checkMembers(members []Member) error {
	if len(members) == 0 {
		return errors.New("a group needs a member")
	}
	for i, m := range members {
		if m.ID == 0 || m.Node == "" || hasMember(members[:i], m.ID) {
			return errors.New("each member needs a node and an id of its own, above 0")
		}
	}
	return nil
}

func hasMember(members []Member, id uint64) bool {
	return slices.ContainsFunc(members, func(m Member) bool { return m.ID == id })
}

func seatsFor(members []Member, promoted uint64) []*wire.Seat {
	seats := make([]*wire.Seat, len(members))
	for i, m := range members {
		seats[i] = &wire.Seat{Id: m.ID, Node: m.Node, Promoted: promoted}
	}
	return seats
}

func findSeat(seats []*wire.Seat, id uint64) *wire.Seat {
	for _, s := range seats {
		if s.Id == id {
			return s
		}
	}
	return nil
}

func isVoter(s *wire.Seat) bool { return s.GetPromoted() != asLearner }

func memberOf(s *wire.Seat) Member { return Member{ID: s.Id, Node: s.Node} }

func votersAndLearners(roster *wire.Roster) (voters, learners []Member) {
	for _, s := range roster.GetSeats() {
		if isVoter(s) {
			voters = append(voters, memberOf(s))
		} else {
			learners = append(learners, memberOf(s))
		}
	}
	return voters, learners
}

// everyone lists the replicas that are in the group or ordered to be.
func everyone(roster *wire.Roster) []Member {
	var members []Member
	for _, s := range slices.Concat(roster.GetSeats(), roster.GetWanted()) {
		if !hasMember(members, s.Id) {
			members = append(members, memberOf(s))
		}
	}
	return members
}

func confState(roster *wire.Roster) *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	old := replaced(roster)
	for _, s := range roster.GetSeats() {
		if !isVoter(s) {
			state.Learners = append(state.Learners, s.Id)
			continue
		}
		if s != old {
			state.Voters = append(state.Voters, s.Id)
		}
		if old != nil && s.Id != old.ReplacedBy {
			state.VotersOutgoing = append(state.VotersOutgoing, s.Id)
		}
	}
	return state
}

// hasQuorum reports whether the voters that are up can commit, if the one named without is removed.
func hasQuorum(roster *wire.Roster, without uint64, up func(*wire.Seat) bool) bool {
	majority := func(except uint64) bool {
		lead := 0
		for _, s := range roster.GetSeats() {
			switch {
			case !isVoter(s) || s.Id == without || s.Id == except:
			case up(s):
				lead++
			default:
				lead--
			}
		}
		return lead > 0
	}
	old := replaced(roster)
	return majority(old.GetId()) && (old == nil || majority(old.ReplacedBy))
}

// health is what a leader knows of a member.
type health struct {
	up       bool   // its host is live and it answers
	caughtUp bool   // up, and close behind the leader
	run      uint64 // the run that last acknowledged
}

// A move is one step of a membership change.
type move struct {
	kind raftpb.ConfChangeType
	id   uint64
	next *wire.Roster
}

// nextMove returns the leader's next step towards the newest order, if it can take one.
// The leader never removes itself: see mustHandOver.
func nextMove(roster *wire.Roster, want *Want, self uint64, healthOf func(id uint64) health) (move, bool) {
	if old := replaced(roster); old != nil {
		return newMove(roster, raftpb.ConfChangeRemoveNode, old), old.Id != self
	}
	if want != nil && want.Gen > roster.Gen {
		ordered := &wire.Roster{Seats: roster.Seats, Gen: want.Gen, Wanted: seatsFor(want.Members, asLearner), Settled: roster.Settled}
		return newMove(ordered, raftpb.ConfChangeUpdateNode, &wire.Seat{}), true
	}
	if roster.Settled == roster.Gen {
		return move{}, false
	}
	var learners, leaving []*wire.Seat
	for _, s := range roster.Seats {
		switch wanted := findSeat(roster.Wanted, s.Id) != nil; {
		case !wanted && !isVoter(s):
			return newMove(roster, raftpb.ConfChangeRemoveNode, s), true
		case !isVoter(s):
			learners = append(learners, s)
		case !wanted:
			leaving = append(leaving, s)
		}
	}
	for _, s := range roster.Wanted {
		if findSeat(roster.Seats, s.Id) == nil {
			return newMove(roster, raftpb.ConfChangeAddLearnerNode, s), true
		}
	}
	up := func(s *wire.Seat) bool { return healthOf(s.Id).up }
	if len(learners) > 0 {
		return promote(roster, learners, leaving, want, healthOf)
	}
	for _, s := range leaving {
		if s.Id != self && hasQuorum(roster, s.Id, up) {
			return newMove(roster, raftpb.ConfChangeRemoveNode, s), true
		}
	}
	return move{}, false
}

func newMove(roster *wire.Roster, kind raftpb.ConfChangeType, seat *wire.Seat) move {
	next := proto.CloneOf(roster)
	next.Seats = slices.DeleteFunc(next.Seats, func(s *wire.Seat) bool { return s.Id == seat.Id })
	if kind == raftpb.ConfChangeAddNode || kind == raftpb.ConfChangeAddLearnerNode {
		next.Seats = append(next.Seats, seat)
	}
	if len(next.Seats) == len(next.Wanted) && wantedAllVote(next) {
		next.Settled = next.Gen
	}
	return move{kind: kind, id: seat.Id, next: next}
}

func wantedAllVote(roster *wire.Roster) bool {
	return !slices.ContainsFunc(roster.Wanted, func(s *wire.Seat) bool { return !isVoter(findSeat(roster.Seats, s.Id)) })
}

// mustHandOver reports whether the next move is the leader's own removal.
func mustHandOver(roster *wire.Roster, self uint64) bool {
	if old := replaced(roster); old != nil {
		return old.Id == self
	}
	return roster.Settled != roster.Gen && findSeat(roster.Wanted, self) == nil && wantedAllVote(roster)
}

// successor returns the member that the leader should hand over to now, or 0.
func successor(roster *wire.Roster, preferred, self uint64, healthOf func(id uint64) health) uint64 {
	fit := func(id uint64) bool {
		return id != self && isVoter(findSeat(roster.Seats, id)) && healthOf(id).caughtUp
	}
	if fit(preferred) {
		return preferred
	}
	if mustHandOver(roster, self) {
		for _, s := range slices.Concat(roster.Wanted, roster.Seats) {
			if fit(s.Id) {
				return s.Id
			}
		}
	}
	return 0
}

func (m move) confChange() *raftpb.ConfChange {
	return &raftpb.ConfChange{Type: m.kind.Enum(), NodeId: new(m.id), Context: encode(m.next)}
}

// decodeMove reads a configuration entry.
func decodeMove(entry *raftpb.Entry) (*raftpb.ConfChange, *wire.Roster) {
	change, roster := new(raftpb.ConfChange), new(wire.Roster)
	must(version.Decode(entry.Data, change))
	must(version.Decode(change.Context, roster))
	return change, roster
}

func byID(a, b Member) int { return cmp.Compare(a.ID, b.ID) }

// hasLaterRoster reports whether an entry that is not applied yet changes the members.
func (l *raftLog) hasLaterRoster() bool {
	for i := max(l.applied, l.record.RosterIndex, l.record.BaseIndex) + 1; i <= l.last().index; i++ {
		if l.slot(i).config {
			return true
		}
	}
	return false
}
