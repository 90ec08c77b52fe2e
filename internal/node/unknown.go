package node

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/pb"
)

// A rebuilt catalog may never have heard of some tables. So each copy in the inventory says which it holds, and
// whether its shard was published. One that was not is part of an unfinished restore, and has no client's writes.

// unpublishedPrefix, with the ids of a shard and its replica, marks in the log database that the shard is not yet published.
// A replica with no mark counts as published, so that any doubt keeps it, as does an earlier release's.
// The mark is empty, or groupMark in one of several shards that hold a group of tables.
const (
	unpublishedPrefix = "nu"
	groupMark         = "g"
)

// groupPrefix, with the same ids, has the pb.ShardSet that the replica's group of tables was published with.
const groupPrefix = "ng"

func (r *replica) markKey(prefix string) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte(prefix), r.shard), r.id)
}

// readMark returns the value of one of the replica's marks, and whether it could be read.
func (r *replica) readMark(prefix string) (value []byte, found bool) {
	value, closer, err := r.n.engine.LogDB().Get(r.markKey(prefix))
	if err != nil {
		return nil, false
	}
	value = slices.Clone(value)
	return value, closer.Close() == nil
}

// hasHadOrder reports whether the replica has applied an order, which only a published shard gets.
func (r *replica) hasHadOrder() bool {
	state := r.state.Load()
	return state != nil && state.Gen > 0
}

// followPublishing marks the replica while its restore has not published it. Taking the mark away is
// synced, as an idle node may not write to its log again.
func (r *replica) followPublishing(record *pb.Shard) {
	switch {
	case r.published:
	case record.Published || record.Job == 0:
		r.published = r.storePublishing(record.Content.GetPublishedWith()) == nil
		r.marked = !r.published
	case !r.marked:
		var mark []byte
		if record.Content.GetGroup() != nil {
			mark = []byte(groupMark)
		}
		r.marked = r.n.engine.LogDB().Set(r.markKey(unpublishedPrefix), mark, pebble.NoSync) == nil
	}
}

// storePublishing takes the mark away, and in the same write stores the shards of the replica's group of tables, if any.
func (r *replica) storePublishing(group *pb.ShardSet) error {
	db := r.n.engine.LogDB()
	if group == nil || r.publishedWith() != nil {
		if r.wasPublished() {
			return nil
		}
		return db.Delete(r.markKey(unpublishedPrefix), pebble.Sync)
	}
	value, err := proto.Marshal(group)
	b := db.NewBatch()
	if err = errors.Join(err, b.Set(r.markKey(groupPrefix), value, nil), b.Delete(r.markKey(unpublishedPrefix), nil)); err == nil {
		err = b.Commit(pebble.Sync)
	}
	return errors.Join(err, b.Close())
}

// deleteMark is for a replica that is gone, or that a client has written to before the node heard of the publishing.
func (r *replica) deleteMark() { r.forget(unpublishedPrefix) }

// forget deletes one of the replica's marks.
func (r *replica) forget(prefix string) {
	if err := r.n.engine.LogDB().Delete(r.markKey(prefix), pebble.NoSync); err != nil {
		r.n.log.Debug("cannot delete a replica's mark", "shard", r.shard, "error", err)
	}
}

// wasPublished errs on the side of keeping the replica.
func (r *replica) wasPublished() bool {
	if r.hasHadOrder() {
		return true
	}
	_, marked := r.readMark(unpublishedPrefix)
	return !marked
}

// awaitsGroup reports whether the replica is marked as an unpublished part of a group of tables.
func (r *replica) awaitsGroup() bool {
	mark, _ := r.readMark(unpublishedPrefix)
	return string(mark) == groupMark && !r.hasHadOrder()
}

// publishedWith returns what storePublishing has stored, or nil.
func (r *replica) publishedWith() *pb.ShardSet {
	group := &pb.ShardSet{}
	if value, found := r.readMark(groupPrefix); !found || proto.Unmarshal(value, group) != nil {
		return nil
	}
	return group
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
