package replication

import (
	"sync/atomic"
	"testing"
)

// Each apply waits for less than the limit, as a put does behind one attach after another.
func TestALeaderWhoseAppliesTogetherTakeTooLongIsStalled(t *testing.T) {
	const writes, beatsEach = 5, stalledAfter - 2
	c, a, b, third := asleepThree(t)
	p := c.process("a")
	p.slow.Store(true)
	p.host.probing.Store(true) // a test write could seem to last for all the beats that are skipped
	var applied atomic.Int64
	var stalled atomic.Bool
	p.beforeApply.Store(new(func([]byte) {
		p.host.judgeDisk(p.host.beats.Add(beatsEach))
		if p.host.stalled.Load() {
			stalled.Store(true)
		}
		applied.Add(1)
	}))

	c.hold(third)
	releaseFollower, releaseLeader := c.hold(b), c.hold(a)
	last := a.answer().LogIndex + writes
	for range writes {
		_, err := a.submit(putCommand(2, "value"), nil)
		c.check(err)
	}
	releaseLeader()
	c.eventually("a has sent the entries", func() bool { return a.answer().LogIndex == last })
	releaseLeader = c.hold(a)
	releaseFollower()
	c.eventually("b has stored them", func() bool { return b.answer().LogIndex == last })
	b.call(func() {}) // it has acknowledged them too
	releaseLeader()

	c.eventually("a has applied them", func() bool { return applied.Load() == writes })
	if !stalled.Load() {
		t.Errorf("it was never stalled in %d beats of applying", writes*beatsEach)
	}
}
