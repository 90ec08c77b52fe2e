package replication

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// crowdedPeer returns a peer with so many watchers, in the order of the sweep, and a function that counts those that have been woken.
func crowdedPeer(watchers int) (p *peer, groups []*Group, woken func() int) {
	p = watchedPeer()
	p.met.Store(true)
	clear(p.watchers)
	for i := range watchers {
		groups = append(groups, &Group{draining: true, host: p.host, name: name{uint64(i), 1}})
		p.watchers[groups[i]] = struct{}{}
	}
	return p, groups, func() (n int) {
		synctest.Wait()
		for _, g := range groups {
			g.mu.Lock()
			if g.mail.any {
				n++
			}
			g.mu.Unlock()
		}
		return n
	}
}

func TestALostPeerWakesItsWatchersAFewAtATimeAndARequestedOneAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, groups, woken := crowdedPeer(1000)
		if p.heard(&wire.Frame{Deaf: true}, false, false); woken() != sweepBatch {
			t.Fatalf("%d replicas were woken at once", woken())
		}
		last := groups[len(groups)-1]
		last.status.Leader.ID = 2
		if _ = last.CheckLeader(); woken() != sweepBatch+1 {
			t.Error("a request does not wake its replica")
		}
		if time.Sleep(time.Second / 4); woken() != len(groups) {
			t.Errorf("the sweep has woken %d", woken())
		}
	})
}

// lateClock is the environment of a process that waits for a core.
type lateClock struct{ system }

func (*lateClock) after(d time.Duration, f func()) func() bool {
	return time.AfterFunc(d+10*time.Millisecond, f).Stop
}

func TestTheSweepSlowsDownWhenItsTimersAreLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, groups, woken := crowdedPeer(1000)
		p.host.env = new(lateClock)
		p.heard(&wire.Frame{Deaf: true}, false, false)
		// At its usual pace, even those timers would let it finish.
		if time.Sleep(time.Second); woken() > len(groups)/2 {
			t.Errorf("the sweep has woken %d in a second", woken())
		}
		if time.Sleep(10 * time.Second); woken() != len(groups) {
			t.Errorf("the sweep has ended after %d", woken())
		}
	})
}

func TestAResyncThatWaitsForTheSweepIsKept(t *testing.T) {
	g := waiter()
	g.resync("b", true)
	if g.drain(); !g.mail.resyncs["b"] {
		t.Error("the end of a round has dropped it")
	}
}
