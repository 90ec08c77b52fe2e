package pace

import "time"

const (
	// A client's request is late if it takes twice the usual worst, and lateMargin more than it.
	usualQuantile = 0.95
	quantileStep  = 0.2
	lateMargin    = 10 * time.Millisecond

	yieldStep = 250 * time.Millisecond
	// Downloads slow down while more than lateShare of requests is late, and at least one a second.
	lateShare   = 0.015
	yieldMemory = 2 * time.Second
	// What the share of bandwidth loses, or regains, in a step.
	yieldDown, yieldUp = 0.04, 0.01
	// Clients may be slow for some other reason, so downloads give up at most price times the share
	// of late requests, and keep minYield.
	price    = 4
	minYield = 0.5
	// Past freeShare of the rate that there was, the limit is lifted.
	freeShare = 1.2
	// Downloads slower than harmless, in bytes a second, are not what makes clients wait.
	harmless = 64 << 10
	// The rate that there was may date from a lull, so the limit is lifted for retryFor in every retryEvery.
	retryEvery, retryFor = 30 * time.Second, time.Second
)

// Yield slows downloads while they make clients wait.
type Yield struct {
	usual float64 // seconds: a high quantile of latency while nothing downloads

	elapsed             time.Duration
	all, late           int
	recentAll, recently float64 // all and late requests a second

	full  float64 // bytes a second when yielding began; zero while it has not
	share float64
	held  time.Duration // since yielding began
}

// Rate returns the bytes a second to download at, or zero for no limit.
func (y *Yield) Rate() float64 {
	if y.retrying() {
		return 0
	}
	return y.full * y.share
}

func (y *Yield) retrying() bool { return y.held%retryEvery >= retryEvery-retryFor }

// Observe notes the latency of a client's request, and whether the node was downloading.
func (y *Yield) Observe(latency time.Duration, downloading bool) {
	seconds := latency.Seconds()
	switch {
	case downloading:
		y.all++
		if seconds > max(2*y.usual, y.usual+lateMargin.Seconds()) {
			y.late++
		}
	case y.usual == 0:
		y.usual = seconds
	case seconds > y.usual:
		y.usual *= 1 + quantileStep*usualQuantile
	default:
		y.usual *= 1 - quantileStep*(1-usualQuantile)
	}
}

// Tick lets dt pass while the node downloads at rate bytes a second.
func (y *Yield) Tick(dt time.Duration, rate float64) {
	if y.elapsed += dt; y.elapsed < yieldStep {
		return
	}
	y.recentAll = Smooth(y.recentAll, float64(y.all)/y.elapsed.Seconds(), y.elapsed, yieldMemory)
	y.recently = Smooth(y.recently, float64(y.late)/y.elapsed.Seconds(), y.elapsed, yieldMemory)
	switch {
	case y.retrying():
		y.full = max(y.full, rate)
	case y.late > 0 && y.recently > max(lateShare*y.recentAll, 1):
		if rate > max(y.full, harmless) {
			y.full, y.share = rate, 1
		}
		y.share = max(y.share-yieldDown, 1-price*y.recently/y.recentAll, minYield)
	case y.share < freeShare:
		y.share += yieldUp
	default:
		y.full = 0
	}
	if y.held += y.elapsed; y.full == 0 {
		y.held = 0
	}
	y.elapsed, y.all, y.late = 0, 0, 0
}

// Rest ends the yielding when there is nothing left to download.
func (y *Yield) Rest() { *y = Yield{usual: y.usual} }
