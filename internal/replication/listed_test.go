package replication

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/replication/wire"
)

// The write's stamps reach a, b, f and a clone of e. Then only c, d and the original e are left to judge b's old disk,
// and they prove it. So the write must not have been acknowledged.
func TestNoWriteIsAcknowledgedThatTheOriginalOfAClonedWitnessCouldLose(t *testing.T) {
	c := three(t, 6, realBeat)
	c.witnessAll()
	original := c.process("e")
	defer original.shutDown()
	c.whileAllListed("b", func() {
		original.off.Store(true) // which cuts it off, and not its clone
		c.isolate("c")
		c.isolate("d")
	})
	c.boot("e", c.copyDisk("e"))
	c.relocateAll()
	c.eventually("b names those that it waits for", func() bool {
		return slices.Equal(c.process("b").host.MissingWitnesses(), []string{"c", "d"})
	})
	ctx, cancel := context.WithTimeout(t.Context(), 4*c.beat)
	defer cancel()
	if c.tryPropose(ctx, putCommand(2, "unwitnessed"), 2) == nil {
		t.Fatal("the write was acknowledged")
	}
	c.offerWitnesses("a", "c", "d")
	c.offerWitnesses("b", "c", "d")
	c.put(1, "giving the two up ends the wait")
}

// whileAllListed calls do while a node's disk lists the present run of each of its witnesses.
// A witness that answers late is withdrawn for a while, and can then prove nothing.
func (c *cluster) whileAllListed(node string, do func()) {
	s := &c.process(node).host.stamps
	c.eventually(node+" lists every witness", func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		listed := s.allSureLocked()
		if listed {
			do()
		}
		return listed
	})
}

// witnessedApart returns a member of a group and a witness of its disk that shares no group with it, or nil.
func (w *world) witnessedApart(r *simRecord) (member, witness *simNode) {
	for _, member := range w.shuffledMembers(r) {
		for _, witness := range mapped(member.process.host.Witnesses(), w.node) {
			if witness.zone == member.zone && !w.shareAGroup(member, witness) {
				return member, witness
			}
		}
	}
	return nil, nil
}

func (w *world) zone(name string) []*simNode {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *simNode) bool { return n.zone != name })
}

// A witness is cut off with another zone, and a second machine takes its name. The zone that the member is left with
// then dies, and the member returns to the first with an old disk.
func TestAReplacedWitnessProvesNoOldDisk(t *testing.T) {
	for what, empty := range map[string]bool{"the original of a clone": false, "a removed node whose name is reused": true} {
		t.Run(what, func(t *testing.T) {
			playScript(t, 6, func(w *world, r *simRecord) {
				victim, original := w.witnessedApart(r)
				if victim == nil {
					return
				}
				others := slices.DeleteFunc(w.shuffledMembers(r), func(n *simNode) bool { return n == victim })
				w.copyDisk(victim)
				if w.cloneNow(original); empty {
					w.emptyTwin()
				}
				w.setApart(append(w.zone(others[0].zone), original)...)
				original.process.cutFromCatalog = true
				w.runFor(15 * time.Second)
				for _, n := range w.zone(others[1].zone) {
					w.crash(n)
				}
				w.stopTwin()
				w.rollBack(victim)
				clear(w.cuts)
				w.boot(victim)
				w.runFor(15 * time.Second)
			})
		})
	}
}

func TestAWitnessMayRestartWhileAZoneIsAway(t *testing.T) {
	for what, restart := range map[string]func(*world, *simNode){
		"its process, at once": (*world).restartProcess,
		"its machine, once the absence has been noticed": func(w *world, n *simNode) {
			w.runFor(4 * time.Second)
			w.crash(n)
			w.boot(n)
		},
	} {
		t.Run(what, func(t *testing.T) {
			playScript(t, 6, func(w *world, r *simRecord) {
				w.setApart(w.zone("0")...)
				restart(w, pick(w, w.zone("1")...))
				w.mustServe(r.keys.lo)
			})
		})
	}
}

// Had it withdrawn the runs that it could not reach, too few would be left to prove it without a zone.
func TestAHostThatIsCutOffWithdrawsNoRun(t *testing.T) {
	playScript(t, 6, func(w *world, r *simRecord) {
		n := w.node("b")
		w.isolate(n)
		w.runFor(30 * time.Second)
		w.crash(n)
		clear(w.cuts)
		w.setApart(w.zone("0")...)
		w.boot(n)
		if !w.runUntil(servesWithin, n.process.host.Proven) {
			w.failf("b was not proven")
		}
	})
}

