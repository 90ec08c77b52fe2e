package raftgroup

import (
	"sync"

	"github.com/longshore-db/longshore/internal/coordinator/raftgroup/quorumpb"
)

// peers is what this run has heard from coordinators, itself included.
type peers struct {
	mu       sync.Mutex
	last     map[string]outcome        // by address
	greeting map[string]bool           // addresses with a regular greeting under way
	met      map[string]*quorumpb.Seat // by name; everyone who has ever answered or called, and was not waiting
	twins    map[string]Twin           // by address
}

// outcome is how a greeting went.
type outcome struct {
	answer   *quorumpb.Greeting // nil if there was none
	timedOut bool
}

func newPeers() *peers {
	return &peers{last: map[string]outcome{}, greeting: map[string]bool{}, met: map[string]*quorumpb.Seat{}, twins: map[string]Twin{}}
}

func (p *peers) outcome(address string) outcome {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.last[address]
}

func (p *peers) setOutcome(address string, o outcome) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.last[address] = o
}

// setGreeting reports whether it changed anything.
func (p *peers) setGreeting(address string, greeting bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	was := p.greeting[address]
	p.greeting[address] = greeting
	return was != greeting
}

func (p *peers) meet(seat *quorumpb.Seat) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.met[seat.GetName()] = seat
}

func (p *peers) lastMet(name string) *quorumpb.Seat {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.met[name]
}

// leading returns the answer of a coordinator that says it leads, or nil.
func (p *peers) leading() (best *quorumpb.Greeting) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, o := range p.last {
		if o.answer.GetLeading() && o.answer.Roster.GetGen() >= best.GetRoster().GetGen() {
			best = o.answer
		}
	}
	return best
}

func (p *peers) leader() string { return p.leading().GetSelf().GetAddress() }
