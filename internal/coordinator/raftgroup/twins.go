package raftgroup

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/longshore-db/longshore/internal/coordinator/raftgroup/quorumpb"
)

// Package replication lets only the latest run of a name count. This file keeps a run from taking that place while
// another is at work in it, such as the original of a cloned machine. Safety does not depend on it.

// twinMemory is how long after its last greeting a waiting twin is still listed.
const twinMemory = 5 * time.Second

// A Twin is a process that waits because another coordinator is at work under its name.
type Twin struct {
	Name, Address string
	Holder        string // the address of the other
	heard         time.Time
}

// Cause says why the twin does no work, and what to do.
func (t Twin) Cause() string {
	return fmt.Sprintf("the process at %s is named %s, like the coordinator that is running at %s; stop the copy", t.Address, t.Name, t.Holder)
}

// Twins lists the twins that have lately greeted this coordinator.
func (q *Quorum) Twins() []Twin {
	p := q.peers
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.twins, func(_ string, t Twin) bool { return time.Since(t.heard) > twinMemory })
	return slices.SortedFunc(maps.Values(p.twins), func(a, b Twin) int { return strings.Compare(a.Address, b.Address) })
}

// Superseded is closed once a later run has used this coordinator's name. The owner should close everything and open it again.
func (q *Quorum) Superseded() <-chan struct{} { return q.host.Superseded() }

// NeedsRestart is replication.Host.NeedsRestart.
func (q *Quorum) NeedsRestart() <-chan struct{} { return q.host.NeedsRestart() }

// holderBeside returns the address of another process that is at work under a greeting's name, or "". It notes the
// sender as a twin if there is one.
func (q *Quorum) holderBeside(greeting *quorumpb.Greeting) (address string) {
	sender, holder := greeting.GetSelf(), q.greeting()
	if sender.GetName() != q.self.Name {
		holder = q.peers.outcome(q.AddressOf(sender.GetName())).answer
	}
	// An answer from the sender's own address may be from before it restarted.
	seated := named(seated(q.store.Roster()), sender.GetName()) != nil
	if seated && greeting.Waiting && worksAs(holder, sender) && holder.Self.Address != sender.Address {
		address = holder.Self.Address
	}
	p := q.peers
	p.mu.Lock()
	defer p.mu.Unlock()
	if delete(p.twins, sender.GetAddress()); address != "" {
		p.twins[sender.Address] = Twin{Name: sender.Name, Address: sender.Address, Holder: address, heard: time.Now()}
	}
	return address
}

// worksAs reports whether a greeting comes from another run that is at work under a coordinator's name.
func worksAs(greeting *quorumpb.Greeting, self *quorumpb.Seat) bool {
	return greeting != nil && !greeting.Waiting && greeting.Self.GetName() == self.GetName() && greeting.Self.GetIncarnation() != self.GetIncarnation()
}

// retired reports whether this coordinator was removed, and the group has let go of it. Its name is then free.
func (q *Quorum) retired(roster *quorumpb.Roster) bool {
	return withDisk(roster.GetRemoved(), q.self.Disk) != nil && withDisk(seated(roster), q.self.Disk) == nil
}

// admitSelf lets this run take part, once another coordinator has answered and none knows of a twin that is at work.
func (q *Quorum) admitSelf(roster *quorumpb.Roster) error {
	if q.host.Admitted() {
		return nil
	}
	heard := !slices.ContainsFunc(roster.Members, func(s *quorumpb.Seat) bool { return s.Name != q.self.Name })
	for _, address := range q.addresses() {
		answer := q.peers.outcome(address).answer
		twin := Twin{Name: q.self.Name, Address: q.self.Address, Holder: answer.GetHolder()}
		if worksAs(answer, q.self) {
			twin.Holder = answer.Self.Address
		}
		if twin.Holder != "" {
			return errors.New(twin.Cause())
		}
		heard = heard || answer != nil && answer.Self.GetName() != q.self.Name
	}
	if !heard {
		return errors.New("it has yet to reach another coordinator")
	}
	q.host.Admit()
	return nil
}
