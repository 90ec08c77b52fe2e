package replication

import (
	"slices"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// A replica does one thing at a time, so a read that goes through Raft waits for any sync of the log that
// is under way, on the leader and then on a follower. This file confirms reads from the replicas'
// published state instead, which takes one round trip and no disk. It follows Raft's ReadIndex rule:
//
//  1. The leader, which has applied an entry of its own term, notes its commit index.
//  2. A quorum answers that it still follows the leader in that term. A replica publishes a new term before
//     any vote leaves it, so no later leader had been elected when the read began.
//  3. The leader has applied up to the noted index. It publishes a commit index before it sends it, so that
//     covers whatever a follower has acted on, such as a split.
//
// Anything else, be it a refusal, silence or a change of members, hands the reads over to Raft.

const (
	// confirmPatience is how many beats a confirmation may take. After one has taken longer,
	// reads go through Raft for confirmPause beats.
	confirmPatience = 2
	confirmPause    = 8
)

// confirmations is guarded by its Group's lock.
type confirmations struct {
	commit, applied uint64

	rounds      []*confirmation // at most maxReadBatches
	last        uint64          // the number of the newest
	handedOver  []*read
	pausedUntil int64 // a beat
}

// confirmation is one round of questions, for one batch of reads.
type confirmation struct {
	batch               *read
	number, term, index uint64
	roster              *wire.Roster
	agreed, refused     []uint64 // replicas
	stopTimer           func() bool
}

func (g *Group) confirmsDirectlyLocked() bool {
	return g.status.Leading && g.status.Phase == Running && g.host.beats.Load() >= g.confirming.pausedUntil
}

// advanceReads ends the rounds that are decided, and starts one for the reads that are waiting.
func (g *Group) advanceReads() {
	for again := true; again; {
		g.mu.Lock()
		g.confirming.rounds = slices.DeleteFunc(g.confirming.rounds, g.settleLocked)
		c := g.beginConfirmationLocked()
		g.mu.Unlock()
		if c == nil {
			return
		}
		again = g.askVoters(c)
	}
}

func (g *Group) beginConfirmationLocked() *confirmation {
	q := &g.confirming
	if g.read == nil {
		return nil
	}
	if !g.confirmsDirectlyLocked() {
		g.wakeLocked()
		return nil
	}
	if len(q.rounds) == maxReadBatches {
		return nil
	}
	q.last++
	c := &confirmation{batch: g.read, number: q.last, term: g.status.Term, index: q.commit, roster: g.summary.roster, agreed: []uint64{g.Replica()}}
	c.stopTimer = g.host.env.after(g.host.span(confirmPatience), func() {
		g.mu.Lock()
		if slices.Contains(q.rounds, c) {
			q.pausedUntil, c.term = g.host.beats.Load()+confirmPause, 0
		}
		g.mu.Unlock()
		g.advanceReads()
	})
	g.read, q.rounds = nil, append(q.rounds, c)
	return c
}

// askVoters reports whether the round may be decided without any answer.
func (g *Group) askVoters(c *confirmation) (decided bool) {
	g.mu.Lock()
	term := c.term
	g.mu.Unlock()
	asked := 0
	for _, s := range c.roster.GetSeats() {
		if !isVoter(s) || s.Id == g.Replica() {
			continue
		}
		question := &wire.Envelope{Kind: wire.Envelope_CONFIRM, Group: g.group, From: g.Replica(), To: s.Id, Term: term, Run: g.replica.run, Match: c.number}
		if g.host.peer(s.Node, nil).send(question) {
			asked++
			continue
		}
		g.mu.Lock()
		c.refused, decided = append(c.refused, s.Id), true
		g.mu.Unlock()
	}
	return decided || asked == 0
}

// settleLocked answers a round's reads, or hands them over to Raft, and reports whether it did.
func (g *Group) settleLocked(c *confirmation) bool {
	valid := g.status.Leading && g.status.Phase == Running && g.status.Term == c.term && g.summary.roster == c.roster
	switch {
	case !valid || !hasQuorum(c.roster, 0, func(s *wire.Seat) bool { return !slices.Contains(c.refused, s.Id) }):
		g.confirming.handedOver = append(g.confirming.handedOver, c.batch)
		g.wakeLocked()
	case g.confirming.applied >= c.index && hasQuorum(c.roster, 0, func(s *wire.Seat) bool { return slices.Contains(c.agreed, s.Id) }):
		close(c.batch.done)
	default:
		return false
	}
	c.stopTimer()
	return true
}

func (g *Group) answerConfirm(l letter) {
	answer := &wire.Envelope{Kind: wire.Envelope_CONFIRMED, Group: l.Group, From: l.To, To: l.From, Run: l.Run, Match: l.Match}
	g.mu.Lock()
	// A replica that is recovering may have forgotten a vote.
	if g.status.Phase == Running && g.status.Term == l.Term && g.status.Leader.ID == l.From {
		answer.Term = l.Term
	}
	g.mu.Unlock()
	l.from.send(answer)
}

func (g *Group) countConfirmed(l letter) {
	g.mu.Lock()
	for _, c := range g.confirming.rounds {
		switch {
		case c.number != l.Match || l.Run != g.replica.run:
		case l.Term == c.term:
			c.agreed = append(c.agreed, l.From)
		default:
			c.refused = append(c.refused, l.From)
		}
	}
	g.mu.Unlock()
	g.advanceReads()
}

// noteProgress publishes the replica's commit and applied indexes.
func (g *Group) noteProgress(commit, applied uint64) {
	g.mu.Lock()
	g.confirming.commit, g.confirming.applied = commit, applied
	waiting := len(g.confirming.rounds) > 0
	g.mu.Unlock()
	if waiting {
		g.advanceReads()
	}
}

// abandonConfirmations hands every waiting read over to a replica that has stopped leading.
func (g *Group) abandonConfirmations() {
	g.mu.Lock()
	defer g.mu.Unlock()
	q := &g.confirming
	for _, c := range q.rounds {
		c.stopTimer()
		q.handedOver = append(q.handedOver, c.batch)
	}
	if q.rounds = nil; g.read != nil {
		q.handedOver, g.read = append(q.handedOver, g.read), nil
	}
}
