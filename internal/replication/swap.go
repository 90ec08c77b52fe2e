package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// A swap replaces one voter with a learner in two entries. The first promotes the learner and
// marks the old voter's seat, which begins joint consensus. The second removes that seat, which
// ends it. No other move comes between them.
//
// Changing one voter at a time would not survive the loss of a zone. Adding first gives four
// voters, two of them in one zone, and removing first gives two.

// replaced returns the seat of the voter that is being swapped out, or nil.
func replaced(roster *wire.Roster) *wire.Seat {
	for _, s := range roster.GetSeats() {
		if s.ReplacedBy != 0 {
			return s
		}
	}
	return nil
}

// promote returns the move that makes a voter of a learner that has caught up, in place of a
// leaving voter if there is one. It picks the pair that leaves the voters best spread over zones.
// If that is worse than now, it waits for the other learners, which may pair better.
func promote(roster *wire.Roster, learners, leaving []*wire.Seat, want *Want, healthOf func(id uint64) health) (best move, ok bool) {
	var zones map[string]string
	if want != nil {
		zones = want.Zones
	}
	up := func(s *wire.Seat) bool { return healthOf(s.Id).up }
	var bestSpread []int
	filling := false
	for _, s := range learners {
		if !healthOf(s.Id).caughtUp {
			filling = true
			continue
		}
		voter := &wire.Seat{Id: s.Id, Node: s.Node, Promoted: healthOf(s.Id).run}
		if len(leaving) == 0 {
			return newMove(roster, raftpb.ConfChangeAddNode, voter), true
		}
		for _, old := range leaving {
			m := newMove(roster, raftpb.ConfChangeAddNode, voter)
			findSeat(m.next.Seats, old.Id).ReplacedBy = s.Id
			if spread := spreadOf(m.next, zones, up); slices.Compare(spread, bestSpread) > 0 {
				best, bestSpread = m, spread
			}
		}
	}
	return best, bestSpread != nil && (!filling || slices.Compare(bestSpread, spreadOf(roster, zones, up)) >= 0)
}

// spreadOf counts the zones that hold a live voter, those that hold any voter, and the live voters,
// once any swap is complete.
func spreadOf(roster *wire.Roster, zones map[string]string, up func(*wire.Seat) bool) []int {
	live, all, voters := map[string]bool{}, map[string]bool{}, 0
	for _, s := range roster.Seats {
		if !isVoter(s) || s.ReplacedBy != 0 {
			continue
		}
		if all[zones[s.Node]] = true; up(s) {
			live[zones[s.Node]] = true
			voters++
		}
	}
	return []int{len(live), len(all), voters}
}

// raftChange returns what the Raft node must do for a logged change from one roster to the next.
//
// The log holds a swap as a plain addition and a plain removal. A process of the first release
// takes them as that, and is safe to mix with, since three of four voters overlap every joint quorum.
func raftChange(logged *raftpb.ConfChange, before, after *wire.Roster) raftpb.ConfChangeI {
	began, begins := replaced(before), replaced(after)
	switch {
	case began == nil && begins != nil:
		return &raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(), Changes: []*raftpb.ConfChangeSingle{
			{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(begins.ReplacedBy)},
			{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(begins.Id)},
		}}
	case began != nil && findSeat(after.Seats, began.Id) == nil:
		return &raftpb.ConfChangeV2{} // an empty change ends joint consensus
	default:
		return logged
	}
}
