package replication

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/longshore-db/longshore/internal/base/squeeze"
	"github.com/longshore-db/longshore/internal/replication/wire"
)

func TestPutsWaitWhileDeletedEntriesCannotBeCompacted(t *testing.T) {
	const disk, value = 8 << 20, 64 << 10
	c := three(t, 3, realDisk)
	for _, p := range c.running() {
		p.loops.Go(func() {
			p.host.limitLogs(t.Context(), func() int64 { return disk }, func(ctx context.Context, _ int64) error {
				<-ctx.Done()
				return ctx.Err()
			})
		})
		c.eventually("the logs have a limit", func() bool { return p.host.checkpoints.share.Load() > 0 })
	}
	p := c.process("a")
	noise := make([]byte, value)
	random := rand.NewChaCha8([32]byte{})
	accepted := 0
	for range 2 * disk / value {
		_, _ = random.Read(noise) // it never fails
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		if c.tryPropose(ctx, putCommand(2, growing+string(noise)), 2) == nil {
			accepted += value
		}
		cancel()
		if used := p.logs.Metrics().DiskSpaceUsage(); used > disk {
			t.Fatalf("the log database takes %d bytes of a disk of %d", used, disk)
		}
	}
	if accepted > 2*disk/diskPerKeptByte+value {
		t.Errorf("%d bytes were accepted with no compaction", accepted)
	}
	c.put(3, "frees room")
}

func TestAPutThatNoFollowerHasRoomForHoldsUpNoLaterCommand(t *testing.T) {
	for _, absent := range []bool{false, true} {
		c := newCluster(t, 3)
		c.found(1, keyRange{0, 255}, "abc")
		c.put(1, "first")
		c.awaitLeader(1, "a")
		if absent {
			c.powerOff("c")
		}
		for _, p := range c.running() {
			p.cramped.Store(true)
			p.lacks.Store(1)
			c.eventually("the room is measured", func() bool { return p.host.shortfall.Load() > 0 })
		}
		c.eventually("a put is accepted, and then refused as not applied", func() bool {
			m := c.leaderFor(2)
			if m == nil {
				return false
			}
			before := m.p.host.uncompacted.Load()
			_, err := m.handle.Propose(t.Context(), putCommand(2, growing))
			_, refused := errors.AsType[*NotLeaderError](err)
			return refused && m.p.host.uncompacted.Load() > before
		})
		c.put(3, "frees room")
		c.expect(2, "")
	}
}

func TestALeaderMakesWayForFollowersThatHaveNoRoomForWhatItHasInherited(t *testing.T) {
	c := three(t, 3, realBeat)
	for _, node := range []string{"b", "c"} {
		p := c.process(node)
		p.cramped.Store(true)
		p.lacks.Store(1)
		c.eventually("the room is measured", func() bool { return p.host.shortfall.Load() > 0 })
	}
	a := c.replica("a", 1).handle
	_, before := c.logOf("a", 1)
	proposeAside(a, putCommand(2, growing))
	c.eventually("a has stored the put", func() bool {
		_, last := c.logOf("a", 1)
		return last > before
	})
	a.call(func() {
		a.replica.startNode()
		a.replica.eager = true // so that it is elected again
	})
	c.put(3, "frees room")
	c.expect(2, "")
}

func TestALeaderRefusesAPutThatIsTooLargeForMostMembers(t *testing.T) {
	c := three(t, 3, realBeat)
	large := growing + strings.Repeat("x", 1000)
	cramp := func(node string) {
		c.process(node).lacks.Store(ampleRoom - 1000)
		c.eventually("a knows of the room on "+node, func() bool { return c.process("a").host.findPeer(node).shortfall.Load() > 0 })
	}
	cramp("b")
	c.put(2, large)
	cramp("c")
	c.eventually("a refuses", func() bool {
		_, err := c.replica("a", 1).handle.Propose(t.Context(), putCommand(2, large))
		full, _ := errors.AsType[*DiskFullError](err)
		return full != nil && slices.Equal(full.Nodes, []string{"b", "c"})
	})
	c.put(2, growing)
	c.put(3, strings.Repeat("frees room", 200))
}

func TestWithdrawalsAndDatalessMembersLoseNothing(t *testing.T) {
	runSeeds(t, func(w *world) {
		w.cramped = true
		w.play()
	})
}

func TestAMemberMayBecomeDatalessOnlyWhereTwoOthersHaveTheData(t *testing.T) {
	r := &replica{id: 1, log: &raftLog{applied: 10}}
	r.log.record = &wire.Record{Roster: &wire.Roster{Seats: []*wire.Seat{{Id: 1, Promoted: 1}, {Id: 2, Promoted: 1}, {Id: 3, Promoted: 1}, {Id: 4}}}}
	for _, step := range []struct {
		what          string
		id, index     uint64
		logOnly, want bool
	}{
		{"the member itself", 3, 10, false, false},
		{"a learner", 4, 10, false, false},
		{"a voter that is behind", 2, 9, false, false},
		{"a voter that has caught up", 2, 10, false, true},
		{"that voter once it has only the log", 2, 10, true, false},
	} {
		if r.noteHolder(step.id, step.index, step.logOnly); r.heldBesides(3) != step.want {
			t.Errorf("%s counts: %t", step.what, !step.want)
		}
	}
}

func TestARestartedLeaderLetsAFullMemberGoOnWithoutItsData(t *testing.T) {
	c := three(t, 6, realBeat)
	c.witnessAll()
	c.leaveFarBehind()
	c.powerOff("b")
	c.restartProcess("a")
	c.relocateAll()
	var offer *wire.Offer
	c.eventually("a leads, and needs c", func() bool {
		g := c.replica("a", 1).handle
		g.call(func() {
			if g.replica.leadership != nil {
				offer = g.replica.describeOffer(c.replica("c", 1).handle.Replica())
			}
		})
		return offer.GetNeeded()
	})
	if !offer.Dataless {
		t.Error("c may not go on without its data")
	}
}

func TestACompressedPutNeedsRoomForItsFullSize(t *testing.T) {
	c := three(t, 3, realBeat)
	full := putCommand(2, growing+strings.Repeat("x", 100_000))
	short := squeeze.Compress(full)
	for _, node := range []string{"b", "c"} {
		c.process(node).lacks.Store(ampleRoom - int64(10*len(short)))
		c.eventually("a knows of the room on "+node, func() bool { return c.process("a").host.findPeer(node).shortfall.Load() > 0 })
	}
	a, b := c.replica("a", 1).handle, c.replica("b", 1).handle
	a.call(func() {
		if _, refused := errors.AsType[*DiskFullError](a.replica.checkFit(short)); !refused {
			t.Error("the leader accepts the put")
		}
	})
	b.call(func() {
		r := b.replica
		last, before := r.log.last(), r.roomTaken
		entry := &raftpb.Entry{Index: new(last.index + 1), Term: new(r.term), Data: short}
		if r.takeRoom(&raftpb.Message{Index: new(last.index), Term: new(r.term), Entries: []*raftpb.Entry{entry}}); r.roomTaken-before != int64(len(full)) {
			t.Errorf("a follower sets %d bytes aside for %d", r.roomTaken-before, len(full))
		}
	})
}
