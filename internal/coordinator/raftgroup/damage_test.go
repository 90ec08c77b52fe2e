package raftgroup

import (
	"context"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/storage/engine"
)

// checkpointedCluster has a checkpoint on every disk, and so no log from the beginning.
func checkpointedCluster(t *testing.T) *cluster {
	c := startedCluster(t)
	c.write(3, 500_000)
	c.settle()
	for _, co := range c.all {
		m := co.replica.Load().machine
		c.eventually("a checkpoint is saved", func() bool { return m.Durable() > 0 && !m.writing.Load() })
	}
	return c
}

func (c *cluster) loseCheckpoints(stopped ...*coordinator) {
	for _, co := range stopped {
		check(c, co.disk.RemoveAll(co.disk.PathJoin(dataDir, engine.CheckpointDir)))
	}
}

// There are no witnesses, so the other two cannot know that the last entry was never acknowledged.
func TestADamagedCoordinatorWithTheLongestLogPassesItOn(t *testing.T) {
	c := checkpointedCluster(t)
	leader := c.leader()
	c.crash(c.others(leader)...)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, _ = leader.Propose(ctx, []byte("only the leader has this"))
	c.crash(leader)
	c.loseCheckpoints(leader)
	c.start(c.all...)
	c.write(1, 10)
	c.settle()
}

func TestOneWholeCheckpointRefillsTwoCoordinators(t *testing.T) {
	c := checkpointedCluster(t)
	c.crash(c.all...)
	c.loseCheckpoints(c.all[:2]...)
	c.start(c.all...)
	c.write(1, 10)
	c.settle()
}

func TestADamagedCoordinatorKeepsItsVoteWhileAnotherIsAway(t *testing.T) {
	c := checkpointedCluster(t)
	damaged, away := c.all[0], c.all[1]
	c.crash(away, damaged)
	c.loseCheckpoints(damaged)
	check(t, c.all[2].Gone(away.name))
	c.start(damaged)
	c.write(1, 10)
	c.eventually("the absent one is removed", func() bool {
		roster := damaged.store.Roster()
		return len(seated(roster)) == 2
	})
	c.write(1, 10)
	c.start(c.add())
	c.settle()
}

func TestCoordinatorsWithNoWholeCheckpointAnswerNothing(t *testing.T) {
	c := checkpointedCluster(t)
	c.crash(c.all...)
	c.loseCheckpoints(c.all...)
	c.start(c.all...)
	c.staysSilent()
}
