package raftgroup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/coordinator/raftgroup/quorumpb"
	"github.com/longshore-db/longshore/internal/replication"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

func TestFoundingWaitsForEveryone(t *testing.T) {
	c := newCluster(t, 3)
	c.start(c.all[:2]...)
	c.staysSilent()
	c.start(c.all[2])
	c.write(3, 10)
	c.settle()

	leader := c.leader()
	follower := c.others(leader)[0]
	_, err := follower.Propose(t.Context(), []byte("x"))
	if _, ok := errors.AsType[*replication.NotLeaderError](err); !ok {
		t.Errorf("proposing on a follower: %v", err)
	}
	var members []Member
	c.eventually("the follower reaches everyone", func() bool {
		members = follower.Members(t.Context())
		return len(members) == 3 && !slices.ContainsFunc(members, func(m Member) bool { return !m.Live })
	})
	for i, m := range members {
		co := c.all[i]
		if m.Name != co.name || m.Address != co.address || m.Zone != "zone-"+co.name || !m.Running || m.Leader != (co == leader) {
			t.Errorf("%s is described as %+v", co.name, m)
		}
	}
}

func TestOneCoordinator(t *testing.T) {
	c := newCluster(t, 1)
	c.start(c.all...)
	c.write(3, 10)
	c.crash(c.all...)
	c.start(c.all...)
	c.write(1, 10)
	if err := c.leader().Remove(t.Context(), "c1", 1); !errors.Is(err, ErrRefused) {
		t.Errorf("removing the last coordinator: %v", err)
	}
}

// foundQuietly returns the first roster for the disks of a cluster that is not running.
func (c *cluster) foundQuietly(group uint64) *quorumpb.Roster {
	var founders []*quorumpb.Seat
	for _, co := range c.all {
		c.start(co)
		founders = append(founders, co.self)
		c.crash(co)
	}
	roster, err := founding(group, founders)
	check(c, err)
	return roster
}

// tell stores a roster on a stopped coordinator's disk.
func (c *cluster) tell(co *coordinator, roster *quorumpb.Roster) {
	c.start(co)
	check(c, co.store.learn(roster, nil))
	c.crash(co)
}

func TestCrashRightAfterFounding(t *testing.T) {
	c := newCluster(t, 3)
	c.tell(c.all[0], c.foundQuietly(7))
	c.start(c.all...)
	c.write(1, 10)
	c.settle()
	if group := c.leader().store.Roster().Group; group != 7 {
		t.Errorf("the group was founded again, as %d", group)
	}
}

func TestLateNewsOfAnAbandonedFounding(t *testing.T) {
	c := newCluster(t, 3)
	abandoned := c.foundQuietly(7)
	c.all[0].disk = vfs.NewCrashableMem()
	second := c.foundQuietly(8)
	c.tell(c.all[0], second)
	c.tell(c.all[1], abandoned)
	c.tell(c.all[2], second)
	c.start(c.all...)
	c.write(1, 10)
	c.settle()
}

func TestCrashesDuringFounding(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			c, random := newCluster(t, 3), rand.New(rand.NewPCG(seed, 0))
			c.start(c.all...)
			for range 6 {
				time.Sleep(time.Duration(random.IntN(120)) * time.Millisecond)
				co := c.all[random.IntN(3)]
				c.crash(co)
				c.start(co)
			}
			c.write(1, 10)
			c.settle()
		})
	}
}

// The lead may also change by itself, as it does on a busy machine.
func TestLeadFollowsTheLeader(t *testing.T) {
	c := startedCluster(t)
	term := func() (highest uint64) {
		for _, co := range c.all {
			highest = max(highest, co.status().Term)
		}
		return highest
	}
	firstTerm := c.leader().status().Term
	var starts atomic.Uint64
	var atWork sync.Map // by coordinator, how many commands it had when its work began
	for _, co := range c.all {
		go co.Lead(t.Context(), func(ctx context.Context) {
			starts.Add(1)
			atWork.Store(co, len(co.history.list()))
			<-ctx.Done()
			atWork.Delete(co)
		})
	}
	works := func(co *coordinator) bool { _, ok := atWork.Load(co); return ok }
	var first, next *coordinator
	awaitWork := func() { c.eventually("the leader works", func() bool { first = c.leader(); return works(first) }) }
	awaitWork()
	c.write(5, 10)
	awaitWork()

	// Cut off, but alive: it must stop leading by itself.
	c.ports.Delete(first.address)
	first.server.Close()
	first.pool.Close()
	c.eventually("it stops working", func() bool { return !works(first) })
	var commands any
	c.eventually("another works", func() (ok bool) {
		next = c.leader()
		commands, ok = atWork.Load(next)
		return ok
	})
	if next == first || commands.(int) < len(c.saved) {
		t.Fatalf("%s began to lead with %d of %d commands", next.name, commands, len(c.saved))
	}
	if starts, terms := starts.Load(), term()-firstTerm+1; starts > terms {
		t.Fatalf("work began %d times in %d terms", starts, terms)
	}
}

