package replication

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// three returns a cluster with group 1 on a, b and c, led by a, where key 1 holds "first".
func three(t *testing.T, nodes int, options ...func(*cluster)) *cluster {
	if !*inBubble {
		t.Parallel()
	}
	c := newCluster(t, nodes, options...)
	c.found(1, allKeys, "abc")
	c.put(1, "first")
	for _, node := range c.nodes[:3] {
		c.awaitValue(node, 1, 1, "first")
	}
	c.awaitLeader(1, "a")
	return c
}

func TestFollowersPointToTheLeader(t *testing.T) {
	c := three(t, 3)
	c.eventually("b names a", func() bool {
		var fromWrite, fromRead *NotLeaderError
		g := c.replica("b", 1).handle
		_, err := g.Propose(t.Context(), putCommand(1, "first"))
		return errors.As(err, &fromWrite) && errors.As(g.Read(t.Context()), &fromRead) &&
			fromWrite.Leader == Member{1, "a"} && fromRead.Leader == Member{1, "a"}
	})
}

func TestCommandLimits(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, realDisk, realBeat) // the largest write must not count as a stalled disk
	c.found(1, allKeys, "abc")
	for _, size := range []int{0, MaxCommand + 1} {
		if _, err := c.replica("a", 1).handle.Propose(t.Context(), make([]byte, size)); !errors.Is(err, ErrBadCommand) {
			t.Errorf("a command of %d bytes got %v", size, err)
		}
	}
	largest := strings.Repeat("x", MaxCommand-2)
	c.putLong(2, largest)
	c.awaitValue("c", 1, 2, largest)
}

// The entry takes twice as long to send as a peer may be silent.
func TestALongEntryCrossesASlowLink(t *testing.T) {
	const size = 1 << 20
	c := three(t, 3, realDisk, func(c *cluster) {
		c.beat *= 4
		c.byteTime = 2 * (deadAfter + 1) * c.beat / size
	})
	value := strings.Repeat("x", size)
	c.putLong(2, value)
	c.awaitValue("c", 1, 2, value)
}

func TestDamageToAStoredLogBreaksOnlyItsReplica(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.found(1, keyRange{0, 10}, "a")
	c.found(2, keyRange{10, 20}, "a")
	c.put(1, "first")
	c.put(11, "second")
	c.check(c.process("a").logs.Set(name{1, 1}.entryKey(1000), []byte("out of place"), pebble.Sync))
	c.restart("a")
	c.awaitPhase("a", 1, Broken)
	c.expect(11, "second")
}

func TestBadStartsAreRefused(t *testing.T) {
	h := three(t, 3).process("a").host
	for _, members := range [][]Member{nil, {{0, "a"}}, {{1, "a"}, {1, "b"}}, {{1, "b"}}, {{1, "a"}, {2, ""}}} {
		if _, err := h.Found(Founding{Group: 9, Replica: 1, Members: members}); err == nil {
			t.Errorf("founded a group of %v", members)
		}
	}
	if _, err := h.Join(1, 1, nil); !errors.Is(err, ErrExists) {
		t.Errorf("joining twice: %v", err)
	}
	if _, err := h.Reopen(1, 1, nil); !errors.Is(err, ErrExists) {
		t.Errorf("reopening a running replica: %v", err)
	}
}

func TestLosingTheLeader(t *testing.T) {
	faults := map[string]func(*cluster) (undo func()){
		"power": func(c *cluster) func() {
			disk := c.powerOff("a")
			return func() { c.boot("a", disk) }
		},
		"partition": func(c *cluster) func() { c.isolate("a"); return c.heal },
		"mute":      func(c *cluster) func() { c.cut("a", "b"); c.cut("a", "c"); return c.heal },
		"deaf":      func(c *cluster) func() { c.cut("b", "a"); c.cut("c", "a"); return c.heal },
		"stalled disk": func(c *cluster) func() {
			p, g := c.process("a"), c.replica("a", 1).handle
			p.stall.Lock()
			go func() { _, _ = g.Propose(context.Background(), putCommand(3, "stuck")) }()
			return p.stall.Unlock
		},
	}
	for name, inject := range faults {
		t.Run(name, func(t *testing.T) {
			c := three(t, 3)
			undo := inject(c)
			c.awaitLeader(1, "bc")
			c.eventually("a gives up", func() bool { return !c.status("a", 1).Leading })
			c.expect(1, "first")
			c.put(1, "second")
			undo()
			c.awaitValue("a", 1, 1, "second")
			c.awaitLeader(1, "a")
		})
	}
}

