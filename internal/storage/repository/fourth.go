package repository

import (
	"context"
	"slices"
	"strings"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// A repository of the fourth release has no history. This file derives one from its objects, and the first entry stores that.

// InferTerms prepares for comparing histories. A repository with no entry gets a term for each cluster and selection,
// in the order of their last points. One is disputed if an earlier owner has taken its selection back. That takes reading every root.
func (s *State) InferTerms(ctx context.Context, store Store, key *backup.Key) error {
	if s.number > 0 || s.Terms != nil {
		return nil
	}
	selections, previous := map[string]string{}, ""
	err := eachOf(ctx, store, key, s.listed, readable(func(b *backup.Backup) {
		id := hexDigest([]byte(b.Point.Cluster + selectionOf(b.Point)))[:16]
		next := term{Position: Position{Term: id}, Cluster: b.Point.Cluster, After: previous, Newest: b.Point.ID}
		selections[id], previous = selectionOf(b.Point), b.Point.ID
		if i := slices.IndexFunc(s.Terms, func(t term) bool { return t.Term == id }); i >= 0 {
			next.After, next.TakeOver = s.Terms[i].After, s.Terms[i].TakeOver
			for s.Terms = slices.Delete(s.Terms, i, i+1); i < len(s.Terms); i++ {
				s.Terms[i].Disputed = s.Terms[i].Disputed || selections[s.Terms[i].Term] == selections[id]
				next.TakeOver = next.TakeOver || s.Terms[i].Cluster != next.Cluster
			}
		}
		s.Terms = append(s.Terms, next)
	}))
	for i := 1; i < len(s.Terms); i++ {
		s.Terms[i].After = max(s.Terms[i].After, s.Terms[i-1].Newest)
	}
	return err
}

// inferred reports whether a point's term comes from [State.InferTerms], and not from an entry.
func (s *State) inferred(id string) bool {
	i := s.termOf(id)
	return i >= 0 && s.Terms[i].Entries == 0 && !s.SetAside(id)
}

// termsWithDisputesOf returns h's terms, after any earlier ones of another copy that show a dispute. Terms from before
// the history are inferred from the points that a repository has, so one that was pruned sooner has fewer.
func (h history) termsWithDisputesOf(other history) []term {
	i := slices.IndexFunc(other.Terms, func(t term) bool { return len(h.Terms) > 0 && t.Entries == 0 && t.Term == h.Terms[0].Term })
	earlier := slices.DeleteFunc(slices.Clone(other.Terms[:max(i, 0)]), func(t term) bool { return h.index(t.Term) >= 0 })
	if !slices.ContainsFunc(earlier, func(t term) bool { return t.Disputed }) || other.Terms[i].After >= h.Terms[0].Newest {
		return h.Terms
	}
	terms := slices.Concat(earlier, h.Terms)
	terms[len(earlier)].After = max(h.Terms[0].After, other.Terms[i].After)
	return terms
}

// lastAwaited returns the last point that a copy of the fifth release has promised to a repository with no history, or "".
func lastAwaited(ctx context.Context, store Store) (highest string, _ error) {
	names := map[string]bool{}
	err := store.List(ctx, "awaited", func(e objstore.Entry) { names[strings.TrimPrefix(e.Name, "awaited/")] = true })
	for name := range names {
		if id, _, _ := strings.Cut(name, "-from-"); CheckID(id) == nil && !names[strings.TrimSuffix(name, ".given-up")+".given-up"] {
			highest = max(highest, id)
		}
	}
	return highest, err
}
