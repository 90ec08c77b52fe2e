package e2e

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/lab/powercut"
	"github.com/longshore-db/longshore/internal/process/local"
)

// These tests check that full disks go on serving reads, and that deletes and drops free space.

// newTidyOperator is newOperator for a test that is expected to fail, and so must not leave its data behind.
func newTidyOperator(t *testing.T) (o *operator) {
	t.Cleanup(func() {
		if o != nil {
			o.must(os.RemoveAll(o.work))
		}
	})
	return newOperator(t)
}

// upOnSmallDisks starts a cluster of three nodes, of which the named ones have disks of a size.
func (o *operator) upOnSmallDisks(size int64, names ...string) {
	o.Helper()
	cluster, err := local.Open(o.dir, local.Options{Nodes: 3, Binary: binary, Launch: func(p local.Process, cmd *exec.Cmd) {
		if slices.Contains(names, p.Name) {
			cmd.Args = slices.Insert(cmd.Args, 1, "lab")
		}
	}})
	o.must(err)
	for _, name := range names {
		o.must(powercut.SetSize(filepath.Join(o.dir, name), size, 0))
	}
	ctx, cancel := context.WithTimeout(o.ctx, testTimeout)
	defer cancel()
	o.must(cluster.Up(ctx))
}

// awaitFullNode waits until status names a full node, and the node's peers have had time to hear of it.
func (o *operator) awaitFullNode() {
	o.Helper()
	o.eventually(func() error {
		status := o.start("status", "--json")
		status.status()
		return unless(strings.Contains(status.stdout.String(), "node_full"), "no node is full: %s", status)
	})
	time.Sleep(time.Second)
}

// soon is eventually with a short timeout.
func (o *operator) soon(check func() error) {
	o.Helper()
	hurried := *o
	var cancel func()
	hurried.ctx, cancel = context.WithTimeout(o.ctx, 15*time.Second)
	defer cancel()
	hurried.eventually(check)
}

func incompressible(size int) []byte {
	value := make([]byte, size)
	_, _ = rand.Read(value) // it never fails
	return value
}

func TestReadsGoOnWhileADeleteWaitsForRoom(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.importData("b", tiny)
		setRoom := o.upCramped(3, 1<<30, "node-1", "node-2")
		o.restore(s.url)
		o.run("table", "create", "t")
		o.run("put", "t", "k", "v")
		time.Sleep(3 * time.Second) // for the nodes' own writes to end
		setRoom(0)
		o.awaitFullNode()
		o.run("get", "orders", "1")

		o.Log(o.start("delete", "t", "k", "--timeout", "4s")) // it may wait or be refused
		for range 3 {
			time.Sleep(3 * time.Second) // leaders take some seconds to give up
			o.run("get", "orders", "1", "--timeout", "10s")
		}
	})
}

func TestReadsGoOnWhileADropWaitsForRoom(t *testing.T) {
	simulate(t, func(o *operator) {
		setRoom := o.upCramped(3, 1<<30, nodeNames(3)...)
		for _, table := range []string{"keep", "junk"} {
			o.run("table", "create", table)
			o.run("put", table, "k", "v")
		}
		if shards := o.shards(); len(shards) != 1 {
			o.Fatalf("the two tables should share a shard: %+v", shards)
		}
		setRoom(lastPage)
		o.awaitFullNode()

		drop := o.start("table", "drop", "junk")
		for range 3 {
			time.Sleep(time.Second)
			o.run("get", "keep", "k", "--timeout", "10s")
		}
		setRoom(1 << 30)
		if drop.status() != 0 {
			o.Errorf("once there is room: %s", drop)
		}
	})
}

func TestTwoDisksWithNoFreeByteServeReadsAfterTheLeaderCrashes(t *testing.T) {
	simulate(t, func(o *operator) {
		setRoom := o.upCramped(3, 1<<30, nodeNames(3)...)
		o.run("table", "create", "t")
		o.run("put", "t", "k", "v")
		leader := o.shards()[0].Leader
		setRoom(0)
		o.awaitFullNode()
		o.kill(leader)
		o.run("get", "t", "k", "--timeout", "20s")
	})
}

func TestDeletingEveryKeyMakesRoomOnFullDisks(t *testing.T) {
	o := newTidyOperator(t)
	const size = 200 * mib
	pairs := map[string]string{}
	for i := range 96 {
		pairs[fmt.Sprint("k", i)] = string(incompressible(256 << 10))
	}
	s := o.importData("b", contents{"t": pairs})
	o.upOnSmallDisks(size, nodeNames(3)...)
	o.restore(s.url)
	o.run("table", "create", "other")
	for _, name := range nodeNames(3) {
		o.must(powercut.FillTo(filepath.Join(o.dir, name), size, size*97/100)) // the table takes 12%
	}
	c := o.client()
	put := func() error { return c.Put(o.ctx, "other", []byte("k"), []byte("v")) }
	o.eventually(func() error {
		err := put()
		return unless(errors.Is(err, client.ErrDiskFull), "a put gives %v", err)
	})

	for key := range pairs {
		o.must(c.Delete(o.ctx, "t", []byte(key)))
	}
	o.soon(put)
}

func TestADropFreesAFullDiskThatHasMissedAPut(t *testing.T) {
	freeADiskThatHasMissedAPut(t, func(o *operator, _ *client.Client) { o.run("table", "drop", "junk") })
}

