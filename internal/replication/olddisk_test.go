package replication

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func (c *cluster) noLeader(nodes ...string) func() bool {
	return func() bool {
		return !slices.ContainsFunc(nodes, func(node string) bool { return c.status(node, 1).Leading })
	}
}

func (c *cluster) awaitWaitingFor(node string, others ...string) {
	c.t.Helper()
	c.eventually(node+" says whom it waits for", func() bool { return slices.Equal(c.status(node, 1).WaitingFor, others) })
}

func (c *cluster) startMending() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.mend = true
}

// Only a and b hold a write. Then b forgets it, and with c would be a majority without it.
func TestAForgetfulMajorityCannotElect(t *testing.T) {
	for name, oldDisk := range map[string]func(*cluster) *vfs.MemFS{
		"rolled back": func(c *cluster) *vfs.MemFS { return c.copyDisk("b") },
		"wiped":       func(*cluster) *vfs.MemFS { return vfs.NewCrashableMem() },
	} {
		t.Run(name, func(t *testing.T) {
			c := three(t, 3)
			disk, diskOfC := oldDisk(c), c.powerOff("c")
			c.put(1, "second")
			c.isolate("a")
			c.powerOff("b")
			c.boot("b", disk)
			c.boot("c", diskOfC)
			c.always("b and c elect nobody", c.noLeader("b", "c"))
			c.awaitWaitingFor("c", "a")

			c.heal()
			c.startMending()
			c.expect(1, "second")
			c.eventually("the group is whole", c.whole)
			c.awaitValue("b", 1, 1, "second")
		})
	}
}

// As above, but c never restarts, so it campaigns and b's rule alone protects the write.
func TestAnOldDiskDoesNotVoteForAStaleMember(t *testing.T) {
	c := three(t, 3)
	disk := c.copyDisk("b")
	c.isolate("c")
	c.eventually("c loses its leader", func() bool { return c.status("c", 1).Leader.ID == 0 })
	c.eventually("a gives c up", func() bool { return !c.process("a").host.peer("c", nil).live.Load() })
	c.put(1, "second")
	c.powerOff("b")
	diskOfA := c.powerOff("a")
	c.boot("b", disk)
	c.heal()
	c.awaitWaitingFor("b", "a")
	c.always("b and c elect nobody", c.noLeader("b", "c"))

	// Hearing from everyone is not enough: here a answers and never recovers itself.
	c.cut("a", "c")
	c.cut("c", "a")
	c.boot("a", diskOfA)
	c.always("b and c still elect nobody", c.noLeader("b", "c"))

	c.heal()
	c.expect(1, "second")
}

func TestAReplicaBehindItsLeadersRecordBreaks(t *testing.T) {
	c := three(t, 3)
	c.eventually("a's record of b is shown to be false", func() bool {
		disk := c.copyDisk("b")
		c.put(1, "second"+string(rune('a'+c.status("a", 1).Applied%26)))
		c.eventually("b has it", func() bool { return c.status("b", 1).Applied == c.status("a", 1).Applied })
		c.powerOff("b")
		c.boot("b", disk)
		// An election in between resets that record, and b then just catches up.
		c.eventually("b recovers or breaks", func() bool { return c.status("b", 1).Phase != Recovering })
		return c.status("b", 1).Phase == Broken
	})
	c.restart("b")
	if status := c.status("b", 1); status.Phase != Broken || status.Err == nil {
		t.Fatalf("after a restart b is %+v", status)
	}
}

func TestDeclaringANodeGoneEndsTheWait(t *testing.T) {
	c := three(t, 3)
	c.powerOff("a")
	c.restart("b")
	c.awaitWaitingFor("b", "a")
	c.always("nobody leads", c.noLeader("b"))
	c.edit(1, func(w *Want) { w.Gone = []string{"a"} })
	c.awaitPhase("b", 1, Running)
	c.expect(1, "first")
}

