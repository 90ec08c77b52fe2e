package node

import (
	"fmt"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/transport/names"
)

// An operator's freeze of the whole cluster is a count that is odd while it lasts: see the catalog's freezes.go. A node has it from
// its orders, or from the other nodes, so one that is cut off from the coordinators learns it from the follower that it needs for a commit.

var freezesKey = []byte("nfreezes")

var (
	errClusterFrozen = api.Errorf(api.Reason_REASON_FROZEN, "the cluster is frozen, so nothing was written; `longshore unfreeze` allows writes again")
	errFrozenInWrite = api.Errorf(api.Reason_REASON_OUTCOME_UNKNOWN, "unavailable: the cluster was frozen during the write, which may or may not have been applied")
)

// A freezeCount is the count that the disk has stored.
type freezeCount struct {
	count     uint64
	witnessed func() bool
}

func (n *node) noteStoredFreezes(count uint64) {
	stored := &freezeCount{count, func() bool { return true }}
	if count%2 == 1 { // to forget an unfreeze loses nothing
		stored.witnessed = n.host.Witness()
	}
	n.storedFreezes.Store(stored)
}

func (n *node) clusterFrozen() bool { return n.host.Announced()%2 == 1 }

// checkFreeze refuses a write while the cluster is frozen. A table's version rises only while it is not, as when a failback opens it.
// So a node whose orders are from before that version cannot tell whether its freeze still lasts, and has the client try again.
func (n *node) checkFreeze(table names.Table) error {
	if !n.clusterFrozen() {
		return nil
	}
	n.mu.RLock()
	defer n.mu.RUnlock()
	if n.orders.revision < min(table.Version, table.AsOf) || !n.clusterFrozen() { // the orders may have just come
		return errBehind
	}
	return errClusterFrozen
}

// recallFreezes must be called before any replica runs.
func (n *node) recallFreezes() error {
	var stored uint64
	if err := readFixed(n.engine.LogDB(), freezesKey, &stored); err != nil {
		return fmt.Errorf("read whether the cluster is frozen: %w", err)
	}
	n.noteStoredFreezes(stored)
	n.host.Announce(stored)
	return nil
}

// noteFreezes takes the count from a batch of orders. Each batch tries again to have it stored.
func (n *node) noteFreezes(count uint64) {
	if n.host.Announce(count); n.host.Announced() > n.storedFreezes.Load().count {
		n.heardChanged.Send()
	}
}

// storeFreezes makes the count durable, after which the node reports it.
func (n *node) storeFreezes() error {
	count := n.host.Announced()
	if count == n.storedFreezes.Load().count {
		return nil
	}
	err := storeFixed(n.engine.LogDB(), fixed{freezesKey, count})
	if err == nil {
		n.noteStoredFreezes(count)
	}
	return err
}