// Every witness that returns has rebooted, and the two that do not cannot be given up while the catalog waits for them.
func TestGivingUpAMemberIsEnoughAfterAPowerCutFromWhichAZoneDoesNotReturn(t *testing.T) {
	playScript(t, 6, func(w *world, r *simRecord) {
		for _, n := range w.zone("0") {
			w.keepAway(n)
		}
		w.powerCut()
		w.serveWithoutZone(r, "0")
	})
}

func TestARestartEndsTheWaitForAWitnessThatRebootedAsAZoneWasLost(t *testing.T) {
	playScript(t, 6, func(w *world, r *simRecord) {
		for _, n := range w.zone("0") {
			w.keepAway(n)
		}
		w.crash(w.node("b"))
		w.boot(w.node("b"))
		w.runFor(5 * time.Second)
		for _, n := range w.nodes {
			w.restartProcess(n)
		}
		w.serveWithoutZone(r, "0")
	})
}

// serveWithoutZone demands that a group serves once it has given up its member in an absent zone, which then returns.
func (w *world) serveWithoutZone(r *simRecord, zone string) {
	r.edit(func(want *Want) { want.Gone = mapped(w.zone(zone), func(n *simNode) string { return n.name }) })
	w.mustServe(r.keys.lo)
	r.edit(func(want *Want) { want.Gone = nil })
	for _, n := range w.nodes {
		n.absent = false
	}
}

// Both go back together, so the witness answers from a run that the disk has not listed.
func TestAWitnessThatIsRolledBackWithADiskDoesNotProveIt(t *testing.T) {
	playScript(t, 6, func(w *world, r *simRecord) {
		victim, witness := w.witnessedApart(r)
		if victim == nil {
			return
		}
		others := slices.DeleteFunc(w.shuffledMembers(r), func(n *simNode) bool { return n == victim })
		w.copyDisks()
		w.setApart(w.zone(others[0].zone)...)
		w.mustServe(r.keys.lo)
		w.runFor(5 * time.Second)
		for _, n := range w.zone(others[1].zone) {
			w.crash(n)
		}
		w.rollBack(victim)
		w.rollBack(witness)
		clear(w.cuts)
		w.boot(victim)
		w.boot(witness)
		w.runFor(15 * time.Second)
	})
}

// The members would take such a copy to account for that run, whose stamps no longer respect the list.
func TestACopyFromJustAfterItsListWasDroppedHasNone(t *testing.T) {
	playScript(t, 6, func(w *world, r *simRecord) {
		n := w.shuffledMembers(r)[0]
		s := &n.process.host.stamps
		record := readMessage(n.process.host.disk, []byte(stampKey), new(wire.StampRecord))
		for _, l := range record.Listed[1:] {
			l.Withdrawn = true
		}
		n.process.execute(func() { s.host.store([]byte(stampKey), record) })
		w.restart(n)
		w.restart(n)
		if provers := n.process.host.stamps.provers; len(provers) > 0 {
			w.failf("%s may be proven by %v", n.name, provers)
		}
	})
}

// The members take a copy from just after the reboot to account for that run. The original of a cloned witness and an
// absent zone can prove it, so the run must not have a stamp witnessed without them.
func TestACopyFromJustAfterARebootLacksNoWitnessedStamp(t *testing.T) {
	playScript(t, 6, func(w *world, _ *simRecord) {
		rebooted, original := w.zone("1")[0], w.zone("1")[1]
		w.cloneNow(original)
		w.setApart(append(w.zone("0"), original)...)
		original.process.cutFromCatalog = true
		w.restart(rebooted)
		if run := rebooted.process.host; w.runUntil(servesWithin, func() bool { return run.stamps.isWitnessed(1) }) {
			w.failf("a stamp of %s was witnessed", rebooted.name)
		}
		w.stopTwin()
	})
}

// Calls to a silent zone hang, so its witnesses still count as answering long after their runs were withdrawn.
func TestSilentWitnessesAreNotListedAgainWhenAThirdStops(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, gap := range []time.Duration{4 * time.Second, 6 * time.Second, 8 * time.Second} {
		t.Run(gap.String(), func(t *testing.T) {
			playScript(t, 6, func(w *world, r *simRecord) {
				w.setApart(w.zone("0")...)
				w.runFor(gap)
				rebooted := pick(w, w.zone("1")...)
				w.crash(rebooted)
				w.runFor(3 * time.Second)
				w.boot(rebooted)
				w.mustServe(r.keys.lo)
			})
		})
	}
}