// A joiner's disk goes back to before it joined. It looks new, but it has been a voter.
func TestAJoinerThatWasPromotedBeforeMustRecover(t *testing.T) {
	c := three(t, 4)
	disk := c.copyDisk("d")
	c.replace(1, 3, "d")
	c.eventually("d takes over", c.whole)
	c.isolate("b")
	c.eventually("a gives b up", func() bool { return !c.process("a").host.peer("b", nil).live.Load() })
	c.put(1, "second")
	c.powerOff("d")
	diskOfA := c.powerOff("a")
	c.boot("d", disk)
	c.heal()
	c.awaitWaitingFor("d", "a")
	c.always("b and d elect nobody", c.noLeader("b", "d"))
	c.boot("a", diskOfA)
	c.expect(1, "second")
}

// A rolled-back parent applies its split again. The child that it spawns has run before.
func TestARespawnedChildMustRecover(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, manual)
	c.found(1, allKeys, "abc")
	c.put(1, "first")
	for _, heard := range []bool{false, true} {
		parent := c.replica("b", 1)
		child, at := byte(2), byte(200)
		if heard {
			child, at = 3, 100
			parent.handle.call(func() { parent.handle.replica.heard = position{term: 1 << 30} })
		}
		c.split(at, child)
		c.eventually("b spawns", func() bool { return c.replica("b", uint64(child)) != nil })
		if got := c.status("b", uint64(child)).Phase; (got == Recovering) != heard {
			t.Errorf("with the split heard of = %v, the child is %v", heard, got)
		}
	}
}

// deposeQuietly stops a's clock and cuts it off, so that it still believes that it leads
// once the others have overwritten key 1. It returns b's disk from before that.
func deposeQuietly(c *cluster) *vfs.MemFS {
	clock := &c.process("a").host.applies.mu // each beat takes this lock
	c.eventually("a's clock stops while it leads", func() bool {
		c.heal()
		c.awaitLeader(1, "a")
		clock.Lock()
		c.isolate("a")
		if !c.status("a", 1).Leading {
			clock.Unlock()
			return false
		}
		return true
	})
	c.t.Cleanup(clock.Unlock)
	disk := c.copyDisk("b")
	c.retry("the others write", func(ctx context.Context) bool {
		_, err := c.replica(c.awaitLeader(1, "bc"), 1).handle.Propose(ctx, putCommand(1, "second"))
		return err == nil
	})
	return disk
}

func (c *cluster) expectNoReadFrom(node string) {
	ctx, cancel := context.WithTimeout(context.Background(), 25*c.beat)
	defer cancel()
	if c.replica(node, 1).handle.Read(ctx) == nil {
		c.t.Errorf("%s served a stale read%s", node, c.describe())
	}
}

func TestADeposedLeaderCannotRead(t *testing.T) {
	c := three(t, 3)
	deposeQuietly(c)
	c.expectNoReadFrom("a")
}

// Only c remembers the newer term, and it is broken, so it answers and does nothing else.
func TestAnOldDiskDoesNotUpholdADeposedLeader(t *testing.T) {
	c := three(t, 3)
	disk := deposeQuietly(c)
	c.replica("c", 1).handle.Break(errors.New("bad file"))
	c.awaitPhase("c", 1, Broken)
	c.powerOff("b")
	c.boot("b", disk)
	c.mu.Lock()
	delete(c.cuts, [2]string{"a", "b"})
	delete(c.cuts, [2]string{"b", "a"})
	c.mu.Unlock()
	c.eventually("b has its answers", func() (answered bool) {
		b := c.process("a").host.peer("b", nil)
		b.beat()
		b.greet()
		g := c.replica("b", 1).handle
		g.call(func() { answered = g.replica.trust != asking })
		return answered || !c.process("a").host.sleep(t.Context(), 1)
	})
	c.expectNoReadFrom("a")
}

// A wiped node is told of no group, and so of no other node.
func TestAWitnessAnswersHostsThatItDoesNotKnow(t *testing.T) {
	c := three(t, 3)
	c.put(1, "second")
	c.powerOff("c")
	c.stranger.Store("c")
	c.restart("a")
	c.restart("b")
	c.boot("c", vfs.NewCrashableMem())
	c.expect(1, "second")
}
