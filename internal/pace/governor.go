package pace

import (
	"math"
	"time"
)

const (
	// GovernorStep is the shortest time that one Load should cover.
	GovernorStep = 150 * time.Millisecond

	// A resource is saturated if it was idle for at most idleShare of the time, and some operation was
	// overdue for congestedShare of it.
	idleShare      = 0.05
	congestedShare = 0.4
	// A queue at a link delays every operation, and a busy processor only some. So at most promptShare may have been prompt there.
	promptShare = 0.1
	// The capacity is the mean rate of at least measuredSteps saturated steps, once no step strays from it by more than
	// precision of all their bytes, or else after longTrial. A busy processor thus only makes it take longer.
	measuredSteps = 3
	precision     = 0.02
	// Work that is slower than minCapacity is not what makes clients wait.
	minCapacity = 2 << 20

	// The rate is evenShare of the capacity, after drainTime at half of that, in which the queue empties.
	// Work that arrives in bursts queues well below the capacity, so it gets burstyShare.
	evenShare, burstyShare = 0.96, 0.89
	drainTime              = 300 * time.Millisecond

	// The rate is lifted every longHold, to see whether the capacity is still the same to within sameShare. One step can
	// show that. A capacity that has fallen, or whose steps never agreed, is checked after shortHold.
	sameShare = 0.04
	// A fall below fallenShare of the capacity may be a passing stall, so it has to last for a longTrial.
	fallenShare = 0.85
)

// Load is what happened at a disk or a link in one step.
type Load struct {
	Time  time.Duration
	Bytes int64 // of background work
	// Overdue is the time during which some operation had waited longer than an idle resource takes.
	Overdue time.Duration
	// Prompt and Late count the operations that were never overdue, and the others.
	Prompt, Late int64
	// Idle is the time during which the resource is known to have had no background work.
	Idle time.Duration
	// Backlog says that background work waited for the resource itself.
	Backlog bool
	// Even says that the work reaches the resource just when the rate lets it start, as it does a disk.
	// Bytes on a link come when the other end sends them.
	Even bool
}

// Governor finds the highest rate of background work at which no queue forms at a disk or a link.
//
// Cloud volumes and links are token buckets: they answer at once up to their rate, and make everything
// wait above it. Bounding the work in flight therefore shortens the wait but does not remove it. So the
// Governor measures what the resource delivers while it is saturated, and holds the rate just under that.
//
// Late operations alone never lower the rate, since a busy processor makes them late too. Nor is anything
// measured while the rate holds work back: that would find the rate itself, and take a share of it again.
type Governor struct {
	capacity  float64       // bytes a second; zero until the resource has been saturated
	share     float64       // of the capacity that may be used
	age, hold time.Duration // of the capacity, and how long it counts
	steps     []Load        // the latest, all with a backlog and since the rate last changed
	inherited bool          // the capacity is from earlier work
}

// Resume notes that work begins after a pause. It keeps to the capacity that earlier work found, since clients suffer
// from every measurement. But if it saturates the resource well below that, there is no need to wait out a stall.
func (g *Governor) Resume() { g.steps, g.inherited = nil, true }

// Rate returns the bytes a second that background work may use, or zero for no limit.
func (g *Governor) Rate() float64 {
	switch {
	case g.age >= g.hold:
		return 0
	case g.age < drainTime:
		return g.share * g.capacity / 2
	}
	return g.share * g.capacity
}

// Spare returns the share of the capacity that the rate leaves unused.
func (g *Governor) Spare() float64 {
	if g.Rate() == 0 {
		return 0
	}
	return 1 - g.Rate()/g.capacity
}

// Tick advances by one step.
func (g *Governor) Tick(s Load) {
	limited := g.Rate() > 0
	if g.age += s.Time; !s.Backlog || limited && g.Rate() == 0 {
		g.steps = nil
		return
	}
	g.steps = append(g.steps[max(0, len(g.steps)-int(longTrial/GovernorStep)):], s)
	for i := range len(g.steps) - 1 {
		found, precise, lasted := measure(g.steps[i:])
		fell := found < fallenShare*g.capacity
		if g.inherited && fell && found >= minCapacity {
			*g = Governor{steps: g.steps[i:]}
			return
		}
		switch {
		case found < minCapacity, fell && !lasted, limited && !fell:
			continue
		case limited: // the work no longer reaches the rate
			*g = Governor{capacity: g.capacity}
		case math.Abs(found-g.capacity) < sameShare*g.capacity:
			*g = Governor{capacity: g.capacity, hold: longHold}
		case precise && !fell:
			*g = Governor{capacity: found, hold: longHold}
		case lasted:
			*g = Governor{capacity: found, hold: shortHold}
		default:
			continue
		}
		if g.share = burstyShare; s.Even {
			g.share = evenShare
		}
		return
	}
}

// measure returns the rate in steps if the resource was saturated, whether they agree, and whether they cover a
// longTrial. The first is left out, because it includes any burst that the resource allows.
func measure(steps []Load) (rate float64, precise, lasted bool) {
	var all tally
	var prompt, late float64
	idle, overdue := steps[0].Idle, time.Duration(0)
	for _, s := range steps[1:] {
		all.add(s.Bytes, s.Time)
		idle, overdue = idle+s.Idle, overdue+s.Overdue
		prompt, late = prompt+float64(s.Prompt), late+float64(s.Late)
	}
	if !steps[0].Even && prompt > promptShare*(prompt+late) {
		return 0, false, false
	}
	if steps[0].Overdue == 0 || idle.Seconds() > idleShare*all.time.Seconds() || overdue.Seconds() < congestedShare*all.time.Seconds() {
		return 0, false, false
	}
	var stray float64
	for _, s := range steps[1:] {
		stray = max(stray, math.Abs(float64(s.Bytes)-all.rate()*s.Time.Seconds()))
	}
	return all.rate(), len(steps) > measuredSteps && stray <= precision*all.units, all.time >= longTrial
}
