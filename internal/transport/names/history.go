package names

import (
	"context"
	"math"

	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/transport/route"
)

// A cluster that is put back on a snapshot keeps its key, and gives out the same ids and revisions again, while clients
// still hold answers from the history that was abandoned. So an answer names the term in which it was given: see catalog/terms.go.

// TermsVersion is the cluster version from which answers name their terms.
const TermsVersion = 6

// SetTerms records the end of the catalog's history in an answer that is about to be signed.
func (t *Table) SetTerms(terms []*pb.Term) {
	for _, term := range terms[max(len(terms)-2, 0):] {
		t.Term, t.PriorTerm = term.Id, t.Term
	}
}

// A History is what a node knows of its catalog's terms.
//
// The last of them began or went on after this run of the node, or of its lender, had started, because admitting a run
// changes the catalog. So no history that was abandoned before the run has that term.
type History struct {
	Terms []*pb.Term // never changed
	// Required says that the cluster has reached TermsVersion, so that an answer without a term is too old to be checked.
	Required bool
}

// has reports whether an answer was given in this history, or in the term that directly follows it.
func (h History) has(t Table) bool {
	if t.Term == 0 {
		return !h.Required
	}
	return len(h.Terms) > 0 && t.PriorTerm == h.Terms[len(h.Terms)-1].Id || pb.IncludesTerm(h.Terms, math.MaxUint64, t.Term, t.AsOf)
}

// History returns api.ScanResponse's history, which has the form of a signed answer.
func (t Table) History() []byte {
	if t.Term == 0 {
		return nil
	}
	return append(numbers(t.ID, t.Version, t.MinRevision, t.AsOf, t.Term, t.PriorTerm), make([]byte, signatureSize)...)
}

// CheckHistory fails unless the answer under which a scan's earlier pages were read is of the catalog's present history.
func (c *Cache) CheckHistory(ctx context.Context, name string, history []byte) error {
	earlier := readSigned(history)
	if earlier.Term == 0 || c.knownHistory().has(earlier) {
		return nil
	}
	// The node may only be behind. An answer that it accepts now shows that it is not.
	if _, err := c.Confirm(ctx, name); err != nil || c.knownHistory().has(earlier) {
		return err
	}
	return route.ScannedTableGone(name)
}

func (c *Cache) knownHistory() History {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.history
}
