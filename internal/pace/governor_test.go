package pace

import (
	"cmp"
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

// govern runs background work against a resource that makes operations wait whenever it is asked for more
// than its capacity. It returns the share of the capacity that was used, and of the time that was congested.
func govern(g *Governor, capacity float64, length time.Duration, noisy func(step int) bool) (used, congested float64) {
	steps := int(length / GovernorStep)
	for step := range steps {
		asked := cmp.Or(g.Rate(), math.Inf(1))
		s := Load{Time: GovernorStep, Bytes: int64(min(asked, capacity) * GovernorStep.Seconds()), Backlog: true, Even: true}
		if asked > capacity {
			congested += 1 / float64(steps)
		}
		if asked > capacity || noisy != nil && noisy(step) {
			s.Overdue = GovernorStep / 2
		}
		used += min(asked/capacity, 1) / float64(steps)
		g.Tick(s)
	}
	return used, congested
}

func TestGovernorFollowsTheCapacityFromJustBelow(t *testing.T) {
	var g Governor
	// The second is a volume that runs out of burst credit, and the third one that has earned it again.
	for _, capacity := range []float64{250e6, 55e6, 250e6} {
		if used, congested := govern(&g, capacity, 2*time.Minute, nil); congested > 0.07 || used < 0.5 {
			t.Errorf("while finding %.0f B/s, used %.2f of it and was congested for %.3f of the time", capacity, used, congested)
		}
		if used, congested := govern(&g, capacity, 5*time.Minute, nil); congested > 0.03 || used < 0.94 {
			t.Errorf("at %.0f B/s, used %.2f of it and was congested for %.3f of the time", capacity, used, congested)
		}
	}
}

func TestGovernorGivesUpLittleForDelayThatItDoesNotCause(t *testing.T) {
	for name, noisy := range map[string]func(int) bool{
		"always":       func(int) bool { return true },
		"now and then": func(step int) bool { return step%20 < 4 },
	} {
		var g Governor
		if used, _ := govern(&g, 100e6, 10*time.Minute, noisy); used < evenShare-0.01 {
			t.Errorf("with other delay %s, used %.2f of the capacity", name, used)
		}
	}
}

func TestGovernorSoonCorrectsACapacityMeasuredInAStall(t *testing.T) {
	var g Governor
	govern(&g, 100e6, time.Minute, nil)
	govern(&g, 5e6, time.Second, nil)
	govern(&g, 100e6, 10*time.Second, nil)
	if used, _ := govern(&g, 100e6, 10*time.Second, nil); used < 0.9 {
		t.Errorf("10 s after a stall, used %.2f of the capacity", used)
	}
}

func TestGovernorDoesNotTakeATrickleForTheCapacity(t *testing.T) {
	for name, steps := range map[string][]float64{"tiny": {5e4, 5e4, 5e4, 5e4}, "uneven": {9e6, 3e6, 8e6, 5e6}} {
		var g Governor
		for _, rate := range steps {
			g.Tick(Load{Time: GovernorStep, Bytes: int64(rate * GovernorStep.Seconds()), Overdue: GovernorStep, Backlog: true, Even: true})
		}
		govern(&g, 100e6, 10*time.Second, nil)
		if used, _ := govern(&g, 100e6, 10*time.Second, nil); used < 0.9 {
			t.Errorf("10 s after a %s trickle beside late operations, used %.2f of the capacity", name, used)
		}
	}
}

func TestGovernorSetsNoLimitOnAResourceThatIsNotTheBottleneck(t *testing.T) {
	var g Governor
	for range 100 {
		g.Tick(Load{Time: GovernorStep, Bytes: 1e6, Overdue: GovernorStep})
	}
	if g.Rate() != 0 {
		t.Errorf("the limit is %.0f B/s", g.Rate())
	}
}

// On a busy processor every step is late, its end is seen late, and work that keeps to a rate loses some of its turns.
func TestGovernorIsNotMisledByABusyProcessor(t *testing.T) {
	const capacity = 55e6
	var g Governor
	var unseen float64
	random := rand.New(rand.NewPCG(1, 2))
	for step := range int(time.Hour / GovernorStep) {
		rate := capacity
		if g.Rate() > 0 {
			rate = min(capacity, g.Rate()*(1-0.1*random.Float64()))
		}
		before := unseen
		unseen = random.Float64() * rate / 2
		g.Tick(Load{Time: GovernorStep, Bytes: int64((rate + before - unseen) * GovernorStep.Seconds()), Overdue: GovernorStep / 2, Backlog: true, Even: true})
		if g.capacity > 0 && math.Abs(g.capacity/capacity-1) > 0.2 {
			t.Fatalf("at step %d, the capacity is %.0f B/s", step, g.capacity)
		}
	}
}

func TestGovernorKeepsItsCapacityForLaterWorkUnlessThatHasFallen(t *testing.T) {
	for capacity, most := range map[float64]time.Duration{100e6: 0, 40e6: 2 * time.Second} {
		const length = 20 * time.Second
		var g Governor
		govern(&g, 100e6, 10*time.Second, nil)
		g.Resume()
		if used, congested := govern(&g, capacity, length, nil); used < 0.93 || congested*length.Seconds() > most.Seconds() {
			t.Errorf("later work used %.2f of %.0f B/s, and was congested for %.3f of the time", used, capacity, congested)
		}
	}
}

func TestALinkIsFullOnlyIfItDelaysNearlyEveryOperation(t *testing.T) {
	for prompt, full := range map[int64]bool{0: true, 1: true, 8: false} {
		var g Governor
		for range 30 {
			g.Tick(Load{Time: GovernorStep, Bytes: 7e6, Overdue: GovernorStep, Prompt: prompt, Late: 20 - prompt, Backlog: true})
		}
		if g.Rate() > 0 != full {
			t.Errorf("with %d of 20 operations prompt, the limit is %.0f B/s", prompt, g.Rate())
		}
	}
}
