package raftgroup

import (
	"errors"
	"fmt"

	"github.com/longshore-db/longshore/internal/coordinator/raftgroup/quorumpb"
)

// Two coordinators that go on from old disks write other entries where the third has committed some. Package replication
// reports that if the terms differ. They do not if the two have also forgotten an election, so States are compared too:
// a replica is stale if it has applied as much of the log as the leader had, and lacks the leader's last change.

// progress describes the leader's State.
func (r *replica) progress() *quorumpb.Progress {
	change := r.machine.state.LastChange() // first, so that the index covers it
	return &quorumpb.Progress{Index: max(r.machine.applied.Load(), r.Status().Applied), Change: change}
}

// compareWith notes it if a greeting, which may be nil, is a leader's and shows the replica to be stale.
func (q *Quorum) compareWith(greeting *quorumpb.Greeting) {
	r, p := q.replica.Load(), greeting.GetProgress()
	if r == nil || p == nil || greeting.Roster.GetGroup() != r.ID() {
		return
	}
	if status := r.Status(); !status.LogOnly && status.Applied >= p.Index && !q.state.Includes(p.Change) {
		r.missed.Store(p)
	}
}

// stale reports whether a follower still lacks a change that it should have. A leader's owner fetches what that lacks.
func (r *replica) stale() bool {
	missed := r.missed.Load()
	return missed != nil && !r.Status().Leading && !r.machine.state.Includes(missed.Change)
}

// rejoin takes the next step towards replacing a replica that has diverged or is stale.
func (q *Quorum) rejoin(r *replica, roster *quorumpb.Roster) error {
	if err := errors.Join(q.follow(r, roster), q.preserve(r)); err != nil {
		return err
	}
	// One that is only stale stores new entries, so the group may depend on it.
	if !r.Status().Diverged && !q.othersCanSpare(roster) {
		return errors.New("its copy of the catalog is out of date, and cannot be refilled until most of the others work")
	}
	return q.askForSeat(roster)
}

// preserve saves the State of a replica that has diverged, since it may be later than the one that will replace it.
func (q *Quorum) preserve(r *replica) error {
	applied := r.Status().Applied
	if r.preserved == applied {
		return nil
	}
	q.log.Warn("the other coordinators went on from older disks, so this one saves its copy of the catalog and joins them anew")
	if err := q.preserveState(q.ctx); err != nil {
		return fmt.Errorf("it cannot save its copy of the catalog: %w", err)
	}
	r.preserved = applied
	return nil
}
