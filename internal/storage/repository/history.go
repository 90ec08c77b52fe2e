package repository

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

// A repository has one history, which says who owns it and which point is the newest. Each change to it is an
// entry: an object that holds the whole history, and is created under the next number by a conditional write.
//
//  1. An entry is stored before the root that it admits. So a reader that lists the points first finds them all in the history.
//  2. Only the owner adds points, and only an operator changes the owner: see owner.go.
//  3. A backup takes its cut after that check, and once its clock is past the newest point. So the history's points sort by id.
//  4. No two different entries share a position, in any repository. So positions show whether one history continues another.

// keptTerms bounds the size of an entry. A copy that lags by more terms no longer counts as one.
const keptTerms = 256

// linkedFormat adds the point before each to its root, and the overlaps to the history. The fifth release reads only format 3.
const linkedFormat = 4

// A Position identifies a state of a history.
type Position struct {
	Term string `json:"term"`
	// Entries counts the term's entries. It is zero for points from before the repository had a history, and Term then stands for their cluster and selection.
	Entries uint64 `json:"entries"`
}

// A term is a run of entries that one leading coordinator has stored. A tenure is the run of terms of one owner.
type term struct {
	Position
	Cluster string `json:"cluster"`
	// Job is written and used only by the fifth release.
	Job string `json:"job,omitempty"`
	// After is the history's newest point before the term, and Newest that at its end.
	After  string `json:"after,omitempty"`
	Newest string `json:"newest,omitempty"`
	// TakeOver means that an operator's take-over has begun the term, or a recovery that may have lost writes.
	TakeOver bool `json:"take_over,omitzero"`
	// Recovered is the [Author.Recovered] that the tenure has accounted for. Format 3 does not have it.
	Recovered uint64 `json:"recovered,omitzero"`
	// Disputed means that an earlier owner has taken the repository back since, so that both may have served at the time.
	Disputed bool `json:"disputed,omitzero"`
	// Overlaps tells the sixth release that no time chooses After. Format 3 does not have it.
	Overlaps bool `json:"overlaps,omitzero"`
}

// A period is a range of times, with both ends.
type period struct {
	From  time.Time `json:"from"`
	Until time.Time `json:"until"`
}

// A history is what an entry holds.
type history struct {
	// Format is zero for format 3. It never falls.
	Format int    `json:"format,omitzero"`
	Terms  []term `json:"terms"` // oldest first
	// Newest is the point with the latest data. Its root may be yet to come, or deleted.
	Newest string `json:"newest,omitempty"`
	// Highest is the greatest id ever admitted. It is above Newest only if points have been given up, such as those of a clock that was ahead.
	Highest string `json:"highest,omitempty"`
	// Copied is set if the history has come from a copy, and the repository so has no owner. It is the last point that the copy is to bring.
	Copied string `json:"copied,omitempty"`
	// Previous is the last point that ought to be there while a backup is still storing the root of Newest.
	Previous string `json:"previous,omitempty"`
	// Replaced has the terms that copies' take-overs have removed or shortened, as far as they had run. Overlaps has the
	// times in which those terms' clusters, or the next owner, may have served. Every later entry keeps both, and every copy passes them on.
	Replaced []term   `json:"rejected,omitempty"`
	Overlaps []period `json:"overlaps,omitempty"`
	// Aside has, in order, points in this store that are not part of the history. Copies bring them too, and set them aside.
	Aside []string `json:"aside,omitempty"`
}

// last returns the zero value for an empty list.
func last[T any](list []T) (item T) {
	if len(list) > 0 {
		item = list[len(list)-1]
	}
	return item
}

// index returns the place of the term with the given id, or -1.
func (h history) index(id string) int {
	return slices.IndexFunc(h.Terms, func(t term) bool { return t.Term == id })
}

// termOf returns the place of the term that has added a point, or -1 if that is forgotten.
func (h history) termOf(id string) int {
	for i, t := range slices.Backward(h.Terms) {
		if t.After < id {
			return i
		}
	}
	return -1
}

// tenureOf returns the place of the first term of the tenure that has the term at i.
func (h history) tenureOf(i int) int {
	for ; i > 0; i-- {
		if t, before := h.Terms[i], h.Terms[i-1]; t.TakeOver || t.Cluster != before.Cluster || t.Disputed != before.Disputed {
			break
		}
	}
	return i
}

