package pace

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/slowtest"
)

const (
	step = time.Millisecond
	tick = 50 * time.Millisecond
)

// network is a fluid model: nodes share one bottleneck equally by connection. Its time is simulated.
type network struct {
	nodes        int
	rate, stream float64 // of the bottleneck and of one connection
	latency      time.Duration
	file         int64

	now     time.Time
	random  *rand.Rand
	windows []Window
	flights []*flight
	// Of each node, since its last tick.
	arrived []float64
	elapsed []time.Duration
	ticks   int // of all nodes
}

type flight struct {
	node, others int
	sent, answer time.Time
	left         float64 // with the headers
	cost         Cost
	heard        bool
}

// run returns the share of the bottleneck that was used, and the mean requests in flight per node.
func (n *network) run(length time.Duration) (used, inFlight float64) {
	if n.windows == nil {
		n.windows, n.random, n.now = make([]Window, max(n.nodes, 1)), rand.New(rand.NewPCG(1, 2)), time.Unix(1e9, 0)
		n.arrived, n.elapsed = make([]float64, len(n.windows)), make([]time.Duration, len(n.windows))
	}
	arrived := n.arrived
	for t := step; t <= length; t += step {
		n.now = n.now.Add(step)
		for i := range n.windows {
			for w := &n.windows[i]; w.Open(); {
				wait := time.Duration(float64(n.latency) * math.Exp(0.8*n.random.NormFloat64()))
				size := min(n.file/2+n.random.Int64N(n.file), w.Piece(1<<50))
				n.flights = append(n.flights, &flight{node: i, others: w.InFlight(), sent: n.now, answer: n.now.Add(wait), left: float64(size + overhead), cost: w.Take(size)})
			}
		}
		// Short bodies go first, leaving their unused share to the others.
		moving := slices.DeleteFunc(slices.Clone(n.flights), func(f *flight) bool { return f.answer.After(n.now) })
		slices.SortFunc(moving, func(a, b *flight) int { return int(a.left - b.left) })
		room := n.rate * step.Seconds()
		for i, f := range moving {
			got := min(f.left, n.stream*step.Seconds(), room/float64(len(moving)-i))
			f.left, room, used = f.left-got, room-got, used+got
			arrived[f.node] += got
			if !f.heard && (f.left == 0 || float64(n.file)-f.left > 4096) {
				f.heard = true
				n.windows[f.node].Answered(n.now.Sub(f.sent), f.others)
				arrived[f.node] -= overhead
			}
			if f.left == 0 {
				n.windows[f.node].Give(f.cost)
			}
		}
		n.flights = slices.DeleteFunc(n.flights, func(f *flight) bool { return f.left == 0 })
		inFlight += float64(len(n.flights)) / float64(len(n.windows))
		for i := range n.windows {
			if n.elapsed[i] += step; n.elapsed[i] >= n.windows[i].NextTick() {
				n.windows[i].Tick(n.elapsed[i], int64(arrived[i]), true)
				arrived[i], n.elapsed[i] = 0, 0
				n.ticks++
			}
		}
	}
	return used / n.rate / length.Seconds(), inFlight / float64(length/step)
}

func TestAStreamIsOneLargeRequestOrManySmallOnes(t *testing.T) {
	for size, want := range map[int64]int{100 << 20: 1, 400 << 10: 7} {
		w := Window{rate: 100e6, latency: 50 * time.Millisecond}
		for !w.HasStream() {
			w.Take(size)
		}
		if got := w.InFlight(); got != want {
			t.Errorf("%d requests of %d bytes make a stream, want %d", got, size, want)
		}
	}
}

