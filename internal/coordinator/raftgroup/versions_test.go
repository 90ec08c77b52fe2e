package raftgroup

import (
	"errors"
	"testing"

	"github.com/longshore-db/longshore/internal/replication"
	"github.com/longshore-db/longshore/internal/version"
)

func TestAnUnknownCommandStopsTheProcessAndKeepsItsReplica(t *testing.T) {
	c := startedCluster(t)
	old := c.others(c.leader())[0]
	id := old.replica.Load().Replica()
	old.history.tooOld.Store(true)
	c.write(1, 10)
	c.eventually("the replica halts", func() bool { return old.status().Phase != replication.Running })
	if phase, err := old.status().Phase, old.Versions.Err(); phase != replication.Stopped || !errors.Is(err, version.ErrTooOld) {
		t.Fatalf("the replica is %v, and the process stops with %v", phase, err)
	}

	c.crash(old)
	c.start(old)
	c.settle()
	if now := old.replica.Load().Replica(); now != id {
		t.Errorf("replica %d was replaced by %d", id, now)
	}
}
