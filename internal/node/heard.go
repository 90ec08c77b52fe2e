package node

import (
	"context"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
	"github.com/longshore-db/longshore/internal/pb"
)

// A node's hello says how far it has seen the catalog's history go, so that coordinators on old disks find out that they are behind.

var heardKey = []byte("nheard")

// heard is the place of the last orders in the catalog's history: see catalog/terms.go. It is stored as it is declared, big-endian.
type heard struct{ Lineage, Term, Revision uint64 }

// noteHeard takes in a batch of the bound catalog. Only the first of a session or a term is stored, so that orders cost no syncs.
// What the replicas do within a term is covered by seenGen. The caller holds mu.
func (n *node) noteHeard(batch *pb.Orders, first bool) {
	if batch.Lineage == 0 {
		return
	}
	if first || batch.Term != n.heard.Term {
		n.heardChanged.Send()
	}
	n.heard = heard{batch.Lineage, batch.Term, batch.Revision}
}

// storeHeard runs beside the session, which a frozen disk must not hold up.
func (n *node) storeHeard() {
	for {
		select {
		case <-n.heardChanged:
		case <-n.ctx.Done():
			return
		}
		n.mu.RLock()
		value, err := binary.Append(nil, binary.BigEndian, n.heard)
		n.mu.RUnlock()
		if err == nil {
			err = n.engine.LogDB().Set(heardKey, value, pebble.Sync)
		}
		if err != nil {
			n.log.Warn("cannot store the catalog's latest term", "error", err)
		}
	}
}

// withHistory adds what the disk knows of its lineage's history to a hello. The caller holds mu.
func (n *node) withHistory(h *pb.Hello) *pb.Hello {
	if n.heard.Lineage == h.Lineage {
		h.HeardTerm, h.HeardRevision = n.heard.Term, n.heard.Revision
	}
	kept, _ := n.catalogCopies.Describe(context.Background(), &keeperpb.Target{Disk: h.Disk, Lineage: h.Lineage}) // fails only for another disk
	h.KeptIndex = kept.GetChosen().GetIndex()
	return h
}
