package replication

import (
	"testing"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// The followers believe in a leader that is recovering, and nothing has told them so. It is below its
// floor and cannot campaign, so its hellos are their only sign that the group has no leader.
func TestFollowersLeaveALeaderThatLooksForOne(t *testing.T) {
	all, a, b, c := asleepThree(t, manual)
	for _, g := range []*Group{a, b, c} {
		g.Want(Want{Gen: 1, Members: membersOn("abc")}) // with no preferred leader, the next one does not hand the lead back
	}
	releaseB, releaseC := all.hold(b), all.hold(c)
	a.call(func() {
		r := a.replica
		r.beginRecovery()
		r.recovery.floor = position{r.term, r.log.last().index + 1}
	})
	for _, g := range []*Group{b, c} {
		lost := false
		all.eventually("the resignation is lost", func() bool {
			for _, l := range takeLetters(g) {
				if l.Kind == wire.Envelope_RESIGN {
					lost = true
				} else {
					g.receive(l)
				}
			}
			return lost
		})
	}
	releaseB()
	releaseC()
	all.awaitLeader(1, "bc")
	all.put(1, "second")
	all.awaitPhase("a", 1, Running)
}
