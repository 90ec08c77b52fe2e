package replication

import (
	"go.etcd.io/raft/v3"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// Raft spreads the commit index only from a leader. This file spreads it between any two members,
// where a group could otherwise elect no leader or fill no member.

// describeCommit puts the newest position that the replica knows to be committed in an envelope.
func (r *replica) describeCommit(e *wire.Envelope) {
	if e.Emptied = r.log.empty() && r.log.floor().index > 0; e.Emptied {
		e.CommitTerm, e.Commit = r.log.floor().term, r.log.floor().index
	} else {
		e.Commit = r.log.hard.commit
		e.CommitTerm, _ = r.log.Term(e.Commit)
	}
}

// learnCommit applies the entries that another member knows to be committed, in two cases:
//
//   - The sender was emptied by a crash in an install. It takes no snapshot from before that install,
//     and can acknowledge nothing until it has one, so this replica may be unable to commit by itself.
//   - There is no leader, and the entries change the members. A learner with the longest log refuses
//     its vote to everyone, and does not stand until it knows of its promotion.
//
// The second waits for the end of a replay, which begins with no known leader. Each message would otherwise wait for a slice.
func (r *replica) learnCommit(e *wire.Envelope) {
	if !e.Emptied && (r.leader != raft.None || r.replaying()) || e.Commit <= r.log.hard.commit {
		return
	}
	r.flushAll()
	if term, err := r.log.Term(e.Commit); err != nil || term != e.CommitTerm || e.Commit <= r.log.hard.commit {
		return
	}
	needed := e.Emptied
	for i := r.log.hard.commit + 1; i <= e.Commit && !needed; i++ {
		needed = r.log.slot(i).config
	}
	if needed {
		// The library has no call for this, so its node is replaced by a follower.
		r.log.hard.commit = e.Commit
		r.startNode()
		r.flushAll()
		r.electAlarm = alarm{}
	}
}

// A removal is a change of members that a leader has applied, and its followers may not know of yet.
type removal struct {
	index   uint64
	settled uint64 // Roster.Settled before it
}

// settled returns the Gen to report as carried out. The owner destroys the removed replicas on that
// report, so a leader delays it until a follower knows that their votes are no longer needed.
func (r *replica) settled() uint64 {
	l := r.leadership
	if l == nil || l.removal == nil {
		return r.roster().GetSettled()
	}
	for _, s := range r.roster().Seats {
		if len(r.voters) == 1 || s.Id != r.id && isVoter(s) && l.of(s.Id).commit >= l.removal.index {
			l.removal = nil
			return r.roster().Settled
		}
	}
	return l.removal.settled
}
