package replication

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

func TestASlowDiskIsStalledOnlyUntilItsPaceIsKnown(t *testing.T) {
	w := &waits{began: map[int64]int{}}
	stalledAt := func(began, took int64) bool {
		w.add(began, 1)
		defer w.end(began, began+took)
		return w.stalled(began + took)
	}
	for _, step := range []struct {
		what        string
		began, took int64
		want        bool
	}{
		{"a quick write", 0, 1, false},
		{"the first slow write", 10, 12, true},
		{"one that waited with it", 11, 11, true},
		{"the second slow write", 30, 12, true},
		{"a third as slow", 45, 12, false},
		{"one far slower", 60, 100, true},
		{"another far slower", 160, 100, true},
		{"a third of those", 260, 100, false},
		{"one past the longest timeout", 360, maxStallTimeout + 1, true},
		{"a slow one long afterwards", 1000, 12, true},
	} {
		if got := stalledAt(step.began, step.took); got != step.want {
			t.Errorf("%s: stalled is %v", step.what, got)
		}
	}
}

func TestAnApplyThatWaitsStallsOnlyAHostWithASlowDisk(t *testing.T) {
	for _, slow := range []bool{false, true} {
		h := &Host{config: Config{Slow: func() bool { return slow }}}
		h.applies.began = map[int64]int{}
		h.probing.Store(true) // it has no log to test
		h.watch(&h.applies, func() {
			if h.judgeDisk(stalledAfter + 1); h.stalled.Load() != slow {
				t.Errorf("slow is %v, and stalled is %v", slow, !slow)
			}
		})
		if h.judgeDisk(stalledAfter + 2); h.stalled.Load() {
			t.Error("it is still stalled after the apply has returned")
		}
	}
}

func TestALeaderHandsOverBeforeItChangesMembers(t *testing.T) {
	c := three(t, 4)
	leader := c.replica("a", 1).handle
	c.eventually("b has caught up", func() (caughtUp bool) {
		leader.call(func() { caughtUp = leader.replica.health(2).caughtUp })
		return caughtUp
	})
	want := *c.want(1)
	want.Gen, want.Leader, want.Leaving = want.Gen+1, 2, want.Members[:1]
	want.Members = append([]Member{{99, "d"}}, want.Members[1:]...)
	leader.call(func() {
		r := leader.replica
		r.order(&want)
		if r.review(); r.leadership.moving {
			t.Error("it proposed a change of members, for which the handover must wait")
		}
	})
}

func TestAFailedHandoverDelaysOnlyThoseThatSoonFollowIt(t *testing.T) {
	c := three(t, 4)
	leader := c.replica("a", 1).handle
	c.eventually("b has caught up", func() (caughtUp bool) {
		leader.call(func() { caughtUp = leader.replica.health(2).caughtUp })
		return caughtUp
	})
	want := *c.want(1)
	want.Leader = 2
	leader.call(func() {
		r, l, host := leader.replica, leader.replica.leadership, leader.replica.host
		r.order(&want)
		failed := host.env.now()
		l.successor, l.handOver.due = 2, failed
		// No try is set up if b has just lost touch.
		if r.handOver(); l.successor != 0 || !l.handOver.due.IsZero() && l.handOver.due.Before(failed.Add(host.span(handOverRepeat))) {
			t.Errorf("the next try comes %v after the failure", l.handOver.due.Sub(failed))
		}
		// The order is called off, and given again once the wait is over.
		l.handOver, l.nextHandOver = alarm{}, failed
		if r.handOver(); l.handOver.due.After(host.env.now().Add(host.span(handOverPause))) {
			t.Errorf("a later order waits for %v", l.handOver.due.Sub(failed))
		}
	})
}

