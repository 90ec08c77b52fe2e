package pace

import "time"

const (
	// GovernorStep is the shortest time that one Load should cover.
	GovernorStep = 150 * time.Millisecond

	// A step is congested if some operation was overdue for more than congestedShare of it.
	congestedShare = 0.1
	// The capacity is what the resource delivers in measuredSteps congested steps that follow another.
	// The first is left out because it includes any burst that the resource allows.
	measuredSteps = 2

	// The rate starts at startShare of the capacity, and each congested step multiplies it by backoff. A
	// queue needs more work than the resource can do, so delay below minShare has some other cause.
	startShare = 0.92
	backoff    = 0.95
	minShare   = 0.85

	// Each second without congestion adds slowGrowth to the rate, or testGrowth until congestion has confirmed
	// the capacity, which may have been measured during a passing stall. Past provenShare of the capacity, it has
	// evidently risen, and each second adds fastGrowth.
	slowGrowth  = 0.005
	testGrowth  = 0.05
	fastGrowth  = 0.5
	provenShare = 1.05
)

// Load is what happened at a disk or a link in one step.
type Load struct {
	Time  time.Duration
	Bytes int64 // of background work
	// Overdue is the time during which some operation had waited longer than an idle resource takes.
	Overdue time.Duration
	// Backlog says that background work waited for the resource itself, and Held that it waited for the Governor's rate.
	Backlog, Held bool
}

// Governor finds the highest rate of background work at which no queue forms at a disk or a link.
//
// Cloud volumes and links are token buckets: they answer at once up to their rate, and make everything
// wait above it. Bounding the work in flight therefore shortens the wait but does not remove it. So the
// Governor measures the capacity once the resource is congested, holds the rate just under it, and
// raises the rate slowly to notice when the capacity grows.
type Governor struct {
	capacity, rate float64 // bytes a second; zero until the resource has been congested

	confirmed bool

	congested int // steps in a row
	measured  tally
}

// Rate returns the bytes a second that background work may use, or zero for no limit.
func (g *Governor) Rate() float64 { return g.rate }

// Spare returns the share of the capacity that Rate leaves unused.
func (g *Governor) Spare() float64 {
	if g.rate == 0 {
		return 0
	}
	return max(0, 1-g.rate/g.capacity)
}

// Tick advances by one step.
func (g *Governor) Tick(s Load) {
	if s.Overdue.Seconds() <= congestedShare*s.Time.Seconds() {
		g.congested, g.measured = 0, tally{}
		if s.Held {
			g.grow(s.Time)
		}
		return
	}
	if g.congested++; g.congested == 1 && s.Held {
		g.capacity, g.confirmed = max(g.capacity, g.rate), true
	} else if g.congested > 1 && s.Backlog {
		g.measured.add(s.Bytes, s.Time)
	}
	if s.Held || s.Backlog {
		g.rate = max(g.rate*backoff, minShare*g.capacity)
	}
	if g.measured.time < measuredSteps*GovernorStep {
		return
	}
	// A resource that delivers all that the rate allows has not shown its capacity.
	if delivered := g.measured.rate(); delivered > 0 && (g.rate == 0 || delivered < backoff*g.rate) {
		g.capacity, g.rate, g.confirmed = delivered, startShare*delivered, false
	}
	g.measured = tally{}
}

func (g *Governor) grow(dt time.Duration) {
	growth := slowGrowth
	if g.rate > provenShare*g.capacity {
		growth = fastGrowth
	} else if !g.confirmed {
		growth = testGrowth
	}
	g.rate *= 1 + growth*dt.Seconds()
}
