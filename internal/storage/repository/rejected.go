package repository

import (
	"cmp"
	"slices"
)

// A copy's take-over may go back to an earlier history, of which the replaced one still looks like a continuation.
// So a history remembers all that take-overs have removed from it. Every later entry keeps that, and every copy passes it on.

// A reach says how far a term has run. Newest is set only for a term with no entries, whose points are its only measure.
type reach struct {
	Position
	Newest string `json:"newest,omitempty"`
}

func (t term) reach() reach {
	if t.Entries > 0 {
		return reach{Position: t.Position}
	}
	return reach{t.Position, t.Newest}
}

// reaches reports whether h has all of a term up to r.
func (h history) reaches(r reach) bool {
	t, found := h.find(r.Term)
	return found && t.Entries >= r.Entries && t.Newest >= r.Newest
}

// revives reports whether h has anything beyond earlier that a take-over has removed there.
func (h history) revives(earlier history) bool {
	return slices.ContainsFunc(earlier.Rejected, func(r reach) bool {
		t, found := h.find(r.Term)
		return found && !earlier.reaches(r) && !earlier.reaches(t.reach()) && (t.Entries > 0 || t.Newest > earlier.Newest)
	})
}

// rejecting returns h.Rejected with more, sorted by term. It keeps each term's furthest reach, unless h has all of that.
func (h history) rejecting(more []reach) []reach {
	all := slices.DeleteFunc(slices.Concat(h.Rejected, more), h.reaches)
	slices.SortFunc(all, func(a, b reach) int {
		return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(b.Entries, a.Entries), cmp.Compare(b.Newest, a.Newest))
	})
	return slices.CompactFunc(all, func(a, b reach) bool { return a.Term == b.Term })
}
