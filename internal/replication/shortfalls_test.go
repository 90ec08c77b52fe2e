package replication

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/replication/wire"
)

// In these histories a group may wait, because a reboot or an absence cannot be told from a clone's work. Each script
// ends by bringing everything back. The groups must then serve, and no answer may have been wrong.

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
		w.mustWait(r.keys.lo)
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
	slowtest.SkipIfShort(t)
	for _, after := range []time.Duration{0, 10 * time.Millisecond, 100 * time.Millisecond, 600 * time.Millisecond} {
		for what, stop := range map[string]func(*world, *simNode){"crash": (*world).restartProcess, "reboot": (*world).restart} {
			t.Run(what+" after "+after.String(), func(t *testing.T) {
				playScript(t, 6, func(w *world, r *simRecord) {
					members := w.shuffledMembers(r)
					w.setApart(w.zone(members[1].zone)...)
					w.runFor(15 * time.Second)
					w.restart(members[0])
					w.runFor(after)
					stop(w, members[0])
					w.mustServe(r.keys.lo)
				})
			})
		}
	}
}

// rebootAWitnessWithoutAZone loses a zone, and reboots one of n's witnesses once n would usually have noticed.
// Every disk must then have its stamps witnessed, and end its change to six witnesses.
func (w *world) rebootAWitnessWithoutAZone(n *simNode, zone string) {
	witnesses := n.process.host.stamps.witnesses
	present := witnesses[slices.IndexFunc(witnesses, func(witness *wire.Witness) bool { return w.node(witness.Name).zone != zone })]
	w.keepZoneAway(zone)
	w.runFor((overdueBeats + 2*refreshBeats) * defaultBeat)
	w.restart(w.node(present.Name))
	w.runFor(time.Minute)
	if !w.runUntil(servesWithin, w.witnessed) {
		w.failf("some disk is not witnessed; %s relies on %v", n.name, n.process.host.Witnesses())
	}
	w.endAbsences()
}

func TestAChangeOfWitnessesEndsWhileAZoneIsAway(t *testing.T) {
	slowtest.SkipIfShort(t)
	playScript(t, 9, func(w *world, _ *simRecord) {
		n := pick(w, w.zone("1")...)
		w.rebootAWitnessWithoutAZone(n, "0")
	})
}

// The calls that were lost in the cut still hang.
func TestAWitnessMayRebootOnceANodeThatWasCutOffCouldNoticeALostZone(t *testing.T) {
	slowtest.SkipIfShort(t)
	playScript(t, 9, func(w *world, _ *simRecord) {
		n := pick(w, w.zone("1")...)
		w.setApart(n)
		w.runFor(2 * refreshBeats * defaultBeat)
		clear(w.cuts)
		w.rebootAWitnessWithoutAZone(n, "0")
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
