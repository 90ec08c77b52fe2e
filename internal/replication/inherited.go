package replication

import (
	"bytes"
	"context"
	"iter"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// A new leader holds every committed entry, but does not know which of its last entries those are until it has
// committed one of its own. That takes a write on most disks, which full ones may not allow for as long as they stay full.
//
// A key that none of those inherited entries changes has the same value whichever of them are committed. So it may
// be read at once, by the rule in confirm.go. The leader's own entries do not matter, as none is acknowledged before it is committed.

// inheritance describes the entries of earlier terms that the leader of a term had not applied when it began.
type inheritance struct {
	term uint64
	keys keySet // all that they change
}

type keySet [][]byte

func (keys keySet) anyIn(start, end []byte) bool {
	return slices.ContainsFunc(keys, func(key []byte) bool { return bytes.Compare(start, key) <= 0 && bytes.Compare(key, end) < 0 })
}

// ReadRange is Read for the keys from start up to end, of a KeyedMachine. It seldom waits for a new leader's first commit,
// and a follower serves it while stalled disks prevent an election (leaderless.go).
func (g *Group) ReadRange(ctx context.Context, start, end []byte) error {
	batch, err := g.joinReadOf(start, end)
	if err != nil {
		return err
	}
	return batch.await(ctx)
}

// joinReadOf is joinRead for a range of keys.
func (g *Group) joinReadOf(start, end []byte) (*read, error) {
	if err := g.CheckLeader(); err != nil {
		if g.cannotElect() {
			return g.joinLeaderlessRead(start, end)
		}
		return nil, err
	}
	g.mu.Lock()
	q := &g.confirming
	queue := &g.read
	if g.mayReadEarlyLocked() && !q.inherited.keys.anyIn(start, end) {
		queue = &q.early
	}
	batch := joinBatch(queue)
	g.mu.Unlock()
	g.advanceReads()
	return batch, nil
}

func (g *Group) mayReadEarlyLocked() bool {
	inherited := g.confirming.inherited
	return inherited != nil && inherited.term == g.status.Term && g.status.Leader.ID == g.Replica() && !g.status.Leading
}

// reviewInheritance tells a leader's readers what it has inherited, if that changes only single keys.
func (r *replica) reviewInheritance() {
	machine, keyed := r.machine.(KeyedMachine)
	// Once its term is stored, so are all the entries before it.
	if l := r.leadership; !keyed || l.heir || r.log.hard.term != r.term || r.logOnly() {
		return
	}
	r.leadership.heir = true
	keys, single := keysOf(machine, r.roster(), r.unapplied(r.term))
	if !single {
		return
	}
	r.g.mu.Lock()
	defer r.g.mu.Unlock()
	q := &r.g.confirming
	if q.early != nil {
		r.g.refuseLocked(q.early) // they were admitted under an earlier inheritance
	}
	q.inherited, q.early = &inheritance{r.term, keys}, nil
}

// unapplied returns the entries from before a term that the replica has yet to apply.
func (r *replica) unapplied(before uint64) iter.Seq[*raftpb.Entry] {
	return func(yield func(*raftpb.Entry) bool) {
		for i := r.log.applied + 1; i <= r.log.last().index && r.log.at(i).term < before; i++ {
			if !yield(r.log.entry(i)) {
				return
			}
		}
	}
}

// keysOf returns the keys that the entries after a roster change, if they change nothing else that a read
// depends on. Learners and orders are no such thing, since a read counts only voters.
func keysOf(machine KeyedMachine, roster *wire.Roster, entries iter.Seq[*raftpb.Entry]) (keys keySet, single bool) {
	for entry := range entries {
		if isConfig(entry) {
			if _, next := decodeMove(entry); !sameQuorums(roster, next) {
				return nil, false // it may be committed, and then others would have to confirm the read
			}
		} else if len(entry.Data) > 0 {
			changed, only := machine.KeysOf(entry.Data)
			if !only {
				return nil, false
			}
			for _, key := range changed {
				keys = append(keys, bytes.Clone(key))
			}
		}
	}
	return keys, true
}

// sameQuorums reports whether the same sets of members make a quorum in two rosters.
func sameQuorums(a, b *wire.Roster) bool {
	x, y := confState(a), confState(b)
	return slices.Equal(x.Voters, y.Voters) && slices.Equal(x.VotersOutgoing, y.VotersOutgoing)
}
