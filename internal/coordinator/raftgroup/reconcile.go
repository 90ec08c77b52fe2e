package raftgroup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/internal/coordinator/raftgroup/quorumpb"
	"github.com/longshore-db/longshore/internal/replication"
)

const (
	rosterTimeout = 3 * time.Second
	// complaintDelay is how long one obstacle must last to be logged, and then logged again.
	complaintDelay = 10 * time.Second
)

// tendForever calls tend after every change. Greetings count as changes, so it also retries.
func (q *Quorum) tendForever() {
	fine := time.Now()
	_ = q.await(q.ctx, func() bool {
		if err := q.reconcile(); err == nil {
			fine = time.Now()
		} else if time.Since(fine) > complaintDelay {
			fine = time.Now()
			q.log.Warn("this coordinator is not working as a member", "reason", err.Error())
		}
		return false
	})
}

// reconcile takes the next step towards having a sound replica in the newest roster, and returns
// what stands in the way, if anything does.
func (q *Quorum) reconcile() error {
	if err := q.leaveIfDue(); err != nil {
		return err
	}
	roster, r := q.store.Roster(), q.replica.Load()
	if roster == nil {
		err := q.found()
		q.unfounded.Store(&err)
		return err
	} else if q.onlyHearsay(roster) {
		return q.store.changeGroup(nil)
	}
	seat := withDisk(roster.Members, q.self.Disk)
	sound := r != nil && r.ID() == roster.Group && r.Status().Phase != replication.Broken
	if sound && withReplica(seated(roster), r.Replica()) == nil {
		r.Break(errors.New("the group has gone on without this replica"))
	}
	if r != nil && r.Replica() == q.store.Forked() {
		r.Disown(errors.New("the group has gone on from another copy of this disk"))
		sound = false
	}
	if !q.retired(roster) {
		if err := q.admitSelf(roster); err != nil {
			return err
		}
	}
	switch {
	case sound && r.Replica() == seat.GetReplica() && r.damage != nil && r.Status().LogOnly:
		if err := q.follow(r, roster); err != nil {
			return err
		}
		if !q.othersCanSpare(roster) {
			return fmt.Errorf("it cannot be refilled until most of the others work: %w", r.damage)
		}
		return q.askForSeat(roster)
	case sound && r.Replica() == seat.GetReplica() && (r.Status().Diverged || r.stale()):
		return q.rejoin(r, roster)
	case sound && r.Replica() == seat.GetReplica():
		return q.follow(r, roster)
	case withDisk(roster.Removed, q.self.Disk) != nil:
		if sound && withReplica(roster.Leaving, r.Replica()) != nil {
			return q.follow(r, roster) // its vote may be needed to let it go
		}
		return errors.Join(errors.New("it was removed; to use it again, empty its data folder"), q.dropReplica())
	case seat == nil || r != nil && r.ID() == roster.Group && r.Replica() == seat.Replica:
		return q.askForSeat(roster)
	case withReplica(roster.Founders, seat.Replica) != nil || seat.Incarnation == q.self.Incarnation:
		return q.takeSeat(roster, seat)
	default:
		// An earlier run got the seat, and may have voted in it before the disk was rolled back.
		return q.askForSeat(roster)
	}
}

// Unfounded returns what keeps a coordinator that knows of no group from founding one, or nil.
func (q *Quorum) Unfounded() error {
	if err := q.unfounded.Load(); err != nil && q.store.Roster() == nil {
		return *err
	}
	return nil
}

// found writes the first roster, if that falls to this coordinator.
func (q *Quorum) found() error {
	var founders []*quorumpb.Seat
	for _, address := range q.listed {
		answer := q.peers.outcome(address).answer
		if answer == nil {
			return fmt.Errorf("a new group needs all the coordinators, and %s does not answer; start it, with its own data folder if it still has one, and else an empty one", address)
		}
		if answer.Roster != nil {
			return fmt.Errorf("it waits for %s to leave the former group", address)
		}
		founders = append(founders, answer.Self)
	}
	if founders[0].Incarnation != q.self.Incarnation {
		return fmt.Errorf("it waits for %s to found the group", q.listed[0])
	}
	roster, err := founding(rand.Uint64()|1, founders)
	if err != nil {
		return err
	}
	q.log.Info("founding a group of coordinators", "coordinators", q.listed)
	return q.store.learn(roster, nil)
}