// trimmed returns the last [keptTerms] terms, and before them the first of each tenure, which prunes need.
func (h history) trimmed() (terms []term) {
	for i, t := range h.Terms {
		if i >= len(h.Terms)-keptTerms || h.tenureOf(i) == i {
			terms = append(terms, t)
		}
	}
	return terms
}

// reaches reports whether h has all of a term.
func (h history) reaches(t term) bool {
	i := h.index(t.Term)
	return i >= 0 && h.Terms[i].Entries >= t.Entries && (t.Entries > 0 || h.Terms[i].Newest >= t.Newest)
}

// continues reports whether h is earlier, or has grown from it by nothing that a take-over has removed there.
func (h history) continues(earlier history) bool {
	revived := func(t term) bool {
		return !earlier.reaches(t) && (t.Entries > 0 || t.Newest > earlier.Newest) &&
			slices.ContainsFunc(earlier.Replaced, func(r term) bool { return r.Term == t.Term })
	}
	return len(earlier.Terms) == 0 || h.reaches(last(earlier.Terms)) && !slices.ContainsFunc(h.Terms, revived)
}

// keepsUntil returns an id up to which h, which has grown from earlier, has given up none of its points. Giving one up begins a term.
func (h history) keepsUntil(earlier history) string {
	until, since := h.Newest, false
	for _, t := range h.Terms {
		if since && t.Entries > 0 {
			until = min(until, t.After)
		}
		since = since || t.Term == last(earlier.Terms).Term
	}
	return until
}

// sharedUntil returns an id up to which two histories have the same points. A term that ended with a point that has
// since been given up shows nothing, since later points may have lower ids.
func (h history) sharedUntil(other history) string {
	for _, ours := range slices.Backward(h.Terms) {
		if i := other.index(ours.Term); i >= 0 && ours.Newest <= h.Newest && other.Terms[i].Newest <= other.Newest {
			return min(ours.Newest, other.Terms[i].Newest)
		}
	}
	return ""
}

// overlaps reports whether the cluster of a replaced history may have served at a time. Format 3 records no times, so any is possible.
func (h history) overlaps(at time.Time) bool {
	return h.Format < linkedFormat && len(h.Replaced) > 0 ||
		slices.ContainsFunc(h.Overlaps, func(p period) bool { return !at.Before(p.From) && !at.After(p.Until) })
}

// contested reports whether another owner than that of a point may have served at a time from the point's on.
func (h history) contested(id string, at time.Time) bool {
	return h.overlaps(at) || h.tenureOf(h.termOf(id)) != h.tenureOf(len(h.Terms)-1)
}

// hasDated reports whether h's overlaps cover a replaced term.
func (h history) hasDated(t term) bool {
	return h.Format >= linkedFormat && slices.ContainsFunc(h.Replaced, func(r term) bool {
		return r.Term == t.Term && cmp.Or(cmp.Compare(r.Entries, t.Entries), cmp.Compare(r.Newest, t.Newest)) >= 0
	})
}

// remember adds to h what take-overs have removed from other histories. One of format 3 overlaps all time until it is first heard of.
func (h *history) remember(others ...history) {
	var terms []term
	var times []period
	others = append(others, *h)
	for _, other := range others {
		h.Format, terms, times = max(h.Format, other.Format), append(terms, other.Replaced...), append(times, other.Overlaps...)
	}
	terms = slices.DeleteFunc(terms, h.reaches)
	for _, t := range terms {
		if !slices.ContainsFunc(others, func(other history) bool { return other.hasDated(t) }) {
			times = append(times, period{Until: time.Now().UTC().Truncate(time.Millisecond)})
		}
	}
	slices.SortFunc(terms, func(a, b term) int {
		return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(b.Entries, a.Entries), cmp.Compare(b.Newest, a.Newest))
	})
	h.Replaced = slices.CompactFunc(terms, func(a, b term) bool { return a.Term == b.Term })
	if h.Format >= linkedFormat {
		slices.SortFunc(times, func(a, b period) int { return cmp.Or(a.From.Compare(b.From), b.Until.Compare(a.Until)) })
		h.Overlaps = slices.CompactFunc(times, func(a, b period) bool { return a.From.Equal(b.From) })
	}
}

// A State is what one look at a repository has shown: its points, and then its history.
type State struct {
	history
	// endpoint is that of the store from which it was read: see home.go.
	endpoint string
	// number is that of the last entry. If it is zero there is none, and every point counts as admitted.
	number uint64
	// lost says that there is none although the marker tells of a history.
	lost   bool
	listed []string
	// hidden has the roots that a tombstone may keep out of listed.
	hidden []string
	// unlistedUntil, if set, is a name up to which roots may have been left out: see bookmarks.go.
	unlistedUntil string
	// expected is the last point that ought to be listed. It is not the newest while a backup may still be storing that.
	expected string
}

