package pace

import (
	"math"
	"time"
)

const (
	minStreams  = 6
	maxStreams  = 64
	maxRequests = 256

	// overhead stands for a request's headers, so that tiny files are not free.
	overhead = 512

	// The window holds this many first-byte latencies of data. One would only just keep a steady
	// store busy; the rest lets the rate rise, and covers slow answers.
	latencies  = 3
	minHorizon = 20 * time.Millisecond
	maxHorizon = 600 * time.Millisecond

	crowdBatch = 32
	rateMemory = 400 * time.Millisecond

	// A request for a large file should take about pieceTime.
	pieceTime     = 2 * time.Second
	smallestPiece = 32 << 10
	ordinaryPiece = 512 << 10 // less is only asked for near the end

	// Ticks come every ShortestTick. Once the rate has had a shortTrial to rise, a slow link gets one
	// for every tickBytes: more would measure single packets, and cost more CPU than the bytes do.
	ShortestTick = 50 * time.Millisecond
	longestTick  = 200 * time.Millisecond
	tickBytes    = 32 << 10

	// At speeds that give pieces of fastPiece, the CPU counts, and a file that comes in pieces has to be
	// read again to be hashed. So they may be fastStretch times as long.
	fastPiece   = 8 << 20
	fastStretch = 4

	firstTimeout = 2 * time.Second
	minTimeout   = 400 * time.Millisecond
	maxTimeout   = 10 * time.Second
	// burstBytes is the most that a link may deliver for one request before it turns to the next.
	burstBytes = 16 << 10
)

// Window is a node's budget for requests to stores. It keeps a few latencies' worth of bytes in
// flight, at the rate that has been arriving. While that is not the limit of the link, the store or
// the disk, the rate and the window raise each other; once it is, both stop.
//
// Small files are thus bounded by bytes. A large one counts for at most one stream's share, since
// it is the number of connections that matters there, and that is found by trial.
type Window struct {
	requests, large int
	bytes           int64 // of the requests that are not large

	rate     float64 // bytes a second; kept while there is too little work to measure it
	previous tally   // the last tick
	answered int64   // since the last tick
	age      time.Duration

	latency      time.Duration // mean time to the first byte when nothing queues
	quiet, crowd batch

	climb climb
}

// Rate returns the bytes a second that arrive when there is enough to fetch.
func (w *Window) Rate() float64 { return w.rate }

// Rising reports whether the work has only just begun, so that its rate may not have met any limit yet.
func (w *Window) Rising() bool { return w.age < shortTrial }

// Streams returns the number of large requests between Take and Give.
func (w *Window) Streams() int { return w.large }

// InFlight returns the number of requests between Take and Give.
func (w *Window) InFlight() int { return w.requests }

// Surplus returns the bytes of small requests in flight beyond those that cover the store's latency, at rate bytes a second.
func (w *Window) Surplus(rate float64) int64 { return max(0, w.bytes-int64(rate*w.latency.Seconds())) }

func (w *Window) horizon() time.Duration { return clamp(latencies*w.latency, minHorizon, maxHorizon) }

func (w *Window) size() int64 { return int64(w.rate * w.horizon().Seconds()) }

// share is the bytes of the window that one stream stands for.
func (w *Window) share() int64 { return w.size() / int64(w.climb.streams()) }

// Open reports whether another request may start.
func (w *Window) Open() bool {
	streams := w.climb.streams()
	return w.requests < streams || w.requests < maxRequests && w.bytes < int64(streams-w.large)*w.share()
}

// HasStream reports whether the requests in flight come to one stream's share of the window.
func (w *Window) HasStream() bool { return w.large > 0 || w.bytes > w.share() }

// A Cost is what a request holds of the window: its bytes, or if zero a whole stream.
type Cost int64

// Take starts a request for size bytes.
func (w *Window) Take(size int64) Cost {
	w.requests++
	size += overhead
	w.climb.note(3*size >= w.share()) // such a body takes longer than its first byte
	if size >= w.share() {
		w.large++
		return 0
	}
	w.bytes += size
	return Cost(size)
}

// Give ends a request.
func (w *Window) Give(cost Cost) {
	w.requests--
	if w.bytes -= int64(cost); cost == 0 {
		w.large--
	}
}

