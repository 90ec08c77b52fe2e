package replication

import (
	"errors"
	"testing"
)

func TestALateSplitLeavesAFilledChildRunning(t *testing.T) {
	c := three(t, 3, manual, longBeat) // without orders, nothing gives back a lead that a short beat lost
	c.found(2, keyRange{}, "abc")
	c.awaitLeader(2, "a")
	parent, child := c.replica("a", 1).handle, c.replica("a", 2).handle
	proposeAside(parent, splitCommand(100, 2))
	c.eventually("the parent breaks", func() bool { return errors.Is(parent.Status().Err, ErrExists) })
	if phase := child.Status().Phase; phase != Running {
		t.Errorf("the child is %v", phase)
	}
}

func TestAForcedSurvivorAppliesASplitThatItHadOnlyLogged(t *testing.T) {
	c, a, b, other := asleepThree(t, manual)
	c.hold(b)
	c.hold(other)
	for _, command := range [][]byte{splitCommand(100, 2), putCommand(1, "after the split")} {
		_, before := a.LogEnd()
		proposeAside(a, command)
		c.eventually("it is logged", func() bool { _, end := a.LogEnd(); return end > before })
	}
	a.ForceSoleMember(5)
	c.awaitValue("a", 1, 1, "after the split")
	c.eventually("the right half has a leader", func() bool { return c.status("a", 2).Leading })
}
