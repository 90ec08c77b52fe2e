package node

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/keeper"
	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
	"github.com/longshore-db/longshore/internal/pb"
)

// A node's hello says how far it has seen the catalog's history go, so that coordinators on old disks find out that they are behind.

var heardKey, actedKey = []byte("nheard"), []byte("nacted")

// A place is a point in the catalog's history: see catalog/terms.go. It is stored as it is declared, big-endian.
type place struct{ Lineage, Term, Revision uint64 }

// A trail is how far a disk has followed the catalog's history.
type trail struct {
	heard place // of the last orders
	acted place // of seenGen, unless that has risen in the last term
}

// follow moves on to the place of new orders, and reports whether to store the trail. Terms lie at least keeper.MaxEntries revisions
// apart. So a place that is stored once in as many tells which term a revision is of, and most orders cost no sync.
func (t *trail) follow(next place, seenGen func() uint64) (store bool) {
	last := t.heard
	if t.heard = next; next.Term == last.Term {
		return next.Revision/keeper.MaxEntries != last.Revision/keeper.MaxEntries
	}
	if seen := seenGen(); seen != t.acted.Revision && seen < last.Revision+keeper.MaxEntries {
		t.acted = place{last.Lineage, last.Term, seen}
	}
	return true
}

// addTo adds the trail to a hello that has its lineage and its SeenGen.
func (t trail) addTo(h *pb.Hello) {
	if t.heard.Lineage != h.Lineage {
		return
	}
	h.HeardTerm, h.HeardRevision, h.ActedTerm = t.heard.Term, t.heard.Revision, t.heard.Term
	if t.acted.Revision == h.SeenGen {
		h.ActedTerm = t.acted.Term
	}
}

// noteHeard takes in a batch of the bound catalog, before the replicas hear of it. Only its goroutine changes the trail.
func (n *node) noteHeard(batch *pb.Orders, first bool) {
	if batch.Lineage == 0 {
		return
	}
	next := n.trail
	store := next.follow(place{batch.Lineage, batch.Term, batch.Revision}, n.seenGen)
	n.mu.Lock()
	n.trail = next
	n.mu.Unlock()
	if first || store {
		n.heardChanged.Send()
	}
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
		t, terms := n.trail, n.orders.terms
		n.mu.RUnlock()
		if err := errors.Join(n.storeFreezes(), storeTerms(n.engine.LogDB(), terms), storeFixed(n.engine.LogDB(), fixed{heardKey, t.heard}, fixed{actedKey, t.acted})); err != nil {
			n.log.Warn("cannot store the catalog's latest term or freeze", "error", err)
		}
	}
}

// termsKey is where the log database holds a pb.Orders with only the catalog's terms, for [ReadContents].
var termsKey = []byte("nhistory")

func storeTerms(db *pebble.DB, terms []*pb.Term) error {
	value, err := proto.Marshal(&pb.Orders{Terms: terms})
	if err != nil || len(terms) == 0 {
		return err
	}
	return db.Set(termsKey, value, pebble.NoSync)
}

func readTerms(db *pebble.DB) ([]*pb.Term, error) {
	value, closer, err := db.Get(termsKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var stored pb.Orders
	err = errors.Join(proto.Unmarshal(value, &stored), closer.Close())
	return stored.Terms, err
}

// withHistory adds what the disk knows of its lineage's history to a hello. The caller holds mu.
func (n *node) withHistory(h *pb.Hello) *pb.Hello {
	n.trail.addTo(h)
	kept, _ := n.catalogCopies.Describe(context.Background(), &keeperpb.Target{Disk: h.Disk, Lineage: h.Lineage}) // fails only for another disk
	h.KeptIndex = kept.GetChosen().GetIndex()
	return h
}
