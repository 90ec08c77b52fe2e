package node

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/longshore-db/longshore/internal/keys"
	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/pb"
)

// A rebuilt catalog may never have heard of some tables. So each copy in the inventory says which it holds, and
// whether its shard was published. One that was not is part of an unfinished restore, and has no client's writes.

// unpublishedPrefix, with the ids of a shard and its replica, marks in the log database that the shard is not yet published.
// A replica with no mark counts as published, so that any doubt keeps it, as does an earlier release's.
const unpublishedPrefix = "nu"

func (r *replica) unpublishedKey() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte(unpublishedPrefix), r.shard), r.id)
}

// hasHadOrder reports whether the replica has applied an order, which only a published shard gets.
func (r *replica) hasHadOrder() bool {
	state := r.state.Load()
	return state != nil && state.Gen > 0
}

// followPublishing marks the replica while its restore has not published it. Taking the mark away is
// synced, as an idle node may not write to its log again.
func (r *replica) followPublishing(record *pb.Shard) {
	db := r.n.engine.LogDB()
	switch {
	case r.published:
	case record.Published || record.Job == 0:
		r.published = r.wasPublished() || db.Delete(r.unpublishedKey(), pebble.Sync) == nil
		r.marked = !r.published
	case !r.marked:
		r.marked = db.Set(r.unpublishedKey(), nil, pebble.NoSync) == nil
	}
}

// deleteMark is for a replica that is gone, or that a client has written to before the node heard of the publishing.
func (r *replica) deleteMark() {
	if err := r.n.engine.LogDB().Delete(r.unpublishedKey(), pebble.NoSync); err != nil {
		r.n.log.Debug("cannot delete a replica's mark", "shard", r.shard, "error", err)
	}
}

// wasPublished errs on the side of keeping the replica.
func (r *replica) wasPublished() bool {
	if r.hasHadOrder() {
		return true
	}
	_, closer, err := r.n.engine.LogDB().Get(r.unpublishedKey())
	return err != nil || closer.Close() != nil
}

// A tableSearch is for one rebuild of the catalog, one growth of its unknown keys, and one value of replica.changes.
type tableSearch struct {
	leap, growths, changes uint64
	tables                 atomic.Pointer[[]uint64] // nil while it runs
}

// unknownTables returns the replica's tables that lie in the unknown keys, unless it has yet to find them.
// That can take many reads, so it happens in the background. Between leaps and growths, the unknown keys only shrink.
func (r *replica) unknownTables(leap, growths uint64, unknown []*pb.KeySpan) (tables []uint64, searched bool) {
	changes, span := r.changes.Load(), r.state.Load().Span
	unknown = slices.DeleteFunc(slices.Clone(unknown), func(k *pb.KeySpan) bool { return !k.Span().Overlaps(span) })
	if len(unknown) == 0 {
		return nil, true
	}
	if last := r.search.Load(); last != nil {
		found := last.tables.Load()
		if found == nil {
			return nil, false
		} else if last.leap == leap && last.growths == growths && last.changes == changes {
			return *found, true
		}
	}
	search := &tableSearch{leap: leap, growths: growths, changes: changes}
	r.search.Store(search)
	r.n.tasks.Go(func() {
		var found []uint64
		for _, k := range unknown {
			found = append(found, r.tablesIn(k.Span())...)
		}
		search.tables.Store(&found)
	})
	return nil, false
}

// tablesIn returns the tables in span, which has whole tables, that are not dropped and of which the replica has a fence
// or a pair, or shares the keys with another shard. It stops at damage, and the other copies say the rest.
func (r *replica) tablesIn(span keys.Span) (tables []uint64) {
	r.mu.RLock()
	state, lease := r.state.Load(), r.lease
	r.mu.RUnlock()
	tables = state.Tables(span)
	for _, edge := range [][]byte{state.Span.Start, state.Span.End} {
		if table, key := keys.Decode(edge); len(key) > 0 && span.Contains(edge) {
			tables = append(tables, table)
		}
	}
	for lease != nil && r.n.ctx.Err() == nil && bytes.Compare(span.Start, span.End) < 0 {
		pairs, _, err := lease.Scan(span, 1, 0)
		if err != nil {
			r.n.log.Warn("cannot list all the tables of a replica", "shard", r.shard, "error", err)
		}
		if len(pairs) == 0 {
			break
		}
		table, _ := keys.Decode(pairs[0].Key)
		tables, span.Start = append(tables, table), keys.TableSpan(table).End
	}
	slices.Sort(tables)
	return slices.DeleteFunc(slices.Compact(tables), func(table uint64) bool {
		return errors.Is(state.Admit(keys.Encode(table, nil), pb.Tombstone-1), shard.ErrFenced)
	})
}
