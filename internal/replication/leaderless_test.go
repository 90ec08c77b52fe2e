package replication

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/replication/wire"
)

// These clusters use the real beat. After a false alarm the members' logs could differ, and reads would rightly wait.

// strand stalls the disks of b and c, and then stops their leader.
func (c *cluster) strand() (thaw func()) {
	for _, node := range []string{"b", "c"} {
		c.process(node).stall.Lock()
	}
	c.powerOff("a")
	return sync.OnceFunc(func() {
		for _, node := range []string{"b", "c"} {
			c.process(node).stall.Unlock()
		}
	})
}

func (c *cluster) readRangeAt(ctx context.Context, node string, key byte) error {
	return c.replica(node, 1).handle.ReadRange(ctx, []byte{key}, []byte{key + 1})
}

func TestFollowersServeReadsWhileNoLeaderCanBeElected(t *testing.T) {
	onSimulatedClock(t, func(t *testing.T) {
		c := three(t, 3, realBeat)
		thaw := c.strand()
		defer thaw()
		for _, node := range []string{"b", "c"} {
			c.retry("a read at "+node, func(ctx context.Context) bool { return c.readRangeAt(ctx, node, 1) == nil })
		}
		thaw()
		c.put(1, "second")
	})
}

// Only a and b hold an acknowledged write, and b never learns that it was committed.
func TestNoFollowerServesWhatALostLeaderMayHaveChanged(t *testing.T) {
	onSimulatedClock(t, func(t *testing.T) {
		c := three(t, 3, realBeat)
		write := putCommand(1, "second")
		c.sendOnlyToB(func() { proposeAside(c.replica("a", 1).handle, write) }, func(e *raftpb.Entry) bool { return bytes.Equal(e.Data, write) })
		c.awaitValue("a", 1, 1, "second")
		thaw := c.strand()
		defer thaw()

		c.retry("a read of another key", func(ctx context.Context) bool { return c.readRangeAt(ctx, "b", 2) == nil })
		c.eventually("c knows that no leader can be elected", c.replica("c", 1).handle.cannotElect)
		for _, node := range []string{"b", "c"} {
			if c.readRangeAt(t.Context(), node, 1) == nil {
				t.Errorf("%s served %q", node, c.replica(node, 1).get(1))
			}
		}
		thaw()
		c.expect(1, "second")
	})
}

// sendOnlyToB has the leader make an entry, which b stores and c does not. b never learns whether it was committed.
func (c *cluster) sendOnlyToB(propose func(), match func(*raftpb.Entry) bool) {
	b := c.replica("b", 1).handle
	c.cut("a", "c")
	release := c.hold(b)
	propose()
	c.awaitLetter(b, "b is sent the entry", func(m *raftpb.Message) bool { return slices.ContainsFunc(m.Entries, match) })
	c.cut("a", "b")
	release()
	b.Wait() // this may run in the round that takes the entry, before it is stored
	b.Wait()
}

// Full disks make the owner order a move, so its first entries are often the last that they store.
func TestFollowersServeReadsBesideAMoveThatHasChangedNoVoter(t *testing.T) {
	onSimulatedClock(t, func(t *testing.T) {
		c := three(t, 4, realBeat)
		c.sendOnlyToB(func() { c.replace(1, c.replica("c", 1).handle.Replica(), "d") }, isConfig)
		defer c.strand()()
		c.retry("a read at b", func(ctx context.Context) bool { return c.readRangeAt(ctx, "b", 1) == nil })
	})
}

// The followers' logs take writes, but their machines do not. b gets stuck in the round in which its log grows,
// before its disk counts as full.
func TestAFollowerThatIsStuckApplyingServesReads(t *testing.T) {
	c := three(t, 3, realBeat)
	a, b := c.replica("a", 1).handle, c.replica("b", 1).handle
	for _, node := range []string{"b", "c"} {
		p := c.process(node)
		p.dataStall.Lock()
		defer p.dataStall.Unlock()
	}
	release := c.hold(b)
	c.retry("a command that needs a sync", func(ctx context.Context) bool {
		_, err := a.Propose(ctx, restateCommand())
		return err == nil
	})
	write := putCommand(2, "under way")
	proposeAside(a, write)
	c.awaitLetter(b, "b is sent the write", func(m *raftpb.Message) bool {
		return slices.ContainsFunc(m.Entries, func(e *raftpb.Entry) bool { return bytes.Equal(e.Data, write) })
	})
	release()
	c.awaitValue("a", 1, 2, "under way")
	c.powerOff("a")

	c.retry("a read at b", func(ctx context.Context) bool { return c.readRangeAt(ctx, "b", 1) == nil })
	if c.readRangeAt(t.Context(), "b", 2) == nil {
		t.Error("b served a key whose write it has not applied")
	}
}

