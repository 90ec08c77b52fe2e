package replication

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/longshore-db/longshore/internal/replication/wire"
)

// ErrInstall stops a replica whose Staged.Install has failed. Its owner calls Group.Reload, and may then try Group.Resume.
var ErrInstall = errors.New("cannot install a snapshot")

func (r *replica) admitSnapshot(a *arrival) bool {
	if r.node == nil || r.seatedElsewhere(a.header.Envelope.GetFrom(), a.header.From) || a.message.GetTerm() < r.term || r.goesBack(a) || a.header.Fills && !r.logOnly() {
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

// install empties the replica on disk, replaces its data, and only then stores where its log starts. After a crash or
// a failure in between, the replica votes as if it had the snapshot, until that is resumed or another arrives.
func (r *replica) install(snapshot *raftpb.SnapshotMetadata, hard hardState) {
	header, staged := r.arrived.header, r.arrived.staged
	at := position{snapshot.GetTerm(), snapshot.GetIndex()}
	floor, successor := later(at, r.log.floor()), recordAt(at, header.Roster, header.State)
	must(r.host.runs.learn(header.Roster))
	if keep, ok := staged.(DatalessStaged); ok {
		r.becomeDataless(keep, successor, hard)
	}
	durable, isDurable := staged.(DurableStaged)
	if isDurable && !r.logOnly() && r.log.record.Applied < r.log.applied {
		r.syncData() // so that Keep gets only the commands that were never applied
		r.log.setApplied(r.log.applied)
	}
	r.write(pebble.Sync, func(b *pebble.Batch) {
		if isDurable {
			must(durable.Keep(b, r.log.unrecordedCommands))
		}
		r.log.hard = hardState{term: hard.term, vote: hard.vote}
		if !r.log.empty() {
			// The leader counts on the entries that go here, and forgets them only in a new term.
			r.log.hard = hardState{term: hard.term + 1}
		}
		r.log.truncate(b, r.log.last().index)
		r.log.record = &wire.Record{Installing: append([]byte{}, header.State...), FloorTerm: floor.term, FloorIndex: floor.index}
		if isDurable {
			r.log.record.Receipt, r.log.record.Successor = durable.Receipt(), successor
		}
		r.log.putRecord(b)
	})

	r.arrived.staged = nil
	if err := r.finishInstall(staged, successor, hard); err != nil {
		r.arrived.failure = err
		must(fmt.Errorf("%w: %w", ErrInstall, err))
	}
	r.abandonProposals(errors.New("a snapshot replaced the log"))
}

// finishInstall gives a snapshot to a replica that has been emptied for it. It returns the error of Staged.Install.
func (r *replica) finishInstall(staged Staged, successor *wire.Record, hard hardState) error {
	if err := staged.Install(successor.Applied); err != nil {
		return err
	}
	r.syncData()
	r.log.restart(successor, hard)
	r.storeFilled(staged)
	r.rosterChanged()
	return nil
}

// storeFilled stores the record of a replica whose machine has just got its data, durably. staged is the source, if that is a snapshot.
func (r *replica) storeFilled(staged Staged) {
	durable, isDurable := staged.(DurableStaged)
	r.write(pebble.Sync, func(b *pebble.Batch) {
		if r.log.putRecord(b); isDurable {
			must(durable.Finish(b))
		}
	})
	if isDurable {
		durable.Discard()
	}
}

// restart has a log without entries start at a snapshot, with the given record. The caller stores that.
func (l *raftLog) restart(record *wire.Record, hard hardState) {
	floor := l.floor()
	l.record, l.hard, l.applied, l.restated = record, hard, record.Applied, restated{}
	if l.last().before(floor) {
		record.FloorTerm, record.FloorIndex = floor.term, floor.index
	}
}

// Resume installs the snapshot whose Stored.Receipt an empty replica has, and returns the outcome. A failure changes nothing,
// so it may be repeated. It is refused while another snapshot is arriving.
func (g *Group) Resume(staged DurableStaged) error {
	err := errStopped
	g.call(func() { err = g.replica.resumeInstall(staged) })
	return err
}

func (r *replica) resumeInstall(staged DurableStaged) error {
	if !r.active() || r.staging != nil || !bytes.Equal(r.log.record.Receipt, staged.Receipt()) {
		return errors.New("the replica no longer waits for this snapshot")
	}
	r.flushAll()
	successor, hard := r.log.record.Successor, r.log.hard
	hard.commit = successor.Applied
	if err := r.finishInstall(staged, successor, hard); err != nil {
		return err
	}
	r.g.noteProgress(hard.commit, r.log.applied)
	if r.trust == unvouched && isVoter(r.seat(r.id)) {
		r.beginRecovery()
	} else if r.node != nil {
		r.startNode()
		r.helloAll()
	}
	r.publish()
	return nil
}

// Reload stops a replica that has ErrInstall or ErrDataless. It reopens it from the disk with an empty machine, as after a crash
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
	next.start(launch{machine: m, stored: true, earlier: g.replica.handedOn})
	return next, nil
}
