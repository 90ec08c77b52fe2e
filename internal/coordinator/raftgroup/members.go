package raftgroup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/coordinator/raftgroup/quorumpb"
	"github.com/longshore-db/longshore/internal/replication"
)

// ErrRefused marks a change of membership that would be unsafe or make no sense.
var ErrRefused = errors.New("refused")

var errRosterChanged = fmt.Errorf("the coordinators changed meanwhile: %w", replication.ErrBusy)

// Member describes one coordinator.
type Member struct {
	Name, Address, Zone string
	Live                bool // it answers
	Running             bool // it has caught up in its present seat, and votes
	OnRemovedDisk       bool // what answers under its name runs on a disk that was removed, and will never take part
	Leader              bool
	WaitingFor          []string // whom it must hear from after a restart
	MissingWitnesses    []string // the silent witnesses of its disk, if too few are left
	DiskTrouble         string   // what is wrong with its disk, such as "frozen"; empty if nothing
}

// Members lists the coordinators by name, as this one sees them. It needs no leader.
func (q *Quorum) Members(ctx context.Context) []Member {
	seats := q.store.Roster().GetMembers()
	members := make([]Member, len(seats))
	var greetings sync.WaitGroup
	for i, seat := range seats {
		members[i] = Member{Name: seat.Name, Address: q.AddressOf(seat.Name), Zone: seat.Zone}
		greetings.Go(func() {
			m := &members[i]
			if answer := q.checkOn(ctx, seat); answer != nil {
				m.Live, m.Zone, m.WaitingFor = true, answer.Self.Zone, answer.WaitingFor
				m.MissingWitnesses, m.DiskTrouble = answer.MissingWitnesses, answer.DiskTrouble
				m.Running = answer.Running && answer.Self.Disk == seat.Disk
				m.OnRemovedDisk = withDisk(q.store.Roster().GetRemoved(), answer.Self.Disk) != nil
				m.Leader = answer.Leading && m.Address == q.Leader()
			}
		})
	}
	greetings.Wait()
	slices.SortFunc(members, func(a, b Member) int { return cmp.Compare(a.Name, b.Name) })
	return members
}

// checkOn returns a fresh answer from a seat's holder, or nil. It does not wait for one whose
// last greeting timed out.
func (q *Quorum) checkOn(ctx context.Context, seat *quorumpb.Seat) *quorumpb.Greeting {
	if seat.Name == q.self.Name {
		return q.greeting()
	}
	address := q.AddressOf(seat.Name)
	if q.peers.outcome(address).timedOut {
		return nil
	}
	if answer := q.greet(ctx, address); answer.GetSelf().GetName() == seat.Name {
		return answer
	}
	return nil
}

// Remove, on the leader, takes a coordinator out of the group, which makes room for a new one. It
// may be repeated: with the same token, which must not be zero, it leaves a successor of that name alone.
// It fails as CheckRemove or Propose does.
func (q *Quorum) Remove(ctx context.Context, name string, token uint64) error {
	roster, err := q.rosterForRemoval(ctx, name, token)
	if err != nil {
		return err
	}
	if seat := named(roster.Members, name); seat != nil && !removedBy(roster, token) {
		if err := q.replaceRoster(ctx, roster, removing(roster, seat, token)); err != nil {
			return err
		}
	}
	return q.await(ctx, func() bool { return named(q.store.Roster().Leaving, name) == nil })
}

// CheckRemove, on the leader, says whether Remove would be allowed, and changes nothing. It fails
// with ErrNotMember, with ErrRefused if those left would be too few or have no working majority, or as Read does.
func (q *Quorum) CheckRemove(ctx context.Context, name string) error {
	_, err := q.rosterForRemoval(ctx, name, 0)
	return err
}

