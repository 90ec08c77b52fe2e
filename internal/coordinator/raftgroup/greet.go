package raftgroup

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/raftgroup/quorumpb"
	"github.com/longshore-db/longshore/internal/replication"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

const (
	greetDelay   = 500 * time.Millisecond
	retryDelay   = 50 * time.Millisecond // also between greetings while no leader is known
	greetTimeout = 2 * time.Second
	// The timeout is counted in greetSteps steps. A pause of this process is one step however long it is, so no peer is blamed for it.
	greetSteps = 4
)

// AddressOf returns where a coordinator is, or "". A disk may come back at a new address.
func (q *Quorum) AddressOf(name string) string {
	if name == q.self.Name {
		return q.self.Address
	}
	seat := named(seated(q.store.Roster()), name)
	if met := q.peers.lastMet(name); seat == nil || met.GetDisk() == seat.Disk {
		return met.GetAddress()
	}
	return seat.Address
}

// addresses lists where coordinators may be.
func (q *Quorum) addresses() []string {
	addresses := slices.Clone(q.listed)
	for _, seat := range seated(q.store.Roster()) {
		addresses = append(addresses, q.AddressOf(seat.Name))
	}
	return slices.Compact(slices.Sorted(slices.Values(addresses)))
}

// greetForever greets each known address on its own, so that a silent one delays no other.
func (q *Quorum) greetForever() {
	for q.ctx.Err() == nil {
		for _, address := range q.addresses() {
			if q.peers.setGreeting(address, true) {
				q.workers.Go(func() {
					defer q.peers.setGreeting(address, false)
					q.greet(q.ctx, address)
				})
			}
		}
		if q.Leader() == "" {
			parallel.Sleep(q.ctx, retryDelay)
		} else {
			parallel.Sleep(q.ctx, greetDelay)
		}
	}
}

// greet returns the answer from address, or nil.
func (q *Quorum) greet(ctx context.Context, address string) *quorumpb.Greeting {
	limited, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for range greetSteps {
			parallel.Sleep(limited, greetTimeout/greetSteps)
		}
	}()
	answer, err := quorumpb.NewQuorumClient(q.pool.Conn(address)).Greet(limited, q.greeting())
	if ctx.Err() != nil {
		return nil
	}
	timedOut := err != nil && limited.Err() != nil
	if err != nil || q.pool.Credentials(address).CheckIs(answer.Self.GetName(), true) != nil || q.hear(answer) != nil {
		answer = nil
	}
	q.compareWith(q.peers.outcome(address).answer) // under steady writes, a follower may never have reached the latest
	q.compareWith(answer)
	q.peers.setOutcome(address, outcome{answer, timedOut})
	q.changes.raise()
	return answer
}

// hear takes in a greeting. The sender counts as met only once its roster is stored.
func (q *Quorum) hear(greeting *quorumpb.Greeting) error {
	roster := greeting.Roster
	if greeting.Hearsay && q.store.Roster() == nil {
		roster = nil // or empty coordinators would remind each other for ever: see onlyHearsay
	}
	if err := errors.Join(q.store.disband(greeting.Disbanded), q.store.hear(roster, greeting.Gone)); err != nil {
		return err
	}
	if !greeting.Waiting {
		q.peers.meet(greeting.Self)
	}
	return nil
}

func (q *Quorum) greeting() *quorumpb.Greeting {
	status, known := q.status(), q.store.known.Load()
	greeting := &quorumpb.Greeting{
		Self: q.self, Roster: known.Roster, Gone: known.Gone, Disbanded: known.Disbanded,
		Leading: status.Leading, Running: status.Phase == replication.Running, WaitingFor: status.WaitingFor,
		MissingWitnesses: q.host.MissingWitnesses(), Witnesses: q.host.Witnesses(), Waiting: !q.host.Admitted() || q.retired(known.Roster), DiskTrouble: q.diskTrouble(),
	}
	greeting.Hearsay = q.onlyHeardOf(known.Roster)
	if r := q.replica.Load(); r != nil && !r.wanted.Load() {
		greeting.WaitingFor = q.unmet(known.Roster)
	} else if r != nil {
		greeting.LogOnly = (status.LogOnly || r.stale()) && r.Status().Phase == replication.Running
		if status.Leading {
			greeting.Progress = r.progress()
		}
	}
	return greeting
}

// onlyHeardOf returns Greeting.hearsay.
func (q *Quorum) onlyHeardOf(roster *quorumpb.Roster) bool {
	return roster != nil && q.replica.Load() == nil && withDisk(slices.Concat(seated(roster), roster.Removed), q.self.Disk) == nil
}

// onlyHearsay reports whether every listed coordinator answers, and none that answers has been part of a group.
// They are then as if they had all just started empty, and may forget the roster.
func (q *Quorum) onlyHearsay(roster *quorumpb.Roster) bool {
	return q.onlyHeardOf(roster) && !slices.ContainsFunc(q.addresses(), func(address string) bool {
		answer := q.peers.outcome(address).answer
		return answer == nil && slices.Contains(q.listed, address) || answer.GetRoster() != nil && !answer.Hearsay
	})
}

// unmet returns the coordinators on roster that this run must still hear from. On a proven disk
// there are none: an outdated roster can then cost only time.
func (q *Quorum) unmet(roster *quorumpb.Roster) (names []string) {
	if q.host.Proven() {
		return nil
	}
	excused := append(goneNames(roster, q.store.Gone()), q.self.Name)
	for _, seat := range seated(roster) {
		if q.peers.lastMet(seat.Name) == nil && !slices.Contains(excused, seat.Name) && !slices.Contains(names, seat.Name) {
			names = append(names, seat.Name)
		}
	}
	return names
}

// service answers the other coordinators.
type service struct {
	quorumpb.UnimplementedQuorumServer
	q *Quorum
}

func (s service) Greet(ctx context.Context, greeting *quorumpb.Greeting) (*quorumpb.Greeting, error) {
	if err := rpc.CheckCaller(ctx, greeting.Self.GetName(), true); err != nil {
		return nil, err
	}
	if err := s.q.hear(greeting); err != nil {
		return nil, err
	}
	answer := s.q.greeting()
	answer.Holder, answer.AbsentNodes = s.q.holderBeside(greeting), s.q.lastAbsentNodes()
	return answer, nil
}

func (s service) Admit(ctx context.Context, request *quorumpb.AdmitRequest) (*quorumpb.Roster, error) {
	if err := rpc.CheckCaller(ctx, request.Seat.GetName(), true); err != nil {
		return nil, err
	}
	return s.q.admit(ctx, request)
}
