package node

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/replication"
	"github.com/longshore-db/longshore/internal/version"
)

// A replica that has missed a split holds keys of the right half, and may never apply that split: its shard may be
// dropped, moved or merged away, or fill it by a snapshot. But the right half's record counts this node as one of its
// three copies. So a node never deletes keys that a record counts on it to have. They stay as a remnant until the
// half's own snapshot replaces them, they are spare (spare.go) and no longer counted on, or `recover --shard` makes them a replica again.

// remnantsWork is the id, which no shard has, under which the workers run forgetMergedWrites.
const remnantsWork = 0

// countsOn reports whether record counts on this node to have got keys of span from the replica with the given id.
// A split's right half has the ids of the left, and no incarnation. Where the node has missed a merge too, those are the
// ids of the shard that was to absorb the replica. A replica that replaces another is expected to be empty.
// One that has data, has set it aside, or is to go on alone, may be from before a merge that gave its shard the keys. n.mu is held.
func (n *node) countsOn(record *pb.Shard, span keys.Span, replica uint64) bool {
	if record.State != pb.Shard_SEALED || !record.Span().Overlaps(span) {
		return false
	}
	me := n.mine(record)
	if me == nil {
		return false
	}
	own := n.named(record.Id)
	return me.Id == replica || me.Incarnation == 0 || record.Split != nil ||
		own != nil && (own.state.Load() != nil || own.status().Dataless) || record.Survivor.GetReplica() == me.Id
}

// countedOn returns the parts of span for which some record countsOn this node.
func (n *node) countedOn(span keys.Span, replica uint64) (parts []keys.Span) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	for _, record := range n.orders.records {
		if n.countsOn(record, span, replica) {
			parts = append(parts, record.Span().Intersect(span))
		}
	}
	return parts
}

func (n *node) forgetMergedWrites() (retry time.Duration) {
	if err := n.remnants.forgetMergedWrites(n.mayHoldUnmerged); err != nil {
		n.log.Warn("cannot delete the writes to an earlier shard yet", "error", err)
		return time.Second
	}
	return 0
}

// mayHoldUnmerged reports whether the node may have the right shard of a merge that it has not carried out.
func (n *node) mayHoldUnmerged() bool {
	n.mu.RLock()
	frozen := slices.ContainsFunc(n.holders, func(r *replica) bool { return r.state.Load().FrozenFor != 0 })
	n.mu.RUnlock()
	return frozen || n.remnants.exist() // in this order, as a frozen replica may be becoming a remnant
}

// destroy deletes a replica that no record names, but keeps its keys as a remnant unless they are spare, and none is counted on.
func (r *replica) destroy(spare bool) error {
	r.ending.Lock()
	defer r.ending.Unlock()
	var from []byte
	if state := r.state.Load(); state != nil && (!spare || len(r.n.countedOn(state.Span, r.id)) > 0) {
		from = state.Span.Start
		r.noteLogEnd()
	}
	return r.deleteKeeping(from)
}

// noteLogEnd comes before the group is stopped, since it answers nothing then.
func (r *replica) noteLogEnd() {
	if g := r.group.Load(); g != nil {
		term, index := g.LogEnd()
		r.logEnd.Store(&logEnd{term, index})
	}
}

// mayBecomeRemnant is false for a broken replica, whose pairs may not match its state, and for one with no pairs.
func (r *replica) mayBecomeRemnant() bool {
	return r.state.Load() != nil && r.status().Phase != replication.Broken
}

// giveWay erases a replica that another shard has outlived, but for its keys from the given one on.
func (r *replica) giveWay(from []byte) error {
	r.ending.Lock()
	defer r.ending.Unlock()
	if r.state.Load().Span.Contains(from) {
		r.noteLogEnd()
		if err := r.deleteKeeping(from); err != nil {
			return err
		}
	}
	if r.fail(errOutlived); r.group.Load() != nil {
		r.group.Load().Wait()
	}
	r.erase()
	return nil
}

// deleteKeeping removes the replica's log and pairs. Unless it is broken or from is nil, its keys from
// that one on become a remnant. r.ending is held.
func (r *replica) deleteKeeping(from []byte) error {
	var keep replication.Keep
	if r.mayBecomeRemnant() {
		keep = func(b *pebble.Batch, commands iter.Seq[[]byte]) error { return r.storeRemnant(b, from, commands) }
	}
	// The durable record goes first: data without a record is swept after a crash,
	// but a record without its data would be believed.
	if g := r.group.Load(); g != nil {
		if err := g.DestroyKeeping(keep); err != nil {
			r.leftover.Store(nil)
			return err
		}
	}
	r.erase()
	return nil
}

