package replication

import (
	"testing"
	"time"
)

func TestAStoppingHostHandsOverAndTakesNothingBack(t *testing.T) {
	c := three(t, 3, realBeat) // so that a busy machine causes no election, in which a may be the only one fit to lead
	c.put(1, "before")
	c.process("a").host.StepAside(t.Context())
	if c.status("a", 1).Leading {
		t.Fatal("a still leads")
	}
	c.awaitLeader(1, "bc")
	c.put(2, "after")
	c.always("a, which is the preferred leader, stays a follower", func() bool { return !c.status("a", 1).Leading })
	c.restart("a")
	c.awaitLeader(1, "a")
	c.expect(2, "after")
}

// The process exits once StepAside has returned, so a handover that had only begun would end in an election.
func TestAStoppingHostWaitsForItsHandover(t *testing.T) {
	c := three(t, 3, longBeat)
	releaseB, releaseC := c.hold(c.replica("b", 1).handle), c.hold(c.replica("c", 1).handle)
	returned := make(chan struct{})
	go func() {
		defer close(returned)
		c.process("a").host.StepAside(t.Context())
	}()
	select {
	case <-returned:
		t.Fatal("it returned before any follower could take over")
	case <-time.After(time.Second):
	}
	releaseB()
	releaseC()
	c.eventually("it returns", func() bool { return closed(returned) })
	c.awaitLeader(1, "bc")
}

func TestAStoppingHostGivesBackALeadershipThatWasOnItsWay(t *testing.T) {
	c := three(t, 3)
	c.process("a").host.StepAside(t.Context())
	c.eventually("a is elected", func() bool {
		leader := c.replica(c.awaitLeader(1, "bc"), 1).handle
		term := leader.Status().Term
		leader.call(func() { leader.replica.node.TransferLeader(1) })
		c.eventually("a new term", func() bool { return leader.Status().Term > term })
		var vote uint64
		leader.call(func() { vote = leader.replica.log.hard.vote })
		return vote == 1
	})
	c.awaitLeader(1, "bc")
}

func TestAStoppingHostIsLastInLineForAnElection(t *testing.T) {
	c := three(t, 3, realBeat)
	c.process("a").host.StepAside(t.Context())
	delay := func(node string) (d time.Duration) {
		g := c.replica(node, 1).handle
		g.call(func() { d = g.replica.campaignDelay() })
		return d
	}
	if a, b, c := delay("a"), delay("b"), delay("c"); a <= max(b, c) {
		t.Errorf("a, which is the preferred leader, waits %v, and the others %v and %v", a, b, c)
	}
}

// With beats this long, silence alone would take ten seconds to show.
func TestAHostThatHasStoppedIsDeadAtOnce(t *testing.T) {
	all, _, b, _ := asleepThree(t)
	all.process("a").host.StepAside(t.Context())
	a := b.host.peer("a", nil)
	all.eventually("b hears that a is stopping", a.stopping.Load)
	all.powerOff("a")
	all.eventually("a is dead", func() bool { return !a.live.Load() })
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.silence.heard() {
		t.Error("only its silence showed it")
	}
}

func TestStoppingEveryHostWaitsForNothing(t *testing.T) {
	c := three(t, 3)
	for _, node := range []string{"b", "c", "a"} {
		c.process(node).host.StepAside(t.Context())
	}
	c.put(1, "the group still works")
}
