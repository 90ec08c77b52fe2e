package replication

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/slowtest"
)

// These histories are too rare among the simulation's random faults, so each is played by a script.

// playScript runs a script in several worlds of a given size, from when every disk has its witnesses, with all the simulation's checks.
func playScript(t *testing.T, nodes int, script func(w *world, r *simRecord)) {
	t.Parallel()
	if err := tryScript(nodes, script); err != nil {
		t.Fatal(err)
	}
}

// tryScript is playScript that returns the first failure.
func tryScript(nodes int, script func(w *world, r *simRecord)) error {
	for seed, played := uint64(1), 0; played < 6; seed++ {
		if len(newWorld(seed, nil).nodes) != nodes {
			continue
		}
		played++
		if _, failure := simulateWith(seed, nil, func(w *world) {
			w.begin()
			w.awaitWhole()
			script(w, w.catalog.record(catalogGroup))
			w.awaitWhole()
			w.clients.finish()
		}); failure != "" {
			return fmt.Errorf("seed %d: %s", seed, failure)
		}
	}
	return nil
}

// leaderFirst returns the nodes of a whole group's members.
func (w *world) leaderFirst(r *simRecord) []*simNode {
	nodes := w.shuffledMembers(r)
	i := slices.Index(nodes, w.node(w.machineOf(r, r.want.Members[0]).handle.Status().Leader.Node))
	nodes[0], nodes[i] = nodes[i], nodes[0]
	return nodes
}

// cloneNow starts a twin from the disk as it is, with a right clock, and admits it whatever the original does.
func (w *world) cloneNow(n *simNode) {
	w.counts.twins++
	n.old, w.careless = true, true
	w.twin = &simNode{name: n.name, zone: n.zone, old: true, disk: n.process.image()}
	w.boot(w.twin)
}

// setApart cuts some machines off from all the others.
func (w *world) setApart(side ...*simNode) {
	for _, a := range side {
		for _, b := range w.machines() {
			if !slices.Contains(side, b) {
				w.separate(a, b)
			}
		}
	}
}

func (w *world) mustServe(key byte) {
	since := w.clock
	if !w.runUntil(servesWithin, func() bool {
		w.clients.start(key, true)
		return w.clients.served[key] > since
	}) {
		w.failf("key %d does not serve%s", key, w.describe())
	}
}

// The leader and the original hear of nothing, so only the witnesses can tell them to stop confirming reads.
func TestAnOriginalConfirmsNoReadsOnceItsCloneHasVoted(t *testing.T) {
	playScript(t, 6, func(w *world, r *simRecord) {
		members := w.leaderFirst(r)
		w.cloneNow(members[1])
		w.setApart(members[0], members[1])
		w.runFor(5 * time.Second)
		w.mustServe(r.keys.lo)
		for range 20 {
			w.clients.start(r.keys.lo, false)
			w.runFor(defaultBeat)
		}
		w.endTwins()
	})
}

func TestAnOriginalThatWakesAfterItsCloneHasServedDoesNotVote(t *testing.T) {
	for _, nodes := range []int{3, 6} {
		t.Run(map[int]string{3: "without witnesses", 6: "with witnesses"}[nodes], func(t *testing.T) {
			playScript(t, nodes, func(w *world, r *simRecord) {
				members := w.leaderFirst(r)
				leader, original, behind := members[0], members[1], members[2]
				original.process.paused = true
				w.cloneNow(original)
				w.runFor(8 * time.Second)
				behind.process.paused = true
				w.mustServe(r.keys.lo)
				w.crash(leader)
				w.crash(w.twin)
				w.heal()
				w.runFor(15 * time.Second)
				w.endTwins()
			})
		})
	}
}

// The clone has recovered before the move, and never reaches the new member.
func TestANewMemberRefusesARunThatWasSupersededBeforeItJoined(t *testing.T) {
	playScript(t, 4, func(w *world, r *simRecord) {
		leaving, joiner, original, third := w.node("a"), w.node("d"), w.node("b"), w.node("c")
		if !slices.Contains(w.shuffledMembers(r), leaving) {
			leaving, joiner = joiner, leaving
		}
		r.edit(func(want *Want) {
			want.Leader = want.Members[slices.IndexFunc(want.Members, func(m Member) bool { return m.Node == third.name })].ID
		})
		w.runFor(3 * time.Second)
		w.cloneNow(original)
		w.isolate(original)
		w.separate(w.twin, joiner)
		original.process.cutFromCatalog = true
		w.runFor(8 * time.Second)
		w.moveMember(r, leaving)
		if !w.runUntil(servesWithin, func() bool { return r.settled }) {
			w.failf("the move never ended%s", w.describe())
		}
		w.runFor(time.Second)
		clear(w.cuts)
		w.setApart(original, joiner)
		w.runFor(20 * time.Second)
		w.endTwins()
	})
}

// The second copy names witnesses that never heard of the run from the first.
func TestADiskIsNotProvenByWitnessesThatARunNeverReached(t *testing.T) {
	slowtest.SkipIfShort(t)
	playScript(t, 9, func(w *world, r *simRecord) {
		members := w.leaderFirst(r)
		holder, victim, behind := members[0], members[1], members[2]
		named := victim.process.host.Witnesses()
		if slices.Contains(named, behind.name) {
			victim, behind = behind, victim
		}
		w.crash(victim)
		second := victim.disk
		victim.disk, victim.old = w.earliest[victim.name], true
		for _, n := range w.nodes {
			if !slices.Contains(members, n) {
				w.separate(victim, n)
			}
		}
		w.restart(holder) // which would otherwise see that the log is short, and have the replica replaced
		w.boot(victim)
		w.runFor(10 * time.Second)
		w.isolate(behind)
		w.mustServe(r.keys.lo)
		w.crash(holder)
		w.crash(victim)
		victim.disk = second
		clear(w.cuts)
		w.separate(victim, behind)
		w.boot(victim)
		w.runFor(2 * time.Second)
		clear(w.cuts)
		w.runFor(15 * time.Second)
	})
}

// One witness still holds a stamp that the others have dropped, and that the new disk therefore never saw.
func TestAStampFromBeforeARepairDisprovesNothing(t *testing.T) {
	playScript(t, 6, func(w *world, r *simRecord) {
		members := w.shuffledMembers(r)
		witness := w.nodes[slices.IndexFunc(w.nodes, func(n *simNode) bool { return n.zone == members[1].zone && n != members[1] })]
		repaired := func() {
			if !w.runUntil(servesWithin, func() bool { return w.witnessed() && members[1].process.host.stamps.witnessed > 0 }) {
				w.failf("the disk was never repaired%s", w.describe())
			}
			w.runFor(2 * time.Second)
		}
		w.keepAway(witness)
		w.restart(members[1])
		repaired()
		w.replaceDisk(members[1])
		w.boot(members[1])
		repaired()
		w.keepAway(members[0])
		witness.absent = false
		w.powerCut()
		w.mustServe(r.keys.lo)
		members[0].absent = false
	})
}
