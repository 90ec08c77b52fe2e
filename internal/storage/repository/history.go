package repository

import (
	"slices"
)

// A repository has one history, which says who may add a point and which point is the newest. Each change to it is an
// entry: an object that holds the whole history, and is created under the next number by a conditional write.
//
//  1. An entry is stored before the root that it admits. So a reader that lists the points first finds them all in the history.
//  2. A cluster records an entry's position in its catalog before it stores the entry, and extends only a history whose
//     position it has recorded. Any other cluster must first claim the repository: see [Author].
//  3. A backup takes its cut after that check, and once its clock is past the newest point. So the history's points sort by id.
//  4. No two different entries share a position, in any repository. So positions show whether one history continues another.

// keptTerms bounds the size of an entry. A copy that lags by more terms no longer counts as one.
const keptTerms = 256

// A Position identifies a state of a history.
type Position struct {
	Term string `json:"term"`
	// Entries counts the term's entries. It is zero for points from before the repository had a history, and Term then stands for their cluster and selection.
	Entries uint64 `json:"entries"`
}

// A term is a run of entries that one leading coordinator has stored.
type term struct {
	Position
	Cluster string `json:"cluster"`
	// Job is the folder of the backup that stored the first of them.
	Job string `json:"job,omitempty"`
	// After is the history's newest point before the term, and Newest that at its end.
	After  string `json:"after,omitempty"`
	Newest string `json:"newest,omitempty"`
	// TakeOver means that an operator's take-over has begun the term.
	TakeOver bool `json:"take_over,omitzero"`
	// Disputed means that a take-over has gone back to data from before the term: see dispute.go.
	Disputed bool `json:"disputed,omitzero"`
}

// A history is what an entry holds.
type history struct {
	Terms []term `json:"terms"` // oldest first
	// Newest is the point with the latest data. Its root may be yet to come, or deleted.
	Newest string `json:"newest,omitempty"`
	// Highest is the greatest id ever admitted. It is above Newest only if points have been given up, such as those of a clock that was ahead.
	Highest string `json:"highest,omitempty"`
	// Copied is set in an entry that a copy has stored. It is the last point that the copy is to bring.
	Copied string `json:"copied,omitempty"`
	// Previous is the last point that ought to be there while a backup is still storing the root of Newest.
	Previous string `json:"previous,omitempty"`
	// Rejected has the terms that copies' take-overs have removed or shortened, as far as they had run: see rejected.go.
	Rejected []reach `json:"rejected,omitempty"`
	// Gaps last, whatever is added since, until copies have ended them.
	Gaps gaps `json:"gaps,omitempty"`
	// Aside has, in order, points in this store that are not part of the history. Copies do not pass them on.
	Aside []string `json:"aside,omitempty"`
}

// last returns the zero value for an empty list.
func last[T any](list []T) (item T) {
	if len(list) > 0 {
		item = list[len(list)-1]
	}
	return item
}

func (h history) find(id string) (term, bool) {
	if i := slices.IndexFunc(h.Terms, func(t term) bool { return t.Term == id }); i >= 0 {
		return h.Terms[i], true
	}
	return term{}, false
}

// continues reports whether h is earlier, or has grown from it.
func (h history) continues(earlier history) bool {
	return len(earlier.Terms) == 0 || h.reaches(last(earlier.Terms).reach()) && !h.revives(earlier)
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
		if theirs, found := other.find(ours.Term); found && ours.Newest <= h.Newest && theirs.Newest <= other.Newest {
			return min(ours.Newest, theirs.Newest)
		}
	}
	return ""
}

// A State is what one look at a repository has shown: its points, and then its history.
type State struct {
	history
	// number is that of the last entry. If it is zero there is none, and every point counts as admitted.
	number uint64
	// lost says that there is none although the marker tells of a history.
	lost   bool
	listed []string
	// expected is the last point that ought to be listed. It is not the newest while a backup may still be storing that.
	expected string
	// awaited has, in order, the points that copies have named for want of a history: see awaited.go.
	awaited []awaitedPoint
	// name is set in a copy's source, and is the source of the gaps that the copy leaves.
	name string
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

// aside returns the other listed points.
func (s *State) aside() []string {
	return slices.DeleteFunc(slices.Clone(s.listed), func(id string) bool { return !s.SetAside(id) })
}

// asideWith returns, in order, the listed points that are set aside, those whose roots may yet arrive, and more.
func (s *State) asideWith(more ...string) []string {
	ids, own := append(s.aside(), more...), s.points()
	for _, id := range s.Aside {
		if len(own) == 0 || id > own[0] || s.Gaps.overlap(id, id) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// Continues reports whether s has the history of earlier, or one that has grown from it. Call [State.InferTerms] on both first.
func (s *State) Continues(earlier *State) bool {
	// A take-over that replaced a lost history could not name its terms, but has set its points aside.
	if slices.ContainsFunc(earlier.Aside, func(id string) bool { return id > earlier.Highest && has(s.listed, id) && !s.SetAside(id) }) {
		return false
	}
	return s.continues(earlier.history) || earlier.number == 0 && has(s.points(), earlier.Newest)
}

// GaveUp reports whether s, which has grown from earlier, has gone on without one of its points, such as a misdated one.
func (s *State) GaveUp(earlier *State, id string) bool {
	return s.SetAside(id) || id < s.Newest && !has(s.listed, id) && id > s.keepsUntil(earlier.history)
}

func has(sorted []string, id string) bool {
	_, found := slices.BinarySearch(sorted, id)
	return found
}
