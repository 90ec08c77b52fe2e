package pace

import (
	"math"
	"time"
)

const (
	// LinkShare is how much of a link background work may use. Answers arrive in bursts, and so queue well below the capacity.
	LinkShare = 0.89
	// The queue that a measurement leaves has drainTime to empty, at half of that rate.
	drainTime = 2 * GovernorStep

	// A queue at a link delays every round trip, and a busy processor only some. So at most promptShare may have been prompt.
	promptShare = 0.1
	// The capacity is the mean rate of at least measuredSteps saturated steps, once no step strays from it by more than
	// precision of all their bytes, or else after longTrial. A busy processor thus only makes it take longer.
	measuredSteps = 3
	precision     = 0.02

	// The rate is lifted every longHold, to see whether the capacity is still the same to within sameShare. One step can
	// show that. A capacity that has fallen, or whose steps never agreed, is checked after shortHold.
	sameShare = 0.04
	// A fall below fallenShare of the capacity may be a passing stall, so it has to last for a longTrial.
	fallenShare = 0.85
)

// LinkGovernor sets the rate of background work at a link: a fixed share of what the link delivers while it is saturated.
//
// It cannot follow congestion as a [DiskGovernor] does. A round trip crosses a peer's link too, so a node would stand
// back for queues that it cannot shorten. Delay thus only says when to measure, and never lowers the rate by itself.
// Nor is anything measured while the rate holds work back: that would find the rate itself, and take a share of it again.
type LinkGovernor struct {
	capacity  float64       // bytes a second; zero until the link has been saturated
	age, hold time.Duration // of the capacity, and how long it counts
	steps     []Load        // the latest, all with a backlog and since the limit last began or ended
}

// Rate implements [Governor].
func (g *LinkGovernor) Rate() float64 {
	switch {
	case g.age >= g.hold:
		return 0
	case g.age < drainTime:
		return LinkShare * g.capacity / 2
	}
	return LinkShare * g.capacity
}

// Tick implements [Governor].
func (g *LinkGovernor) Tick(s Load) {
	limited := g.Rate() > 0
	if g.age += s.Time; !s.Backlog || limited && g.Rate() == 0 {
		g.steps = nil
		return
	}
	g.steps = append(g.steps[max(0, len(g.steps)-int(longTrial/GovernorStep)):], s)
	for i := range len(g.steps) - 1 {
		found, precise, lasted := measure(g.steps[i:])
		switch fell := found < fallenShare*g.capacity; {
		case found == 0, fell && !lasted, limited && !fell:
			continue
		case limited: // the work no longer reaches the rate
			*g = LinkGovernor{capacity: g.capacity}
		case math.Abs(found-g.capacity) < sameShare*g.capacity:
			*g = LinkGovernor{capacity: g.capacity, hold: longHold}
		case precise && !fell:
			*g = LinkGovernor{capacity: found, hold: longHold}
		case lasted:
			*g = LinkGovernor{capacity: found, hold: shortHold}
		default:
			continue
		}
		return
	}
}

// measure returns the rate in steps if the link was full, whether they agree, and whether they cover a
// longTrial. The first is left out, because it includes any burst that the link allows.
func measure(steps []Load) (rate float64, precise, lasted bool) {
	all := Load{Backlog: true}
	for _, s := range steps[1:] {
		all.Time, all.Bytes, all.Congested = all.Time+s.Time, all.Bytes+s.Bytes, all.Congested+s.Congested
		all.Prompt, all.Late = all.Prompt+s.Prompt, all.Late+s.Late
	}
	if steps[0].Congested == 0 || !all.saturated() || float64(all.Prompt) > promptShare*float64(all.Prompt+all.Late) {
		return 0, false, false
	}
	var stray float64
	for _, s := range steps[1:] {
		stray = max(stray, math.Abs(float64(s.Bytes)-all.rate()*s.Time.Seconds()))
	}
	return all.rate(), len(steps) > measuredSteps && stray <= precision*float64(all.Bytes), all.Time >= longTrial
}
