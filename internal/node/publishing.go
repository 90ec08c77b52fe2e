package node

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/longshore-db/longshore/internal/pb"
)

// unpublishedPrefix, with the ids of a shard and its replica, marks in the log database that the shard is part of an
// unfinished restore or creation, and so has no client's writes. A replica with no mark counts as published. The value is not used.
const unpublishedPrefix = "nu"

// legacyGroupPrefix, with the same ids, is a record of data folder format 3. It is only ever deleted.
const legacyGroupPrefix = "ng"

func (r *replica) markKey(prefix string) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte(prefix), r.shard), r.id)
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
	case record.Published:
		r.published = r.wasPublished() || db.Delete(r.markKey(unpublishedPrefix), pebble.Sync) == nil
		r.marked = !r.published
	case !r.marked:
		r.marked = db.Set(r.markKey(unpublishedPrefix), nil, pebble.NoSync) == nil
	}
}

// deleteMark is for a replica that is gone, or that a client has written to before the node heard of the publishing.
func (r *replica) deleteMark() { r.forget(unpublishedPrefix) }

// forget deletes one of the replica's marks.
func (r *replica) forget(prefix string) {
	if err := r.n.engine.LogDB().Delete(r.markKey(prefix), pebble.NoSync); err != nil {
		r.n.log.Debug("cannot delete a replica's mark", "shard", r.shard, "error", err)
	}
}

// wasPublished reports whether the disk shows that the replica's shard was published.
func (r *replica) wasPublished() bool {
	if r.hasHadOrder() {
		return true
	}
	_, closer, err := r.n.engine.LogDB().Get(r.markKey(unpublishedPrefix))
	return err != nil || closer.Close() != nil
}
