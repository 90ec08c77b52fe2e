package schedule

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/pb"
)

const sampleTime = 400 * time.Millisecond

// A site is a model of three equal zones and a store. Its rates are bytes a second for one node.
type site struct {
	*Chooser
	node, store float64 // what a node can take, and its part of what the store can send
	thinPath    float64 // if set, the most that the store can send a node of zone c
	busy        bool    // the nodes say that they are their own limit
	noise       float64 // by which a zone's samples vary, either way
	random      *rand.Rand

	fromStore, fromPeers float64
	orders               map[pb.Sharing]time.Duration // of zone c
}

func newSite(node, store float64) *site {
	return &site{Chooser: new(Chooser), node: node, store: store, random: rand.New(rand.NewPCG(1, 2))}
}

// run lets time pass, and counts afresh.
func (s *site) run(length time.Duration) *site {
	s.fromStore, s.fromPeers, s.orders = 0, 0, map[pb.Sharing]time.Duration{}
	for range length / sampleTime {
		sample := Sample{Time: sampleTime, Zones: map[string]Intake{}, Left: 1e15}
		for _, zone := range []string{"a", "b", "c"} {
			node, store, peers := s.node*(1+s.noise*(2*s.random.Float64()-1)), s.store, 0.0
			if zone == "c" && s.thinPath > 0 {
				store = s.thinPath
			}
			if s.OrderIn(zone).Copies() {
				store = min(store, node/2)
				peers = min(2*s.store, node-store)
			}
			store = min(store, node)
			in := Intake{Store: int64(store * sampleTime.Seconds()), Peers: int64(peers * sampleTime.Seconds()), Time: sampleTime}
			if !s.busy || store+peers < 0.9*node {
				in.Waiting = sampleTime
			}
			sample.Zones[zone], s.fromStore, s.fromPeers = in, s.fromStore+float64(in.Store), s.fromPeers+float64(in.Peers)
		}
		s.orders[s.OrderIn("c")] += sampleTime
		s.Tick(sample)
	}
	return s
}

func (s *site) copiedShare() float64 { return s.fromPeers / (s.fromStore + s.fromPeers) }

func TestAJobSharesWhileTheStoreIsTheLimit(t *testing.T) {
	s := newSite(20e6, 2e6)
	if s.run(2 * sampleTime); !s.Order().Copies() {
		t.Errorf("%v after two samples behind a full store", s.Order())
	}
	if s.run(5 * time.Second); s.Order() != pb.Sharing_SHARING_ON {
		t.Errorf("%v after one trial", s.Order())
	}
	if s.run(10 * time.Minute); s.Order() != pb.Sharing_SHARING_FULLY || s.copiedShare() < 0.66 || s.orders[pb.Sharing_SHARING_OFF] > 0 {
		t.Errorf("%.2f of the bytes were copied, under the orders %v", s.copiedShare(), s.orders)
	}
	s.store = 100e6
	if s.run(longestSharedWait + 5*time.Second); s.Order() != pb.Sharing_SHARING_OFF {
		t.Errorf("%v once the store has room", s.Order())
	}
	s.store = 8e6
	if s.run(fallenTime + 4*time.Second); !s.Order().HasVerdict() {
		t.Errorf("%v once the store is full again", s.Order())
	}
}

func TestAJobWhoseNodesAreTheLimitHardlyCopies(t *testing.T) {
	if s := newSite(5e6, 100e6).run(3 * time.Minute); s.copiedShare() > 0.01 || len(s.orders) != 2 {
		t.Errorf("on full links, %.3f of the bytes were copied, under the orders %v", s.copiedShare(), s.orders)
	}
	s := newSite(40e6, 100e6)
	if s.busy = true; s.run(time.Hour).fromPeers > 0 {
		t.Error("nodes with full disks or processors copied")
	}
	// These nodes cannot tell that their processors are the limit, and a whole zone's rate varies by a third.
	for seed := range uint64(200) {
		s := newSite(40e6, 100e6)
		s.noise, s.random = 0.33, rand.New(rand.NewPCG(seed, 0))
		if s.run(20 * time.Minute); s.copiedShare() > 0.03 || s.orders[pb.Sharing_SHARING_FULLY] > 0 {
			t.Errorf("seed %d: %.3f of the bytes were copied, under the orders %v", seed, s.copiedShare(), s.orders)
		}
	}
}

func TestOnlyTheZoneWithAThinPathShares(t *testing.T) {
	for path, want := range map[float64]pb.Sharing{0.5e6: pb.Sharing_SHARING_FULLY, 3e6: pb.Sharing_SHARING_ON} {
		s := newSite(5e6, 100e6)
		s.thinPath, s.busy = path, true
		if s.run(3 * time.Second); s.OrderIn("c") != want || s.OrderIn("a") != pb.Sharing_SHARING_OFF {
			t.Errorf("with a path of %g, its zone has %v and another %v", path, s.OrderIn("c"), s.OrderIn("a"))
		}
		s.store, s.thinPath = 0.4e6, 0
		if s.run(fallenTime + 5*time.Second); !s.OrderIn("a").HasVerdict() {
			t.Errorf("once the whole store is full, another zone has %v", s.OrderIn("a"))
		}
	}
}