// rosterForRemoval returns the current roster, if name may be removed from it or already has been.
func (q *Quorum) rosterForRemoval(ctx context.Context, name string, token uint64) (*quorumpb.Roster, error) {
	if err := q.Read(ctx); err != nil {
		return nil, err
	}
	roster := q.store.Roster()
	if named(roster.Members, name) == nil || removedBy(roster, token) {
		if named(roster.Removed, name) == nil {
			return nil, fmt.Errorf("remove %q: %w", name, ErrNotMember)
		}
		return roster, nil
	}
	if len(roster.Members) <= fewestMembers {
		return nil, fmt.Errorf("%w: that would leave fewer than %d coordinators; first start a new one in the vacant place, or to replace %s, start it with an empty data folder",
			ErrRefused, fewestMembers, name)
	}
	running := 0
	for _, member := range q.Members(ctx) {
		if member.Running && member.Name != name {
			running++
		}
	}
	if left := len(roster.Members) - 1; running <= left/2 {
		return nil, fmt.Errorf("%w: without %s, only %d of %d coordinators would be running; remove those that are down first",
			ErrRefused, name, running, left)
	}
	return roster, nil
}

// Gone records that a coordinator will never return with its disk, so that restarted ones stop
// waiting for it and the next leader removes it. It needs no leader, spreads to the others and may
// be repeated. It fails with ErrNotMember, or with ErrRefused if the coordinator answers.
func (q *Quorum) Gone(name string) error {
	roster := q.store.Roster()
	var gone []uint64
	for _, seat := range seated(roster) {
		if seat.Name != name {
			continue
		}
		// This cannot be undone, so an earlier timeout is not enough.
		if name == q.self.Name || q.greet(q.ctx, q.AddressOf(name)).GetSelf().GetName() == name {
			return fmt.Errorf("%w: %s is running; to retire it, use `longshore node remove`", ErrRefused, name)
		}
		gone = append(gone, seat.Replica)
	}
	if len(gone) == 0 && named(roster.GetRemoved(), name) == nil {
		return fmt.Errorf("declare %q gone: %w", name, ErrNotMember)
	}
	return q.store.learn(roster, gone)
}

// admit, on the leader, seats a coordinator in place of its former self or in a free place.
func (q *Quorum) admit(ctx context.Context, request *quorumpb.AdmitRequest) (*quorumpb.Roster, error) {
	roster, newcomer := q.store.Roster(), request.GetSeat()
	if roster == nil || roster.Group != request.Group || roster.Gen != request.Gen {
		return nil, errRosterChanged
	}
	if newcomer.GetName() == "" || withDisk(roster.Removed, newcomer.Disk) != nil {
		return nil, fmt.Errorf("%w: it has no name or was removed", ErrRefused)
	}
	if old := named(roster.Members, newcomer.Name); old == nil {
		if len(roster.Members) >= len(q.listed) {
			return nil, fmt.Errorf("%w: there are %d coordinators already; first use `longshore node remove` on the one that it replaces",
				ErrRefused, len(roster.Members))
		}
	} else if holder := q.checkOn(ctx, old); worksAs(holder, newcomer) {
		return nil, fmt.Errorf("%w: the coordinator at %s is also named %q", ErrRefused, holder.Self.Address, newcomer.Name)
	}
	next := admitting(roster, newcomer)
	return next, q.replaceRoster(ctx, roster, next)
}

// replaceRoster commits next, unless something else has followed old.
func (q *Quorum) replaceRoster(ctx context.Context, old, next *quorumpb.Roster) error {
	command, err := q.Versions.Encode(next)
	if err != nil {
		return err
	}
	q.editing.Lock()
	defer q.editing.Unlock()
	if q.store.Roster() != old {
		return errRosterChanged
	}
	ctx, cancel := context.WithTimeout(ctx, rosterTimeout)
	defer cancel()
	if _, err := q.propose(ctx, rosterCommand, command); err != nil {
		return err
	}
	if !proto.Equal(q.store.Roster(), next) {
		return errRosterChanged
	}
	return nil
}
