package replication

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// forcedTerms puts the survivor's term past any that the lost members are likely to have reached.
const forcedTerms = 1 << 20

// ForceSoleMember is an operator's last resort for a group that has lost most of its
// members. It makes the replica in a stopped host's DB the only member, at the given
// Gen, which must be above any that the group or its owner has used. Every entry in
// its log becomes committed, and writes that it never received are lost. The other
// members must never return: together they would be a second group.
func ForceSoleMember(db *pebble.DB, group, gen uint64) (Member, error) {
	logs, err := loadLogs(db, new(budget))
	if err != nil {
		return Member{}, fmt.Errorf("read the Raft logs: %w", err)
	}
	var best *raftLog
	for _, l := range logs {
		whole := l.record.Installing == nil && l.record.Applied <= l.last().index && findSeat(l.record.Roster.GetSeats(), l.replica) != nil
		if l.group == group && whole && (best == nil || best.last().before(l.last())) {
			best = l
		}
	}
	if best == nil {
		return Member{}, fmt.Errorf("this disk has no whole replica of group %d; try another member's", group)
	}
	if gen <= best.record.Roster.Gen {
		return Member{}, fmt.Errorf("group %d is already at gen %d; give a higher one", group, best.record.Roster.Gen)
	}
	self := []Member{memberOf(findSeat(best.record.Roster.Seats, best.replica))}
	best.record.Roster = &wire.Roster{Seats: seatsFor(self, asFounder), Gen: gen, Wanted: seatsFor(self, asLearner), Settled: gen}
	best.record.RosterIndex, best.record.Broken = best.last().index, ""
	best.record.FloorTerm, best.record.FloorIndex = 0, 0
	best.hard = hardState{term: best.hard.term + forcedTerms, commit: best.last().index}
	return self[0], catch(func() { write(db, pebble.Sync, best.putRecord) })
}
