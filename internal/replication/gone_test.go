package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/slowtest"
)

// mustWait demands that a key does not serve for as long as a group is given to.
func (w *world) mustWait(key byte) {
	w.runFor(time.Second) // for answers that are on their way
	since := w.clock
	if w.keepWriting(key); w.clients.served[key] > since {
		w.failf("key %d serves%s", key, w.describe())
	}
}

// giveUp does what the owner does after `recover --gone`. A later call replaces the list.
func (w *world) giveUp(nodes ...*simNode) {
	gone := mapped(nodes, func(n *simNode) string { return n.name })
	for _, r := range w.catalog.records {
		r.edit(func(want *Want) { want.Gone = gone })
	}
	left := slices.DeleteFunc(slices.Clone(w.nodes), func(n *simNode) bool { return slices.Contains(nodes, n) })
	for _, n := range left {
		if p := n.process; p != nil {
			p.execute(func() {
				p.host.SetCandidates(n.zone, Shortlist(n.candidate(), mapped(left, (*simNode).candidate)), gone)
			})
		}
	}
}

// These are the waits that the manual states under "One absent machine". Each history keeps the first member away, and perhaps others.
func TestGivingUpTheAbsentEndsEachStatedWait(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, c := range map[string]struct {
		nodes   int
		history func(w *world, members []*simNode)
	}{
		"another member's disk is old": {6, func(w *world, members []*simNode) {
			old := members[1].process.image()
			w.restartProcess(members[1])
			w.awaitWhole()
			w.keepAway(members[0])
			w.runFor(5 * time.Second) // so that the third has every write
			w.crash(members[1])
			members[1].disk, members[1].old = old, true
			w.boot(members[1])
		}},
		"a zone does not return from a power cut": {9, func(w *world, members []*simNode) {
			w.keepZoneAway(members[0].zone)
			w.powerCut()
		}},
		"two restarts overlap while a zone is away": {6, func(w *world, members []*simNode) {
			w.keepZoneAway(members[0].zone)
			w.runFor(15 * time.Second)
			w.restartProcess(members[1])
			w.restartProcess(members[2])
		}},
		"a machine reboots as a zone is lost": {6, func(w *world, members []*simNode) {
			w.keepZoneAway(members[0].zone)
			w.restart(members[1])
		}},
		"three witnesses of another member are absent": {9, func(w *world, members []*simNode) {
			witnesses := mapped(members[1].process.host.Witnesses(), w.node)
			for _, n := range append(slices.DeleteFunc(witnesses, func(n *simNode) bool { return n == members[2] })[:3], members[0]) {
				w.keepAway(n)
			}
		}},
		"another member restarts without witnesses": {3, func(w *world, members []*simNode) {
			w.keepAway(members[0])
			w.restartProcess(members[1])
		}},
	} {
		t.Run(name, func(t *testing.T) {
			playScript(t, c.nodes, func(w *world, r *simRecord) {
				c.history(w, w.shuffledMembers(r))
				w.mustWait(r.keys.lo)
				w.giveUp(slices.DeleteFunc(slices.Clone(w.nodes), func(n *simNode) bool { return !n.absent })...)
				w.mustServe(r.keys.lo)
				w.giveUp()
				w.endAbsences()
			})
		})
	}
}
