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
	releaseB()
	releaseC()
	all.awaitLeader(1, "bc")
	all.put(1, "second")
	all.awaitPhase("a", 1, Running)
}

func TestDelaysStretchOnlyWhileManyGroupsSeekALeader(t *testing.T) {
	t.Parallel()
	_, failure := simulateWith(2, nil, func(w *world) {
		w.begin()
		w.awaitWhole()
		for _, n := range w.nodes {
			if seekers := n.process.host.seekers.Load(); seekers != 0 {
				w.failf("%s counts %d seekers among groups that have leaders", n.name, seekers)
			}
		}
		r := w.catalog.records[0]
		m := w.machineOf(r, r.want.Members[0])
		replica, host := m.handle.replica, m.p.host
		host.seekers.Add(3 * crowd)
		led := replica.span(1)
		replica.beginRecovery()
		if replica.countSeeker(); led != defaultBeat || replica.span(1) != 4*defaultBeat {
			w.failf("a beat lasts %v under a leader, and %v without", led, replica.span(1))
		}
	})
	if failure != "" {
		t.Error(failure)
	}
}
