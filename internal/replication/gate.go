package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// lastMemberWait is how many beats a decision waits for the last member before it turns to the witnesses.
// That costs a dozen syncs, so a follower whose sync is merely slow must not set it off.
const lastMemberWait = 0.1

// unhurriedMemberWait takes its place in a turn that no request waits for. Such turns come in crowds, which make every member late.
const unhurriedMemberWait = 0.5

// A gate holds votes and acknowledgements back from the Raft node until the decision that they
// would make survives any one old disk. To the library that looks like a slow network.
//
// A promise is firm once its disk has been witnessed. A disk that forgets a firm promise cannot be
// proven, and recovers from all the other members. One that forgets any other may be, so a decision
// needs a quorum without it. For three voters that means all three promises, or two firm ones.
//
// A gate lasts for one campaign or one leadership. A vote counts as a promise of index 1.
type gate struct {
	members map[uint64]*promises
	decided uint64 // promises up to this index may pass
	certify alarm  // set while a quorum has promised more than that
}

// promises is what one member has promised. firm <= index, and passed <= index.
type promises struct {
	index, firm uint64
	passed      uint64 // the Raft node has been told of this much
	// pending are the promises beyond firm, in order. Their stamps are of one run.
	pending []promise
	asked   *wire.Stamp // the last that its host was asked to have witnessed
}

type promise struct {
	index uint64
	stamp *wire.Stamp
}

func (g *gate) of(id uint64) *promises {
	if g.members[id] == nil {
		g.members[id] = new(promises)
	}
	return g.members[id]
}

// add records a promise, which is firm at once if it has no stamp.
func (p *promises) add(index uint64, stamp *wire.Stamp) {
	if len(p.pending) > 0 && p.pending[0].stamp.Run != stamp.GetRun() {
		p.index, p.pending = max(p.firm, p.passed), nil // the member has restarted, and may have forgotten them
	}
	switch last := len(p.pending) - 1; {
	case stamp == nil:
		p.firm = max(p.firm, index)
	case index <= p.index:
	case last >= 0 && p.pending[last].stamp.Count == stamp.Count:
		p.pending[last].index = index
	default:
		p.pending = append(p.pending, promise{index, stamp})
	}
	p.index = max(p.index, index)
}

// witness makes firm the promises that a witnessed stamp follows.
func (p *promises) witness(stamp *wire.Stamp) {
	for ; len(p.pending) > 0 && holds([]*wire.Stamp{stamp}, p.pending[0].stamp); p.pending = p.pending[1:] {
		p.firm = max(p.firm, p.pending[0].index)
	}
}

// hasQuorum reports whether a quorum has promised index, if the member named forgetful keeps only
// its firm promises.
func (g *gate) hasQuorum(roster *wire.Roster, index, forgetful uint64) bool {
	return hasQuorum(roster, raft.None, func(s *wire.Seat) bool {
		p := g.of(s.Id)
		return p.firm >= index || p.index >= index && s.Id != forgetful
	})
}

// advance raises decided as far as the promises allow, and returns how far a quorum has promised.
func (g *gate) advance(roster *wire.Roster) (promised uint64) {
	for _, s := range roster.Seats {
		for _, index := range [...]uint64{g.of(s.Id).index, g.of(s.Id).firm} {
			if index <= g.decided || !g.hasQuorum(roster, index, raft.None) {
				continue
			}
			promised = max(promised, index)
			if !slices.ContainsFunc(roster.Seats, func(s *wire.Seat) bool { return !g.hasQuorum(roster, index, s.Id) }) {
				g.decided, g.certify = index, alarm{}
			}
		}
	}
	return promised
}

// resetGate follows a change of role or term.
func (r *replica) resetGate() {
	r.gate = nil
	if r.role == raft.StateLeader || r.role == raft.StateCandidate {
		r.gate = &gate{members: map[uint64]*promises{}}
	}
}

