package node

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/version"
)

// Before cluster version 5 the catalog recorded no recoveries, so any copy from that time may have writes that its shard lacks.
// The node saves such a copy before it goes. A copy is from that time if the disk had it when it first heard of the migration,
// and it has applied no order since. The migration gives every shard one: see catalog/migration.go.

// migrationKey is where the log database holds a migrationMark. Keys that begin with "nm" belong to remnants.
var migrationKey = []byte("nfenced")

// A migrationMark says which replicas the disk had when it heard of a migration. It is stored as it is declared, big-endian.
type migrationMark struct {
	Revision    uint64 // as in pb.Orders.DoneGensFrom
	LastReplica uint64 // the highest id among its replicas and remnants
}

// checkAge finds out whether the folder is old. Terms began with version 5, so one shows that even if the format's mark is lost.
func (n *node) checkAge() {
	if n.binding.cluster != 0 && n.trail.heard.Term == 0 {
		n.versions.NoteOldCluster()
	}
	if n.versions.OldFolder() {
		n.log.Warn("the data folder is from before cluster version 5, so this node waits for the migration, which needs one full stop; see docs/upgrade.md")
	}
}

// markForMigration ends that, on the order of a leader whose catalog awaits its migration.
func (n *node) markForMigration() {
	if err := n.versions.Require(version.Oldest); err != nil {
		n.log.Warn("the migration waits for this node", "error", err)
	}
}

// noteMigration takes in the revision of a batch's migration, before the batch creates any replica. Only that goroutine changes the mark.
func (n *node) noteMigration(revision uint64) {
	if revision <= n.migration.Revision {
		return
	}
	mark := migrationMark{Revision: revision}
	for _, m := range n.remnants.first(math.MaxInt) {
		mark.LastReplica = max(mark.LastReplica, m.replica)
	}
	n.mu.Lock()
	for _, replicas := range n.replicas {
		for _, r := range replicas {
			mark.LastReplica = max(mark.LastReplica, r.id)
		}
	}
	n.migration = mark
	n.mu.Unlock()
	// If the mark is lost, the next run makes a higher one, and only saves more.
	value, err := binary.Append(nil, binary.BigEndian, mark)
	if err := errors.Join(err, n.engine.LogDB().Set(migrationKey, value, pebble.NoSync)); err != nil {
		n.log.Debug("cannot store which replicas are from before the migration", "error", err)
	}
}

// The fifth release may have taken a cluster to version 5 and left no sign that it was ever below, so that there is no migration.
// It has since judged every copy on the disk, but one that it kept may be of another history than the catalog's. So the node
// also saves the remnants and broken replicas that it inherits from an earlier release. A node that stopped as the catalog's
// first term began may have judged nothing, so it also saves the replicas that its first orders do not name.

// inheritedKey is where the log database lists those copies. This release stores it at its first orders.
var inheritedKey = []byte("ninherited")

// An inheritedCopy is stored as it is declared, big-endian. The halves of a split share their replica ids.
type inheritedCopy struct{ Replica, Gen uint64 }

// anyGen is the Gen of a replica that may yet apply more of its log.
const anyGen = math.MaxUint64

// recallInherited sets n.inherited, once the remnants have been read.
func (n *node) recallInherited() error {
	db := n.engine.LogDB()
	value, closer, err := db.Get(inheritedKey)
	if err == nil {
		defer closer.Close()
		n.inherited = make([]inheritedCopy, len(value)/binary.Size(inheritedCopy{}))
		_, err = binary.Decode(value, binary.BigEndian, n.inherited)
	}
	if !errors.Is(err, pebble.ErrNotFound) {
		return err
	}
	dataless := map[uint64]bool{} // their remnants are of this history, and on disks with no room to save them
	for _, s := range n.host.Stored() {
		dataless[s.Replica] = dataless[s.Replica] || s.Dataless
		if state, err := shard.Unmarshal(s.State); s.Broken && err == nil {
			n.inherited = append(n.inherited, inheritedCopy{s.Replica, state.Gen})
		}
	}
	for _, m := range n.remnants.first(math.MaxInt) {
		if !dataless[m.replica] {
			n.inherited = append(n.inherited, inheritedCopy{m.replica, m.state.Gen})
		}
	}
	if n.inheritedIn = new(n.trail.heard.Term); n.binding.cluster == 0 { // the folder's binding will sync this too
		n.inheritedIn = nil
		n.storeInherited()
	}
	return nil
}

// inheritUnjudged completes n.inherited with the first orders, and has it stored. The caller holds mu.
func (n *node) inheritUnjudged() {
	if n.inheritedIn == nil {
		return
	}
	if terms := n.orders.terms; *n.inheritedIn == 0 || len(terms) > 0 && *n.inheritedIn == terms[0].Id {
		for _, replicas := range n.replicas {
			for _, r := range replicas {
				if n.recordOf(r) == nil {
					n.inherited = append(n.inherited, inheritedCopy{r.id, anyGen})
				}
			}
		}
	}
	n.inheritedIn = nil
	n.tasks.Go(func() {
		n.storeInherited()
		n.heardChanged.Send() // which syncs it
	})
}

// storeInherited is called once the list is complete. If it is lost, the next run makes a longer one, and only saves more.
func (n *node) storeInherited() {
	value, err := binary.Append(nil, binary.BigEndian, n.inherited)
	if err := errors.Join(err, n.engine.LogDB().Set(inheritedKey, value, pebble.NoSync)); err != nil {
		n.log.Debug("cannot store which copies are from an earlier release", "error", err)
	}
}

// predatesMigration reports whether a copy that clients may have written to is from before the migration, or inherited.
func (n *node) predatesMigration(c oldCopy) bool {
	n.mu.RLock()
	defer n.mu.RUnlock()
	if !c.unpublished && (slices.Contains(n.inherited, inheritedCopy{c.replica, c.gen}) || slices.Contains(n.inherited, inheritedCopy{c.replica, anyGen})) {
		return true
	}
	revision := n.orders.doneGensFrom
	return !c.unpublished && c.gen < revision && (c.replica <= n.migration.LastReplica || n.migration.Revision < revision)
}
