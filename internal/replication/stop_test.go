package replication

import (
	"testing"
)

func TestAStoppingHostHandsOverAndTakesNothingBack(t *testing.T) {
	c := three(t, 3)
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
