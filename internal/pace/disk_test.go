package pace

import (
	"testing"
	"time"
)

func TestDiskGovernorFollowsTheCapacityFromJustAbove(t *testing.T) {
	var g DiskGovernor
	// The second is a volume that runs out of burst credit, and the third one that has earned it again.
	for _, capacity := range []float64{250e6, 55e6, 250e6} {
		used := govern(&g, capacity, 0, 110*time.Second)
		if share := g.Rate() / capacity; used < 0.97 || share < 1 || share > 1+2*headroom {
			t.Errorf("used %.2f of %.0f B/s, and ended with a limit of %.2f of it", used, capacity, share)
		}
	}
}

func TestDiskGovernorGivesUpLittleForDelayThatItDoesNotCause(t *testing.T) {
	for lost := 0.05; lost < 0.76; lost += 0.05 {
		var g DiskGovernor
		if used := govern(&g, 100e6, lost, 10*time.Minute); used < 0.96 {
			t.Errorf("with %.2f of its turns lost, work used %.2f of the capacity", lost, used)
		}
	}
}

func TestDiskGovernorSoonCorrectsARateSetInAStall(t *testing.T) {
	var g DiskGovernor
	govern(&g, 100e6, 0, time.Minute)
	govern(&g, 5e6, 0, time.Second)
	govern(&g, 100e6, 0, 10*time.Second)
	if used := govern(&g, 100e6, 0, 10*time.Second); used < 0.99 {
		t.Errorf("10 s after a stall, used %.2f of the capacity", used)
	}
}

func TestDiskGovernorEndsALimitThatIsNoLongerNeeded(t *testing.T) {
	var g DiskGovernor
	govern(&g, 100e6, 0, time.Minute)
	for range shortHold/GovernorStep + 1 {
		g.Tick(Load{Time: GovernorStep, Bytes: 1e6, Congested: GovernorStep})
	}
	if g.Rate() != 0 {
		t.Errorf("the limit is %.0f B/s", g.Rate())
	}
}
