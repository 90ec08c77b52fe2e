package replication

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// growing marks the values that the test hosts take for commands that need room.
const growing = "needs room"

func TestAGroupGoesOnWithoutOneFullMember(t *testing.T) {
	c := three(t, 3, realBeat) // so that on a busy machine b and c do not seem absent, which would make a needed
	c.process("a").full.Store(true)
	c.awaitLeader(1, "bc")

	c.put('k', "frees room")
	c.awaitValue("a", 1, 'k', "frees room")
	c.put('k', growing)
	c.expect('k', growing)
	c.eventually("a status shows the put, which is answered first", func() bool {
		_, last := c.logOf("b", 1)
		_, other := c.logOf("c", 1)
		return max(c.status("b", 1).Applied, c.status("c", 1).Applied) >= max(last, other)
	})
	c.always("the full member is sent nothing that needs room, and does not lead", func() bool {
		return c.status("a", 1).Applied < max(c.status("b", 1).Applied, c.status("c", 1).Applied) && !c.status("a", 1).Leading
	})
	c.eventually("the leader says that the full member lags", func() bool { return c.lagging("a", "b", "c") })

	c.process("a").full.Store(false)
	c.awaitValue("a", 1, 'k', growing)
	c.awaitLeader(1, "a")
}

func TestAFullMajorityRefusesOnlyWhatNeedsRoom(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.found(1, keyRange{0, 255}, "abc")
	c.process("a").full.Store(true)
	c.awaitLeader(1, "bc")
	c.put('j', growing) // a falls behind

	c.process("b").full.Store(true)
	c.eventually("the leader refuses", func() bool {
		m := c.leaderFor('k')
		if m == nil {
			return false
		}
		_, err := m.handle.Propose(t.Context(), putCommand('k', growing))
		full, _ := errors.AsType[*DiskFullError](err)
		return full != nil && !full.HandingOver && slices.Equal(full.Nodes, strings.Fields("a b"))
	})
	c.put('k', "frees room")
	c.expect('k', "frees room")
	c.awaitValue("a", 1, 'k', "frees room")
}

// leaveFarBehind fills c's disk, and has the others write until their logs no longer reach back to its own.
func (c *cluster) leaveFarBehind() {
	c.process("c").full.Store(true)
	c.eventually("a and b know that c is full", func() bool {
		return c.process("a").host.findPeer("c").full.Load() && c.process("b").host.findPeer("c").full.Load()
	})
	for range 10 {
		c.putLong(2, growing+strings.Repeat("x", keptLog/8))
	}
	for _, node := range []string{"a", "b"} {
		c.eventually("the log passes c", func() bool {
			c.put(3, growing)
			_, behind := c.logOf("c", 1)
			base, _ := c.logOf(node, 1)
			return base > behind
		})
	}
}

func TestANewLeaderThatCannotCommitServesAllButTheKeysInDoubt(t *testing.T) {
	c := three(t, 3, realBeat)
	c.leaveFarBehind()
	a, b := c.replica("a", 1).handle, c.replica("b", 1).handle

	// b stores a write, and never learns what became of it.
	releaseB := c.hold(b)
	proposeAside(a, putCommand(4, growing))
	c.awaitLetter(b, "b is sent the write", func(m *raftpb.Message) bool {
		return slices.ContainsFunc(m.Entries, func(e *raftpb.Entry) bool { return bytes.Equal(e.Data, putCommand(4, growing)) })
	})
	c.powerOff("a")
	releaseB()

	c.retry("a read of the keys before it", func(ctx context.Context) bool { return b.ReadRange(ctx, []byte{0}, []byte{4}) == nil })
	if got := c.replica("b", 1).get(3); got != growing {
		t.Errorf("key 3 holds %q", got)
	}
	inDoubt, err := b.joinReadOf([]byte{4}, []byte{5})
	c.check(err)
	c.always("the key in doubt is not read", func() bool { return !closed(inDoubt.done) || inDoubt.err != nil })

	c.process("c").full.Store(false)
	c.expect(4, growing)
}

