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
