package keptlog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/longshore-db/longshore/internal/keeper"
	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
)

// A smallCluster has three coordinators and three nodes as its keepers.
type smallCluster struct {
	*world
	coordinators, nodes []*keeperpb.Keeper
	first               *group
	lost                sync.Map // the set of disks that are known to be lost
	grown               atomic.Bool
}

func newSmallCluster(w *world) *smallCluster {
	c := &smallCluster{world: w, coordinators: w.keepers[:3], nodes: w.keepers[3:6], first: w.newGroup(1)}
	for _, k := range c.coordinators {
		k.Coordinator = true
		c.start(k.Disk, true)
	}
	c.first.Large = c.grown.Load
	c.first.Excuses = func(k *keeperpb.Keeper) Excuse {
		if _, lost := c.lost.Load(k.Disk); lost {
			return DiskLost
		}
		return NoExcuse
	}
	must(w.t, c.first.Begin(w.t.Context(), w.keepers[:6]))
	return c
}

// start gives a coordinator's disk a new run, which has a new lock after a reboot.
func (c *smallCluster) start(disk uint64, reboot bool) {
	c.change(func() {
		run := &keeperpb.Run{Id: c.rand.Uint64() | 1, Lock: c.runs[disk].GetLock()}
		if reboot {
			run.Lock = fmt.Sprint(run.Id)
		}
		c.runs[disk] = run
	})
}

// cloneAll starts another group from copies of the first one's disks.
func (c *smallCluster) cloneAll(id uint64) *group {
	offset, clone := 10*id, c.first.clone(id)
	for _, k := range c.coordinators {
		c.change(func() { c.disks[k.Disk+offset] = maps.Clone(c.disks[k.Disk]) })
		c.start(k.Disk+offset, true)
	}
	clone.Excuses = c.first.Excuses
	clone.Reach = func(k *keeperpb.Keeper) keeper.Service {
		return link{c.world, id, k.Disk + offset*uint64(oneIf(k.Coordinator))}
	}
	return clone
}

func (c *smallCluster) lose(nodes ...*keeperpb.Keeper) {
	for _, k := range nodes {
		c.change(func() { c.cut[[2]uint64{0, k.Disk}] = true })
		c.lost.Store(k.Disk, nil)
	}
}

func inSmallCluster(t *testing.T, run func(*testing.T, *smallCluster, *Writer)) {
	synctest.Test(t, func(t *testing.T) {
		c := newSmallCluster(newWorld(t, 1, 6))
		writer := c.first.open()
		time.Sleep(time.Second)
		run(t, c, writer)
	})
}

func confirms(writer *Writer) bool {
	ctx, cancel := context.WithTimeout(writer.Context(), time.Minute)
	defer cancel()
	return writer.Confirm(ctx) == nil
}

func TestClonesNeedTheNodeWithWhichTheOriginalsMayGoOn(t *testing.T) {
	inSmallCluster(t, func(t *testing.T, c *smallCluster, writer *Writer) {
		clone := c.cloneAll(2)
		c.cutOff(1, c.nodes[:2])
		c.cutOff(2, c.nodes[2:])
		_, err := clone.Open(t.Context(), true)
		if lacking, ok := errors.AsType[*Shortfall](err); !ok || !Same(lacking.Missing, c.nodes[2:]) {
			t.Fatalf("the clones' election gave %v", err)
		}
		c.lose(c.nodes[:2]...)
		if !confirms(writer) {
			t.Fatal("the originals do not go on")
		}
		propose(t, writer, "a")
	})
}

func TestALeaderStopsIfItsClonesWentOnWithTwoNodesThatThenLostTheirDisks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newSmallCluster(newWorld(t, 1, 6))
		c.cutOff(1, c.coordinators[:1]) // so its run is not listed, and two nodes may elect the clones
		writer := c.first.open()
		time.Sleep(time.Second)
		clone := c.cloneAll(2)
		c.cutOff(1, c.nodes[:2])
		c.cutOff(2, c.nodes[2:])
		propose(t, clone.open(), "a")
		if c.lose(c.nodes[:2]...); confirms(writer) {
			t.Fatal("a read was confirmed")
		}
	})
}

func TestWithoutANodeCoordinatorsMayRestartTogetherOrRebootInTurn(t *testing.T) {
	inSmallCluster(t, func(t *testing.T, c *smallCluster, writer *Writer) {
		c.cutOff(0, c.nodes[:1])
		for _, k := range c.coordinators {
			c.start(k.Disk, true)
			time.Sleep(time.Second)
		}
		writer.end(nil)
		for _, k := range c.coordinators {
			c.start(k.Disk, false)
		}
		propose(t, c.first.open(), "a")
	})
}

func TestCoordinatorsThatHaveAllRebootedDoNotWaitForALostDisk(t *testing.T) {
	inSmallCluster(t, func(t *testing.T, c *smallCluster, writer *Writer) {
		writer.end(nil)
		for _, k := range c.coordinators {
			c.start(k.Disk, true)
		}
		c.lose(c.nodes[0])
		propose(t, c.first.open(), "a")
	})
}

func TestALargeClusterNeitherWaitsForOneNodeNorGoesOnWithOne(t *testing.T) {
	inSmallCluster(t, func(t *testing.T, c *smallCluster, writer *Writer) {
		c.grown.Store(true)
		time.Sleep(time.Second)
		writer.end(nil)
		for _, k := range c.coordinators {
			c.start(k.Disk, true)
		}
		c.cutOff(0, c.nodes[:1])
		writer = c.first.open()
		time.Sleep(time.Second)
		if c.lose(c.nodes[:2]...); confirms(writer) {
			t.Fatal("a read was confirmed")
		}
	})
}

// All the coordinators are cloned, each side reaches some of the nodes, and two nodes then lose their disks.
func TestSimulationWithClonesAndLostDisks(t *testing.T) {
	eachSeed(t, func(w *world, _ uint64) {
		c := newSmallCluster(w)
		ctx, stop := context.WithCancel(w.t.Context())
		var leaders sync.WaitGroup
		lead := func(g *group) {
			leaders.Go(func() {
				if writer, err := g.Open(ctx, true); err == nil {
					g.use(writer, g.write, g.read)
				}
			})
		}
		pause := func() { time.Sleep(time.Duration(w.intn(int(time.Second)))) }
		w.cutOff(1, w.some(w.intn(3)))
		lead(c.first)
		pause()
		w.cutOff(1, c.nodes[:1+w.intn(3)])
		w.cutOff(2, c.nodes[2+w.intn(4)/3:])
		if w.intn(3) == 0 {
			c.start(c.coordinators[0].Disk, w.intn(2) == 0)
		}
		lead(c.cloneAll(2))
		pause()
		c.lose(c.nodes[:2]...)
		w.cutOff(1, nil)
		time.Sleep(3 * time.Second)
		stop()
		leaders.Wait()
		w.change(func() {
			if w.forked {
				w.t.Error("two records were chosen for one place")
			}
		})
	})
}
