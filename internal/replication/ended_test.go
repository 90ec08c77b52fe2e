package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/slowtest"
)

// The clone works with one zone. Its witness forgets that, and then vouches for the original to the other zone.
func TestTwinsBesideARolledBackWitnessLoseNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	playScript(t, 6, func(w *world, r *simRecord) {
		original, witness := w.witnessedApart(r)
		if original == nil {
			return
		}
		others := slices.DeleteFunc(w.shuffledMembers(r), func(n *simNode) bool { return n == original })
		far := append(w.zone(others[0].zone), original)
		w.setApart(w.zone(others[0].zone)...)
		w.runFor(5 * time.Second)
		w.copyDisk(witness)
		w.cloneNow(original)
		w.isolate(original)
		for _, n := range w.zone(others[0].zone) {
			w.separate(w.twin, n)
		}
		original.process.cutFromCatalog = true
		w.runFor(15 * time.Second)
		lockID := witness.lockID
		w.crash(witness)
		witness.disk, witness.lockID, witness.old = witness.images[len(witness.images)-1], lockID, true
		clear(w.cuts)
		w.setApart(append(far, witness)...)
		w.boot(witness)
		w.runFor(30 * time.Second)
		w.stopTwin()
		clear(w.cuts)
	})
}

func TestAMachineMayRebootCleanlyAsAZoneIsLost(t *testing.T) {
	playScript(t, 6, func(w *world, r *simRecord) {
		w.setApart(w.zone("0")...)
		stopping := pick(w, w.zone("1")...).process
		stopCleanly(stopping)
		w.runUntil(servesWithin, func() bool { return stopping.off })
		w.mustServe(r.keys.lo)
	})
}

func TestOnlyACleanStopOutlastsAReboot(t *testing.T) {
	c := newCluster(t, 1)
	for _, clean := range []bool{true, false} {
		p := c.process("a")
		if clean {
			p.host.StepAside(t.Context())
		}
		p.host.Close()
		c.restart("a")
		if ended := c.process("a").host.stamps.audit.run == p.host.incarnation; ended != clean {
			t.Errorf("after a stop that was clean (%v), the run counts as ended (%v)", clean, ended)
		}
	}
}

// The catalog may need that witness before it can admit it.
func TestAWitnessEndsItsLastRunBeforeItIsAdmitted(t *testing.T) {
	playScript(t, 6, func(w *world, r *simRecord) {
		members := w.shuffledMembers(r)
		witness := w.nodes[slices.IndexFunc(w.nodes, func(n *simNode) bool { return n.zone == "1" && !slices.Contains(members, n) })]
		w.setApart(w.zone("0")...)
		w.restartProcess(witness)
		witness.process.cutFromCatalog = true
		w.runFor(5 * time.Second)
		w.mustServe(r.keys.lo)
		if witness.process.host.Admitted() {
			w.failf("%s was admitted", witness.name)
		}
	})
}

func TestTwinsBesideAForgetfulWitnessLoseNothing(t *testing.T) { playForgetfulWitness(t, false) }

// The clone's second run knows that its first has ended, which says nothing of the original.
func TestTwinsBesideAForgetfulWitnessLoseNothingIfTheCloneRestartsAtOnce(t *testing.T) {
	playForgetfulWitness(t, true)
}

func playForgetfulWitness(t *testing.T, cloneRestarts bool) {
	slowtest.SkipIfShort(t)
	for _, nodes := range []int{6, 7, 9} {
		t.Run("", func(t *testing.T) {
			playScript(t, nodes, func(w *world, _ *simRecord) {
				for range 2 {
					w.forgetfulWitnessEpisode(cloneRestarts)
				}
			})
		})
	}
}

// forgetfulWitnessEpisode has a member's clone proven by three witnesses, while the original is with the other two. One of the three
// is then rolled back in place, so that it seems only to have crashed, and joins the original.
func (w *world) forgetfulWitnessEpisode(cloneRestarts bool) {
	if !w.hasWitnesses() {
		return
	}
	w.awaitWhole()
	members := w.shuffledMembers(w.anyRecord())
	original, behind, holder := members[0], members[1], members[2]
	witnesses := mapped(original.process.host.Witnesses(), w.node)
	w.random.Shuffle(len(witnesses), func(i, j int) { witnesses[i], witnesses[j] = witnesses[j], witnesses[i] })
	// No group may have two old disks.
	i := slices.IndexFunc(witnesses, func(n *simNode) bool { return !w.shareAGroup(n, original) })
	if i < 0 {
		return
	}
	forgetful, far := witnesses[i], []*simNode{behind}
	for _, n := range witnesses {
		apart := slices.DeleteFunc(slices.Clone(far), func(n *simNode) bool { return !slices.Contains(witnesses, n) })
		if len(apart) < 2 && n != forgetful && n != holder && n != behind {
			far = append(far, n)
		}
	}
	w.maybe(0.3, func() { // the original notices their absence first
		w.setApart(far...)
		w.pause()
		clear(w.cuts)
	})
	w.copyDisk(forgetful)
	if w.cloneNow(original); cloneRestarts {
		w.restartProcess(w.twin)
	}
	original.process.cutFromCatalog = true
	w.isolate(original)
	w.separate(holder, behind)
	for _, n := range far {
		w.separate(w.twin, n)
		w.maybe(0.3, func() { w.separate(forgetful, n) })
	}
	w.runFor(w.upTo(8 * time.Second))

	lockID := forgetful.lockID
	w.crash(forgetful)
	w.logf("%s is rolled back in place", forgetful.name)
	forgetful.disk, forgetful.lockID, forgetful.old = forgetful.images[len(forgetful.images)-1], lockID, true
	for _, n := range append(far, forgetful) {
		for _, other := range []*simNode{original, forgetful} {
			delete(w.cuts, [2]*simNode{n, other})
			delete(w.cuts, [2]*simNode{other, n})
		}
	}
	w.separate(w.twin, forgetful)
	w.boot(forgetful)
	w.maybe(0.3, func() { // by now its disk may count as repaired
		w.runFor(w.upTo(3 * time.Second))
		w.restartProcess(forgetful)
	})
	w.runFor(w.upTo(20 * time.Second))
	w.endTwins()
}
