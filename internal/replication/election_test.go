package replication

import (
	"testing"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// The followers believe in a leader that is recovering, and nothing has told them so. It is below its
// floor and cannot campaign, so its hellos are their only sign that the group has no leader.
func TestFollowersLeaveALeaderThatLooksForOne(t *testing.T) {
	all, a, b, c := asleepThree(t)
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
	term := b.Status().Term
	releaseB()
	releaseC()
	// Only another member can be elected, but it hands the lead back at once.
	all.eventually("a later term has committed", func() bool {
		last, index := b.LogEnd()
		return last > term && b.Status().Applied >= index
	})
	all.put(1, "second")
	all.awaitPhase("a", 1, Running)
}