func TestAFullMemberIsOfferedWhatFreesRoom(t *testing.T) {
	c := three(t, 3, realBeat)
	c.put(1, strings.Repeat("x", 1000))
	c.awaitValue("c", 1, 1, strings.Repeat("x", 1000))
	c.process("c").full.Store(true)
	c.eventually("c is skipped", func() bool {
		c.put(2, growing)
		return c.lagging("c", "a", "b")
	})
	c.put(1, "short")
	c.awaitValue("c", 1, 1, "short")
	c.eventually("c has caught up", func() bool { return !c.lagging("c", "a", "b") })
}

func TestAMemberThatIsNotYetFullTakesNoMoreOfABacklogThanFits(t *testing.T) {
	c := three(t, 3)
	c.process("c").cramped.Store(true)
	c.isolate("c")
	c.eventually("nothing is sent to c", func() bool {
		return !c.process("a").host.findPeer("c").connected.Load() && !c.process("b").host.findPeer("c").connected.Load()
	})
	c.putLong(2, growing+strings.Repeat("x", 2*smallBacklog))
	c.put(3, "later")
	c.heal()
	c.always("c does not store the backlog", func() bool { return c.replica("c", 1).get(2) == "" })
	c.process("c").cramped.Store(false)
	c.awaitValue("c", 1, 3, "later")
	c.eventually("c returns the room that it took", func() bool { return c.process("c").roomTaken.Load() == 0 })
}

// A command that followers held back before it commits would hold up every later one, deletes included.
func TestACommandCommitsThoughItsFollowersHaveNoRoomToSetAside(t *testing.T) {
	c := three(t, 3)
	for _, name := range []string{"a", "b", "c"} {
		c.process(name).cramped.Store(true)
	}
	c.putLong(2, growing+strings.Repeat("x", 2*smallBacklog))
	c.put(3, "later")
}

func TestAFullLeaderChoosesASuccessorWhileTheOthersFillUp(t *testing.T) {
	r := &replica{id: 1, host: new(Host), log: new(raftLog), leadership: &leadership{followers: map[uint64]*follower{}},
		nodes: map[uint64]string{2: "b", 3: "c"}, peers: map[string]*peer{"b": {}, "c": {}}}
	r.log.record = &wire.Record{Roster: &wire.Roster{Seats: []*wire.Seat{{Id: 1, Promoted: 1}, {Id: 2, Promoted: 1}, {Id: 3, Promoted: 1}}}}
	r.host.full.Store(true)
	go func() {
		for full := true; t.Context().Err() == nil; full = !full {
			for _, p := range r.peers {
				p.live.Store(true)
				p.full.Store(full)
			}
		}
	}()
	for range 200_000 {
		if r.preferredWithRoom() == r.id {
			t.Fatal("the full leader chose itself")
		}
	}
}

func TestTheLogOfAMemberWithoutDataStopsAtItsLimit(t *testing.T) {
	for _, late := range []string{"c", "bc"} {
		t.Run("late "+late, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, realBeat, func(c *cluster) { c.logOnly = late })
			for _, name := range []string{"b", "c"} {
				c.process(name).losesSnapshots.Store(true)
			}
			c.found(1, allKeys, "abc")
			c.putLong(1, strings.Repeat("x", 100<<10))
			put := func(key byte) error {
				_, err := c.replica("a", 1).handle.Propose(t.Context(), putCommand(key, growing))
				return err
			}
			// The others go on without one such member. If they need it, writes are refused.
			c.eventually("the leader holds writes back", func() bool {
				for _, name := range late {
					limitWholeLogs([]*Group{c.replica(string(name), 1).handle}, 1<<10)
				}
				err := put('j')
				return late == "c" && err == nil && slices.Contains(c.status("a", 1).Lagging, "c") || late == "bc" && errors.Is(err, errLogFull)
			})
			if late == "c" {
				c.put('k', growing)
				_, last := c.logOf("a", 1)
				c.put('k', growing)
				if _, has := c.logOf("c", 1); has >= last {
					t.Errorf("the full log reaches entry %d, and should end before %d", has, last)
				}
			}
			c.put('d', "frees room")

			for _, name := range []string{"b", "c"} {
				c.process(name).losesSnapshots.Store(false)
			}
			c.eventually("writes go on", func() bool { return put('k') == nil })
			c.awaitValue("b", 1, 'k', growing)
			c.awaitValue("c", 1, 'k', growing)
		})
	}
}
