package repository

import (
	"fmt"
	"slices"
)

// A cluster that takes a repository over may go on from an earlier owner's data, and so pass over the owners since.
// Those may have been rehearsals, or the real clusters of their day, and nothing stored tells which. So their points
// are disputed: a restore neither takes nor skips one unasked, and a prune lets none take another point's place.

// termOf returns the index of the term that has added a point, or -1 if that is forgotten.
func (h history) termOf(id string) int {
	for i, t := range slices.Backward(h.Terms) {
		if t.After < id {
			return i
		}
	}
	return -1
}

// Disputed reports whether a take-over has passed over the owner that added a point.
func (s *State) Disputed(id string) bool {
	i := s.termOf(id)
	return i >= 0 && s.Terms[i].Disputed
}

// CheckUndisputed fails if a point is disputed, and names the last one before it that is not.
func (s *State) CheckUndisputed(id string) error {
	if !s.Disputed(id) {
		return nil
	}
	other := ""
	if earlier := last(slices.DeleteFunc(s.points(), func(p string) bool { return p > id || s.Disputed(p) })); earlier != "" {
		other = ", or else --point " + earlier
	}
	return fmt.Errorf("point %s is disputed, since a --take-over has gone back to an earlier owner's data; if its cluster had the right data, pass --point %[1]s%s", id, other)
}

func (a Author) made(t term) bool {
	return t.Cluster == a.Cluster && (t.Entries == 0 || a.Ledger.Began(t.Term))
}

// sourceTerm returns the index of the earliest term whose data the author has restored and kept, or -1. An author with no term
// may have restored only part of a point. If not even that, any owner but that of the oldest point may have been a rehearsal.
func (a Author) sourceTerm(s *State) int {
	sources := slices.DeleteFunc(a.Ledger.Sources(), func(id string) bool { // they may have been pruned, or be in another copy
		i := s.termOf(id)
		return i < 0 || id > s.Terms[i].Newest
	})
	if slices.ContainsFunc(s.Terms, a.made) && !slices.ContainsFunc(sources, a.Ledger.Restored) {
		return -1
	} else if len(sources) == 0 {
		sources = s.points()
	}
	if len(sources) == 0 {
		return -1
	}
	return s.termOf(slices.Min(sources))
}

// termsAfterTakeOver returns the terms, with those disputed that follow both the author's own and those of its source's owner.
func (a Author) termsAfterTakeOver(s *State) []term {
	terms, source := slices.Clone(s.Terms), a.sourceTerm(s)
	for i, t := range terms {
		own := a.made(t)
		nextLeader := source >= 0 && i == source+1 && t.Cluster == terms[source].Cluster && t.Cluster != a.Cluster
		if own || nextLeader {
			source = max(source, i)
		}
		terms[i].Disputed = t.Disputed && !own
	}
	for i := source + 1; source >= 0 && i < len(terms); i++ {
		terms[i].Disputed = true
	}
	return terms
}

// termsWithDisputesOf returns h's terms, after any earlier ones of another copy that show a dispute. Terms from before
// the history are inferred from the points that a repository has, so one that was pruned sooner has fewer.
func (h history) termsWithDisputesOf(other history) []term {
	i := slices.IndexFunc(other.Terms, func(t term) bool { return len(h.Terms) > 0 && t.Entries == 0 && t.Term == h.Terms[0].Term })
	earlier := slices.DeleteFunc(slices.Clone(other.Terms[:max(i, 0)]), func(t term) bool {
		_, found := h.find(t.Term)
		return found
	})
	if !slices.ContainsFunc(earlier, func(t term) bool { return t.Disputed }) || other.Terms[i].After >= h.Terms[0].Newest {
		return h.Terms
	}
	terms := slices.Concat(earlier, h.Terms)
	terms[len(earlier)].After = max(h.Terms[0].After, other.Terms[i].After)
	return terms
}
