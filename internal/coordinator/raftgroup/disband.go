package raftgroup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/raftgroup/quorumpb"
	"github.com/longshore-db/longshore/internal/replication"
)

// A group that has lost its majority is not repaired. It is disbanded: each coordinator preserves its State, empties
// it and forgets the roster, and all of them then found a new group. The owner fills that from the preserved copies.
// Only an operator disbands a group. Greetings spread the list of disbanded groups, so a disk that returns later leaves its group too.
// The list names each group by its charter. Old disks can bring a disbanded group back, and if the operator then goes
// on with it, it takes a new charter, which no earlier list has.

func charterOf(r *quorumpb.Roster) uint64 { return cmp.Or(r.GetCharter(), r.GetGroup()) }

// electionTime is how long a group whose members answer is given to find a leader, before it counts as stuck.
const electionTime = 8 * time.Second

// Stuck reports whether the group can commit nothing with the coordinators that are running.
func (q *Quorum) Stuck(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, electionTime)
	defer cancel()
	for ctx.Err() == nil {
		members := q.Members(ctx)
		if leader := q.peers.leader(); leader != "" && leader != q.self.Address || q.Read(ctx) == nil {
			return false
		}
		seats, present := q.Seated(), 0
		for _, answer := range q.Answering() {
			if withDisk(seats, answer.Disk) != nil {
				present++
			}
		}
		if len(members) > 0 && 2*present <= len(members) {
			break
		}
		parallel.Sleep(ctx, beat)
	}
	return true
}

// PreserveAll has every listed coordinator preserve its State. It fails unless all answer, since a new group needs them all.
func (q *Quorum) PreserveAll(ctx context.Context) error { return q.preserveAt(ctx, q.listed) }

// PreserveOutsiders has the running coordinators of other groups preserve their States. They do not join this one while it has none.
func (q *Quorum) PreserveOutsiders(ctx context.Context) error {
	return q.preserveAt(ctx, slices.DeleteFunc(slices.Clone(q.listed), func(address string) bool {
		roster := q.peers.outcome(address).answer.GetRoster()
		return roster == nil || roster.Group == q.Group()
	}))
}

func (q *Quorum) preserveAt(ctx context.Context, addresses []string) error {
	errs := make([]error, len(addresses))
	var calls sync.WaitGroup
	for i, address := range addresses {
		calls.Go(func() {
			ctx, cancel := q.pool.Watch(ctx, address)
			defer cancel()
			if _, err := quorumpb.NewQuorumClient(q.pool.Conn(address)).Preserve(ctx, &quorumpb.PreserveRequest{}); err != nil {
				errs[i] = fmt.Errorf("a recovery needs a coordinator at %s; start it, with an empty data folder if its disk is lost (%s)", address, status.Convert(err).Message())
			}
		})
	}
	calls.Wait()
	return errors.Join(errs...)
}

func (s service) Preserve(ctx context.Context, _ *quorumpb.PreserveRequest) (*quorumpb.PreserveReply, error) {
	return &quorumpb.PreserveReply{}, s.q.preserveState(ctx)
}

// preserveState has the State store itself, together with the commands that the log holds for it.
func (q *Quorum) preserveState(ctx context.Context) error {
	var unapplied []replication.Command
	if r := q.replica.Load(); r != nil && !r.Status().LogOnly {
		for _, command := range r.Unapplied() {
			if command.Data[0] == stateCommand {
				unapplied = append(unapplied, replication.Command{Index: command.Index, Data: command.Data[1:]})
			}
		}
	}
	return q.state.Preserve(ctx, unapplied)
}

// Disband ends this coordinator's group, and any other that a listed coordinator belongs to.
func (q *Quorum) Disband() error {
	charters := []uint64{q.Group(), charterOf(q.store.Roster())}
	for _, address := range q.listed {
		roster := q.peers.outcome(address).answer.GetRoster()
		charters = append(charters, roster.GetGroup(), charterOf(roster))
	}
	return q.store.disband(charters)
}

// RenewCharter, on the leader, frees the group from all earlier orders to disband it. It fails as Propose does.
func (q *Quorum) RenewCharter(ctx context.Context) error {
	old := q.store.Roster()
	if old == nil {
		return nil
	}
	next := following(old, "")
	next.Charter = rand.Uint64() | 1
	return q.replaceRoster(ctx, old, next)
}

// leaveIfDue takes this coordinator out of a group that was disbanded, or moves it from one that has no leader to one that
// has a leader and a State. That move binds no other member, since they may be back on their disks and at work by the next greeting.
func (q *Quorum) leaveIfDue() error {
	var next *quorumpb.Roster
	if group := q.Group(); !q.store.Disbanded(q.store.Roster()) {
		leader := q.peers.leading()
		if next = leader.GetRoster(); group == 0 || next.GetGroup() == group || q.store.Disbanded(next) ||
			len(leader.GetProgress().GetChange()) == 0 || q.status().Leader.ID != 0 {
			return nil
		}
	}
	q.log.Warn("leaving the former group of coordinators, to join a new one")
	if err := q.preserveState(q.ctx); err != nil {
		return fmt.Errorf("it cannot save its copy of the catalog: %w", err)
	}
	if err := q.dropReplica(); err != nil {
		return err
	}
	q.working.Lock()
	defer q.working.Unlock()
	// The disk's witnesses may be lost, and giving them up would take a commit.
	if err := errors.Join(q.state.Load(bytes.NewReader(q.empty)), q.host.ForgetWitnesses(q.ctx)); err != nil {
		return err
	}
	return q.store.changeGroup(next)
}

// Disbanded reports whether a roster's group is known to have been disbanded.
func (s *store) Disbanded(r *quorumpb.Roster) bool {
	return slices.Contains(s.known.Load().Disbanded, charterOf(r))
}

func (s *store) disband(charters []uint64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	old := s.known.Load()
	all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(old.Disbanded, charters, []uint64{0}))))[1:]
	if len(all) == len(old.Disbanded) {
		return nil
	}
	return s.setKnown(&quorumpb.Greeting{Roster: old.Roster, Gone: old.Gone, Forked: old.Forked, Disbanded: all})
}

// changeGroup forgets the present group, and takes the roster of another, which may be nil.
func (s *store) changeGroup(roster *quorumpb.Roster) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.setKnown(&quorumpb.Greeting{Roster: roster, Disbanded: s.known.Load().Disbanded})
}
