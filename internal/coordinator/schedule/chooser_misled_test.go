package schedule

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/pb"
)

// received returns a sample of one node that waits for bytes, and gets so many a second.
func received(store, peers float64) Sample {
	in := Intake{Store: int64(store * sampleTime.Seconds()), Peers: int64(peers * sampleTime.Seconds()), Time: sampleTime, Waiting: sampleTime}
	return Sample{Time: sampleTime, Zones: map[string]Intake{"": in}, Left: 1e15}
}

func TestPeersThatHaveLittleToSendDoNotEndATrial(t *testing.T) {
	var c Chooser
	c.Tick(received(1e6, 0))
	c.Tick(received(1e6, 0))
	for at := time.Duration(0); at < 10*time.Second; at += sampleTime {
		if c.Tick(received(1e6, 0.24e6)); !c.Order().Copies() {
			t.Fatalf("%v after %v, although all that the peers sent came on top", c.Order(), at)
		}
	}
}

// The nodes have fallen behind, so their peers have every file, and they ask the store for nothing while they copy.
func TestAJobLeavesPeersThatAreSlowerThanASoundStore(t *testing.T) {
	const store, peers, length = 500e6, 250e6, 30 * time.Minute
	c := TakeOver(pb.Sharing_SHARING_ON)
	var bytes float64
	for range length / sampleTime {
		sample := received(store, 0)
		if c.Order().Copies() {
			sample = received(0, peers)
		}
		bytes += float64(sample.Zones[""].Store + sample.Zones[""].Peers)
		c.Tick(sample)
	}
	if share := bytes / store / length.Seconds(); share < 0.96 {
		t.Errorf("the nodes got %.2f of what the store would have sent", share)
	}
}

// No rate changes until the next trial, so only the passing of time can bring that about.
func TestPeersAreTriedAgainAfterTheLinksWereFull(t *testing.T) {
	s := newSite(2e6, 2e6).run(time.Minute)
	if s.Order() != pb.Sharing_SHARING_OFF {
		t.Fatalf("%v on full links", s.Order())
	}
	s.node = 20e6
	if s.run(2 * time.Minute); !s.Order().HasVerdict() {
		t.Errorf("%v, although the links have had room for two minutes", s.Order())
	}
}

// The processors are the limit, and give each sample from 0.6 to 1.4 of their mean, whatever the source.
func TestBusyProcessorsSeldomWinATrial(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var c Chooser
	trials, wrong := 0, 0
	for range 10 * time.Hour / sampleTime {
		was, rate := c.Order(), 40e6*(0.6+0.8*random.Float64())
		sample := received(rate, 0)
		if was.Copies() {
			sample = received(rate/2, rate/2)
		}
		if c.Tick(sample); was == pb.Sharing_SHARING_TRIAL && c.Order() != was {
			if trials++; c.Order().HasVerdict() {
				wrong++
			}
		}
	}
	if trials == 0 || wrong*8 > trials {
		t.Errorf("%d of %d trials ended in sharing", wrong, trials)
	}
}