func TestALeaderWithoutWorkingFollowersStepsDown(t *testing.T) {
	c := three(t, 3)
	for _, node := range []string{"b", "c"} {
		c.replica(node, 1).handle.Break(errors.New("bad file"))
		c.awaitPhase(node, 1, Broken)
	}
	if _, err := c.replica("a", 1).handle.Propose(t.Context(), putCommand(1, "lost")); err == nil {
		t.Error("a write succeeded without a quorum")
	}
}

func TestAPartialCutDoesNotUnseatTheLeader(t *testing.T) {
	c := three(t, 3)
	c.cut("a", "c")
	c.put(1, "second")
	c.eventually("c loses a", func() bool { return c.status("c", 1).Leader.Node != "a" })
	c.expect(1, "second")
	c.heal()
	c.awaitValue("c", 1, 1, "second")
}

func TestACutOffLeaderAnswersNothing(t *testing.T) {
	c := three(t, 3)
	g := c.replica("a", 1).handle
	c.isolate("a")
	if _, err := g.Propose(t.Context(), putCommand(1, "lost")); err == nil {
		t.Error("a write succeeded without a quorum")
	}
	if err := g.Read(t.Context()); err == nil {
		t.Error("a read succeeded without a quorum")
	}
}

func TestPowerLossEverywhereKeepsWrites(t *testing.T) {
	c := three(t, 3)
	for round := range 3 {
		c.put(2, fmt.Sprint(round))
		disks := map[string]*vfs.MemFS{}
		for _, node := range c.nodes {
			disks[node] = c.powerOff(node)
		}
		for node, disk := range disks {
			c.boot(node, disk)
		}
		c.expect(1, "first")
		c.expect(2, fmt.Sprint(round))
	}
}

func TestASoleMemberReadsItsWritesAfterARestart(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.found(1, allKeys, "a")
	c.put(1, "kept")
	c.restart("a")
	c.expect(1, "kept")
}

func (c *cluster) logOf(node string, group uint64) (base, last uint64) {
	g := c.replica(node, group).handle
	g.call(func() { base, last = g.replica.log.record.BaseIndex, g.replica.log.last().index })
	return base, last
}

func TestLogsAreTrimmedAndALateMemberGetsASnapshot(t *testing.T) {
	c := three(t, 3, realDisk, func(c *cluster) { c.beat *= 4 })
	// Only a write leads to a checkpoint of a short log. One that an election follows, or that a member gets too late, calls for another.
	written := time.Now()
	c.eventually("the log empties", func() bool {
		if time.Since(written) > 3*checkpointBeats*c.beat {
			c.put(1, "first")
			written = time.Now()
		}
		base, last := c.logOf("a", 1)
		return base == last
	})
	_, behind := c.logOf("c", 1)
	disk := c.powerOff("c")
	big := strings.Repeat("x", keptLog/8)
	for i := range 10 {
		c.put(2, fmt.Sprint(big, i))
	}
	for _, node := range []string{"a", "b"} {
		c.eventually("the log passes c", func() bool {
			c.put(3, "more")
			base, _ := c.logOf(node, 1)
			return base > behind
		})
	}
	c.boot("c", disk)
	c.awaitValue("c", 1, 2, fmt.Sprint(big, 9))
	c.eventually("a snapshot is counted", func() bool { return c.installs.Load() > 0 })
}

func TestReplacingEveryMember(t *testing.T) {
	c := three(t, 6)
	for i, node := range c.nodes[3:] {
		c.replace(1, uint64(i+1), node)
	}
	c.eventually("the group moves", c.whole)
	c.expect(1, "first")
	for _, node := range c.nodes[:3] {
		c.eventually("the old replica goes", func() bool { return c.replica(node, 1) == nil })
		c.restart(node)
		if stored := c.process(node).host.Stored(); len(stored) > 0 {
			t.Errorf("%s still stores %+v", node, stored)
		}
	}
}