func TestDeletesFreeAFullDiskThatHasMissedAPut(t *testing.T) {
	freeADiskThatHasMissedAPut(t, func(o *operator, c *client.Client) {
		for i := range 39 {
			o.must(c.Delete(o.ctx, "junk", fmt.Append(nil, i)))
		}
	})
}

func freeADiskThatHasMissedAPut(t *testing.T, free func(*operator, *client.Client)) {
	const size = 200 * mib
	o := newTidyOperator(t)
	o.upOnSmallDisks(size, "node-3")
	o.run("table", "create", "keep")
	o.run("table", "create", "junk")
	c := o.client()
	for i := range 40 {
		o.must(c.Put(o.ctx, "junk", fmt.Append(nil, i), incompressible(mib)))
	}
	time.Sleep(6 * time.Second) // for logs and compactions, which make the use of a disk swing
	if shards := o.shards(); len(shards) != 1 {
		t.Fatalf("the two tables should share a shard: %+v", shards)
	}
	dir := filepath.Join(o.dir, "node-3")
	o.must(powercut.FillTo(dir, size, size*96/100))
	o.awaitFullNode()
	o.run("put", "keep", "k", "v")

	free(o, c)
	o.soon(func() error {
		_, used := powercut.Usage(dir)
		return unless(used < size*90/100, "node-3 is still %d%% full", 100*used/size)
	})
}

func TestReadsGoOnWithOneFullDiskAndOneCrashedNode(t *testing.T) {
	simulate(t, func(o *operator) {
		setRoom := o.upCramped(3, 1<<30, "node-3")
		o.run("table", "create", "t")
		o.run("put", "t", "small", "v")
		setRoom(30 * mib) // 97% full
		o.awaitFullNode()
		c, value := o.client(), incompressible(mib)
		for range 24 { // more than the log that is kept for a member that is away
			o.must(c.Put(o.ctx, "t", []byte("large"), value))
		}
		time.Sleep(8 * time.Second) // for the others to cut their logs
		o.run("get", "t", "small")

		o.kill(o.shards()[0].Leader)
		o.run("get", "t", "small", "--timeout", "12s")
		o.run("delete", "t", "large", "--timeout", "30s")
	})
}

func TestReadsGoOnWhenWhatAFullDiskHasMissedDoesNotFit(t *testing.T) {
	simulate(t, func(o *operator) {
		setRoom := o.upCramped(3, 1<<30, "node-3")
		o.run("table", "create", "t")
		o.run("put", "t", "small", "v")
		setRoom(10 * mib)
		o.awaitFullNode()
		c := o.client()
		for i := range 24 {
			o.must(c.Put(o.ctx, "t", fmt.Append(nil, i), incompressible(mib)))
		}
		o.run("put", "t", "missed", "v")
		time.Sleep(8 * time.Second) // for the others to cut their logs

		o.kill(o.shards()[0].Leader)
		o.run("get", "t", "small", "--timeout", "12s")
		o.run("get", "t", "missed")
	})
}

func TestAFullDiskDoesNotKeepFreezingAShard(t *testing.T) {
	simulate(t, func(o *operator) {
		left := o.importData("left", contents{"a1": {"k": "v"}, "a2": {"k": string(incompressible(mib)), "l": string(incompressible(mib))}})
		right := o.importData("right", contents{"b": {"k": string(incompressible(mib)), "l": string(incompressible(mib)), "small": "v"}})
		setRoom := o.upCramped(3, 1<<30, "node-3")
		o.restore(left.url, "--shard-size", "64MiB")
		o.restore(right.url, "--shard-size", "64MiB")
		setRoom(40 * mib) // 96% full
		o.awaitFullNode()
		if shards := o.shards(); len(shards) != 2 {
			o.Fatalf("each backup should have a shard: %+v", shards)
		}
		o.run("put", "b", "missed", "v")

		o.run("table", "drop", "a2") // leaves the left shard small enough to merge
		var refused time.Time
		for end := time.Now().Add(30 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			get := o.start("get", "b", "small", "--timeout", "2s")
			switch {
			case get.status() == 0:
			case refused.IsZero():
				refused = time.Now()
			case time.Since(refused) > 10*time.Second:
				o.Fatalf("a read failed again %v after the first that did: %s", time.Since(refused).Round(time.Second), get)
			}
		}
	})
}

func TestAFullDiskTakesNoMoreMissedPutsThanFit(t *testing.T) {
	const size = 200 * mib
	o := newTidyOperator(t)
	o.upOnSmallDisks(size, "node-3")
	o.run("table", "create", "t")
	o.run("put", "t", "small", "v")
	dir := filepath.Join(o.dir, "node-3")
	o.must(powercut.FillTo(dir, size, size*96/100))
	o.awaitFullNode()
	c := o.client()
	for i := range 28 { // more than is free, and less than the log that is kept for a member that is away
		o.must(c.Put(o.ctx, "t", fmt.Append(nil, i), incompressible(mib/2)))
	}

	o.kill("node-1")
	for range 20 {
		o.run("get", "t", "small")
		time.Sleep(500 * time.Millisecond)
		if _, used := powercut.Usage(dir); used > size*99/100 {
			t.Fatalf("node-3 has filled its disk to %d%%", 100*used/size)
		}
	}
}
