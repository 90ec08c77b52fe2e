package replication

import (
	"fmt"
	"testing"
	"time"
)

// waiter returns a group that only notes that it was woken.
func waiter() *Group { return &Group{draining: true} }

func TestTurnsPassByPriorityAndThenInOrder(t *testing.T) {
	turns := newTurns()
	turns.limits = [priorities]int{1, 1, 1}
	holder, first, gone, second, hurried := waiter(), waiter(), waiter(), waiter(), waiter()
	for _, g := range []*Group{holder, first, gone, second, hurried} {
		if got := turns.take(g, routine); got != (g == holder) {
			t.Fatalf("take = %v, with room for one", got)
		}
	}
	turns.take(hurried, requested)
	turns.leave(gone)
	for i, next := range []*Group{hurried, first, second} {
		if next.mail.any {
			t.Fatalf("waiter %d was woken before its turn", i)
		}
		if turns.leave(holder); !next.mail.any || !turns.take(next, routine) {
			t.Fatalf("waiter %d did not get its turn", i)
		}
		holder = next
	}
	if turns.leave(holder); gone.mail.any || len(turns.holders)+len(turns.waiting) > 0 {
		t.Error("a group that had left got a turn")
	}
}

func TestATurnThatLastsTooLongIsPassedOn(t *testing.T) {
	turns, next := newTurns(), waiter()
	turns.limits[routine] = 1
	turns.take(waiter(), routine)
	for range turnBeats {
		if turns.take(next, routine) {
			t.Fatal("the turn ended early")
		}
		turns.beat()
	}
	if !next.mail.any {
		t.Error("the turn did not end")
	}
}

// takeAll queues so many groups, and returns them.
func (t *turns) takeAll(n int, p priority) (groups []*Group) {
	for range n {
		groups = append(groups, waiter())
		t.take(groups[len(groups)-1], p)
	}
	return groups
}

func TestLateTimersLeaveFewerTurnsExceptForRequests(t *testing.T) {
	turns := newTurns()
	turns.takeAll(1000, campaigning)
	for _, step := range []struct {
		late time.Duration
		want int
	}{{punctual, 64}, {3 * punctual, 8}, {time.Minute, 1}, {0, 64}, {time.Second, 1}} {
		for range 50 {
			turns.pace.note(step.late)
		}
		clear(turns.holders)
		if turns.beat(); len(turns.holders) != step.want {
			t.Errorf("with timers that are %v late there are %d turns, want %d", step.late, len(turns.holders), step.want)
		}
	}
	if turns.takeAll(100, requested); len(turns.holders) != 101 {
		t.Errorf("%d of 100 requested groups have a turn", len(turns.holders)-1)
	}
}

func TestATurnLastsWhileItsMessageIsUnread(t *testing.T) {
	for readAfter, want := range map[int]int{0: turnBeats, 7: 7 + turnBeats, 10 * longestTurn: longestTurn + 1} {
		p, turns := watchedPeer(), newTurns()
		turns.limits[routine] = 1
		groups := turns.takeAll(2, routine)
		groups[0].unread.add(message{p, p.host.moment()})
		beats := 0
		for ; !groups[1].mail.any && beats < 1000; beats++ {
			if beats == readAfter {
				p.read.Store(p.host.moment())
			}
			turns.beat()
		}
		if beats != want {
			t.Errorf("with a message that is read after %d beats, the turn lasted %d, want %d", readAfter, beats, want)
		}
	}
}

func (t *turns) setLimits(limits [priorities]int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.limits = limits
}

// Limits of zero stand for a queue that is too long to wait for.
func TestARequestedGroupElectsAheadOfTheQueue(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	for group := range byte(2) {
		c.found(uint64(group+1), keyRange{group, group + 1}, "abc")
		c.put(group, "first")
	}
	for _, p := range c.running() {
		p.host.turns.setLimits([priorities]int{requested: 1})
	}
	for group := range uint64(2) {
		for _, node := range "abc" {
			g := c.replica(string(node), group+1).handle
			g.call(g.replica.beginRecovery)
		}
	}
	for _, node := range "abc" {
		_ = c.replica(string(node), 1).handle.CheckLeader()
	}
	c.put(0, "second")
	for _, p := range c.running() {
		c.eventually(fmt.Sprint("the other group waits for a turn on ", p.host.config.Name), func() (queued bool) {
			g := c.replica(p.host.config.Name, 2).handle
			g.call(func() { queued = g.replica.electAlarm.queued })
			return queued
		})
	}
	for _, p := range c.running() {
		p.host.turns.setLimits(turnsAtOnce)
	}
	c.awaitLeader(2, "abc")
}

// A client asks one member after the other. Both have long been due to campaign, and would split the vote.
func TestMembersThatARequestTakesOutOfTheQueueStandInTurn(t *testing.T) {
	playScript(t, 3, func(w *world, r *simRecord) {
		w.clients.stopped = true
		w.awaitWhole()
		members := w.leaderFirst(r)
		var groups []*Group
		for _, member := range r.want.Members {
			if m := w.machineOf(r, member); member.Node != members[0].name {
				m.p.host.turns.limits, groups = [priorities]int{requested: 1}, append(groups, m.handle)
			}
		}
		term := groups[0].Status().Term
		w.crash(members[0])
		w.runFor(10 * time.Second)
		for _, g := range groups {
			w.node(g.host.config.Name).process.execute(func() { _ = g.CheckLeader() })
		}
		if !w.runUntil(time.Minute, func() bool { return w.leads(r) }) || groups[0].Status().Term != term+1 {
			w.failf("the election took %d terms", groups[0].Status().Term-term)
		}
		for _, g := range groups {
			g.host.turns.limits = turnsAtOnce
		}
	})
}

func TestReplicasGiveUpTheirTurnsOnceTheirGroupsAreWhole(t *testing.T) {
	playScript(t, 3, func(w *world, r *simRecord) {
		w.powerCut()
		w.awaitWhole()
		for _, member := range r.want.Members {
			if !w.runUntil(time.Minute, func() bool { return !w.machineOf(r, member).handle.replica.inTurns }) {
				w.failf("%s still has a turn, or waits for one", member.Node)
			}
		}
	})
}

func TestALeaderSaysThatItsHandoverWaitsForATurn(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.found(1, keyRange{0, 1}, "abc")
	c.put(0, "first")
	c.awaitLeader(1, "a")
	withoutRoutine := turnsAtOnce
	withoutRoutine[routine] = 0
	c.process("a").host.turns.setLimits(withoutRoutine)
	c.edit(1, func(w *Want) { w.Leader = w.Members[1].ID })
	c.eventually("the handover is queued, or the lead was lost", func() bool {
		status := c.status("a", 1)
		return status.HandOverQueued || !status.Leading
	})
	c.process("a").host.turns.setLimits(turnsAtOnce)
	c.awaitLeader(1, "b")
	c.eventually("no handover is queued", func() bool { return !c.status("a", 1).HandOverQueued })
}
