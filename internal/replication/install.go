package replication

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

func (r *replica) admitSnapshot(a *arrival) bool {
	if r.node == nil || a.message.GetTerm() < r.term || r.goesBack(a) || a.header.Fills && !r.logOnly() {
		return false
	}
	r.nodes[a.header.Envelope.From] = a.header.From
	return r.admit(a.header.Envelope, a.message)
}

// goesBack reports whether a snapshot is too old to follow an install that was cut short. That one
// may have removed what an Effect before it needs, or have left a later checkpoint.
func (r *replica) goesBack(a *arrival) bool {
	record, index := r.log.record, a.message.GetSnapshot().GetMetadata().GetIndex()
	if record.Installing == nil {
		return false
	}
	if m, ok := r.machine.(Checkpointer); ok && index < m.Durable() {
		return true
	}
	return index < record.FloorIndex && !bytes.Equal(a.header.State, record.Installing)
}

// offer gives a staged snapshot to the Raft node, which decides whether it is needed.
func (r *replica) offer(a *arrival) {
	r.flushAll()
	if r.admitSnapshot(a) {
		r.arrived = a
		r.step(a.message)
		r.flush()
		r.arrived = nil
		if _, dataless := a.staged.(DatalessStaged); !dataless {
			r.fillFrom(a)
		}
	}
}

// install empties the replica on disk, replaces its data, and only then stores where its log
// starts. After a crash in between it waits for another snapshot, and votes as if it had this one.
func (r *replica) install(snapshot *raftpb.SnapshotMetadata, hard hardState) {
	header, staged := r.arrived.header, r.arrived.staged
	at := position{snapshot.GetTerm(), snapshot.GetIndex()}
	floor := later(at, r.log.floor())
	must(r.host.runs.learn(header.Roster))
	if keep, ok := staged.(DatalessStaged); ok {
		r.becomeDataless(keep, at, hard)
	}
	r.write(pebble.Sync, func(b *pebble.Batch) {
		if keeper, ok := staged.(KeepingStaged); ok {
			must(keeper.Keep(b, r.log.unrecordedCommands))
		}
		r.log.hard = hardState{term: hard.term, vote: hard.vote}
		if !r.log.empty() {
			// The leader counts on the entries that go here, and forgets them only in a new term.
			r.log.hard = hardState{term: hard.term + 1}
		}
		r.log.truncate(b, r.log.last().index)
		r.log.record = &wire.Record{Installing: append([]byte{}, header.State...), FloorTerm: floor.term, FloorIndex: floor.index}
		r.log.putRecord(b)
	})

	r.arrived.staged = nil
	if err := staged.Install(snapshot.GetIndex()); err != nil {
		r.arrived.failure = err
		must(fmt.Errorf("install a snapshot: %w", err))
	}
	r.syncData()

	r.write(pebble.Sync, func(b *pebble.Batch) {
		r.log.restart(at, header, hard, floor)
		r.log.putRecord(b)
	})
	r.abandonProposals(errors.New("a snapshot replaced the log"))
	r.rosterChanged()
}

// restart has a log without entries start at a snapshot. The caller stores the record.
func (l *raftLog) restart(at position, header *wire.SnapshotHeader, hard hardState, floor position) {
	l.record = recordAt(at, header.Roster, header.State)
	if at.before(floor) {
		l.record.FloorTerm, l.record.FloorIndex = floor.term, floor.index
	}
	l.hard, l.applied = hard, at.index
}

// Reload stops a replica whose Staged.Install has failed, or that has ErrDataless. It reopens it from the disk with an empty machine, as after a crash
// there. It returns the Group that takes g's place, which needs its Want again. It fails with ErrAbsorbed if g is gone.
func (g *Group) Reload(m Machine) (*Group, error) {
	h := g.host
	if !h.enter() {
		return nil, ErrClosed
	}
	defer h.running.Done()
	if !g.claim() {
		return nil, ErrAbsorbed
	}
	var next *Group
	logs, err := readLogsIn(h.disk, &h.cache, g.key(0), g.key(0xff))
	if err == nil && (len(logs) == 0 || logs[0].record.Installing == nil && !logs[0].dataless()) {
		err = errors.New("it has no unfinished install")
	} else if err == nil {
		next = newGroup(h, logs[0])
		_, err = h.register(next, g)
	}
	if g.release(err == nil); err != nil {
		return nil, fmt.Errorf("reload replica %d of group %d: %w", g.Replica(), g.group, err)
	}
	next.start(launch{machine: m, stored: true})
	return next, nil
}
