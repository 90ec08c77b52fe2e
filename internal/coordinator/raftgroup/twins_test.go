package raftgroup

import (
	"slices"
	"testing"
)

// clone starts a copy of a coordinator's disk under its name, at a new address.
func (c *cluster) clone(original *coordinator) *coordinator {
	clone := c.add()
	clone.name, clone.disk = original.name, copyOf(original.disk)
	c.start(clone)
	return clone
}

func TestACloneWaitsWhileItsOriginalIsAtWork(t *testing.T) {
	c := startedCluster(t)
	leader := c.leader()
	original := c.others(leader)[0]
	c.eventually("every coordinator has seen the original at work", func() bool {
		for _, co := range c.others(original) {
			if answer := co.peers.outcome(original.address).answer; answer == nil || answer.Waiting {
				return false
			}
		}
		return true
	})
	clone := c.clone(original)
	c.eventually("the leader names the clone", func() bool {
		twins := leader.Twins()
		return len(twins) == 1 && twins[0].Address == clone.address && twins[0].Holder == original.address
	})
	c.write(3, 10)
	c.settle(clone)
	if clone.host.Admitted() {
		t.Fatal("the clone takes part beside its original")
	}
	c.crash(original)
	c.settle()
}

// The original goes on calling the others, which can no longer call it.
func TestAnOriginalIsSupersededByItsClone(t *testing.T) {
	c := startedCluster(t)
	original := c.others(c.leader())[0]
	original.server.Close()
	c.clone(original)
	c.eventually("the original knows that it has been superseded", func() bool {
		select {
		case <-original.Superseded():
			return true
		default:
			return false
		}
	})
	c.crash(original)
	c.write(3, 10)
	c.settle()
}

func TestARemovedCoordinatorThatStillRunsLetsASuccessorTakeItsName(t *testing.T) {
	c := startedCluster(t)
	removed := c.others(c.leader())[0]
	c.eventually("it is removed", func() bool { return c.leader().Remove(t.Context(), removed.name, 1) == nil })
	c.eventually("it no longer claims its name", func() bool { return removed.greeting().Waiting })
	successor := c.add()
	successor.name = removed.name
	c.start(successor)
	c.settle(removed)

	c.crash(removed)
	c.restartOn(successor, removed.disk)
	c.eventually("the successor alone is listed as running on the removed disk", func() bool {
		return !slices.ContainsFunc(c.others(successor)[0].Members(t.Context()), func(m Member) bool { return m.OnRemovedDisk != (m.Name == removed.name) })
	})
}
