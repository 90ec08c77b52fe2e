package replication

import (
	"errors"
	"strings"
	"testing"
	"time"
)

// sleepers returns the names of the nodes whose replicas of a group are asleep.
func (w *world) sleepers(group uint64) (nodes string) {
	r := w.catalog.record(group)
	for _, member := range r.want.Members {
		if m := w.machineOf(r, member); m != nil && m.handle.replica.appointed {
			nodes += member.Node
		}
	}
	return nodes
}

// playAsleep runs a script on one group that has begun asleep. It is given the members' nodes, the leader's first.
func playAsleep(t *testing.T, script func(w *world, r *simRecord, nodes []*simNode)) {
	t.Helper()
	t.Parallel()
	for seed := range uint64(20) {
		_, failure := simulateWith(seed, nil, func(w *world) {
			w.shape.appoints, w.nodes = true, w.nodes[:3]
			w.clients.w, w.catalog.lastReplica, w.catalog.orders = w, 100, map[byte]uint64{}
			w.bootAll()
			w.found(keyRange{catalogKeys, simKeys}) // which opens the links: a new one wakes the followers at its end
			w.runFor(5 * time.Second)
			w.found(keyRange{0, catalogKeys})
			r := w.catalog.records[1]
			if r.fillAt = 0; !w.runUntil(time.Minute, w.whole) || len(w.sleepers(r.group)) != 3 {
				w.failf("only %q began asleep%s", w.sleepers(r.group), w.describe())
			}
			script(w, r, mapped(r.want.Members, func(m Member) *simNode { return w.node(m.Node) }))
			if !w.clients.serveAll(time.Minute) {
				w.failf("some key takes no write%s", w.describe())
			}
			w.awaitWhole()
			w.clients.finish()
		})
		if failure != "" {
			t.Fatalf("seed %d: %s", seed, failure)
		}
	}
}

// awaitLeaderOn fails unless a replica on one of the nodes comes to lead, with no request to prompt it.
func (w *world) awaitLeaderOn(r *simRecord, nodes ...*simNode) {
	leads := func() bool {
		for _, n := range nodes {
			for _, m := range n.process.machines {
				if m.group == r.group && m.handle.Status().Leading {
					return true
				}
			}
		}
		return false
	}
	if !w.runUntil(20*time.Second, leads) {
		w.failf("group %d has no new leader%s", r.group, w.describe())
	}
}

func TestReadsWakeNobody(t *testing.T) {
	playAsleep(t, func(w *world, r *simRecord, _ []*simNode) {
		w.clients.start(0, false)
		if w.runFor(20 * time.Second); w.counts.operations != 1 || len(w.sleepers(r.group)) != 3 {
			w.failf("%d reads were served, and %q sleep", w.counts.operations, w.sleepers(r.group))
		}
	})
}

func TestAFollowersDeathWakesNobody(t *testing.T) {
	playAsleep(t, func(w *world, r *simRecord, nodes []*simNode) {
		w.crash(nodes[2])
		if w.runFor(20 * time.Second); len(w.sleepers(r.group)) != 2 {
			w.failf("%q sleep", w.sleepers(r.group))
		}
		w.boot(nodes[2])
	})
}

// A request for a snapshot goes the same way as this report of damage.
func TestAnAppointedLeaderHearsOfANeedWhoseFirstMessageWasLost(t *testing.T) {
	playAsleep(t, func(w *world, r *simRecord, nodes []*simNode) {
		leader, follower := nodes[0], nodes[2]
		w.cut(follower, leader)
		follower.process.damaged = true
		if !w.runUntil(2*time.Second, func() bool { return len(w.sleepers(r.group)) < 3 }) {
			w.failf("the damage woke nobody")
		}
		w.runFor(defaultBeat / 4)
		for _, l := range follower.process.links {
			if l.peer.node == leader.name && l.connection != nil {
				l.connection.reset()
			}
		}
		clear(w.cuts)
		if w.runFor(20 * time.Second); strings.Contains(w.sleepers(r.group), leader.name) {
			w.failf("the leader has heard nothing")
		}
		w.heal()
	})
}

func TestSleepersReplaceADeadLeader(t *testing.T) {
	playAsleep(t, func(w *world, r *simRecord, nodes []*simNode) {
		w.crash(nodes[0])
		w.awaitLeaderOn(r, nodes[1:]...)
	})
}

func TestSleepersReplaceABrokenLeader(t *testing.T) {
	playAsleep(t, func(w *world, r *simRecord, nodes []*simNode) {
		p := nodes[0].process
		p.cutFromCatalog, p.old = true, true
		p.execute(func() { p.machineOf(name{r.group, 1}).handle.Break(errors.New("its data is gone")) })
		w.awaitLeaderOn(r, nodes[1:]...)
	})
}

func TestSleepersFollowAnOrderToChangeTheLeader(t *testing.T) {
	playAsleep(t, func(w *world, r *simRecord, nodes []*simNode) {
		r.edit(func(want *Want) { want.Leader = 2 })
		w.awaitLeaderOn(r, nodes[1])
	})
}

// Its disk is from before the founding, so it is founded again. It may have made entries in the first term.
func TestALaterRunOfAnAppointedLeaderMustBeElected(t *testing.T) {
	playAsleep(t, func(w *world, r *simRecord, nodes []*simNode) {
		w.clients.serveAll(time.Minute)
		w.crash(nodes[0])
		nodes[0].disk, nodes[0].old = simImage{}, true
		w.boot(nodes[0])
		w.awaitLeaderOn(r, nodes...)
	})
}
