package quorum

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/longshore-db/longshore/internal/quorum/quorumpb"
	"github.com/longshore-db/longshore/internal/replication"
)

const (
	greetDelay   = 500 * time.Millisecond
	retryDelay   = 50 * time.Millisecond // also between greetings while no leader is known
	greetTimeout = 2 * time.Second
)

// peers is what this run has heard from coordinators, itself included. Its zero value is ready.
type peers struct {
	mu       sync.Mutex
	answers  map[string]*quorumpb.Greeting // by address; only where the last greeting was answered
	greeting map[string]bool               // addresses with a regular greeting under way
	met      map[string]*quorumpb.Seat     // by name; everyone who has ever answered or called
}

func (p *peers) lock() (unlock func()) {
	p.mu.Lock()
	if p.answers == nil {
		p.answers, p.greeting, p.met = map[string]*quorumpb.Greeting{}, map[string]bool{}, map[string]*quorumpb.Seat{}
	}
	return p.mu.Unlock
}

func (p *peers) answer(address string) *quorumpb.Greeting {
	defer p.lock()()
	return p.answers[address]
}

func (p *peers) setAnswer(address string, answer *quorumpb.Greeting) {
	defer p.lock()()
	p.answers[address] = answer
}

// setGreeting reports whether it changed anything.
func (p *peers) setGreeting(address string, greeting bool) bool {
	defer p.lock()()
	was := p.greeting[address]
	p.greeting[address] = greeting
	return was != greeting
}

func (p *peers) meet(seat *quorumpb.Seat) {
	defer p.lock()()
	p.met[seat.GetName()] = seat
}

func (p *peers) lastMet(name string) *quorumpb.Seat {
	defer p.lock()()
	return p.met[name]
}

// leading returns the answer of a coordinator that says it leads, or nil.
func (p *peers) leading() (best *quorumpb.Greeting) {
	defer p.lock()()
	for _, answer := range p.answers {
		if answer.GetLeading() && answer.Roster.GetGen() >= best.GetRoster().GetGen() {
			best = answer
		}
	}
	return best
}

func (p *peers) leader() string { return p.leading().GetSelf().GetAddress() }

// addressOf returns where a coordinator is, or "". A disk may come back at a new address.
func (q *Quorum) addressOf(name string) string {
	seat := named(seated(q.store.Roster()), name)
	if met := q.peers.lastMet(name); seat == nil || met.GetDisk() == seat.Disk {
		return met.GetAddress()
	}
	return seat.Address
}

// greetForever greets each known address on its own, so that a silent one delays no other.
func (q *Quorum) greetForever() {
	for q.ctx.Err() == nil {
		addresses := slices.Clone(q.listed)
		for _, seat := range seated(q.store.Roster()) {
			addresses = append(addresses, q.addressOf(seat.Name))
		}
		for _, address := range slices.Compact(slices.Sorted(slices.Values(addresses))) {
			if q.peers.setGreeting(address, true) {
				q.workers.Go(func() {
					defer q.peers.setGreeting(address, false)
					q.greet(q.ctx, address)
				})
			}
		}
		if q.Leader() == "" {
			pause(q.ctx, retryDelay)
		} else {
			pause(q.ctx, greetDelay)
		}
	}
}

// greet returns the answer from address, or nil.
func (q *Quorum) greet(ctx context.Context, address string) *quorumpb.Greeting {
	limited, cancel := context.WithTimeout(ctx, greetTimeout)
	defer cancel()
	answer, err := quorumpb.NewQuorumClient(q.pool.Conn(address)).Greet(limited, q.greeting())
	if ctx.Err() != nil {
		return nil
	}
	if err != nil || q.hear(answer) != nil {
		answer = nil
	}
	q.peers.setAnswer(address, answer)
	q.changes.raise()
	return answer
}

// hear takes in a greeting. The sender counts as met only once its roster is stored.
func (q *Quorum) hear(greeting *quorumpb.Greeting) error {
	if err := q.store.learn(greeting.Roster, greeting.Gone); err != nil {
		return err
	}
	q.peers.meet(greeting.Self)
	return nil
}

func (q *Quorum) greeting() *quorumpb.Greeting {
	status, known := q.status(), q.store.known.Load()
	greeting := &quorumpb.Greeting{
		Self: q.self, Roster: known.Roster, Gone: known.Gone,
		Leading: status.Leading, Running: status.Phase == replication.Running, WaitingFor: status.WaitingFor,
	}
	if r := q.replica.Load(); r != nil && !r.wanted.Load() {
		greeting.WaitingFor = q.unmet(known.Roster)
	}
	return greeting
}

// unmet returns the coordinators on roster that this run has not heard from and that are not gone.
func (q *Quorum) unmet(roster *quorumpb.Roster) (names []string) {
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

func (s service) Greet(_ context.Context, greeting *quorumpb.Greeting) (*quorumpb.Greeting, error) {
	if err := s.q.hear(greeting); err != nil {
		return nil, err
	}
	return s.q.greeting(), nil
}

func (s service) Admit(ctx context.Context, request *quorumpb.AdmitRequest) (*quorumpb.Roster, error) {
	return s.q.admit(ctx, request)
}
