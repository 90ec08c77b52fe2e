package replication

import (
	"fmt"
	"testing"
)

// waiter returns a group that only notes that it was woken.
func waiter() *Group { return &Group{draining: true} }

func TestTurnsPassByPriorityAndThenInOrder(t *testing.T) {
	turns := newTurns()
	turns.limits = [priorities]int{1, 1, 1, 1}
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
