package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// borrow does what a node does while it has had no orders. It makes none of a node's checks for twins.
func (p *simProcess) borrow() {
	for _, m := range p.machines {
		for _, n := range p.w.machines() {
			if n.process == nil || n.name == p.name || n.process.paused || p.w.cuts[[2]*simNode{n, p.simNode}] {
				continue
			}
			for _, lender := range n.process.machines {
				if m.given != nil || lender.group != m.group || lender.given == nil || lender.handle.Status().Phase != Running ||
					!hasMember(slices.Concat(lender.given.Members, lender.given.Leaving), m.replica) {
					continue
				}
				p.w.logf("%s borrows the record of %v from %s", p.name, m.name, n.name)
				p.w.counts.loans++
				m.given = new(*lender.given)
				m.given.Borrowed = true
				p.host.Admit()
				m.handle.Want(*m.given)
			}
		}
	}
}

// staleLenderEpisode moves a group away from a member that hears nothing of it. Another member is rolled back to
// before the move, and finds that one.
func (w *world) staleLenderEpisode() {
	r := w.anyRecord()
	members := w.shuffledMembers(r)
	victim, lender, third := members[0], members[1], members[2]
	w.copyDisks()
	w.afflict(lender, "is cut off from the catalog", func(p *simProcess) { p.cutFromCatalog = true })
	w.isolate(lender)
	var newcomers []*simNode
	for _, from := range []*simNode{lender, third}[:1+w.random.IntN(2)] {
		if to := w.moveMember(r, from); to != nil {
			newcomers = append(newcomers, to)
		}
		w.runUntil(w.upTo(30*time.Second), func() bool { return r.settled })
	}
	w.pause()
	w.rollBack(victim)
	clear(w.cuts)
	for _, n := range newcomers {
		w.maybe(0.7, func() { w.separate(n, victim) })
	}
	w.boot(victim)
	w.runFor(w.upTo(20 * time.Second))
}

// TestSimulationWithBorrowedRecords is TestSimulation, but most processes that restart find the catalog down.
func TestSimulationWithBorrowedRecords(t *testing.T) {
	runSeeds(t, func(w *world) {
		w.begin()
		w.runFor(w.upTo(2 * time.Second))
		for range 2 {
			w.borrowing = true
			pick(w, w.staleLenderEpisode, w.anyEpisode())()
			w.borrowing = false
			w.awaitWhole()
		}
		w.clients.finish()
	})
}

func TestABorrowedWantNeedsEveryMemberToAgreeUnlessTheDiskIsProven(t *testing.T) {
	members := []Member{{1, "a"}, {2, "b"}, {3, "c"}}
	roster := func(gen uint64, members ...Member) *wire.Roster {
		return &wire.Roster{Gen: gen, Seats: seatsFor(members, asFounder), Wanted: seatsFor(members, asLearner)}
	}
	same := &wire.Answer{Roster: roster(5, members...)}
	for what, test := range map[string]struct {
		c                *wire.Answer
		proven, recovers bool
	}{
		"both agree":                      {c: same, recovers: true},
		"one has let go of the group":     {c: &wire.Answer{}},
		"one has other members":           {c: &wire.Answer{Roster: roster(6, members...)}},
		"one has a change in its log":     {c: &wire.Answer{Roster: same.Roster, Changing: true}},
		"one has gone on without another": {c: &wire.Answer{Roster: roster(6, members[2])}},
		"the disk is proven":              {c: &wire.Answer{}, proven: true, recovers: true},
	} {
		c := &recovery{self: members[0], proven: test.proven, answers: map[string]*wire.Answer{"b": same, "c": test.c}}
		if got := c.judge(&Want{Gen: 5, Members: members, Borrowed: true}, same.Roster); got.complete != test.recovers {
			t.Errorf("%s: %+v", what, got)
		}
	}
}
