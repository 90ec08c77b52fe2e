package node

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/longshore-db/longshore/internal/keeper"
	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/process"
	"github.com/longshore-db/longshore/internal/transport/names"
)

// The log database holds the disk's binding under two keys.
var (
	clusterKey = []byte("ncluster") // in data folder format 3, more numbers follow the cluster's id
	lineageKey = []byte("nlineage")
)

// A binding says which catalog a disk follows. It is zero until the first orders of a catalog that has had a table or a job.
type binding struct {
	cluster uint64
	lineage lineage // zero on a disk of an earlier release
}

// A lineage is one history of the catalog: see catalog/lineage.go. It is stored as it is declared, big-endian.
type lineage struct {
	ID      uint64
	IDFloor uint64 // as in pb.Orders
	Forced  bool
}

func bindingOf(batch *pb.Orders) binding {
	return binding{batch.Cluster, lineage{ID: batch.Lineage, IDFloor: batch.IdFloor, Forced: len(batch.Forks) > 0}}
}

// branch returns the disk's rpc.Member.Branch. An empty disk shares that of a first lineage, and so joins one without a restart.
func (b binding) branch() uint64 {
	switch {
	case b.lineage.ID == 0:
		return b.cluster
	case b.lineage.Forced:
		return b.lineage.ID
	}
	return 0
}

// bind ties the disk to the catalog that has sent a batch, before any order is carried out. It refuses another cluster's.
// A run belongs to one branch, so a batch from another ends it, and joinLineage goes on from there.
func (n *node) bind(batch *pb.Orders) error {
	// Only this goroutine changes the binding, so it may read it unlocked.
	next := bindingOf(batch)
	switch {
	case next == n.binding && n.engine.Identity().Disk != n.engine.DiskID():
		return n.storeIdentity(next) // see takeName
	case next == n.binding:
		return nil
	case n.binding.cluster != 0 && next.cluster != n.binding.cluster:
		return fmt.Errorf("the data in %s belongs to another catalog than the coordinators'", n.cfg.Data)
	}
	if err := n.checkFork(batch); err != nil {
		return err
	}
	if next.branch() != n.binding.branch() {
		n.joining <- batch
		<-n.ctx.Done()
		return n.ctx.Err()
	}
	if err := n.storeBinding(next); err != nil {
		return err
	}
	n.setBinding(next)
	return nil
}

func (n *node) setBinding(b binding) {
	n.server.SetCluster(b.cluster, n.pool)
	n.revocations.Join(b.cluster)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.binding = b
	n.names.Follow(names.Key{Cluster: b.cluster, Lineage: b.lineage.ID})
	n.followTerms(n.orders.terms, n.versions.InUse())
}

// checkFork fails unless the batch's lineage includes all that the disk has acted on in its own.
func (n *node) checkFork(batch *pb.Orders) error {
	own, seen := n.binding.lineage.ID, n.seenGen()
	if fork := pb.ForkFrom(batch.Forks, own); own != 0 && own != batch.Lineage && (fork == nil || seen > fork.Revision) {
		return fmt.Errorf("this node has acted on revision %d, which the coordinators' catalog lacks", seen)
	}
	return nil
}

// joinLineage stops the replicas, and binds the disk for the next run. The coordinator has judged the node by its hello,
// but the replicas may have stored more since, from nodes that will be refused.
func (n *node) joinLineage(batch *pb.Orders) error {
	n.stopReplicas()
	if err := n.checkFork(batch); err != nil {
		return fmt.Errorf("%w: %w", process.ErrDismissed, err)
	}
	// A node that was away at a forced recovery must not help old coordinators to go on with the lineage that it left.
	for _, fork := range batch.Forks {
		target := &keeperpb.Target{Disk: n.engine.DiskID(), Lineage: fork.Parent}
		if _, err := n.catalogCopies.Promise(context.WithoutCancel(n.ctx), &keeperpb.PromiseRequest{Target: target, Epoch: keeper.Closed}); err != nil {
			return err
		}
	}
	if err := n.storeBinding(bindingOf(batch)); err != nil {
		return err
	}
	return fmt.Errorf("%w: the catalog has been upgraded or recovered by force", process.ErrRestart)
}

func (n *node) storeBinding(b binding) error {
	if err := storeFixed(n.engine.LogDB(), fixed{clusterKey, b.cluster}, fixed{lineageKey, b.lineage}); err != nil {
		return fmt.Errorf("store which catalog the disk follows: %w", err)
	}
	return n.storeIdentity(b)
}

// fixed is a key with a value of a fixed size.
type fixed struct {
	key  []byte
	data any
}

// storeFixed stores values big-endian, durably, and all or none.
func storeFixed(db *pebble.DB, values ...fixed) error {
	batch := db.NewBatch()
	defer batch.Close()
	for _, v := range values {
		value, err := binary.Append(nil, binary.BigEndian, v.data)
		if err := errors.Join(err, batch.Set(v.key, value, nil)); err != nil {
			return err
		}
	}
	return batch.Commit(pebble.Sync)
}

// readFixed decodes a big-endian value of a fixed size, and leaves data alone if the key is not there.
func readFixed(db *pebble.DB, key []byte, data any) error {
	value, closer, err := db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	defer closer.Close()
	_, err = binary.Decode(value, binary.BigEndian, data)
	return err
}

func readBinding(db *pebble.DB) (b binding, _ error) {
	if err := errors.Join(readFixed(db, clusterKey, &b.cluster), readFixed(db, lineageKey, &b.lineage)); err != nil {
		return b, fmt.Errorf("read which catalog the disk follows: %w", err)
	}
	return b, nil
}

// seenGen returns the highest catalog revision that the disk has acted on. Earlier releases stored no basis,
// so the replicas' own states count too.
func (n *node) seenGen() uint64 {
	n.mu.RLock()
	seen, all := max(n.host.Basis(), n.binding.lineage.IDFloor), slices.Clone(n.holders)
	n.mu.RUnlock()
	for _, r := range all {
		seen = max(seen, r.state.Load().Gen, r.status().Gen)
	}
	return seen
}

// earlierCopies describes the replicas, if an earlier release was the last to give the disk orders.
func (n *node) earlierCopies() (copies []*pb.Copy) {
	n.mu.RLock()
	upgraded, all := n.binding.lineage.ID != 0, slices.Clone(n.holders)
	n.mu.RUnlock()
	if upgraded {
		return nil
	}
	for _, r := range all {
		span := r.state.Load().Span
		held := &pb.Copy{Shard: r.shard, Start: span.Start, End: span.End, Published: r.wasPublished()}
		for _, m := range r.status().Voters {
			held.Members = append(held.Members, &pb.Replica{Id: m.ID, Node: m.Node})
		}
		copies = append(copies, held)
	}
	return copies
}
