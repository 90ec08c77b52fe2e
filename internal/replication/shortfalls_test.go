package replication

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/replication/wire"
)

// In these histories a group may wait, because a reboot or an absence cannot be told from a clone's work. Each script
// ends by bringing everything back. The groups must then serve, and no answer may have been wrong.

const secondStop = "A second stop before a rebooted process is proven makes shards wait for an absent zone"

// keepWriting has clients try a key for as long as a group is given to serve, whether or not it does.
func (w *world) keepWriting(key byte) {
	w.runUntil(servesWithin, func() bool {
		w.clients.start(key, true)
		return false
	})
}

func TestTheWaitAfterARebootAsAZoneIsLostEndsWhenItReturns(t *testing.T) {
	slowtest.SkipIfShort(t)
	playScript(t, 6, func(w *world, r *simRecord) {
		w.setApart(w.zone("0")...)
		w.restart(pick(w, w.zone("1")...))
		w.keepWriting(r.keys.lo)
	})
}

func TestTheWaitAfterRebootsInTurnAsAZoneIsLostEndsWhenItReturns(t *testing.T) {
	slowtest.SkipIfShort(t)
	playScript(t, 6, func(w *world, r *simRecord) {
		w.keepZoneAway("0")
		for range 3 {
			w.pause()
			w.restart(pick(w, slices.Concat(w.zone("1"), w.zone("2"))...))
			w.keepWriting(r.keys.lo)
		}
		w.endAbsences()
	})
}

func (w *world) endAbsences() {
	for _, n := range w.nodes {
		n.absent = false
	}
}

func TestAProcessMayStopJustAfterARebootWhileAZoneIsAway(t *testing.T) {
	t.Parallel()
	err := tryScript(6, func(w *world, r *simRecord) {
		members := w.shuffledMembers(r)
		w.setApart(w.zone(members[1].zone)...)
		w.runFor(15 * time.Second)
		w.restart(members[0])
		w.restartProcess(members[0])
		w.mustServe(r.keys.lo)
	})
	knownbug.Expect(t, secondStop, "does not serve", err)
}

// rebootAWitnessWithoutAZone loses a zone, and reboots one of n's witnesses once n would usually have noticed.
func (w *world) rebootAWitnessWithoutAZone(n *simNode, zone string) {
	witnesses := n.process.host.stamps.witnesses
	present := witnesses[slices.IndexFunc(witnesses, func(witness *wire.Witness) bool { return w.node(witness.Name).zone != zone })]
	w.keepZoneAway(zone)
	w.runFor((overdueBeats + 2*refreshBeats) * defaultBeat)
	w.restart(w.node(present.Name))
	w.runFor(time.Minute)
}

func TestAChangeOfWitnessesEndsWhileAZoneIsAway(t *testing.T) {
	slowtest.SkipIfShort(t)
	playScript(t, 9, func(w *world, _ *simRecord) {
		n := pick(w, w.zone("1")...)
		w.rebootAWitnessWithoutAZone(n, "0")
		if !w.runUntil(servesWithin, w.witnessed) {
			w.failf("some disk is not witnessed; %s relies on %v", n.name, n.process.host.Witnesses())
		}
		w.endAbsences()
	})
}

// The calls that were lost in the cut hang, so the node hears from too few witnesses to withdraw the zone's before the reboot.
func TestTheWaitOfANodeThatWasCutOffAsAZoneWasLostEndsWhenItReturns(t *testing.T) {
	slowtest.SkipIfShort(t)
	playScript(t, 9, func(w *world, _ *simRecord) {
		n := pick(w, w.zone("1")...)
		w.setApart(n)
		w.runFor(2 * refreshBeats * defaultBeat)
		clear(w.cuts)
		w.rebootAWitnessWithoutAZone(n, "0")
		w.endAbsences()
	})
}

func TestReadsWaitWithoutAMemberAndThreeWitnessesUntilTheyReturn(t *testing.T) {
	c := three(t, 6, realBeat)
	c.witnessAll()
	c.put(1, "v")
	for _, node := range []string{"c", "d", "e", "f"} {
		c.isolate(node)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(c.beat) {
		if value, ok := c.tryGet(ctx, 1); ok {
			t.Fatalf("read %q, which a clone may have changed", value)
		}
	}
	c.heal()
	c.expect(1, "v")
}
