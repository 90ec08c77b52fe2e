package keeper

import (
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
)

// Count is how many keepers a log should have.
const Count = 6

// Closed is the epoch that a forced recovery has keepers promise, so that the lineage which it leaves takes no more records.
const Closed = math.MaxUint64

// MaxEntries is the most entries in a record. A new leader's first record, which is empty, skips that many entry numbers.
// So no number in a record that it replaced is used again, and a forced recovery from such a record can tell which nodes are ahead.
const MaxEntries = 1024

// Quorum returns how many of n keepers must agree: four of six. Any two quorums share two keepers,
// so one keeper may have been rolled back or cloned.
func Quorum(n int) int { return max(1, min(n, (n+3)/2)) }

// Follows reports whether record comes directly after head, which may be nil.
func Follows(head *keeperpb.Head, record *keeperpb.Record) bool {
	return head != nil && record.Index == head.Index+1 && record.PreviousId == head.Id
}

// Advance returns the head after a record that follows head. Heads are never changed in place.
func Advance(head *keeperpb.Head, record *keeperpb.Record) *keeperpb.Head {
	next := &keeperpb.Head{
		Lineage: head.Lineage, Ancestors: head.Ancestors, Keepers: head.Keepers,
		Index: record.Index, Id: record.Id, Epoch: record.Epoch, LastEntry: head.LastEntry + uint64(len(record.Entries)),
	}
	if head.Epoch != 0 && record.Epoch != head.Epoch {
		next.LastEntry += MaxEntries
	}
	if len(record.Keepers) > 0 {
		next.Keepers = record.Keepers
	}
	return next
}

// AfterPromise returns the copy after a request for a promise, or nil if that is refused.
// An epoch is granted once, so no two leaders get a quorum for the same one.
func AfterPromise(old *keeperpb.Copy, r *keeperpb.PromiseRequest) *keeperpb.Copy {
	if r.Epoch <= old.Promised {
		return nil
	}
	next := proto.CloneOf(old)
	next.Promised, next.Group = r.Epoch, r.Group
	return next
}

// AfterAppend returns the copy after a request to append, and the records to store. Records that do not fit are skipped.
func AfterAppend(old *keeperpb.Copy, r *keeperpb.AppendRequest) (next *keeperpb.Copy, stored []*keeperpb.Record) {
	if r.Epoch < old.Promised {
		return old, nil
	}
	next = proto.CloneOf(old)
	next.Promised, next.Group = r.Epoch, r.Group
	for _, record := range r.Records {
		if Follows(next.Last, record) {
			next.Chosen = next.Last
		}
		if Follows(next.Chosen, record) {
			next.Last, next.Accepted = Advance(next.Chosen, record), r.Epoch
			next.RecordBytes += int64(proto.Size(record))
			stored = append(stored, record)
		}
	}
	return next, stored
}

// AfterInstall returns the copy after a checkpoint has arrived, or nil if the copy has a later one.
// A checkpoint holds only chosen records, so it is taken from anyone, in any epoch.
func AfterInstall(old *keeperpb.Copy, checkpoint *keeperpb.Checkpoint) *keeperpb.Copy {
	head := checkpoint.Head
	if head.Index <= old.Checkpoint.GetHead().GetIndex() {
		return nil
	}
	next := proto.CloneOf(old)
	next.Checkpoint, next.RecordBytes = checkpoint, 0
	if head.Index >= old.Last.GetIndex() {
		next.Chosen, next.Last = head, head
	}
	return next
}
