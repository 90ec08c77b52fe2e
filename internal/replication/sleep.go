package replication

import (
	"context"
	"slices"
	"sync"

	"go.etcd.io/raft/v3"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// A restart or a zone's loss leaves thousands of a host's groups without a leader, and few of them are in use. So a voter
// without a leader sleeps: it stands for no election until a request, another member or its owner needs one. A slow sweep wakes
// the rest, so that a group which cannot elect is found. This decides when a replica acts, and never what it may do.
//
// Invariants of a replica that is asleep:
//  1. It is trusted, has its data, and is in touch with a quorum. So it expects to have a leader once it is woken.
//  2. A leader would have nothing to do: the members are as ordered, their logs are equal, and no command is unapplied.
//     So every write has all its copies, and waking changes no data, which a backup would take for a new write.

// In beats.
const (
	// neededFor is how long a request or a campaign counts. It may come just before the replica finds its leader lost.
	neededFor = 4
	// wakeLimit is how long a woken replica still shows as asleep, if it gets no leader.
	wakeLimit = 6
	// wakeWait is how long a request waits for that leader.
	wakeWait = 2
)

// sleepersAtOnce is how many replicas the slow sweep wakes in a beat, at full pace.
const sleepersAtOnce = 2

// sleep is a replica's state for one time without a leader.
type sleep struct {
	asleep bool
	// needed is set once somebody has wanted a leader.
	needed bool
	// waking is set from when the replica is woken until it has a leader, and at most for wakeLimit.
	waking alarm
	// level is a position at which recovery found the other members' logs to end, apart from those on the unheard nodes.
	level   position
	unheard []string
}

func (s *sleep) shows() bool { return s.asleep || !s.waking.due.IsZero() }

// Wake has a sleeping group elect a leader, and waits a moment for one. It returns at once if the replica is not asleep.
func (g *Group) Wake(ctx context.Context) {
	g.mu.Lock()
	if !g.sleepsLocked() {
		g.mu.Unlock()
		return
	}
	if g.woken == nil {
		g.woken = make(chan struct{})
	}
	woken := g.woken
	g.mu.Unlock()
	_ = g.CheckLeader()
	ctx, cancel := context.WithTimeout(ctx, g.host.span(wakeWait))
	defer cancel()
	select {
	case <-woken:
	case <-ctx.Done():
	}
}

func (g *Group) sleepsLocked() bool { return g.status.Asleep && g.status.Leader.ID == raft.None }

// need keeps the replica from sleeping, if it is without a leader now or soon. The caller wakes it.
func (g *Group) need() { g.neededUntil.Store(g.host.beats.Load() + neededFor) }

// isNeeded reports whether anybody has wanted a leader since the replica last had one.
func (r *replica) isNeeded() bool {
	s := &r.sleep
	s.needed = s.needed || r.role != raft.StateFollower || r.g.requested.Load() || r.host.beats.Load() < r.g.neededUntil.Load()
	return s.needed
}

// staysAsleep reports whether a follower without a leader, which could stand for election, need not.
func (r *replica) staysAsleep() bool {
	s, now := &r.sleep, r.host.env.now()
	if !r.isNeeded() && r.maySleep() {
		s.asleep, s.waking = true, alarm{}
		return true
	}
	wasAsleep := s.asleep
	if s.asleep = false; wasAsleep {
		s.waking.due = now.Add(r.host.span(wakeLimit))
	}
	if !r.electAlarm.due.IsZero() || r.trust != trusted {
		return false
	}
	switch line := r.line(); {
	case len(line) == 0:
	case line[0].ID != r.id && (wasAsleep || r.want != nil && r.want.MaySleep):
		r.send(line[0].ID, &wire.Envelope{Kind: wire.Envelope_HELLO, Requested: r.g.requested.Load()})
	case wasAsleep && !r.unwilling():
		r.electAlarm.due = now // the others have had time to find the last leader lost
	}
	return false
}

// wakeForCandidate wakes a replica that is asked for its vote. It takes its usual place in line, in case the candidate fails.
func (r *replica) wakeForCandidate() {
	if r.g.need(); r.leader == raft.None && r.want != nil && r.want.MaySleep {
		r.isDue(&r.electAlarm, r.campaignDelay)
	}
}

// reviewSleep ends the time in which a woken replica shows as asleep.
func (r *replica) reviewSleep() {
	if s := &r.sleep; r.leading() || r.leader != raft.None && r.leader != r.id {
		*s = sleep{}
	} else if !s.waking.due.IsZero() && !r.host.env.now().Before(s.waking.due) {
		s.waking = alarm{}
	}
}

// maySleep reports whether the invariants above would hold, given a quorum.
func (r *replica) maySleep() bool {
	roster := r.roster()
	switch {
	case r.want == nil || !r.want.MaySleep || r.want.Gen > roster.GetGen() || roster.GetSettled() != roster.GetGen():
		return false
	case r.trust != trusted || !isVoter(r.seat(r.id)) || len(r.voters) < 2 || len(r.requests.logged) > 0:
		return false
	case r.logOnly() || r.replaying() || r.damaged() || r.full(r.id):
		return false
	}
	// An election leaves an empty entry, and a restart may forget that it was committed.
	hasWork := func(s slot) bool { return !s.blank() }
	return !slices.ContainsFunc(r.log.slots[r.log.applied-r.log.record.BaseIndex:], hasWork) && r.isLevel()
}

// isLevel reports whether the other members hold this replica's whole log, as far as it can tell.
func (r *replica) isLevel() bool {
	s, last := &r.sleep, r.log.last()
	s.unheard = slices.DeleteFunc(s.unheard, func(node string) bool {
		answer, pending := r.settledAnswer(node)
		s.needed = s.needed || answer == nil && !pending
		return !pending
	})
	return !s.needed && (last == s.level || last.index <= max(r.matchedByAll, origin.index))
}

// sleepsAfterRecovery reports whether a replica need not tell the others that it is back. It flushes first, as that
// applies what the log knows to be committed.
func (r *replica) sleepsAfterRecovery() bool {
	if r.want == nil || !r.want.MaySleep {
		return false
	}
	r.flush()
	return !r.isNeeded() && r.maySleep()
}

// noteLevel remembers, as recovery ends, whether the members that have answered have the same log.
func (r *replica) noteLevel() {
	s := &r.sleep
	s.level, s.unheard = r.log.last(), nil
	for _, node := range r.verdict.asked {
		if answer := r.recovery.answers[node]; answer == nil {
			s.unheard = append(s.unheard, node)
		} else if positionOf(answer) != r.log.last() {
			s.needed = true
		}
	}
}

// sleepers is the queue of the slow sweep.
type sleepers struct {
	mu    sync.Mutex
	queue []*Group // some have been woken since. Each has inSlowSweep set
	every int64    // beats between batches at full pace; 1 if zero
}

// add queues a replica whose Status shows that it is asleep.
func (s *sleepers) add(g *Group) {
	if !g.inSlowSweep.Swap(true) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.queue = append(s.queue, g)
	}
}

// wakeSleepers takes the slow sweep's step for a beat.
func (h *Host) wakeSleepers(beat int64) {
	s := &h.sleepers
	s.mu.Lock()
	defer s.mu.Unlock()
	if beat%(max(s.every, 1)*int64(h.turns.pace.slowdown())) != 0 {
		return
	}
	for woken := 0; woken < sleepersAtOnce && len(s.queue) > 0; s.queue = s.queue[1:] {
		g := s.queue[0]
		s.queue[0] = nil
		g.inSlowSweep.Store(false)
		if g.Status().Asleep {
			g.need()
			g.wake()
			woken++
		}
	}
}
