package node

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/longshore-db/longshore/internal/pb"
)

// bindingKey is where the log database holds the disk's binding. Earlier releases stored only its first field.
var bindingKey = []byte("ncluster")

// firstRevisionKey is where it holds the binding's firstRevision. A disk that an earlier release bound has none.
var firstRevisionKey = []byte("nfirst")

// A binding says which catalog a disk follows. It is zero until the first orders.
type binding struct {
	cluster uint64
	// firstLeap and lastLeap are that catalog's leaps in the first and the latest orders that the disk has followed.
	firstLeap, lastLeap uint64
	// rebuild identifies that catalog's last rebuild, and earlier has all that are known to have come before it.
	rebuild uint64
	earlier []uint64
	// firstRevision is that of the first orders.
	firstRevision uint64
}

// fields returns what is stored before earlier.
func (b *binding) fields() []*uint64 {
	return []*uint64{&b.cluster, &b.firstLeap, &b.lastLeap, &b.rebuild}
}

func (b *binding) marshal() (value []byte) {
	for _, field := range b.fields() {
		value = binary.BigEndian.AppendUint64(value, *field)
	}
	for _, id := range b.earlier {
		value = binary.BigEndian.AppendUint64(value, id)
	}
	return value
}

// follow takes on a catalog's rebuilds. The one that the disk has followed so far is an earlier one, even if that catalog missed it.
func (b *binding) follow(rebuilds []uint64) {
	known := slices.Concat(b.earlier, rebuilds, []uint64{b.rebuild})
	b.rebuild = lastOf(rebuilds)
	slices.Sort(known)
	b.earlier = slices.DeleteFunc(slices.Compact(known), func(id uint64) bool { return id == 0 || id == b.rebuild })
}

func lastOf(rebuilds []uint64) uint64 {
	if len(rebuilds) == 0 {
		return 0
	}
	return rebuilds[len(rebuilds)-1]
}

// bind ties the disk to the catalog that has sent a batch, before any order is carried out. It refuses another
// cluster's, and one from before a rebuild that it has followed: that would disown every shard made since.
func (n *node) bind(batch *pb.Orders) error {
	next := n.binding // which only this goroutine changes
	switch {
	case batch.Cluster == 0:
		return nil
	case next.cluster == 0:
		next.cluster, next.firstLeap, next.firstRevision = batch.Cluster, batch.Leap, batch.Revision
		// The write below syncs it.
		if err := n.engine.LogDB().Set(firstRevisionKey, binary.BigEndian.AppendUint64(nil, batch.Revision), pebble.NoSync); err != nil {
			return fmt.Errorf("store the first revision: %w", err)
		}
	case next.cluster != batch.Cluster:
		return fmt.Errorf("the data in %s belongs to another cluster; start the node with an empty data directory to join this one", n.cfg.Data)
	case batch.Leap < next.lastLeap || slices.Contains(next.earlier, lastOf(batch.Rebuilds)):
		return errors.New("the orders are from before the catalog was rebuilt; start the coordinator that it was rebuilt from")
	}
	next.lastLeap = batch.Leap
	next.follow(batch.Rebuilds)
	value := next.marshal()
	if bytes.Equal(value, n.binding.marshal()) {
		return nil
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
	if err == nil {
		n.binding.earlier = make([]uint64, len(value)/8)
		_, err = binary.Decode(value, binary.BigEndian, n.binding.earlier)
	}
	if err != nil {
		return fmt.Errorf("read the cluster's id: %w", err)
	}
	return n.readFirstRevision()
}

func (n *node) readFirstRevision() error {
	value, closer, err := n.engine.LogDB().Get(firstRevisionKey)
	if err == nil {
		defer closer.Close()
		_, err = binary.Decode(value, binary.BigEndian, &n.binding.firstRevision)
	}
	if err != nil && !errors.Is(err, pebble.ErrNotFound) {
		return fmt.Errorf("read the first revision: %w", err)
	}
	return nil
}

func (n *node) firstRevision() uint64 {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.binding.firstRevision
}
