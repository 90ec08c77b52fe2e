package raftgroup

import (
	"fmt"
	"net"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/replication"
	"github.com/longshore-db/longshore/internal/storage/engine"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

// startWitness runs a host without replicas, until stop is called or the test ends.
func (c *cluster) startWitness(n int) (witness replication.Candidate, stop func()) {
	witness = replication.Candidate{Name: fmt.Sprint("n", n), Address: fmt.Sprint("127.0.0.1:", 100+n)}
	listener, err := new(net.ListenConfig).Listen(c.Context(), "tcp", "127.0.0.1:0")
	check(c, err)
	disk, err := engine.OpenDisk(engine.Config{FS: vfs.NewMem(), Dir: dataDir, Log: quiet})
	check(c, err)
	server, pool := rpc.NewServer(c.folder, quiet), rpc.NewPool(c.folder, c.dial)
	host, err := replication.Open(replication.Config{Name: witness.Name, DB: disk.LogDB(), Server: server, Pool: pool, Log: quiet})
	check(c, err)
	host.Admit()
	c.ports.Store(witness.Address, listener.Addr().String())
	go func() { _ = server.Serve(listener) }()
	stop = sync.OnceFunc(func() {
		c.ports.Delete(witness.Address)
		server.Close()
		host.Close()
		pool.Close()
		check(c, disk.Close())
	})
	c.Cleanup(stop)
	return witness, stop
}

func TestACoordinatorWhoseWitnessesAreLostDoesNotStopTheNextGroup(t *testing.T) {
	c := startedCluster(t)
	survivor, other := c.all[0], c.all[1]
	var witnesses []replication.Candidate
	var stops []func()
	for n := range replication.FewestWitnessed - 1 {
		witness, stop := c.startWitness(n)
		witnesses, stops = append(witnesses, witness), append(stops, stop)
	}
	c.eventually("the second has witnesses", func() bool {
		other.SetCandidates("", witnesses, nil)
		return len(other.host.Witnesses()) > 0
	})
	c.crash(c.all[2])
	c.write(1, 10) // which takes a stamp, and so stores the choice
	c.crash(survivor, other)
	for _, stop := range stops {
		stop()
	}
	c.all[2].disk = vfs.NewCrashableMem()
	c.start(c.all...)
	c.disband(survivor)
	c.settle()
	c.write(1, 10)
}
