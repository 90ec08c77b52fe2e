package coordinator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

// A recovery changes things while no keepers confirm the catalog. The coordinators' disks may then be empty or old, and lack the
// caller's revocation. So they first hear from the nodes, which all store the list. If too few can be heard, they obey only the
// holder of the authority's key.

const voucherAdvice = "or if they are lost, run this command with the authority's own folder as --cluster"

// An operator is the caller of a recovery.
type operator struct {
	names   []string // every name that revokes it
	vouched bool     // it has shown that it has the authority's key
}

func (c *coordinator) operatorOf(ctx context.Context) operator {
	return operator{rpc.Caller(ctx).Names(), rpc.Vouched(ctx, c.Folder)}
}

// checkMayRecover is checkCaller for a recovery of the catalog. One that is not forced loses nothing, so one node will do.
func (c *coordinator) checkMayRecover(ctx context.Context, r *api.RecoverCatalogRequest) error {
	var nodes []member
	if r.Force {
		nodes = c.knownNodes()
	}
	return c.checkCaller(ctx, c.operatorOf(ctx), nodes)
}

// checkMayGiveUp is checkCaller for giving up a process. A confirmed catalog has every revocation.
func (c *coordinator) checkMayGiveUp(ctx context.Context) error {
	caller := c.operatorOf(ctx)
	if caller.vouched {
		return nil
	}
	_, unconfirmed := c.confirmed(ctx)
	if unconfirmed == nil {
		return nil
	}
	err := c.checkCaller(ctx, caller, c.knownNodes())
	if err != nil && errors.Is(unconfirmed, errBlank) {
		return unconfirmed // it says what to do first
	}
	return err
}

// checkCaller fails unless the caller has a voucher, or is not revoked according to most of the given nodes.
// With no nodes given, any node with data will do.
func (c *coordinator) checkCaller(ctx context.Context, caller operator, nodes []member) error {
	if caller.vouched {
		return nil
	}
	hellos := c.contacts.byAddress()
	// A hello has brought a node's revocations, or has shown that they are lost with its disk.
	nodes = slices.DeleteFunc(nodes, func(n member) bool { return hellos[n.address].GetName() == n.name && hellos[n.address].Disk != n.disk })
	called := map[uint64]bool{} // by disk
	for _, h := range hellos {
		called[h.Disk] = true
	}
	silent := failing(ctx, nodes, keeperLate, func(ctx context.Context, n member) bool {
		return c.learnRevocations(ctx, n) || called[n.disk]
	})
	switch {
	case slices.ContainsFunc(caller.names, c.revoked().Has):
		return refusal(fmt.Errorf("the credentials %q have been revoked", caller.names[0]))
	case len(nodes) > 0 && 2*len(silent) >= len(nodes):
		return refusal(fmt.Errorf("the coordinators may have missed revocations, and cannot ask %s; start most of the nodes, %s", units.Some(silent), voucherAdvice))
	case len(nodes) == 0 && !slices.ContainsFunc(slices.Collect(maps.Values(hellos)), func(h *pb.Hello) bool { return h.Cluster != 0 }):
		return api.Errorf(api.Reason_REASON_UNAVAILABLE,
			"unavailable: the coordinators may have missed revocations, and no node with data has called them; start the nodes, %s", voucherAdvice)
	}
	return nil
}

// learnRevocations takes on a node's revocations, and reports whether it has answered from its own disk.
func (c *coordinator) learnRevocations(ctx context.Context, n member) bool {
	if copies, err := c.keeperAt(n.address).List(ctx); err != nil || copies.Disk != n.disk {
		return false
	}
	known, err := pb.NewRevocationsClient(c.pool.Conn(n.address)).Known(ctx, &pb.KnownRevocationsRequest{Digest: c.revoked().Digest()})
	c.shutOut(known.GetRevocations())
	return err == nil
}

// knownNodes returns the nodes of this coordinator's catalog, however old that is.
func (c *coordinator) knownNodes() []member {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return nodesOf(c.catalog)
}

// nodesOf returns the nodes of a catalog, or none if it is blank.
func nodesOf(c *catalog.Catalog) (nodes []member) {
	for _, n := range c.Nodes() {
		if n.State != pb.NodeRecord_GONE && c.Cluster() != 0 {
			nodes = append(nodes, member{n.Name, n.Address, n.Disk})
		}
	}
	return nodes
}
