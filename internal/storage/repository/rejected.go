package repository

import (
	"cmp"
	"slices"
)

// A copy's take-over may go back to an earlier history, of which the replaced one still looks like a continuation.
// So a history remembers all that take-overs have removed from it. Every later entry keeps that, and every copy passes it on.

// A reach says how far a term has run.
type reach struct {
	Position
	Cluster string `json:"cluster,omitempty"`
	Newest  string `json:"newest,omitempty"`
}

func (t term) reach() reach { return reach{t.Position, t.Cluster, t.Newest} }

// reaches reports whether h has all of a term up to r.
func (h history) reaches(r reach) bool {
	t, found := h.find(r.Term)
	return found && t.Entries >= r.Entries && (r.Entries > 0 || t.Newest >= r.Newest)
}

// revives reports whether h has anything beyond earlier that a take-over has removed there.
func (h history) revives(earlier history) bool {
	owner := last(earlier.Terms).Cluster
	return slices.ContainsFunc(earlier.Rejected, func(r reach) bool {
		// Where a rejection is known, its cluster returns only by a take-over. Elsewhere it may have begun another term unasked.
		known := slices.ContainsFunc(h.Rejected, func(k reach) bool { return k.Term == r.Term && k.Entries >= r.Entries && k.Newest >= r.Newest })
		return !earlier.reaches(r) && slices.ContainsFunc(h.Terms, func(t term) bool {
			switch {
			case t.Term != r.Term && t.Cluster != r.Cluster, earlier.reaches(t.reach()):
				return false
			case t.Term == r.Term:
				return t.Entries > 0 || t.Newest > earlier.Newest
			case t.Entries == 0, known, r.Entries == 0 && r.Newest <= earlier.Newest:
				return false
			}
			// The owner may go on. The terms of a lost history were inferred, so only their points show which of its own are meant.
			return t.Cluster != owner || r.Entries == 0 && earlier.Newest < t.Newest && t.Newest <= r.Newest
		})
	})
}

// regains reports whether a point of a cluster, which a take-over has set aside in earlier, is sure to be part of h again.
func (h history) regains(earlier history, id, cluster string) bool {
	i := h.termOf(id)
	if i < 0 || id > h.Terms[i].Newest || h.Terms[i].Cluster != cluster || h.Terms[i].Entries == 0 {
		return false
	}
	own := h.Terms[i].Term
	return slices.ContainsFunc(earlier.Rejected, func(r reach) bool { return r.Term == own }) &&
		!slices.ContainsFunc(h.Rejected, func(r reach) bool { return r.Term != own && r.Cluster == cluster && r.Newest >= id })
}

// rejecting returns h.Rejected with more, sorted by term. It keeps each term's furthest reach, unless h has all of that.
func (h history) rejecting(more []reach) []reach {
	all := slices.DeleteFunc(slices.Concat(h.Rejected, more), h.reaches)
	slices.SortFunc(all, func(a, b reach) int {
		return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(b.Entries, a.Entries), cmp.Compare(b.Newest, a.Newest))
	})
	return slices.CompactFunc(all, func(a, b reach) bool { return a.Term == b.Term })
}
