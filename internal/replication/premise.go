package replication

import (
	"context"
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// A machine cannot test a condition in Apply, because a replay would test it on newer data. So the owner tests it on the
// leader, and proposes a plain command with a Premise. No key is locked:
//
//  1. The owner takes a ReadPoint, and then reads the machine, which by then holds every entry up to that point.
//  2. The leader appends the command only if all the entries between that point and the end of its log keep the condition true.
//  3. If the command is ever committed, by any leader, it follows exactly those entries. So the condition holds at its place.
//
// A deposed leader may pass step 2, but cannot commit. A condition that is false in step 1 proves nothing, since the
// machine may be stale: the owner calls ReadRange, and tests it again.

// ErrOutdated marks a proposal that had no effect, because its Premise may no longer hold.
var ErrOutdated = errors.New("other writes changed what its conditions test")

// A ReadPoint is a place in a leader's log, up to which its machine has applied every entry.
type ReadPoint struct{ term, applied uint64 }

// A Premise is a condition on some keys of a KeyedMachine, which the owner found true after it took From.
type Premise struct {
	From ReadPoint
	// Tests reports whether the condition depends on a key.
	Tests func(key []byte) bool
	// Survives reports whether the condition stays true if a command that changes such a key is applied.
	// It keeps a stream of writes that change nothing from holding a proposal off for ever.
	Survives func(command []byte) bool
}

// ReadPoint returns the machine's present place. It fails with a NotLeaderError unless this replica takes itself for the leader.
func (g *Group) ReadPoint() (ReadPoint, error) {
	status := g.Status()
	if status.Leader.ID != g.Replica() {
		return ReadPoint{}, &NotLeaderError{Leader: status.Leader}
	}
	return ReadPoint{status.Term, status.Applied}, nil
}

// ProposeIf is Propose for a command that may only be applied where premise holds, if that is not nil. It fails
// with ErrOutdated once the proposal that was in the way has ended, so that a new read will show its outcome.
func (g *Group) ProposeIf(ctx context.Context, command []byte, premise *Premise) (any, error) {
	p, err := g.submit(command, premise)
	if err != nil {
		return nil, err
	}
	return p.await(ctx)
}

func (p *proposal) await(ctx context.Context) (any, error) {
	select {
	case <-p.done:
	case <-ctx.Done():
		return nil, unknown(ctx.Err())
	}
	if p.rivalDone != nil {
		select {
		case <-p.rivalDone:
		case <-ctx.Done():
		}
	}
	return p.result, p.err
}

// A change is a command in the log, with the result of KeysOf.
type change struct {
	command []byte
	keys    [][]byte
	only    bool
}

// changes holds entries by index, so that a round of proposals decodes each only once.
type changes map[uint64]change

// checkPremise carries out step 2 on a leader.
func (r *replica) checkPremise(p *proposal, decoded changes) error {
	from := p.premise.From
	// Once its term is stored, so are all the entries before those that it has just accepted.
	if from.term != r.term || r.log.hard.term != r.term || from.applied < r.log.record.BaseIndex {
		return ErrOutdated
	}
	defer r.log.reading.release()
	stored := r.log.last().index
	for index := stored + uint64(len(r.requests.accepted)); index > from.applied; index-- {
		c, known := decoded[index]
		if !known {
			c = r.changeAt(index)
			decoded[index] = c
		}
		if c.only && (!slices.ContainsFunc(c.keys, p.premise.Tests) || p.premise.Survives(c.command)) {
			continue
		}
		if index > stored {
			p.rivalDone = r.requests.accepted[index-stored-1].done
		} else if rival := r.requests.logged[index]; rival != nil {
			p.rivalDone = rival.done
		}
		return ErrOutdated
	}
	return nil
}

// changeAt decodes an entry. The accepted proposals count as following the stored entries.
func (r *replica) changeAt(index uint64) change {
	var entry *raftpb.Entry
	if stored := r.log.last().index; index > stored {
		entry = &raftpb.Entry{Data: r.requests.accepted[index-stored-1].command}
	} else {
		entry = r.log.entry(index)
	}
	if isConfig(entry) || len(entry.Data) == 0 {
		return change{only: true}
	}
	keys, only := r.machine.(KeyedMachine).KeysOf(entry.Data)
	return change{entry.Data, keys, only}
}