// storeRemnant adds to b the record of a remnant with the replica's keys from the given one on, if it has any.
// commands are the rest of its log, which all count, as they do for any replica that goes on alone.
// Those that follow a merge may be for the keys of a neighbour, and are stored for that one's remnant.
func (r *replica) storeRemnant(b *pebble.Batch, from []byte, commands iter.Seq[[]byte]) error {
	r.mu.RLock()
	state, sound := r.state.Load(), r.lease != nil && !r.spoiled
	r.mu.RUnlock()
	keeps := sound && state.Span.Contains(from)
	if !keeps && (!sound || !r.n.mayHoldUnmerged()) {
		return nil
	}
	_, _, err := state.Replay(r.shard, commands, func(w *pb.ShardWrite, frozenGen uint64) error {
		prefix := pendingPrefix
		if frozenGen != 0 {
			prefix = mergedWrites(frozenGen)
		} else if !keeps || bytes.Compare(w.Key, from) < 0 {
			return nil
		}
		value, err := proto.Marshal(w)
		return errors.Join(err, b.Set(prefixed(prefix, w.Key), value, nil))
	})
	if errors.Is(err, version.ErrTooOld) {
		r.n.versions.Stop(err)
	}
	if err != nil || !keeps {
		return err
	}
	m := remnant{replica: r.id, state: state.Part(keys.Span{Start: from, End: state.Span.End})}
	if end := r.logEnd.Load(); end != nil {
		m.logEnd = *end
	}
	r.leftover.Store(m.state)
	return m.store(b)
}

// leaveRemnant gives the remnant that has been stored, if any, its part of the replica's lease. r.mu is held.
func (r *replica) leaveRemnant() (err error) {
	m := &remnant{replica: r.id, state: r.leftover.Load(), lease: r.lease}
	if m.state == nil {
		return nil
	}
	if end := r.logEnd.Swap(nil); end != nil {
		m.logEnd = *end
	}
	whole := bytes.Equal(m.state.Span.Start, r.lease.Span().Start)
	if !whole {
		if m.lease, err = r.lease.Split(m.state.Span.Start); err != nil {
			return fmt.Errorf("split off a remnant: %w", err)
		}
	}
	r.leftover.Store(nil)
	if r.n.remnants.add(m); whole {
		r.yield()
	}
	r.n.questions.wake.Send()
	r.n.kickOverlapping(m.state.Span)
	return nil
}

// kickOverlapping has the shards with keys of span reconciled.
func (n *node) kickOverlapping(span keys.Span) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	for id, record := range n.orders.records {
		if record.Span().Overlaps(span) {
			n.work.kick(id)
		}
	}
}

// revives reports whether record orders the replica with the given id to go on alone from a remnant.
func (n *node) revives(record *pb.Shard, replica uint64) bool {
	return n.survives(record, replica) && n.remnants.cover(record.Span())
}

// isRetiring reports whether the node is about to delete a sound replica. Its log may have writes that followed
// a merge, and a remnant gets those only when that log is deleted.
func (n *node) isRetiring() bool {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return slices.ContainsFunc(n.holders, func(r *replica) bool {
		v := r.verdict.Load() // one that waits to be saved may wait for ever, and its file will have those writes
		return r.fault.Load() == nil && n.disowned(r) && !n.awaitsAbsorb(r) && (v == nil || !v.unsaved)
	})
}

// revive makes an empty or dataless replica the only member of its group, with the remnant of record's keys as its data.
func (r *replica) revive(g *replication.Group, record *pb.Shard) error {
	if r.n.isRetiring() {
		return errors.New("the log of a replica that is being deleted may have writes for it")
	}
	if s := r.unfinished.Load(); s != nil {
		if err := r.n.saver.release(s.asOldCopy(), math.MaxUint64); err != nil {
			return err
		}
	}
	m, err := r.n.remnants.take(record.Span())
	if err != nil {
		return err
	}
	if err := r.applyDatalessLog(m); err != nil {
		r.n.remnants.add(m)
		return fmt.Errorf("apply the writes in its log: %w", err)
	}
	err = g.Revive(replication.Revival{Gen: record.Survivor.Gen, State: m.state.Marshal(), Forget: m.forget, Install: func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.sizes.refill()
		r.assume(m.state)
		r.hold(m.lease)
	}})
	if err != nil {
		r.n.remnants.add(m)
		return err
	}
	return r.dropUnfinished()
}

// applyDatalessLog gives a dataless replica's old copy the writes that it has acknowledged since, as reviving it deletes its log.
// Those that it missed in between are lost with the other replicas. A repeat gives the same pairs.
func (r *replica) applyDatalessLog(m *remnant) error {
	if !r.status().Dataless {
		return nil
	}
	if err := r.checkRoomForLog(); err != nil {
		return err
	}
	err := r.eachLoggedWrite(func(w *pb.ShardWrite) error {
		if !m.state.Span.Contains(w.Key) {
			return nil
		}
		return m.write(w)
	})
	if err != nil {
		return err
	}
	return r.n.engine.SyncData()
}

var errNoRoomForLog = errors.New("the disk has no room for them")

// checkRoomForLog fails unless the writes in the replica's log fit in the data database, which has each twice until it has flushed.
func (r *replica) checkRoomForLog() error {
	var needed int64
	err := r.eachLoggedWrite(func(w *pb.ShardWrite) error {
		needed += 2 * int64(len(w.Key)+len(w.Value))
		return nil
	})
	for _, v := range r.n.engine.DatabaseVolumes() {
		if err == nil && needed > max(v.Free(), putCopies*smallValue) { // which the reserve has room for
			err = fmt.Errorf("%w, and needs %s free", errNoRoomForLog, units.Size(needed))
		}
	}
	return err
}
