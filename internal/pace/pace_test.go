package pace

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestMeterHoldsItsRateAndSavesUpLittle(t *testing.T) {
	var m Meter
	start := time.Unix(1e9, 0)
	m.Spend(start.Add(-time.Hour), 1, 1000)
	sent := 0.0
	for now := start; now.Sub(start) < 10*time.Second; now = now.Add(7 * time.Millisecond) {
		for !m.Due().After(now) {
			m.Spend(now, 30, 1000)
			sent += 30
		}
		if allowed := 1000*(now.Sub(start)+slack).Seconds() + 31; sent > allowed {
			t.Fatalf("sent %.0f by %v", sent, now.Sub(start))
		}
	}
	if sent < 9950 {
		t.Errorf("sent %.0f of 10000", sent)
	}
}

func TestMeterCarriesItsDebtToANewRate(t *testing.T) {
	var m Meter
	now := time.Unix(1e9, 0)
	m.Spend(now, 1000, 1)
	if m.Rescale(now, 1, 1000); m.Due().Sub(now).Round(slack) != time.Second {
		t.Errorf("due in %v, want a second", m.Due().Sub(now))
	}
}

// throttled simulates nodes that would each send demand requests a second to a store that accepts
// limit in all, and refuses a share of those at random.
func throttled(nodes []Throttle, demand, limit, noise float64, length time.Duration) (accepted []float64, refused float64) {
	return store{limit: limit, noise: noise}.run(nodes, demand, length)
}

// store is a model of an object store.
type store struct {
	limit, noise float64
	unservable   float64 // the share of requests that are for files which it never serves
	unlabelled   bool    // its errors do not ask for fewer requests
}

// run returns the requests a second that each node gets accepted, and that are refused in all. A node repeats a
// request that has failed before it sends a new one.
func (s store) run(nodes []Throttle, demand float64, length time.Duration) (accepted []float64, refused float64) {
	limit, failures := s.limit, make([]int, len(nodes))
	random := rand.New(rand.NewPCG(3, 4))
	accepted = make([]float64, len(nodes))
	credit, tokens := make([]float64, len(nodes)), 0.0
	const step = 5 * time.Millisecond
	for t := step; t <= length; t += step {
		tokens = min(tokens+limit*step.Seconds(), limit/10)
		var senders []int
		for i := range nodes {
			n, rate := &nodes[i], demand
			if n.Tick(step); n.Rate() > 0 && n.Rate() < demand {
				rate = n.Rate()
				n.Held()
			}
			for credit[i] += rate * step.Seconds(); credit[i] >= 1; credit[i]-- {
				senders = append(senders, i)
			}
		}
		random.Shuffle(len(senders), func(i, j int) { senders[i], senders[j] = senders[j], senders[i] })
		for _, i := range senders {
			switch {
			case s.unservable > 0 && random.Float64() < s.unservable:
				nodes[i].Failed(!s.unlabelled)
			case tokens < 1 || random.Float64() < s.noise:
				nodes[i].Failed(!s.unlabelled)
				failures[i]++
				refused += 1 / length.Seconds()
			default:
				nodes[i].Served(failures[i])
				failures[i] = 0
				tokens--
				accepted[i] += 1 / length.Seconds()
			}
		}
	}
	return accepted, refused
}

func sum(values []float64) (total float64) {
	for _, v := range values {
		total += v
	}
	return total
}

func TestThrottleFillsAStoreWithFewRefusals(t *testing.T) {
	for _, c := range []struct {
		nodes int
		limit float64
	}{{3, 5500}, {30, 5500}, {150, 10000}, {500, 5500}} {
		nodes := make([]Throttle, c.nodes)
		throttled(nodes, 4000, c.limit, 0, 4*time.Second)
		accepted, refused := throttled(nodes, 4000, c.limit, 0, 15*time.Second)
		slices.Sort(accepted)
		t.Logf("%d nodes: %.0f accepted, %.0f refused; %.0f to %.0f each", c.nodes, sum(accepted), refused, slices.Min(accepted), slices.Max(accepted))
		if sum(accepted) < 0.98*c.limit || refused > 0.25*c.limit || accepted[c.nodes/10] < c.limit/float64(c.nodes)/3 {
			t.Error("want the store full, few refusals and fair shares")
		}
	}
}

func TestThrottleIgnoresStrayRefusalsAndLetsGo(t *testing.T) {
	nodes := make([]Throttle, 30)
	limited := func(n Throttle) bool { return n.Rate() > 0 }
	for range 20 {
		if throttled(nodes, 30, 1e6, 0.02, time.Second); slices.ContainsFunc(nodes, limited) {
			t.Fatal("2% of refusals started a limit")
		}
	}
	throttled(nodes, 300, 1000, 0, 5*time.Second)
	if throttled(nodes, 300, 1e6, 0.02, 40*time.Second); slices.ContainsFunc(nodes, limited) {
		t.Error("a limit outlived its cause")
	}
}

func TestThrottleForgetsABurstOfRefusalsAtOnce(t *testing.T) {
	nodes := make([]Throttle, 30)
	throttled(nodes, 100, 1e6, 0, 2*time.Second)
	throttled(nodes, 100, 0, 0, 4*time.Second)
	throttled(nodes, 100, 1e6, 0, time.Second)
	if accepted, _ := throttled(nodes, 100, 1e6, 0, time.Second); slices.Min(accepted) < 95 {
		t.Errorf("a second after the burst, a node sends %.0f requests a second of 100", slices.Min(accepted))
	}
}

func TestThrottleIgnoresFilesThatAreNeverServed(t *testing.T) {
	for _, s := range []store{{limit: 1e6, unservable: 0.5}, {limit: 1e6, unservable: 0.5, noise: 0.01}, {limit: 1e6, unservable: 0.5, unlabelled: true}} {
		nodes := make([]Throttle, 30)
		for range 20 {
			if s.run(nodes, 500, time.Second); slices.ContainsFunc(nodes, func(n Throttle) bool { return n.Rate() > 0 }) {
				t.Fatalf("%+v started a limit", s)
			}
		}
	}
}

func TestThrottleFillsAStoreWhateverItsErrorsSay(t *testing.T) {
	for _, s := range []store{{limit: 5500, unlabelled: true}, {limit: 5500, unservable: 0.3}} {
		for _, count := range []int{3, 30, 150} {
			nodes := make([]Throttle, count)
			s.run(nodes, 4000, 10*time.Second)
			accepted, refused := s.run(nodes, 4000, 15*time.Second)
			t.Logf("%+v, %d nodes: %.0f accepted, %.0f refused", s, count, sum(accepted), refused)
			if sum(accepted) < 0.95*s.limit || refused > 0.25*s.limit {
				t.Error("want the store full, and few refusals")
			}
		}
	}
}

func TestThrottleGivesUpALimitThatDoesNotHelp(t *testing.T) {
	for _, noise := range []float64{0.15, 0.3, 0.7} {
		accepted, _ := store{limit: 1e6, noise: noise, unlabelled: true}.run(make([]Throttle, 10), 500, time.Minute)
		share := sum(accepted) / (10 * 500 * (1 - noise))
		if t.Logf("with %.0f%% of random errors, nodes get %.1f%% of what they could", 100*noise, 100*share); share < 0.95 {
			t.Error("want nearly all")
		}
	}
}