func TestAWriteThatWaitsForTwentySecondsIsStuck(t *testing.T) {
	h := &Host{config: Config{Beat: time.Second}}
	for _, w := range []*waits{&h.writes, &h.applies} {
		w.began = map[int64]int{}
		h.watch(w, func() {
			if h.beats.Add(19); h.WritesStuck() {
				t.Error("a write is stuck after 19 s")
			}
			h.watch(w, func() {}) // others that get through do not excuse it
			if h.beats.Add(1); !h.WritesStuck() {
				t.Error("a write is not stuck after 20 s")
			}
		})
		if h.WritesStuck() {
			t.Error("a write that has returned is still stuck")
		}
	}
}

// The leader's disk stalls last, or the others could begin an election, which the next test covers.
func TestALeaderThatCannotBeReplacedServesReadsThroughAStall(t *testing.T) {
	for _, stalled := range []string{"ba", "bc", "bca"} {
		t.Run(stalled, func(t *testing.T) {
			c := three(t, 3, realBeat) // a false alarm could depose a
			g := c.replica("a", 1).handle
			nodes := strings.Split(stalled, "")
			var locked []string
			thaw := sync.OnceFunc(func() {
				for _, node := range locked {
					c.process(node).stall.Unlock()
				}
			})
			defer thaw()
			for _, node := range nodes {
				c.process(node).stall.Lock()
				locked = append(locked, node)
				c.process(node).host.TestDisk()
				c.eventually("all know of the stall", func() bool {
					return !slices.ContainsFunc(c.nodes, func(at string) bool { return c.process(at).host.findPeer(node).live.Load() })
				})
			}
			c.expect(1, "first")
			c.eventually("a refuses writes", func() bool {
				_, err := g.Propose(t.Context(), putCommand(1, "refused"))
				return errors.Is(err, ErrStalled)
			})
			c.expect(1, "first")
			thaw()
			c.expect(1, "first")
			c.put(1, "second")
		})
	}
}

// If the leader's stall is noticed first, the others begin an election that deposes it and never ends.
func TestReadsGoOnWhenALeaderStallsTogetherWithOthers(t *testing.T) {
	for name, test := range map[string]struct{ stalled, tested string }{
		"ab": {"ab", "ab"}, "abc": {"abc", "abc"}, "b only once it votes": {"ab", "a"},
	} {
		t.Run(name, func(t *testing.T) {
			c := three(t, 3)
			nodes := strings.Split(test.stalled, "")
			for _, node := range nodes {
				c.process(node).stall.Lock()
				if strings.Contains(test.tested, node) {
					c.process(node).host.TestDisk()
				}
			}
			thaw := sync.OnceFunc(func() {
				for _, node := range nodes {
					c.process(node).stall.Unlock()
				}
			})
			defer thaw()
			c.eventually("a knows of the stalls", func() bool {
				return !slices.ContainsFunc(nodes, func(node string) bool { return c.process("a").host.findPeer(node).live.Load() })
			})
			c.eventually("a read at some member", func() bool {
				return slices.ContainsFunc(c.nodes, func(node string) bool {
					ctx, cancel := context.WithTimeout(t.Context(), time.Second)
					defer cancel()
					return c.readRangeAt(ctx, node, 1) == nil && c.replica(node, 1).get(1) == "first"
				})
			})
			thaw()
			c.expect(1, "first")
			c.put(1, "second")
		})
	}
}

func TestAWriteThatWaitsForRoomHoldsUpNoRead(t *testing.T) {
	c := three(t, 3, longBeat)
	for _, p := range c.running() {
		p.full.Store(true)
		p.host.judgeRoom()
	}
	c.readBesideAStuckWrite()
}

func TestAWriteToASlowDiskHoldsUpNoRead(t *testing.T) {
	c := three(t, 3, longBeat)
	c.process("a").slow.Store(true)
	c.readBesideAStuckWrite()
}

