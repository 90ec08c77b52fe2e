package replication

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/replication/wire"
)

// These histories are within the promises, and telling clones apart has not met them.

const rebootBesideALostZone = "A reboot just as a zone is lost, or a second stop before it is proven, makes shards wait for that zone"

func TestAMachineMayRebootAsAZoneIsLost(t *testing.T) {
	t.Parallel()
	err := tryScript(6, func(w *world, r *simRecord) {
		w.setApart(w.zone("0")...)
		w.restart(pick(w, w.zone("1")...))
		w.mustServe(r.keys.lo)
	})
	knownbug.Expect(t, rebootBesideALostZone, "does not serve", err)
}

func TestMachinesMayRebootInTurnAsAZoneIsLost(t *testing.T) {
	t.Parallel()
	err := tryScript(6, func(w *world, r *simRecord) {
		w.keepZoneAway("0")
		w.restartInTurn(w.restart)
		w.mustServe(r.keys.lo)
		for _, n := range w.nodes {
			n.absent = false
		}
	})
	knownbug.Expect(t, rebootBesideALostZone, "some disk was not proven after", err)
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
	knownbug.Expect(t, rebootBesideALostZone, "does not serve", err)
}

// rebootAWitnessWithoutAZone loses a zone, and reboots one of n's witnesses once n would usually have noticed.
// It fails unless every disk then has its stamps witnessed, and ends its change to six witnesses.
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
	for _, n := range w.nodes {
		n.absent = false
	}
}

func TestAChangeOfWitnessesEndsWhileAZoneIsAway(t *testing.T) {
	slowtest.SkipIfShort(t)
	playScript(t, 9, func(w *world, _ *simRecord) { w.rebootAWitnessWithoutAZone(pick(w, w.zone("1")...), "0") })
}

// The calls that were lost in the cut hang, so the node hears from too few witnesses to withdraw the zone's before the reboot.
func TestAWitnessMayRebootBeforeANodeThatWasCutOffHasNoticedALostZone(t *testing.T) {
	t.Parallel()
	err := tryScript(9, func(w *world, _ *simRecord) {
		n := pick(w, w.zone("1")...)
		w.setApart(n)
		w.runFor(2 * refreshBeats * defaultBeat)
		clear(w.cuts)
		w.rebootAWitnessWithoutAZone(n, "0")
	})
	knownbug.Expect(t, rebootBesideALostZone, "some disk is not witnessed", err)
}

func TestReadsGoOnWithoutAMemberAndThreeWitnesses(t *testing.T) {
	c := three(t, 6, realBeat)
	c.witnessAll()
	c.put(1, "v")
	for _, node := range []string{"c", "d", "e", "f"} {
		c.isolate(node)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(c.beat) {
		if value, ok := c.tryGet(ctx, 1); ok {
			if value != "v" {
				t.Errorf("read %q", value)
			}
			return
		}
	}
	knownbug.Expect(t, "Reads wait while a member and three witnesses of another are absent", "no read was served", errors.New("no read was served"))
}