// Owner identifies the last tenure, even in a copy. It is never empty. Call [State.InferTerms] first.
func (s *State) Owner() string {
	if len(s.Terms) == 0 {
		return "nobody"
	}
	return s.Terms[s.tenureOf(len(s.Terms)-1)].Term
}

// OwnerCluster returns the cluster of the last tenure, or "". Call [State.InferTerms] first.
func (s *State) OwnerCluster() string { return last(s.Terms).Cluster }

// HasOwnedSince reports whether the history has a term of a cluster that ends at a point or later. Call [State.InferTerms] first.
func (s *State) HasOwnedSince(cluster, point string) bool {
	return slices.ContainsFunc(s.Terms, func(t term) bool { return t.Cluster == cluster && t.Newest >= point })
}

// IsUnrelated reports whether two histories have each begun in an empty repository, and have no term in common.
func (s *State) IsUnrelated(other *State) bool {
	whole := func(h history) bool { return len(h.Terms) > 0 && h.Terms[0].Entries > 0 && h.Terms[0].After == "" }
	theirs := history{Terms: slices.Concat(other.Terms, other.Replaced)}
	return whole(s.history) && whole(other.history) &&
		!slices.ContainsFunc(slices.Concat(s.Terms, s.Replaced), func(t term) bool { return theirs.index(t.Term) >= 0 })
}

// Disputed reports whether a point was added between two tenures of another owner.
func (s *State) Disputed(id string) bool {
	i := s.termOf(id)
	return i >= 0 && s.Terms[i].Disputed && !s.SetAside(id)
}

// SetAside reports whether the history has gone on without a point. Only its id chooses such a point.
func (s *State) SetAside(id string) bool {
	return has(s.Aside, id) || s.number > 0 && id > s.Newest && !s.unknown(id)
}

// unknown reports whether a point was stored with no entry, as by an earlier release or another program.
// Below Highest, a point that is only in another copy counts as given up. A copy that brings it here first adds it to Aside.
func (s *State) unknown(id string) bool {
	return s.number > 0 && !has(s.Aside, id) && (id > s.Highest || s.Newest < id && id < s.Highest && has(s.listed, id))
}

// points returns, oldest first, the listed points that are not set aside.
func (s *State) points() []string { return slices.DeleteFunc(slices.Clone(s.listed), s.SetAside) }

// asideWith returns, in order, the listed points that are set aside, those whose roots may yet arrive, and more.
func (s *State) asideWith(more ...string) []string {
	ids, own := append(slices.DeleteFunc(slices.Clone(s.listed), func(id string) bool { return !s.SetAside(id) }), more...), s.points()
	for _, id := range s.Aside {
		if len(own) == 0 || id > own[0] {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// Continues reports whether s has the history of earlier, or one that has grown from it. Call [State.InferTerms] on both first.
func (s *State) Continues(earlier *State) bool {
	if slices.ContainsFunc(s.listed, func(id string) bool { return id > earlier.Highest && earlier.rejects(id) && !s.SetAside(id) }) {
		return false
	} else if earlier.number > 0 {
		return s.continues(earlier.history)
	}
	return (s.continues(earlier.history) || has(s.points(), last(earlier.listed))) && earlier.Newest <= max(s.Newest, s.Highest)
}

// lostTerms begins the id of a replaced term that stands for those of a lost history. The rest is the first point that was set aside.
const lostTerms = "lost-"

// rejects reports whether a point has been set aside here, or may be of a lost history that a take-over has replaced anywhere.
func (h history) rejects(id string) bool { return has(h.Aside, id) || h.inLostTerms(id) }

// inLostTerms reports whether a point may be of a lost history that a copy's take-over has replaced.
func (h history) inLostTerms(id string) bool {
	return slices.ContainsFunc(h.Replaced, func(t term) bool {
		first, lost := strings.CutPrefix(t.Term, lostTerms)
		return lost && first <= id && id <= t.Newest
	})
}

// GaveUp reports whether s, which has grown from earlier, has gone on without one of its points, such as a misdated one.
func (s *State) GaveUp(earlier *State, id string) bool {
	return s.SetAside(id) || id < s.Newest && !has(s.listed, id) && id > s.keepsUntil(earlier.history)
}

func has(sorted []string, id string) bool {
	_, found := slices.BinarySearch(sorted, id)
	return found
}