func TestASlowLeaderHandsOverBeforeItTakesAnotherWrite(t *testing.T) {
	c, a, _, _ := asleepThree(t)
	c.process("a").slow.Store(true)
	release := c.hold(a)
	c.edit(1, func(w *Want) { w.Leader = 3 })
	outcome := proposeAside(a, putCommand(1, "second"))
	c.eventually("a has the order and the write", func() bool {
		a.mu.Lock()
		defer a.mu.Unlock()
		return a.mail.want != nil && a.mail.want.Leader == 3 && len(a.mail.proposals) > 0
	})
	release()
	if err := <-outcome; !errors.As(err, new(*NotLeaderError)) {
		t.Errorf("the write gave %v", err)
	}
	c.awaitLeader(1, "c")
}

// The leader learns of a commit and gets a proposal in the same round, and its write of that proposal never returns.
func (c *cluster) readBesideAStuckWrite() {
	a, b := c.replica("a", 1).handle, c.replica("b", 1).handle
	c.hold(c.replica("c", 1).handle)
	releaseFollower := c.hold(b)
	submit := func(value string) {
		_, err := a.submit(putCommand(1, value), nil)
		c.check(err)
	}
	submit("committed")
	c.awaitLetter(b, "b is sent the entry", hasEntries)
	releaseLeader := c.hold(a)
	index := a.answer().LogIndex
	releaseFollower()
	c.awaitLetter(a, "b acknowledges it", func(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgAppResp && m.GetIndex() == index })
	submit("stuck")
	c.process("a").stall.Lock()
	defer c.process("a").stall.Unlock()
	releaseLeader()
	c.eventually("a writes the second entry", func() bool { return a.answer().LogIndex > index })
	c.expect(1, "committed")
}

// The machine's data may be on a volume of its own, so that test writes to the log still return.
func TestALeaderWhoseDataIsStuckIsReplaced(t *testing.T) {
	c := three(t, 3)
	a := c.process("a")
	a.dataStall.Lock()
	defer a.dataStall.Unlock()
	c.eventually("a waits for its data", func() bool {
		for _, node := range c.nodes {
			_, _ = c.replica(node, 1).handle.submit([]byte{'r', 1}, nil) // only the leader takes it
		}
		return a.host.applies.longest(a.host.beats.Load()) > 0
	})
	c.eventually("a counts as stalled", a.host.stalled.Load)
	c.put(1, "second")
	c.expect(1, "second")
}

// The coordinator discards the reports of a node that says it is frozen, so its shards would have no known leader.
func TestALeaderWhoseOwnerFindsTheDiskFrozenIsReplaced(t *testing.T) {
	c := three(t, 3)
	c.process("a").frozen.Store(true)
	c.eventually("another member leads", func() bool { return !c.noLeader("b", "c")() })
	c.put(1, "second")
	c.process("a").frozen.Store(false)
	c.awaitValue("a", 1, 1, "second")
}

func TestAStalledLeaderTurnsAwayTheWritesThatWaitForIt(t *testing.T) {
	c := three(t, 3, realBeat) // a false alarm could depose a
	a := c.replica("a", 1).handle
	release := c.hold(a)
	p, err := a.submit(putCommand(2, "refused"), nil)
	c.check(err)
	c.process("a").frozen.Store(true)
	c.eventually("the write is answered", func() bool {
		select {
		case <-p.done:
			return true
		default:
			return false
		}
	})
	if !errors.As(p.err, new(*NotLeaderError)) {
		t.Fatalf("the write gave %v", p.err)
	}
	c.put(2, "repeated")
	c.process("a").frozen.Store(false)
	release()
	c.awaitValue("a", 1, 2, "repeated")
}

// The owner blames the successor for a handover that is late and not queued.
func TestOnlyThePauseAfterTheFirstFailedHandoverCountsAsQueued(t *testing.T) {
	c := three(t, 4, realBeat)
	leader := c.replica("a", 1).handle
	leader.call(func() {
		r, l := leader.replica, leader.replica.leadership
		for _, want := range []bool{true, false} {
			l.successor, l.handOver.due = 2, r.host.env.now()
			if r.handOver(); r.handOverQueued() != want {
				t.Errorf("after %d failures, queued should be %v", l.failedHandOvers, want)
			}
		}
	})
}