// admitAcknowledgement records a follower's answer to an append, and reports whether it may pass now.
func (r *replica) admitAcknowledgement(e *wire.Envelope, m *raftpb.Message) bool {
	if m.GetReject() {
		r.noteRejection(e.From, m)
		return true
	}
	p := r.gate.of(e.From)
	p.add(m.GetIndex(), e.Stamp)
	if m.GetIndex() > max(r.gate.decided, r.log.hard.commit) {
		return false
	}
	p.passed = max(p.passed, m.GetIndex())
	return true
}

// admitVote records an answer to a request for a vote, and reports whether it may pass now.
func (r *replica) admitVote(e *wire.Envelope, m *raftpb.Message) bool {
	if m.GetReject() {
		return true
	}
	// An earlier run may have stood in the same term, with another log.
	forThisRun := e.Candidate == r.run || e.Candidate == 0
	if r.role == raft.StateCandidate && m.GetTerm() == r.term && forThisRun {
		r.gate.of(e.From).add(1, e.Stamp)
	}
	return false
}

// admitBallot lets a request for a vote through unless it repeats one. A candidate that has forgotten
// that it led a term must not win it again.
func (r *replica) admitBallot(e *wire.Envelope, m *raftpb.Message) bool {
	// Every answer must name the run that asked for it, so earlier ones are sent now.
	r.flushAll()
	r.candidate = e.Run
	return m.GetTerm() != r.log.hard.term || r.log.hard.vote != e.From
}

func (r *replica) receiveCertified(l letter) {
	if r.gate != nil {
		for _, s := range r.roster().GetSeats() {
			r.gate.of(s.Id).witness(l.Stamp)
		}
	}
}

// reviewGate passes on the promises that decide something, and turns to the witnesses if the rest are late.
func (r *replica) reviewGate() {
	g := r.gate
	if r.log.hard.term != r.term {
		return // its own vote is not stored yet
	}
	kind, own := raftpb.MsgVoteResp, uint64(1)
	if r.leadership != nil {
		kind, own = raftpb.MsgAppResp, r.log.last().index
	}
	if self := g.of(r.id); own > self.index {
		self.add(own, r.host.stamps.next())
	}
	promised := g.advance(r.roster())
	if r.leadership != nil {
		r.timeMembers(max(promised, g.decided, r.log.hard.commit))
	}
	for _, s := range r.roster().Seats {
		p := g.of(s.Id)
		p.pending = slices.DeleteFunc(p.pending, func(old promise) bool { return old.index <= g.decided })
		if index := min(p.index, g.decided); index > p.passed && s.Id != r.id && r.gate == g {
			p.passed = index
			r.step(&raftpb.Message{Type: kind.Enum(), From: new(s.Id), To: new(r.id), Term: new(r.term), Index: new(index)})
		}
	}
	if promised <= g.decided {
		g.certify = alarm{}
	} else {
		r.certify(g, promised)
	}
}

// certify asks the hosts of the voters that have promised something undecided to have their disks witnessed.
func (r *replica) certify(g *gate, promised uint64) {
	repeat := r.rings(&g.certify, func() time.Duration {
		// It waits only for a member that has kept up so far.
		for _, s := range r.roster().Seats {
			if p := g.of(s.Id); isVoter(s) && r.live(s.Id) && p.index < promised && p.index >= g.decided {
				if len(r.requests.logged) > 0 && r.peers[r.nodes[s.Id]].slow() {
					continue
				}
				if r.inTurns && len(r.requests.logged) == 0 && !r.g.requested.Load() {
					return max(r.host.span(unhurriedMemberWait), r.host.memberWait())
				}
				return r.host.memberWait()
			}
		}
		return 0
	}) && g.certify.rings > 1
	if g.certify.rings == 0 {
		return
	}
	for _, s := range r.roster().Seats {
		p := g.of(s.Id)
		if !isVoter(s) || len(p.pending) == 0 {
			continue
		}
		if stamp := p.pending[len(p.pending)-1].stamp; repeat || p.asked == nil || !holds([]*wire.Stamp{p.asked}, stamp) {
			p.asked = stamp
			r.send(s.Id, &wire.Envelope{Kind: wire.Envelope_CERTIFY, Stamp: stamp})
		}
	}
}
