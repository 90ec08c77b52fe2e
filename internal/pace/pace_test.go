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

// choose simulates one node of a cluster in step, and returns the bytes that it got from each source.
func choose(c *Chooser, link, storeShare float64, length time.Duration) (store, peers float64) {
	backlog := 0.0 // fetched by leaders and not yet copied
	for t := tick; t <= length; t += tick {
		room := link * tick.Seconds()
		fromStore, fromPeers := min(storeShare*tick.Seconds(), room), 0.0
		if c.Mode().Copies() {
			fromStore = min(fromStore, room/2) // as many streams as the copies have
			fromPeers = min(backlog+2*fromStore, room-fromStore)
		}
		if backlog += 2*fromStore - fromPeers; c.Mode() == Direct || c.Mode() == Measuring && !c.Sharing() {
			backlog = 0
		}
		store, peers = store+fromStore, peers+fromPeers
		c.Tick(Sample{Time: tick, Store: int64(fromStore), Peers: int64(fromPeers), Backlog: backlog > 1, Hungry: true, Reading: true, Left: 1e12})
	}
	return store, peers
}

func TestChooserSharesExactlyWhenTheStoreIsTheLimit(t *testing.T) {
	var c Chooser
	if choose(&c, 20e6, 1.7e6, 1200*time.Millisecond); c.Mode() != Shared {
		t.Errorf("%v behind a full store", c.Mode())
	}
	if store, peers := choose(&c, 20e6, 1.7e6, time.Minute); peers < 1.95*store {
		t.Errorf("copied %.0f and fetched %.0f behind a full store", peers, store)
	}

	if choose(&c, 20e6, 100e6, 2*longHold); c.Mode() != Direct {
		t.Errorf("%v once the store has room", c.Mode())
	}
	if choose(&c, 20e6, 2e6, 2*longHold); !c.Sharing() {
		t.Error("not sharing once the store is full again")
	}

	c = Chooser{}
	if store, peers := choose(&c, 5e6, 100e6, 40*time.Second); peers > 0.02*store {
		t.Errorf("copied %.0f and fetched %.0f on a full link", peers, store)
	}
	if c.Tick(Sample{Time: tick, Throttled: true}); c.Mode() != Shared {
		t.Errorf("%v while the store refuses requests", c.Mode())
	}
}

func TestChooserIsNotMisledByLeadersThatLag(t *testing.T) {
	var c Chooser
	for range 100 {
		s := Sample{Time: tick, Store: 50e3, Hungry: true, Reading: true, Left: 1e12}
		if c.Mode().Copies() {
			s.Peers = 12e3
		}
		if c.Tick(s); c.Mode() == Direct {
			t.Fatal("gave up on peers that had nothing more to send")
		}
	}
}

func TestChooserIsNotMisledByLumpsOnASlowLink(t *testing.T) {
	// A link of 0.2 MB/s is the limit. It delivers in lumps, and holds back up to four of them.
	const link, lump = 200e3, 8 << 10
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		var c Chooser
		held := 0.0
		for at := tick; at < 90*time.Second; at += tick {
			s := Sample{Time: tick, Hungry: true, Reading: true, Backlog: c.Mode().Copies(), Left: 1e12}
			for held += link * tick.Seconds(); held >= lump*float64(1+random.IntN(5)); held -= lump {
				if c.Mode().Copies() && random.IntN(2) == 0 {
					s.Peers += lump
				} else {
					s.Store += lump
				}
			}
			if c.Tick(s); c.Sharing() {
				t.Fatalf("seed %d: shares after %v", seed, at)
			}
		}
	}
}

func TestChooserMakesNoUselessTrial(t *testing.T) {
	for why, s := range map[string]Sample{
		"with a second's work left":   {Time: tick, Store: 50e3, Hungry: true, Reading: true, Left: 1e6},
		"whose connections cost much": {Time: tick, Store: 50e3, Hungry: true, Reading: true, Left: 1e7, TrialCost: 1e6},
		"with its disk behind":        {Time: tick, Store: 50e3, Hungry: true, Reading: true, Left: 1e12, Local: 0.8},
		"that is held for clients":    {Time: tick, Store: 50e3, Hungry: true, Reading: true, Left: 1e12, Held: true},
	} {
		var c Chooser
		for range 200 {
			if c.Tick(s); c.Mode().Copies() {
				t.Fatal("copies", why)
			}
		}
	}
}

func TestChooserLeavesPeersThatAreSlowerThanASoundStore(t *testing.T) {
	var c Chooser
	c.Tick(Sample{Time: tick, Throttled: true})
	// The node has fallen behind, so its peers have every file, and it asks the store for nothing while it shares.
	const store, peers = 500e6, 250e6
	var received float64
	const length = 30 * time.Minute
	for range length / tick {
		s := Sample{Time: tick, Left: 1e15}
		if c.Mode().Copies() {
			s.Peers, s.Backlog = int64(peers*tick.Seconds()), true
		} else if !c.Sharing() {
			s.Store, s.Hungry, s.Reading = int64(store*tick.Seconds()), true, true
		}
		received += float64(s.Store + s.Peers)
		c.Tick(s)
	}
	if share := received / store / length.Seconds(); share < 0.96 {
		t.Errorf("the node got %.2f of what the store would have sent", share)
	}
}

func TestChooserTriesPeersAgainAfterTheyWereSlow(t *testing.T) {
	var c Chooser
	choose(&c, 2e6, 2e6, time.Minute)
	if choose(&c, 20e6, 2e6, 2*longHold); !c.Sharing() {
		t.Error("still not sharing, though the link has had room for two minutes")
	}
}

func TestChooserReturnsToTheStoreWhenSharingLeavesItIdle(t *testing.T) {
	var c Chooser
	if choose(&c, 20e6, 1.7e6, 1200*time.Millisecond); !c.Sharing() {
		t.Fatal("not sharing behind a full store")
	}
	for _, unshared := range []bool{false, true} { // it may wait for peers, but not for nobody
		for range (longTrial + time.Second) / tick {
			c.Tick(Sample{Time: tick, Unshared: unshared, Left: 1e12})
		}
		if c.Sharing() == unshared {
			t.Errorf("idle, and with unshared files %t, sharing is %t", unshared, c.Sharing())
		}
	}
}

func TestChooserIsSeldomMisledByABusyProcessor(t *testing.T) {
	// The processor is the limit, and gives each sample from 0.6 to 1.4 of its mean, whatever the source.
	random := rand.New(rand.NewPCG(1, 2))
	var c Chooser
	var rate float64
	trials, wrong := 0, 0
	for at := time.Duration(0); at < 10*time.Hour; at += tick {
		if at%sampleTime == 0 {
			rate = 40e6 * (0.6 + 0.8*random.Float64())
		}
		s := Sample{Time: tick, Store: int64(rate * tick.Seconds()), Hungry: true, Reading: true, Left: 1e15}
		if s.Backlog = c.Mode().Copies(); s.Backlog {
			s.Store, s.Peers = s.Store/2, s.Store/2
		}
		trying := c.Mode() == Trying && !c.Sharing()
		if c.Tick(s); trying && c.Mode() != Trying {
			if trials++; c.Sharing() {
				wrong++
			}
		}
	}
	if t.Logf("%d of %d trials ended in sharing", wrong, trials); wrong*8 > trials {
		t.Error("that is too many")
	}
}
