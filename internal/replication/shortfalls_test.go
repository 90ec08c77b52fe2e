package replication

import (
	"context"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/knownbug"
)

// These histories are within the promises, and telling clones apart has not met them.

const rebootBesideALostZone = "A reboot just as a zone is lost, or a second stop before it is proven, makes shards wait for that zone"

func TestAMachineMayRebootAsAZoneIsLost(t *testing.T) {
	knownbug.Open(t, rebootBesideALostZone)
	playScript(t, 6, func(w *world, r *simRecord) {
		w.setApart(w.zone("0")...)
		w.restart(pick(w, w.zone("1")...))
		w.mustServe(r.keys.lo)
	})
}

func TestMachinesMayRebootInTurnAsAZoneIsLost(t *testing.T) {
	knownbug.Open(t, rebootBesideALostZone)
	playScript(t, 6, func(w *world, r *simRecord) {
		w.keepZoneAway("0")
		w.restartInTurn(w.restart)
		w.mustServe(r.keys.lo)
		for _, n := range w.nodes {
			n.absent = false
		}
	})
}

func TestAProcessMayStopJustAfterARebootWhileAZoneIsAway(t *testing.T) {
	knownbug.Open(t, rebootBesideALostZone)
	playScript(t, 6, func(w *world, r *simRecord) {
		members := w.shuffledMembers(r)
		w.setApart(w.zone(members[1].zone)...)
		w.runFor(15 * time.Second)
		w.restart(members[0])
		w.restartProcess(members[0])
		w.mustServe(r.keys.lo)
	})
}

func TestAChangeOfWitnessesEndsWhileAZoneIsAway(t *testing.T) {
	knownbug.Open(t, "A node's change of witnesses can stay unfinished while a zone is away")
	if _, failure := simulate(8074229, nil); failure != "" {
		t.Error(failure)
	}
}

func TestReadsGoOnWithoutAMemberAndThreeWitnesses(t *testing.T) {
	knownbug.Open(t, "Reads wait while a member and three witnesses of another are absent")
	c := three(t, 6, realBeat)
	c.witnessAll()
	c.put(1, "v")
	for _, node := range []string{"c", "d", "e", "f"} {
		c.isolate(node)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(c.beat) {
		if value, ok := c.tryGet(ctx, 1); ok && value == "v" {
			return
		}
	}
	t.Error("no read was served")
}
