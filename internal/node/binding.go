package node

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/longshore-db/longshore/internal/pb"
)

// bindingKey is where the log database holds the disk's binding. In data folder format 3, more numbers follow the cluster's id.
var bindingKey = []byte("ncluster")

// A binding says which catalog a disk follows. It is zero until the first orders.
type binding struct {
	cluster uint64
}

// bind ties the disk to the catalog that has sent a batch, before any order is carried out. It refuses another cluster's.
func (n *node) bind(batch *pb.Orders) error {
	// Only this goroutine changes the binding, so it may read it unlocked.
	if batch.Cluster == 0 || batch.Cluster == n.binding.cluster {
		return nil
	}
	if n.binding.cluster != 0 {
		return fmt.Errorf("the data in %s belongs to another cluster; start the node with an empty data directory to join this one", n.cfg.Data)
	}
	if err := n.engine.LogDB().Set(bindingKey, binary.BigEndian.AppendUint64(nil, batch.Cluster), pebble.Sync); err != nil {
		return fmt.Errorf("store the cluster's id: %w", err)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.binding.cluster = batch.Cluster
	return nil
}

func (n *node) readBinding() error {
	value, closer, err := n.engine.LogDB().Get(bindingKey)
	if err == nil {
		defer closer.Close()
		_, err = binary.Decode(value, binary.BigEndian, &n.binding.cluster)
	}
	if err != nil && !errors.Is(err, pebble.ErrNotFound) {
		return fmt.Errorf("read the cluster's id: %w", err)
	}
	return nil
}

// seenGen returns the highest catalog revision that the node knows of.
func (n *node) seenGen() uint64 {
	n.mu.RLock()
	seen, all := n.orders.revision, slices.Clone(n.holders)
	n.mu.RUnlock()
	for _, r := range all {
		seen = max(seen, r.state.Load().Gen, r.status().Gen)
	}
	return seen
}