// takeSeat starts the replica for a seat. A founder can do so in any run: the founding state is
// known, so that is only the extreme case of a rolled-back disk.
func (q *Quorum) takeSeat(roster *quorumpb.Roster, seat *quorumpb.Seat) error {
	if err := q.dropReplica(); err != nil {
		return err
	}
	r := &replica{machine: q.newMachine(roster.Group, seat.Replica)}
	var err error
	if withReplica(roster.Founders, seat.Replica) == nil {
		r.Group, err = q.host.Join(roster.Group, seat.Replica, r.machine)
	} else {
		r.Group, err = q.host.Found(replication.Founding{
			Group: roster.Group, Replica: seat.Replica, Machine: r.machine,
			Gen: uint64(len(roster.Founders)), Members: replicas(roster.Founders),
			Campaign: seat.Replica == roster.Founders[0].Replica,
			Fresh:    seat.Incarnation == q.self.Incarnation,
		})
	}
	if err != nil {
		return err
	}
	// A seat given to this run came with a roster that is no older than the run.
	r.wanted.Store(seat.Incarnation == q.self.Incarnation)
	q.replica.Store(r)
	q.changes.raise()
	q.log.Info("took a seat among the coordinators", "replica", seat.Replica)
	return nil
}

// dropReplica destroys the replica, if any, and its checkpoint.
func (q *Quorum) dropReplica() error {
	r := q.replica.Load()
	if r == nil {
		return nil
	}
	if err := r.Destroy(); err != nil {
		return err
	}
	r.machine.close()
	q.replica.Store(nil)
	q.changes.raise()
	return q.store.removeFilesBut("")
}

// othersCanSpare reports whether the group would go on without this coordinator's vote.
func (q *Quorum) othersCanSpare(roster *quorumpb.Roster) bool {
	voting := 0
	for name, greeting := range q.LastGreetings() {
		if name != q.self.Name && (greeting.GetRunning() || greeting.GetLogOnly()) {
			voting++
		}
	}
	return len(roster.Leaving) == 0 && voting > len(roster.Members)/2
}

// askForSeat keeps a broken replica until a seat is granted: it may be the last copy.
func (q *Quorum) askForSeat(roster *quorumpb.Roster) error {
	leader := q.peers.leader()
	if leader == "" {
		return errors.Join(errors.New("it needs to be added again, and no coordinator leads; if most of their disks are lost, run `longshore recover --catalog`"), q.status().Err)
	}
	ctx, cancel := context.WithTimeout(q.ctx, rosterTimeout)
	defer cancel()
	granted, err := quorumpb.NewQuorumClient(q.pool.Conn(leader)).Admit(ctx,
		&quorumpb.AdmitRequest{Seat: q.self, Group: roster.Group, Gen: roster.Gen})
	if err != nil {
		return fmt.Errorf("%s did not add it: %s", leader, status.Convert(err).Message())
	}
	return q.store.learn(granted, nil)
}

// follow passes the roster to a sound replica, once it cannot be an outdated one.
func (q *Quorum) follow(r *replica, roster *quorumpb.Roster) error {
	if !r.wanted.Load() {
		if unmet := q.unmet(roster); len(unmet) > 0 {
			return waitingFor(unmet)
		}
		if q.store.Roster() != roster {
			return nil // the last one met brought a newer roster
		}
		r.wanted.Store(true)
	}
	gone := q.store.Gone()
	r.Want(replication.Want{
		Gen: roster.Gen, Members: replicas(roster.Members), Leaving: replicas(roster.Leaving),
		Gone: goneNames(roster, gone),
	})
	status := r.Status()
	if status.Phase == replication.Running {
		q.host.Repaired()
		if !r.announced && status.Leader.ID != 0 && !status.LogOnly {
			r.announced = true
			q.log.Info("this coordinator has the catalog, and votes")
		}
	}
	if len(status.WaitingFor) > 0 {
		return waitingFor(status.WaitingFor)
	}
	if !status.Leading {
		return nil
	}
	lost := find(roster.Members, func(s *quorumpb.Seat) bool { return slices.Contains(gone, s.Replica) })
	switch {
	case lost != nil && len(roster.Members) > fewestMembers:
		return q.replaceRoster(q.ctx, roster, removing(roster, lost, 0))
	case len(roster.Leaving) > 0 && status.Settled >= roster.Gen:
		return q.replaceRoster(q.ctx, roster, settling(roster))
	}
	return nil
}

func waitingFor(names []string) error {
	return fmt.Errorf("it restarted and must hear from %v first; if one will never return, run `longshore recover --gone NAME`", names)
}