func TestWindowFillsTheBottleneckWithoutFloodingIt(t *testing.T) {
	slowtest.SkipIfShort(t)
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		network
		warmUp time.Duration
		most   float64
	}{
		"slow link, tiny files":   {network{rate: 0.2e6, stream: 0.05e6, latency: 30 * ms, file: 5e3}, 500 * ms, 24},
		"slow link, middling":     {network{rate: 0.2e6, stream: 0.05e6, latency: 30 * ms, file: 60e3}, 500 * ms, 14},
		"tiny files":              {network{rate: 5e6, stream: 1.25e6, latency: 30 * ms, file: 5e3}, 500 * ms, 200},
		"middling files":          {network{rate: 5e6, stream: 1.25e6, latency: 30 * ms, file: 200e3}, 500 * ms, 14},
		"large files":             {network{rate: 60e6, stream: 15e6, latency: 30 * ms, file: 32e6}, 500 * ms, 14},
		"a distant store":         {network{rate: 20e6, stream: 5e6, latency: 150 * ms, file: 50e3}, 3000 * ms, 256},
		"many connections needed": {network{rate: 3e9, stream: 85e6, latency: 100 * ms, file: 32e6}, 8000 * ms, 100},
		"very slow connections":   {network{rate: 40e6, stream: 1e6, latency: 30 * ms, file: 32e6}, 8000 * ms, 64},
		"nodes behind one store":  {network{nodes: 10, rate: 16e6, stream: 5e6, latency: 30 * ms, file: 200e3}, 8000 * ms, 14},
		// Here a node cannot tell the others' queue from the store's latency, and only maxHorizon bounds it.
		"the same with tiny files": {network{nodes: 10, rate: 10e6, stream: 5e6, latency: 30 * ms, file: 5e3}, 3000 * ms, 130},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.run(c.warmUp)
			used, inFlight := c.run(10 * time.Second)
			t.Logf("used %.3f with %.1f requests", used, inFlight)
			if used < 0.95 || inFlight > c.most {
				t.Errorf("want at least 0.95 with at most %.0f", c.most)
			}
		})
	}
}

func TestASlowLinkGetsFewerTicks(t *testing.T) {
	for rate, want := range map[float64]int{0.02e6: 80, 0.2e6: 90, 5e6: 200} {
		n := network{rate: rate, stream: rate / 4, latency: 30 * time.Millisecond, file: 60e3}
		n.run(10 * time.Second)
		if n.ticks < want-5 || n.ticks > want+5 {
			t.Errorf("%d ticks in 10 s at %.0f B/s", n.ticks, rate)
		}
	}
}

func TestWindowFollowsChange(t *testing.T) {
	n := network{rate: 5e6, stream: 1.25e6, latency: 30 * time.Millisecond, file: 10e3}
	n.run(2 * time.Second)
	_, before := n.run(time.Second)

	n.rate /= 10 // as a slow disk would
	n.run(3 * time.Second)
	if _, after := n.run(time.Second); after > before/2 {
		t.Errorf("%.0f requests in flight at a tenth of the rate, and %.0f before", after, before)
	}

	n.rate, n.latency = 5e6, 200*time.Millisecond
	n.run(10 * time.Second)
	if used, _ := n.run(5 * time.Second); used < 0.9 {
		t.Errorf("used %.2f of the link after the store became slower to answer", used)
	}
}

func TestPiecesShrinkTowardsTheEnd(t *testing.T) {
	w := Window{rate: 60e6, latency: 40 * time.Millisecond}
	for left, want := range map[int64]int64{1e12: 80e6, 30e6: 5e6, 1000: 1.2e6} {
		if got := w.Piece(left); got != want {
			t.Errorf("with %d bytes left a piece is %d, want %d", left, got, want)
		}
	}
	if w.rate = 6e6; w.Piece(1e12) != 2e6 {
		t.Errorf("on a slow link a piece is %d, want two seconds of a stream", w.Piece(1e12))
	}
}

func TestTheTimeoutGrowsOnACrowdedLink(t *testing.T) {
	fast := Window{rate: 50e6, latency: 40 * time.Millisecond, requests: 8}
	slow := Window{rate: 0.1e6, latency: 40 * time.Millisecond, requests: 8}
	if fast.StallTimeout() != 400*time.Millisecond || slow.StallTimeout() < 5*time.Second {
		t.Errorf("timeout is %v on a fast link and %v on a slow one", fast.StallTimeout(), slow.StallTimeout())
	}
}
