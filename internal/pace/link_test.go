package pace

import (
	"cmp"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/knownbug"
)

func TestLinkGovernorFollowsTheCapacityFromBelow(t *testing.T) {
	var g LinkGovernor
	for _, capacity := range []float64{250e6, 55e6, 250e6} {
		govern(&g, capacity, 0, longHold+shortTrial)
		if used := govern(&g, capacity, 0, 5*longHold); math.Abs(used-LinkShare) > 0.01 {
			t.Errorf("used %.2f of %.0f B/s", used, capacity)
		}
	}
}

// A peer's queue delays every round trip, however little this node asks of its own link.
func TestLinkGovernorGivesUpNothingMoreForAPeersQueue(t *testing.T) {
	const capacity, steps = 100e6, 10 * longHold / GovernorStep
	var g LinkGovernor
	var used float64
	for range steps {
		rate := min(cmp.Or(g.Rate(), capacity), capacity)
		used += rate / capacity / float64(steps)
		g.Tick(Load{Time: GovernorStep, Bytes: int64(rate * GovernorStep.Seconds()), Congested: GovernorStep, Backlog: true})
	}
	if math.Abs(used-LinkShare) > 0.01 {
		t.Errorf("used %.2f of the capacity", used)
	}
}

func TestLinkGovernorSoonCorrectsACapacityMeasuredInAStall(t *testing.T) {
	var g LinkGovernor
	govern(&g, 100e6, 0, shortHold)
	govern(&g, 5e6, 0, 3*longTrial)
	govern(&g, 100e6, 0, shortHold)
	if used := govern(&g, 100e6, 0, shortHold); used < 0.99*LinkShare {
		t.Errorf("10 s after a stall, used %.2f of the capacity", used)
	}
}

// A busy processor has bytes counted late, so that steps are uneven.
func TestLinkGovernorIsNotMisledByABusyProcessor(t *testing.T) {
	var g LinkGovernor
	for i := range int64(shortHold / GovernorStep) {
		bytes := 4e6 + i%2*7e6
		if g.Rate() > 0 {
			bytes = int64(g.Rate() * GovernorStep.Seconds())
		}
		g.Tick(Load{Time: GovernorStep, Bytes: bytes, Congested: GovernorStep, Backlog: true})
	}
	if share := g.Rate() / 50e6; math.Abs(share-LinkShare) > 0.02 {
		t.Errorf("the limit is %.2f of the capacity", share)
	}
}

func TestALinkIsFullOnlyIfItDelaysNearlyEveryOperation(t *testing.T) {
	for prompt, limited := range map[int64]bool{1: true, 5: false} {
		var g LinkGovernor
		for range shortHold / GovernorStep {
			g.Tick(Load{Time: GovernorStep, Bytes: 7e6, Congested: GovernorStep, Backlog: true, Prompt: prompt, Late: 20 - prompt})
		}
		if g.Rate() > 0 != limited {
			t.Errorf("with %d of 20 round trips prompt, the limit is %.0f B/s", prompt, g.Rate())
		}
	}
}

// A governor sees no pause, so later work is just more steps.
func TestLinkGovernorKeepsItsLimitForLaterWorkUnlessTheCapacityHasFallen(t *testing.T) {
	congestionAt := func(capacity float64) (congested time.Duration) {
		const steps = 20 * time.Second / GovernorStep
		var g LinkGovernor
		var used float64
		govern(&g, 100e6, 0, 10*time.Second)
		for range steps {
			if g.Rate() == 0 || g.Rate() > capacity {
				congested += GovernorStep
			}
			used += govern(&g, capacity, 0, GovernorStep) / float64(steps)
		}
		if used < 0.99*LinkShare {
			t.Errorf("later work used %.2f of %.0f B/s", used, capacity)
		}
		return congested
	}
	if congested := congestionAt(100e6); congested > 0 {
		t.Errorf("with the same capacity, the link was congested for %v", congested)
	}
	var err error
	if congested := congestionAt(40e6); congested > 2*time.Second {
		err = fmt.Errorf("the link was congested for %v", congested)
	}
	knownbug.Expect(t, "After a link's capacity falls, clients queue behind a restore for about 7 s", `congested for [2-6]\.`, err)
}
