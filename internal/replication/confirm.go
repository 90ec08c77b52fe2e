package replication

import (
	"context"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// A replica does one thing at a time, so a read that went through Raft would wait for any sync of the log that
// is under way, on the leader and then on a follower. This file confirms reads from the replicas'
// published state instead, which takes one round trip and no disk. It follows Raft's ReadIndex rule:
//
//  1. The leader, which has applied an entry of its own term (or see inherited.go), notes its commit index.
//  2. A quorum answers that it knows no later term. A replica publishes a new term before
//     any vote leaves it, so no later leader had been elected when the read began.
//  3. The leader has applied up to the noted index. It publishes a commit index before it sends it, so that
//     covers whatever a follower has acted on, such as a split.
//
// Any one of those who answer, the leader included, may have a twin that has voted since. So as at the gate, the quorum
// must be left without any one answer that is not firm. An answer is firm if the host's witnesses have since said that
// its run is the latest, or if it has none.

const (
	// maxReadBatches bounds the rounds of confirmation in flight. Later reads share the next.
	maxReadBatches = 4
	// A round asks again after lastMemberWait, and then at doubling intervals up to confirmRepeat beats.
	confirmRepeat = 2
)

// A read is a batch of reads that share one confirmation of leadership.
type read struct {
	err  error
	done chan struct{}
}

// joinBatch returns the batch that waits in a queue, which it starts if need be.
func joinBatch(queue **read) *read {
	if *queue == nil {
		*queue = &read{done: make(chan struct{})}
	}
	return *queue
}

func (batch *read) await(ctx context.Context) error {
	select {
	case <-batch.done:
		return batch.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// confirmations is guarded by its Group's lock.
type confirmations struct {
	commit, applied uint64

	// inherited is that of the latest leadership that had one, and early the waiting reads that it leaves alone.
	inherited *inheritance
	early     *read
	// tail is the latest that a follower has shown, and leaderless the waiting reads that it leaves alone.
	tail       *logTail
	leaderless *read

	rounds []*confirmation // at most maxReadBatches
	last   uint64          // the number of the newest
	// shortHanded is whether the last round succeeded without some voter. The next then asks for firm answers at once.
	shortHanded bool
}

// confirmation is one round of questions, for one batch of reads. It lasts until it succeeds or the leadership ends.
type confirmation struct {
	batch               *read
	number, term, index uint64
	agreed, firm        []uint64 // replicas
	pause               float64  // before it asks again, in beats
	stopTimer           func() bool
	askedFirmly         map[uint64]moment // by replica: when it was last asked for a firm answer

	// tail is set for leaderless reads. The term is then that of its end, and refused are the replicas that have said no.
	tail    *logTail
	refused []uint64
}

// advanceReads ends the rounds that are decided, and starts one for the reads that are waiting.
func (g *Group) advanceReads() {
	g.mu.Lock()
	g.confirming.rounds = slices.DeleteFunc(g.confirming.rounds, g.settleLocked)
	begun := [...]*confirmation{
		g.beginConfirmationLocked(&g.confirming.early, g.status.Leading || g.mayReadEarlyLocked()),
		g.beginConfirmationLocked(&g.read, g.status.Leading),
		g.beginLeaderlessLocked(),
	}
	g.mu.Unlock()
	for _, c := range begun {
		if c != nil {
			g.askVoters(c, false)
		}
	}
}

// beginConfirmationLocked starts a round for the batch that waits in a queue, if the leader is ready for it.
func (g *Group) beginConfirmationLocked(queue **read, ready bool) *confirmation {
	q := &g.confirming
	if *queue != nil && g.status.Leader.ID != g.Replica() {
		g.refuseLocked(*queue)
		*queue = nil
	}
	if *queue == nil || !ready || len(q.rounds) == maxReadBatches {
		return nil
	}
	return g.openRoundLocked(queue, &confirmation{term: g.status.Term, index: q.commit})
}

// openRoundLocked makes c the round of the batch that waits in a queue.
func (g *Group) openRoundLocked(queue **read, c *confirmation) *confirmation {
	q := &g.confirming
	q.last++
	c.batch, c.number, c.pause = *queue, q.last, lastMemberWait
	g.repeatLocked(c)
	*queue, q.rounds = nil, append(q.rounds, c)
	return c
}

func (g *Group) refuseLocked(batch *read) {
	batch.err = &NotLeaderError{Leader: g.status.Leader}
	close(batch.done)
}

// repeatLocked has a round ask again if it is still open after its pause.
func (g *Group) repeatLocked(c *confirmation) {
	c.stopTimer = g.host.env.after(g.host.span(c.pause)+g.host.usualLateness(), func() {
		g.mu.Lock()
		open := slices.Contains(g.confirming.rounds, c)
		if open {
			c.pause = min(2*c.pause, confirmRepeat)
			g.repeatLocked(c)
		}
		g.mu.Unlock()
		if open {
			g.askVoters(c, true)
		}
		if open && c.tail != nil {
			g.advanceReads() // its time may be up
		}
	})
}

// askVoters asks those whose answers are not firm yet. It asks for firm answers if the round is late, or may well lack a voter.
func (g *Group) askVoters(c *confirmation, late bool) {
	g.mu.Lock()
	voters := slices.DeleteFunc(slices.Clone(g.summary.roster.GetSeats()), func(s *wire.Seat) bool {
		return !isVoter(s) || slices.Contains(c.firm, s.Id)
	})
	late = late || g.confirming.shortHanded
	g.mu.Unlock()
	peers := make([]*peer, len(voters))
	for i, s := range voters {
		peers[i] = g.host.peer(s.Node, nil)
		late = late || !peers[i].live.Load() || peers[i].slow()
	}
	for i, s := range voters {
		question := &wire.Envelope{
			Kind: wire.Envelope_CONFIRM, Group: g.group, From: g.Replica(), To: s.Id, Term: c.term, Run: g.replica.run, Match: c.number, WantsFirm: late,
		}
		if c.tail != nil {
			question.Term, question.Answer = 0, &wire.Answer{LogTerm: c.tail.end.term, LogIndex: c.tail.end.index}
		}
		if !late || g.mayAskFirmly(c, s.Id, peers[i]) {
			peers[i].send(question)
		}
	}
}

// mayAskFirmly reports whether a voter has read any earlier request of the round for a firm answer, and if so notes another.
func (g *Group) mayAskFirmly(c *confirmation, voter uint64, p *peer) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if p.hasYetToRead(c.askedFirmly[voter]) {
		return false
	}
	if c.askedFirmly == nil {
		c.askedFirmly = map[uint64]moment{}
	}
	c.askedFirmly[voter] = g.host.moment()
	return true
}

// settleLocked answers a round's reads if it can, and reports whether it did.
func (g *Group) settleLocked(c *confirmation) bool {
	switch {
	case g.lapsedLocked(c):
		g.refuseLocked(c.batch)
	case g.confirming.applied >= c.index && c.confirmed(g.summary.roster):
		g.confirming.shortHanded = slices.ContainsFunc(g.summary.roster.GetSeats(), func(s *wire.Seat) bool {
			return isVoter(s) && !slices.Contains(c.agreed, s.Id) && !slices.Contains(c.firm, s.Id)
		})
		close(c.batch.done)
	default:
		return false
	}
	c.stopTimer()
	return true
}

// confirmed reports whether a quorum is left without any one answer that is not firm.
func (c *confirmation) confirmed(roster *wire.Roster) bool {
	return !slices.ContainsFunc(roster.GetSeats(), func(twinned *wire.Seat) bool {
		return !hasQuorum(roster, raft.None, func(s *wire.Seat) bool {
			return slices.Contains(c.firm, s.Id) || s != twinned && slices.Contains(c.agreed, s.Id)
		})
	})
}

func (g *Group) answerConfirm(l letter) {
	reply := func(term uint64, unchecked bool) {
		l.from.send(&wire.Envelope{
			Kind: wire.Envelope_CONFIRMED, Group: l.Group, From: l.To, To: l.From, Run: l.Run, Match: l.Match, Term: term, Unchecked: unchecked,
		})
	}
	g.mu.Lock()
	term, agrees := l.Term, g.summary.knowsItsVotes && g.summary.term <= l.Term
	if end := positionOf(l.Answer); l.Answer != nil {
		term, agrees = end.term, g.summary.showsItsLog && !end.before(g.summary.end)
	}
	g.mu.Unlock()
	if !agrees {
		reply(0, false)
		return
	}
	unchecked := g.host.stamps.next() != nil
	if reply(term, unchecked); unchecked && l.WantsFirm {
		g.host.stamps.check(func() { reply(term, false) })
	}
}

func (g *Group) countConfirmed(l letter) {
	g.mu.Lock()
	for _, c := range g.confirming.rounds {
		switch {
		case c.number != l.Match || l.Run != g.replica.run:
		case l.Term != c.term && c.tail != nil:
			c.refused = withID(c.refused, l.From)
		case l.Term != c.term && c.pause == lastMemberWait: // the others may do
		case l.Term != c.term:
			// A heartbeat tells a member that it has been promoted, or this replica that it has been deposed.
			g.mail.heartbeat = true
			g.wakeLocked()
		case l.Unchecked:
			c.agreed = withID(c.agreed, l.From)
		default:
			c.firm = withID(c.firm, l.From)
		}
	}
	g.mu.Unlock()
	g.advanceReads()
}

func withID(ids []uint64, id uint64) []uint64 {
	if slices.Contains(ids, id) {
		return ids
	}
	return append(ids, id)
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