func TestReplacingADeadMember(t *testing.T) {
	c := three(t, 4)
	c.powerOff("a")
	c.replace(1, 1, "d")
	c.eventually("d takes over", c.whole)
	c.restart("b")
	c.awaitPhase("b", 1, Running)
	c.expect(1, "first")
}

func TestAnOldOrderChangesNothing(t *testing.T) {
	c := three(t, 4)
	old := *c.want(1)
	c.replace(1, 3, "d")
	c.eventually("d takes over", c.whole)
	voters := c.status("a", 1).Voters
	c.edit(1, func(w *Want) { w.Gen, w.Leaving, w.Members = old.Gen, w.Members, old.Members })
	c.restart("a")
	c.awaitPhase("a", 1, Running)
	c.put(1, "second")
	c.always("the members stay", func() bool {
		status := c.status("a", 1)
		return slices.Equal(status.Voters, voters) && len(status.Learners) == 0 && status.Gen == 2
	})
}

func TestLeadershipFollowsTheOrder(t *testing.T) {
	c := three(t, 3)
	c.edit(1, func(w *Want) { w.Leader = 3 })
	c.awaitLeader(1, "c")
	c.expect(1, "first")
}

func TestABrokenReplicaIsReplacedOnItsOwnNode(t *testing.T) {
	for name, damage := range map[string]func(*cluster){
		"by its owner": func(c *cluster) {
			c.replica("a", 1).handle.Break(errors.New("bad file"))
			c.awaitPhase("a", 1, Broken)
			c.restart("a")
		},
		"by its machine": func(c *cluster) { _ = c.tryPropose(context.Background(), failCommand(1), 1) },
	} {
		t.Run(name, func(t *testing.T) {
			c := three(t, 3)
			damage(c)
			c.awaitPhase("a", 1, Broken)
			c.put(1, "second")
			c.replace(1, 1, "a")
			c.eventually("the group is whole", c.whole)
			c.awaitValue("a", 1, 1, "second")
		})
	}
}

func TestSplitAndAbsorb(t *testing.T) {
	c := three(t, 3)
	c.put(200, "right")
	c.split(100, 2)
	c.put(201, "child")
	c.eventually("both groups are whole", c.whole)
	for _, node := range c.nodes {
		c.restart(node)
		c.eventually("both groups are whole again", c.whole)
		c.awaitValue(node, 2, 201, "child")
	}
	c.expect(200, "right")

	c.mu.Lock()
	c.records[2].want = &Want{Gen: 1, Leaving: c.records[2].want.Members} // kept, but not joined again
	c.mu.Unlock()
	c.retry("a merge", func(ctx context.Context) bool { return c.tryPropose(ctx, absorbCommand(255, 2), 1) == nil })
	for _, node := range c.nodes {
		c.awaitPhase(node, 2, Stopped)
		c.eventually("the merge is durable", func() bool { return c.replica(node, 1).span() == allKeys })
		c.restart(node)
		if stored := c.process(node).host.Stored(); len(stored) != 1 || rangeOf(stored[0].State) != allKeys {
			t.Fatalf("%s stores %+v", node, stored)
		}
	}
	c.expect(201, "child")
}

func TestASplitWithAMemberAwayServesAtOnce(t *testing.T) {
	c := three(t, 3)
	c.restart("b")
	c.awaitPhase("b", 1, Running)
	disk := c.powerOff("c")
	c.split(100, 2)
	c.put(200, "child")
	c.boot("c", disk)
	c.awaitValue("c", 2, 200, "child")
	c.eventually("both groups are whole", c.whole)
}

func TestForceSoleMember(t *testing.T) {
	c := three(t, 4)
	c.powerOff("a")
	c.powerOff("b")
	survivor := c.replica("c", 1)
	survivor.handle.ForceSoleMember(1)
	survivor.handle.call(func() {
		if len(survivor.handle.replica.roster().Seats) != 3 {
			t.Error("forced a group at an old gen")
		}
	})
	survivor.handle.ForceSoleMember(5)
	c.eventually("it leads alone", func() bool { return c.status("c", 1).Settled == 5 })
	disk := c.powerOff("c")
	c.edit(1, func(w *Want) { *w = Want{Gen: 6, Members: []Member{{survivor.replica, "c"}, {50, "d"}}} })
	c.boot("c", disk)
	c.expect(1, "first")
	c.eventually("the group grows again", c.whole)
}
