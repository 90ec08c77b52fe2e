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
	Cluster  string `json:"cluster,omitempty"`
	Newest   string `json:"newest,omitempty"`
	TakeOver bool   `json:"take_over,omitzero"`
}

func (t term) reach() reach { return reach{t.Position, t.Cluster, t.Newest, t.TakeOver} }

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
			case known, t.Entries == 0 && t.Newest <= earlier.Newest:
				return false
			case t.Cluster == owner:
				return earlier.mayBeTwin(t, r)
			}
			return !h.failsBack(earlier, r)
		})
	})
}

// mayBeTwin reports whether t, which goes beyond h, may come from the disks that made r. Both have the id of h's owner,
// which clusters on copies of its disks share. Unasked, such a twin adds only to a history that has no point since they parted.
func (h history) mayBeTwin(t term, r reach) bool {
	_, goesOn := h.find(t.Term)
	_, shortened := h.find(r.Term)
	switch {
	case goesOn && t.Entries > 0: // the terms of a lost history were inferred, so only their points show which are meant
		return r.Entries == 0 && h.Newest < t.Newest && t.Newest <= r.Newest
	case t.TakeOver && t.Entries > 0:
		return true
	case r.Entries == 0:
		return max(t.After, h.Newest) < r.Newest
	}
	return !shortened && max(t.After, h.Newest) <= r.Newest
}

// failsBack reports whether the cluster of r has returned to h with the data of earlier's owner, and r shows only
// that it had not heard of its successor. A former owner returns by nothing but a take-over, which disputes any owner that it passes over.
func (h history) failsBack(earlier history, r reach) bool {
	_, shortened := earlier.find(r.Term)
	successor, _ := h.find(last(earlier.Terms).Term)
	former := slices.ContainsFunc(earlier.Terms, func(t term) bool { return t.Cluster == r.Cluster })
	return former && !successor.Disputed && (shortened && r.Entries > 0 || !r.TakeOver)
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