func TestCheckpointsCostNoMoreThanTheLog(t *testing.T) {
	c := startedCluster(t)
	c.write(320, 50_000)
	c.settle()
	for _, co := range c.all {
		c.eventually("a checkpoint is saved", func() bool { return co.replica.Load().machine.Durable() > 0 })
		// The state doubles between checkpoints: at 1, 2, 4 and 8 MB.
		if n := co.history.captures; n > 5 {
			t.Errorf("%s wrote %d checkpoints", co.name, n)
		}
		if n := co.BytesWritten(); n < 16_000_000 || n > 48_000_000 {
			t.Errorf("%s wrote %d bytes for 16 MB of commands", co.name, n)
		}
	}
	c.crash(c.all...)
	c.start(c.all...)
	c.settle()
}

func TestALogThatIsAllStateGetsNoCheckpoint(t *testing.T) {
	c := startedCluster(t)
	for _, co := range c.all {
		co.history.size.Store(2_000_000)
	}
	c.write(60, 50_000)
	c.settle()
	for _, co := range c.all {
		if n := co.history.captures; n > 0 {
			t.Errorf("%s wrote %d checkpoints of a 2 MB state for 3 MB of log", co.name, n)
		}
	}
	c.write(40, 50_000)
	for _, co := range c.all {
		c.eventually("a checkpoint is saved", func() bool { return co.replica.Load().machine.Durable() > 0 })
	}
}

func TestSmallCommandsThatRewriteTheStateGetACheckpoint(t *testing.T) {
	c := startedCluster(t)
	for _, co := range c.all {
		co.history.size.Store(2_000_000)
		co.history.rewrites.Store(250_000)
	}
	c.write(5, 100)
	for _, co := range c.all {
		c.eventually("a checkpoint is saved", func() bool { return co.replica.Load().machine.Durable() > 0 })
	}
}

func TestLostDisksRejoin(t *testing.T) {
	harms := map[string]func(c *cluster, now, old *vfs.MemFS) *vfs.MemFS{
		"empty":       func(*cluster, *vfs.MemFS, *vfs.MemFS) *vfs.MemFS { return vfs.NewCrashableMem() },
		"rolled back": func(_ *cluster, _, old *vfs.MemFS) *vfs.MemFS { return old },
		"without its log": func(c *cluster, now, _ *vfs.MemFS) *vfs.MemFS {
			check(c, now.RemoveAll(dataDir+"/log"))
			return now
		},
		"without its checkpoint": func(c *cluster, now, _ *vfs.MemFS) *vfs.MemFS {
			check(c, now.RemoveAll(dataDir+"/"+engine.CheckpointDir))
			return now
		},
	}
	for name, harm := range harms {
		for _, role := range []string{"leader", "follower"} {
			t.Run(role+" "+name, func(t *testing.T) {
				c := startedCluster(t)
				victim := c.leader()
				if role == "follower" {
					victim = c.others(victim)[0]
				}
				old := copyOf(victim.disk)
				c.write(30, 50_000)
				c.settle()
				c.eventually("a checkpoint is saved", func() bool { return victim.replica.Load().machine.Durable() > 0 })
				c.crash(victim)
				victim.disk = harm(c, victim.disk, old)
				c.start(victim)
				c.write(1, 10)
				c.settle()
				// It is a real member again: the group can do without another.
				c.crash(c.others(victim)[0])
				c.write(1, 10)
			})
		}
	}
}

