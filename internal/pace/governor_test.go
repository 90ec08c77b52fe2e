package pace

import (
	"cmp"
	"math"
	"testing"
	"time"
)

// Package budget simulates the governors with the queues of disks and links. These tests give them whole steps.

// govern runs background work for a time, and returns the share of the capacity that it uses. The resource is congested
// if it is asked for more than that, or if a share of the work's turns is lost to delay with another cause.
func govern(g Governor, capacity, lost float64, length time.Duration) (used float64) {
	steps := int(length / GovernorStep)
	for range steps {
		asked := cmp.Or(g.Rate(), math.Inf(1)) * (1 - lost)
		s := Load{Time: GovernorStep, Bytes: int64(min(asked, capacity) * GovernorStep.Seconds()), Backlog: true, Held: asked < 2*capacity}
		if asked > capacity || lost > 0 {
			s.Congested = GovernorStep / 2
		}
		used += min(asked/capacity, 1) / float64(steps)
		g.Tick(s)
	}
	return used
}

func TestDiskGovernorLimitsOnlyWorkThatSaturatesTheDisk(t *testing.T) {
	for name, change := range map[string]func(*Load){
		"":                   func(*Load) {},
		"a trickle":          func(s *Load) { s.Bytes = 1e4 },
		"another bottleneck": func(s *Load) { s.Backlog = false },
		"a moment's delay":   func(s *Load) { s.Congested /= 10 },
	} {
		s := Load{Time: GovernorStep, Bytes: 7e6, Congested: GovernorStep, Backlog: true}
		change(&s)
		var g DiskGovernor
		for range shortHold / GovernorStep {
			g.Tick(s)
		}
		if g.Rate() > 0 != (name == "") {
			t.Errorf("with %q, the limit is %.0f B/s", name, g.Rate())
		}
	}
}

func TestDiskGovernorDoesNotTakeATrickleForTheCapacity(t *testing.T) {
	for name, rates := range map[string][]float64{"tiny": {5e4, 5e4, 5e4, 5e4}, "uneven": {9e6, 3e6, 8e6, 5e6}} {
		g := new(DiskGovernor)
		for _, rate := range rates {
			g.Tick(Load{Time: GovernorStep, Bytes: int64(rate * GovernorStep.Seconds()), Congested: GovernorStep, Backlog: true})
		}
		govern(g, 100e6, 0, 10*time.Second)
		if used := govern(g, 100e6, 0, 10*time.Second); used < 0.99 {
			t.Errorf("10 s after a %s trickle, work used %.2f of the capacity", name, used)
		}
	}
}
