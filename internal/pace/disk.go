package pace

import "time"

const (
	// While there is congestion, the rate exceeds what the disk delivers by this share.
	headroom = 0.1
	// With no congestion, the rate grows by this share a second, for each second that there has been none.
	growth = 0.25
	// maxWidening bounds what is added to that. It makes up for a disk that always seems congested.
	maxWidening = 4
)

// DiskGovernor sets the rate of background work at a disk: a little more than the disk has lately delivered.
//
// The rate alone does not keep the queue short. The caller also holds work back while the disk is congested, and
// does not make up for that time. A queue then grows slowly, and stops growing as soon as it is seen, so the disk
// stays busy and the rate need not be exact. Without the rate, a cloud volume's tokens would be gone the moment that
// they came, and every client would wait for the next ones.
//
// Delay with another cause can cost more time than the headroom makes up for, and the rate would then fall without end.
// So once the disk delivers clearly less than it did, the DiskGovernor lifts the limit, and starts again with more headroom.
type DiskGovernor struct {
	rate      float64 // bytes a second; zero for no limit
	delivered float64 // bytes a second, smoothed
	peak      float64 // of delivered while there was a queue, under this limit
	widening  float64 // adds to headroom, and fades over longHold

	age   time.Duration // of the limit, counting only time with a backlog
	clear time.Duration // of work, since it last met congestion
}

// Rate implements [Governor].
func (g *DiskGovernor) Rate() float64 { return g.rate }

// Tick implements [Governor].
func (g *DiskGovernor) Tick(s Load) {
	if g.rate == 0 && !s.saturated() {
		return
	}
	if g.clear += s.Time; s.Backlog && s.Congested > 0 {
		g.clear = 0
	}
	if g.clear >= shortHold {
		*g = DiskGovernor{}
	} else if s.Backlog {
		g.follow(s)
	}
}

// follow sets the rate after a step in which there was more work than got done.
func (g *DiskGovernor) follow(s Load) {
	dt := min(s.Time, 2*GovernorStep) // so that one long stall does not count for much
	if s.Congested > 0 && g.peak > 0 && g.delivered > (1+headroom)*g.peak {
		// Growth runs on through any burst that the disk allows, so its end is measured as a new limit is.
		g.age, g.peak = Memory/2, 0
	}
	g.delivered = Smooth(g.delivered, s.rate(), dt, min(g.age, longTrial))
	g.widening = Smooth(g.widening, 0, dt, longHold)
	if g.age += dt; g.age >= shortTrial && (s.Congested > 0 || g.peak == 0) { // the first steps include any burst that the disk allows
		g.peak = max(g.peak, g.delivered)
	}
	switch {
	case g.delivered < (1-headroom)*g.peak || g.delivered < minRate:
		*g = DiskGovernor{widening: min(2*(g.widening+headroom), maxWidening)}
	case s.Congested > 0:
		g.rate = g.factor() * g.delivered
	case s.Held:
		g.rate *= 1 + growth*g.clear.Seconds()*dt.Seconds()
		g.delivered = max(g.delivered, min(s.rate(), g.rate)/g.factor())
	}
}

// factor returns the rate over what the disk delivers. Other delay may cost just what the headroom gains, and the rate
// would then stay wherever it began. So the headroom doubles for a trial in every longHold.
func (g *DiskGovernor) factor() float64 {
	if g.age%longHold > longHold-longTrial {
		return 1 + 2*headroom + g.widening
	}
	return 1 + headroom + g.widening
}
