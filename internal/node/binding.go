package node

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/longshore-db/longshore/internal/pb"
)

// bindingKey is where the log database holds the disk's binding. Earlier releases stored only its first field.
var bindingKey = []byte("ncluster")

// A binding says which catalog a disk follows. It is zero until the first orders.
type binding struct {
	cluster uint64
	// firstLeap and lastLeap are that catalog's leaps in the first and the latest orders that the disk has followed.
	firstLeap, lastLeap uint64
}

func (b *binding) fields() []*uint64 { return []*uint64{&b.cluster, &b.firstLeap, &b.lastLeap} }

// bind ties the disk to the catalog that has sent a batch, before any order is carried out. It refuses another
// cluster's, and one from before a rebuild that it has followed: that would disown every shard made since.
func (n *node) bind(batch *pb.Orders) error {
	next := n.binding // which only this goroutine changes
	switch {
	case batch.Cluster == 0:
		return nil
	case next.cluster == 0:
		next.cluster, next.firstLeap = batch.Cluster, batch.Leap
	case next.cluster != batch.Cluster:
		return fmt.Errorf("the data in %s belongs to another cluster; start the node with an empty data directory to join this one", n.cfg.Data)
	case batch.Leap < next.lastLeap:
		return errors.New("the orders are from before the catalog was rebuilt; start the coordinator that it was rebuilt from")
	}
	if next.lastLeap = batch.Leap; next == n.binding {
		return nil
	}
	var value []byte
	for _, field := range next.fields() {
		value = binary.BigEndian.AppendUint64(value, *field)
	}
	if err := n.engine.LogDB().Set(bindingKey, value, pebble.Sync); err != nil {
		return fmt.Errorf("store the cluster's id: %w", err)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.binding = next
	return nil
}

func (n *node) readBinding() error {
	value, closer, err := n.engine.LogDB().Get(bindingKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	if err == nil {
		defer closer.Close()
	}
	for i, field := range n.binding.fields() {
		if err == nil && (i == 0 || len(value) > 0) {
			var size int
			size, err = binary.Decode(value, binary.BigEndian, field)
			value = value[size:]
		}
	}
	if err != nil {
		return fmt.Errorf("read the cluster's id: %w", err)
	}
	return nil
}