// The thin zone gains at once, and the others would only a moment later.
func TestAllZonesShareIfOneIsThinAndTheOthersAreLimitedToo(t *testing.T) {
	s := newSite(100e6, 10e6)
	s.thinPath = 1.5e6
	s.run(2 * sampleTime)
	limited := Intake{Store: 10e6, Time: time.Second, Waiting: time.Second}
	copying := Intake{Store: 1.5e6, Peers: 8.5e6, Time: time.Second, Waiting: time.Second}
	for range 2 {
		s.Tick(Sample{Time: time.Second, Zones: map[string]Intake{"a": limited, "b": limited, "c": copying}, Left: 1e15})
	}
	if s.run(2 * time.Second); !s.OrderIn("a").HasVerdict() || !s.OrderIn("c").HasVerdict() {
		t.Errorf("zone c has %v, and zone a has %v", s.OrderIn("c"), s.OrderIn("a"))
	}
}

func TestARateThatRoseByItselfDoesNotKeepAJobSharing(t *testing.T) {
	s := newSite(10e6, 100e6).run(2 * sampleTime)
	s.node = 40e6 // the tiny files are done
	if s.run(firstSharedWait + 5*time.Second); s.Order() != pb.Sharing_SHARING_OFF || s.orders[pb.Sharing_SHARING_FULLY] > 0 {
		t.Errorf("%v after the orders %v", s.Order(), s.orders)
	}
}

func TestAStoreThatGetsFasterDuringATrialIsNoGain(t *testing.T) {
	s := newSite(20e6, 2e6).run(2 * sampleTime)
	for range leadFor {
		s.Tick(Sample{Time: time.Second, Zones: map[string]Intake{"": {Store: 8e6, Peers: 1e6, Time: time.Second}}, Left: 1e15})
	}
	if s.Order() != pb.Sharing_SHARING_OFF {
		t.Errorf("%v although the store sent most of the added bytes", s.Order())
	}
}

func TestANewLeaderKeepsAVerdictUntilItHasCheckedIt(t *testing.T) {
	for store, want := range map[float64]bool{2e6: true, 100e6: false} {
		s := newSite(20e6, store)
		s.Chooser = TakeOver(pb.Sharing_SHARING_FULLY)
		if s.run(firstSharedWait + 4*time.Second); s.Order().HasVerdict() != want || want && s.orders[pb.Sharing_SHARING_OFF] > 0 {
			t.Errorf("with a store of %g: %v after the orders %v", store, s.Order(), s.orders)
		}
	}
}

func TestCopiesThatHadBegunDoNotCountAsTheStore(t *testing.T) {
	s := newSite(20e6, 2e6).run(3 * time.Second)
	for waited := time.Duration(0); s.Order() != pb.Sharing_SHARING_PAUSED; waited += sampleTime {
		if s.run(sampleTime); waited > longestSharedWait {
			t.Fatalf("the copies do not pause: the order is %v", s.Order())
		}
	}
	for range 4 {
		s.Tick(Sample{Time: time.Second, Zones: map[string]Intake{"": {Store: 2e6, Peers: 4e6, Time: time.Second}}, Left: 1e15})
	}
	if s.run(5 * time.Second); s.orders[pb.Sharing_SHARING_OFF] > 0 {
		t.Errorf("the orders were %v", s.orders)
	}
}

func TestNodesThatShareStillUseAnIdleStore(t *testing.T) {
	s := newSite(20e6, 2e6).run(3 * time.Second)
	s.Tick(Sample{Time: sampleTime, Zones: map[string]Intake{"": {Peers: 4e6, Time: sampleTime}}, Left: 1e15})
	if s.run(looseTime + sampleTime); s.orders[pb.Sharing_SHARING_LOOSELY] != looseTime || s.Order() != pb.Sharing_SHARING_ON {
		t.Errorf("%v after the orders %v", s.Order(), s.orders)
	}
}

func TestNodesThatWaitForHalfOfTheirTimeGetATrialOnlyIfThatLasts(t *testing.T) {
	var c Chooser
	for at := time.Second; at < 2*halfIdleTime; at += time.Second {
		c.Tick(Sample{Time: time.Second, Zones: map[string]Intake{"": {Store: 1e6, Time: time.Second, Waiting: 600 * time.Millisecond}}, Left: 1e15})
		if c.Order().Copies() != (at > halfIdleTime) {
			t.Errorf("%v after %v", c.Order(), at)
		}
	}
}

func TestNoTrialIsMadeNearTheEnd(t *testing.T) {
	var c Chooser
	for range 10 {
		c.Tick(Sample{Time: sampleTime, Zones: map[string]Intake{"": {Store: 1e6, Time: sampleTime, Waiting: sampleTime}}, Left: 5e6})
	}
	if c.Order() != pb.Sharing_SHARING_OFF {
		t.Errorf("%v with two seconds left", c.Order())
	}
}