// Only the leader and the victim hold some commands. The victim forgets them and the leader is down.
func TestForgetfulDiskElectsNoStaleLeader(t *testing.T) {
	for _, empty := range []bool{false, true} {
		t.Run(fmt.Sprint("empty=", empty), func(t *testing.T) {
			c := startedCluster(t)
			leader := c.leader()
			victim, stale := c.others(leader)[0], c.others(leader)[1]
			old := copyOf(victim.disk)
			if empty {
				old = vfs.NewCrashableMem()
			}
			c.crash(stale)
			c.write(3, 10)
			c.crash(leader)
			c.restartOn(victim, old)
			c.start(stale)
			c.staysSilent()
			c.start(leader)
			c.write(1, 10)
			c.settle()
		})
	}
}

func TestRollbackToBeforeARejoin(t *testing.T) {
	c := startedCluster(t)
	victim := c.all[0]
	first := copyOf(victim.disk)
	c.restartOn(victim, vfs.NewCrashableMem())
	unseated := copyOf(victim.disk)
	for _, disk := range []*vfs.MemFS{unseated, first} {
		c.settle()
		c.write(2, 10)
		id := victim.replica.Load().Replica()
		c.restartOn(victim, disk)
		c.settle()
		if victim.replica.Load().Replica() == id {
			t.Fatalf("replica id %d was used again", id)
		}
	}
}

func TestGoneEndsTheWait(t *testing.T) {
	c := startedCluster(t)
	c.crash(c.all...)
	c.start(c.all[1:]...)
	c.staysSilent()
	if members := c.all[1].Members(t.Context()); members[0].Live || !slices.Equal(members[2].WaitingFor, []string{"c1"}) {
		t.Errorf("the members are %+v", members)
	}
	if err := c.all[1].Gone("c3"); !errors.Is(err, ErrRefused) {
		t.Errorf("declaring a live coordinator gone: %v", err)
	}
	if err := c.all[1].Gone("nobody"); !errors.Is(err, ErrNotMember) {
		t.Errorf("declaring a stranger gone: %v", err)
	}
	check(t, c.all[1].Gone("c1"))
	c.write(1, 10)
	c.settle()
	check(t, c.all[2].Gone("c1"))

	c.start(c.add())
	c.settle()
}

func TestRemoveAndReplace(t *testing.T) {
	c := startedCluster(t)
	fourth := c.add()
	c.start(fourth)
	c.eventually("the fourth finds the group", func() bool { return fourth.Leader() != "" })
	c.write(1, 10)
	c.settle(fourth)

	retired := c.leader()
	if err := retired.Remove(t.Context(), "nobody", 4); !errors.Is(err, ErrNotMember) {
		t.Errorf("removing a stranger: %v", err)
	}
	check(t, retired.Remove(t.Context(), retired.name, 1))
	c.settle(retired)
	check(t, c.leader().Remove(t.Context(), retired.name, 1))

	c.crash(c.all...)
	c.start(c.all...)
	c.write(1, 10)
	c.settle(retired)

	leader := c.leader()
	c.crash(retired)
	down, up := c.others(leader)[0], c.others(leader)[1]
	c.crash(down)
	if err := leader.Remove(t.Context(), up.name, 3); !errors.Is(err, ErrRefused) {
		t.Errorf("removing a coordinator that the majority needs: %v", err)
	}
	check(t, leader.Remove(t.Context(), down.name, 2))
	c.settle()
	if err := c.leader().Remove(t.Context(), up.name, 5); !errors.Is(err, ErrRefused) {
		t.Errorf("removing one of two coordinators: %v", err)
	}
}

func TestDiskMovesToANewAddress(t *testing.T) {
	c := startedCluster(t)
	moved := c.leader()
	c.crash(moved)
	moved.address = "127.0.0.1:99"
	c.start(moved)
	c.write(1, 10)
	c.settle()
}

func TestRandomFaults(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			c, random := startedCluster(t), rand.New(rand.NewPCG(seed, 0))
			past := map[*coordinator][]*vfs.MemFS{}
			for range 5 {
				for _, co := range c.all {
					past[co] = append(past[co], copyOf(co.disk))
				}
				c.write(1+random.IntN(20), 40_000)
				switch co := c.all[random.IntN(3)]; random.IntN(4) {
				case 0:
					c.crash(c.all...)
					c.start(c.all...)
				case 1:
					c.restartOn(co, vfs.NewCrashableMem())
				case 2:
					c.restartOn(co, copyOf(past[co][random.IntN(len(past[co]))]))
				default:
					c.restartOn(co, vfs.NewCrashableMem())
					time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond)
					c.crash(co)
					c.start(co)
				}
				c.write(1, 10)
				c.settle()
			}
		})
	}
}