func TestOnlyMovesOfVotersChangeQuorums(t *testing.T) {
	before := &wire.Roster{Seats: append(seatsFor([]Member{{1, "a"}, {2, "b"}, {3, "c"}}, asFounder), &wire.Seat{Id: 4, Node: "d"})}
	promotion := func(roster *wire.Roster) *wire.Roster {
		return newMove(roster, raftpb.ConfChangeAddNode, &wire.Seat{Id: 4, Node: "d", Promoted: 7}).next
	}
	joint := promotion(before)
	joint.Seats[2].ReplacedBy = 4
	for name, test := range map[string]struct {
		from, to *wire.Roster
		same     bool
	}{
		"a learner joins":  {before, newMove(before, raftpb.ConfChangeAddLearnerNode, &wire.Seat{Id: 5, Node: "e"}).next, true},
		"a learner leaves": {before, newMove(before, raftpb.ConfChangeRemoveNode, before.Seats[3]).next, true},
		"a voter joins":    {before, promotion(before), false},
		"a voter leaves":   {before, newMove(before, raftpb.ConfChangeRemoveNode, before.Seats[2]).next, false},
		"a swap begins":    {before, joint, false},
		"a swap ends":      {joint, newMove(joint, raftpb.ConfChangeRemoveNode, joint.Seats[2]).next, false},
	} {
		if same := sameQuorums(test.from, test.to); same != test.same {
			t.Errorf("%s: the same quorums: %v", name, same)
		}
	}
}

// The followers are stuck, so they still name a as their leader. It comes back with an entry that they lack.
func TestFollowersServeReadsAfterTheirLeaderRestarts(t *testing.T) {
	onSimulatedClock(t, func(t *testing.T) {
		c := three(t, 3, realBeat)
		a := c.replica("a", 1).handle
		c.put(3, "of this term") // a follower that lacks what a quorum has must serve nothing
		for _, node := range []string{"b", "c"} {
			c.awaitValue(node, 1, 3, "of this term")
		}
		for _, node := range []string{"b", "c"} {
			g := c.replica(node, 1).handle
			g.Wait() // for the round that applied the write
			defer c.hold(g)()
		}
		_, last := c.logOf("a", 1)
		proposeAside(a, putCommand(2, "unacknowledged"))
		c.eventually("a stores the write", func() bool { _, now := c.logOf("a", 1); return now > last })
		for _, node := range []string{"b", "c"} {
			p := c.process(node)
			p.stall.Lock()
			defer p.stall.Unlock()
			p.host.TestDisk()
		}
		c.restart("a")
		c.eventually("a answers", func() bool { return c.replica("a", 1) != nil && c.process("b").host.findPeer("a").live.Load() })
		for _, node := range []string{"b", "c"} {
			c.retry("a read at "+node, func(ctx context.Context) bool { return c.readRangeAt(ctx, node, 1) == nil })
		}
	})
}

func TestFollowersServeReadsWhenAWriteIsTheFirstToFindTheirDisksFull(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, realBeat)
	c.found(1, allKeys, "abc")
	c.awaitLeader(1, "a")
	c.put(1, "first")
	for _, node := range []string{"b", "c"} {
		c.awaitValue(node, 1, 1, "first")
		c.process(node).stall.Lock()
		defer c.process(node).stall.Unlock()
	}
	b := c.replica("b", 1).handle
	proposeAside(c.replica("a", 1).handle, putCommand(2, "under way"))
	c.eventually("b knows that no leader can be elected", b.cannotElect)
	c.powerOff("a")
	c.retry("a read at b", func(ctx context.Context) bool { return c.readRangeAt(ctx, "b", 1) == nil })
}

// A tail says nothing of the moves before it, so a round that counted the earlier voters could miss a write.
func TestATailIsShownWithTheVotersThatPrecedeIt(t *testing.T) {
	c := three(t, 3)
	b := c.replica("b", 1).handle
	b.call(func() {
		r := b.replica
		old := r.roster()
		r.log.record.Roster, r.tail = newMove(old, raftpb.ConfChangeRemoveNode, old.Seats[2]).next, nil // as applying a move does
		r.showTail()
		if voters, _ := b.Quorums(); len(voters) != 2 {
			t.Errorf("its rounds would count %v", voters)
		}
		r.log.record.Roster = old
	})
}

// Whichever answer comes first, a leaderless round goes on while a quorum may yet agree.
func TestOneLaterLogEndsNoLeaderlessRound(t *testing.T) {
	g := &Group{name: name{1, 2}}
	g.summary = logSummary{showsItsLog: true, roster: &wire.Roster{Seats: seatsFor([]Member{{1, "a"}, {2, "b"}, {3, "c"}}, asFounder)}}
	g.confirming.tail = &logTail{}
	for _, test := range []struct {
		refused []uint64
		lapsed  bool
	}{{[]uint64{1}, false}, {[]uint64{1, 3}, true}, {[]uint64{2}, true}} {
		if lapsed := g.lapsedLocked(&confirmation{tail: g.confirming.tail, refused: test.refused}); lapsed != test.lapsed {
			t.Errorf("after a no from %v, lapsed: %v", test.refused, lapsed)
		}
	}
}

// Clients here read at any follower at any time, which tries the rule far more than stalls would.
func TestLeaderlessReadsAreLinearizable(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	var reads int
	for seed := *firstSimSeed; seed <= *firstSimSeed+*simSeeds/8; seed++ {
		w, failure := simulateWith(seed, nil, func(w *world) {
			w.clients.anywhere = true
			w.play()
		})
		if reads += w.clients.leaderlessReads; failure != "" {
			t.Fatalf("seed %d: %s", seed, failure)
		}
	}
	if t.Log(reads, "reads had no leader"); reads == 0 {
		t.Fail()
	}
}