// Answered notes the time to a first byte, for a request that was sent beside others in flight.
//
// In a crowd, a longer wait may be the window's own queue, and believing it would lengthen that
// queue without end. A store that has really slowed down empties the window, and is then believed.
func (w *Window) Answered(latency time.Duration, others int) {
	w.answered++
	if others <= w.climb.streams() {
		if mean, ok := w.quiet.add(latency, minStreams); ok {
			w.latency = max(mean, (3*w.latency+mean)/4)
		}
	} else if mean, ok := w.crowd.add(latency, crowdBatch); ok {
		w.latency = min(w.latency, mean*3/2)
	}
}

// batch averages latencies.
type batch struct {
	count int
	sum   time.Duration
}

func (b *batch) add(latency time.Duration, size int) (mean time.Duration, full bool) {
	b.count++
	b.sum += latency
	if mean, full = b.sum/time.Duration(b.count), b.count == size; full {
		*b = batch{}
	}
	return mean, full
}

// Tick notes the bytes that arrived in the last dt. Full says that the window held requests back all that time.
func (w *Window) Tick(dt time.Duration, bytes int64, full bool) {
	bytes += w.answered * overhead
	w.answered = 0
	w.age += dt
	last, both := tally{float64(bytes), dt}, w.previous
	both.add(bytes, dt)
	w.previous = last
	if full {
		w.rate = Smooth(w.rate, last.rate(), dt, rateMemory)
	}
	if !full && both.rate() > w.rate || both.rate() > 1.25*w.rate {
		w.rate = both.rate()
	}
	w.climb.tick(dt, bytes, w.requests, full)
}

// NextTick returns how long the next tick should be.
func (w *Window) NextTick() time.Duration {
	if w.Rising() {
		return ShortestTick
	}
	return clamp(time.Duration(tickBytes/max(w.rate, 1)*float64(time.Second)), ShortestTick, longestTick)
}

// Piece returns how much of a large file to ask for. Pieces shrink with the bytes that are left, so
// that all streams end together.
func (w *Window) Piece(left int64) int64 {
	streams := int64(w.climb.streams())
	usual := max(int64(w.rate*pieceTime.Seconds())/streams, ordinaryPiece)
	least := min(max(w.share(), smallestPiece), usual)
	if usual >= fastPiece {
		usual *= fastStretch
	}
	return clamp(left/streams, least, usual)
}

// StallTimeout returns how long a request may go without a byte before it counts as stalled.
func (w *Window) StallTimeout() time.Duration {
	if w.latency == 0 || w.rate == 0 {
		return firstTimeout
	}
	turn := math.Min(float64(w.requests*burstBytes)/w.rate, maxTimeout.Seconds())
	return clamp(max(10*w.latency, time.Duration(4*turn*float64(time.Second))), minTimeout, maxTimeout)
}

const (
	climbStep = 500 * time.Millisecond
	// Streams are added while each keeps roomy of the best speed seen, and removed below crowded.
	roomy, crowded = 0.75, 0.45
)

// climb finds how many large bodies to stream at once: more for as long as the rate rises with them.
//
// It judges by the speed of one stream, not of all. Behind a full store a node gains from more
// streams, but only at the other nodes' expense, and then every stream slows down.
type climb struct {
	extra int     // streams above minStreams
	best  float64 // one stream's highest speed since there were last minStreams

	measured     tally // per request
	spoiled      bool
	large, small int // requests in this step
}

func (c *climb) streams() int { return minStreams + c.extra }

func (c *climb) note(large bool) {
	if large {
		c.large++
	} else {
		c.small++
	}
}

func (c *climb) tick(dt time.Duration, bytes int64, requests int, full bool) {
	c.measured.add(bytes/int64(max(requests, 1)), dt)
	c.spoiled = c.spoiled || !full
	if c.measured.time < climbStep {
		return
	}
	if speed := c.measured.rate(); !c.spoiled && c.small <= c.large && speed > 0 {
		if c.extra == 0 || speed > c.best {
			c.best = speed
		}
		switch {
		case speed >= roomy*c.best:
			c.extra = min(c.streams()*3/2, maxStreams) - minStreams
		case speed < crowded*c.best:
			c.extra = max((c.streams()*2+2)/3, minStreams) - minStreams
		}
	}
	*c = climb{extra: c.extra, best: c.best}
}
