package replication

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/knownbug"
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

func TestAChangeOfWitnessesEndsWhileAZoneIsAway(t *testing.T) {
	if _, failure := simulate(8074229, nil); failure != "" {
		knownbug.Expect(t, "A node's change of witnesses can stay unfinished while a zone is away", "some disk was not proven after", errors.New(failure))
	}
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
