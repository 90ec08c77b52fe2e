package pace

import (
	"slices"
	"time"
)

const (
	// GovernorStep is the shortest time that one Load should cover.
	GovernorStep = 150 * time.Millisecond

	// A step is congested if some operation was overdue for more than congestedShare of it.
	congestedShare = 0.1
	// The capacity is the median of what the resource delivers in measuredSteps congested steps that follow
	// another. The first is left out because it includes any burst that the resource allows.
	measuredSteps = 3

	// The rate starts at startShare of the capacity, after one step at drainShare in which the queue empties.
	startShare = 0.95
	drainShare = 0.5
	// Congestion that yields no measurement multiplies the rate by backoff. A queue needs more work than the
	// resource can do, so delay below minShare of the capacity has some other cause.
	backoff  = 0.95
	minShare = 0.93

	// Each second without congestion adds slowGrowth to the rate. Past provenShare of the capacity, that has
	// evidently risen, and each second adds fastGrowth. So it does from the start if the capacity is doubtful.
	slowGrowth  = 0.002
	fastGrowth  = 0.4
	provenShare = 1.05

	// A capacity may have been measured during a passing stall, or during delay that has another cause. It is
	// doubtful if its steps differ, or it falls short of the recent rate, by more than agreement.
	agreement    = 0.75
	recentMemory = 2 * time.Second
	// Work that is slower than minCapacity is not what makes clients wait.
	minCapacity = 2 << 20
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
	recent         float64 // what the resource delivered before the present congestion
	doubtful       bool
	draining       bool

	congested int       // steps in a row
	measured  []float64 // their rates
}

// Rate returns the bytes a second that background work may use, or zero for no limit.
func (g *Governor) Rate() float64 {
	if g.draining {
		return drainShare * g.rate
	}
	return g.rate
}

// Spare returns the share of the capacity that the rate leaves unused.
func (g *Governor) Spare() float64 {
	if g.rate == 0 {
		return 0
	}
	return max(0, 1-g.rate/g.capacity)
}

// Tick advances by one step.
func (g *Governor) Tick(s Load) {
	delivered := float64(s.Bytes) / s.Time.Seconds()
	switch {
	case g.draining:
		g.draining = false
	case s.Overdue.Seconds() > congestedShare*s.Time.Seconds():
		if g.congested++; g.congested > 1 && s.Backlog && delivered > 0 {
			g.measure(delivered)
		}
	case g.congested > 0:
		g.backOff()
	default:
		if g.recent = Smooth(g.recent, delivered, s.Time, recentMemory); s.Held {
			g.grow(s.Time)
		}
	}
}

func (g *Governor) measure(delivered float64) {
	if g.measured = append(g.measured, delivered); len(g.measured) < measuredSteps {
		return
	}
	slices.Sort(g.measured)
	delivered = g.measured[measuredSteps/2]
	// A resource that delivers all that the rate allows has not shown its capacity.
	if g.rate > 0 && delivered > startShare*g.rate || delivered < minCapacity {
		g.backOff()
		return
	}
	doubtful := g.measured[0] < agreement*g.measured[measuredSteps-1] || delivered < agreement*g.recent
	// A capacity that is found twice in a row is believed.
	again := min(delivered, g.capacity) > startShare*startShare*max(delivered, g.capacity)
	*g = Governor{capacity: delivered, rate: startShare * delivered, recent: g.recent, doubtful: doubtful && !again, draining: true}
}

// backOff ends a congestion that showed no capacity.
func (g *Governor) backOff() {
	g.rate = max(g.rate*backoff, minShare*g.capacity)
	g.congested, g.measured = 0, nil
}

func (g *Governor) grow(dt time.Duration) {
	growth := slowGrowth
	if g.doubtful || g.rate > provenShare*g.capacity {
		growth = fastGrowth
	}
	g.rate *= 1 + growth*dt.Seconds()
}
