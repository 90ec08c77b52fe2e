package node

import (
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/replication"
	"github.com/longshore-db/longshore/internal/transport/names"
)

// A rebuilt catalog may not know of this node's replicas, or know them with other bounds and members.
// So the node tells it what it holds, and deletes none of that until the catalog has answered.

// inventoryRest is the least time between two looks over all the replicas.
const inventoryRest = 200 * time.Millisecond

// inventory remembers what the present session has been told.
type inventory struct {
	mu    sync.Mutex
	sent  *pb.Inventory
	taken time.Time
}

func (i *inventory) forget() {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.sent, i.taken = nil, time.Time{}
}

// followRebuild takes on what a batch says about the catalog's last rebuild, and returns the shards
// that this bears on. n.mu is held.
func (n *node) followRebuild(batch *pb.Orders) (touched []uint64) {
	o := &n.orders
	n.names.Follow(names.Key{Cluster: n.binding.cluster, Leap: batch.Leap})
	o.leap, o.unneeded, o.unknown, o.unknownGrowths = batch.Leap, batch.Unneeded, batch.Unknown, batch.UnknownGrowths
	for id := range o.unneeded {
		touched = append(touched, id)
	}
	return touched
}

// predatesRebuild reports whether r holds sound data, and has had no order since the catalog was rebuilt. n.mu is held.
func (n *node) predatesRebuild(r *replica) bool {
	state := r.state.Load()
	return r.shard < n.orders.leap && state != nil && state.Gen < n.orders.leap && r.fault.Load() == nil && n.holders.of(state.Span.Start) == r
}

// mayBeNeeded reports whether a rebuilt catalog has yet to say that it can do without r. n.mu is held.
func (n *node) mayBeNeeded(r *replica) bool {
	gen, listed := n.orders.unneeded[r.shard]
	return n.predatesRebuild(r) && (!listed || gen != r.state.Load().Gen) && !n.missedKnownSplit(r)
}

// missedKnownSplit reports whether r's shard has no record here, and a later one counts on its keys. The catalog
// can learn nothing from so old a copy, and that half can use its keys only as a remnant. n.mu is held.
func (n *node) missedKnownSplit(r *replica) bool {
	if n.orders.records[r.shard] != nil {
		return false
	}
	state := r.state.Load()
	for _, half := range n.orders.records {
		if half.Unconfirmed.GetGen() > state.Gen && n.countsOn(half, state.Span, r.id) {
			return true
		}
	}
	return false
}

// changedInventory returns the inventory if the session has yet to hear it, or else nil.
func (n *node) changedInventory() *pb.Inventory {
	i := &n.inventory
	i.mu.Lock()
	defer i.mu.Unlock()
	if time.Since(i.taken) < inventoryRest {
		return nil
	}
	i.taken = time.Now()
	now := n.takeInventory()
	if now == nil || proto.Equal(now, i.sent) {
		return nil
	}
	i.sent = now
	return now
}

// takeInventory returns nil if the catalog was never rebuilt, or a copy is still being searched for tables.
func (n *node) takeInventory() *pb.Inventory {
	n.mu.RLock()
	leap, growths, unknown := n.orders.leap, n.orders.unknownGrowths, n.orders.unknown
	if leap == 0 {
		n.mu.RUnlock()
		return nil
	}
	var old []*replica
	for _, r := range n.holders {
		if record := n.recordOf(r); record == nil && n.predatesRebuild(r) || record.GetUnconfirmed() != nil && r.fault.Load() == nil {
			old = append(old, r)
		}
	}
	n.mu.RUnlock()

	list, complete := &pb.Inventory{Leap: leap, UnknownGrowths: growths}, true
	for _, r := range old {
		status := r.status()
		state := r.state.Load() // after the status, so that a leader's has all that its log holds
		if status.Phase == replication.Broken {
			if !errors.Is(status.Err, errInstallRefused) {
				r.fail(status.Err)
			}
			continue
		}
		found := &pb.Copy{
			Shard: r.shard, Start: state.Span.Start, End: state.Span.End, Gen: state.Gen, FrozenFor: state.FrozenFor,
			MembersGen: status.Gen, Applied: status.Applied, Leading: status.Leading, Unknown: state.Unknown,
		}
		tables, searched := r.unknownTables(leap, growths, unknown)
		found.Tables, found.Published, complete = tables, r.wasPublished(), complete && searched
		found.AwaitsGroup, found.PublishedWith = r.awaitsGroup(), r.publishedWith()
		for _, m := range slices.Concat(status.Voters, status.Learners) {
			found.Members = append(found.Members, &pb.Replica{Id: m.ID, Node: m.Node})
		}
		if found.Leading {
			found.Fences = state.Fences()
		}
		list.Copies = append(list.Copies, found)
	}
	if !complete {
		return nil
	}
	return list
}

// leadUnconfirmed commits the split that an unconfirmed record may order.
func (n *node) leadUnconfirmed(r *replica, record *pb.Shard) (retry time.Duration) {
	order := r.state.Load().DueUnconfirmed(record)
	if order == nil {
		return 0
	}
	return n.commitCommand(r, &pb.ShardCommand{Command: &pb.ShardCommand_Order{Order: order}})
}

// seenGen returns the highest catalog revision that the node knows of.
func (n *node) seenGen() uint64 {
	n.mu.RLock()
	seen, all := max(n.orders.revision, n.binding.lastLeap), slices.Clone(n.holders)
	n.mu.RUnlock()
	for _, r := range all {
		seen = max(seen, r.state.Load().Gen, r.status().Gen)
	}
	return seen
}

// reportAbsent reports on a replica that an unconfirmed record names and the disk lacks. It is not created:
// its group may have removed it, and with others like it could elect a member that was removed too.
func (n *node) reportAbsent(record *pb.Shard, me *pb.Replica) (retry time.Duration) {
	report := &pb.ReplicaReport{Shard: record.Id, Replica: me.Id, State: pb.ReplicaReport_BROKEN, Note: pb.NoteAbsent}
	n.mu.RLock()
	if n.binding.firstLeap >= n.orders.leap {
		report.Note = "its node has a new disk" // so the lost catalog has not had it deleted
	}
	parent := n.holders.of(record.Start)
	inParent := parent != nil && parent.fault.Load() == nil && n.recordOf(parent) != nil
	n.mu.RUnlock()
	if inParent {
		parent.describeHalf(record, report)
		retry = recheck
	}
	if n.remnants.cover(record.Span()) {
		report.State, report.Note, report.Remnant = pb.ReplicaReport_RECOVERING, "", true
	}
	n.report(record, report)
	return retry
}
