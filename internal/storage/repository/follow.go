package repository

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// ErrDiverged means that a copy would replace its destination's history or owner, which takes an operator's word.
var ErrDiverged = errors.New("the two repositories have different histories")

// follow returns the history that the destination of a copy must have before it gets the source's points, or nil if it has that.
// With takeOver, the source's history replaces any other, whose own points are set aside.
// Those include the arriving ones, whose roots other copies may have sent.
func follow(from, to *State, takeOver bool, arriving []string) (*history, error) {
	wanted, newest := from.points(), last(to.points())
	explained := !to.lost && (!to.unknown(newest) || has(wanted, newest))
	ahead, behind := explained && to.Continues(from), explained && from.Continues(to)
	switch {
	case ahead && (behind || !takeOver):
		return to.keepFor(from), nil
	case takeOver:
	case to.lost:
		return nil, errHistoryLost
	case !behind:
		return nil, fmt.Errorf("%w: the destination %s, and the source %s; copy to another URL, or if the source has the right data, pass --take-over",
			ErrDiverged, to.Describe(), from.Describe())
	case to.Copied == "" && len(to.Terms) > 0 && !from.hasOwnerOf(to.history):
		return nil, fmt.Errorf("%w: the destination %s, whose backups there would stop, since the source has been taken over by cluster %s; "+
			"if the source has the right data, pass --take-over", ErrDiverged, to.Describe(), last(from.Terms).Cluster)
	case from.returnee(to.history) != "":
		return nil, fmt.Errorf("%w: an earlier copy has ousted cluster %s from the destination, and that cluster has since taken the source over; "+
			"if the source has the right data, as after a failback, pass --take-over once", ErrDiverged, from.returnee(to.history))
	}
	h := &history{
		Terms: from.termsWithDisputesOf(to.history), Newest: from.Newest, Highest: max(from.Highest, from.Newest), Copied: max(from.expected, last(wanted)),
	}
	shared := from.keepsUntil(to.history)
	if !behind {
		shared = from.sharedUntil(to.history)
	}
	known := slices.Concat(to.listed, to.asideWith(), arriving, []string{to.Newest}) // the newest's root may be on its way
	h.Aside = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(known))), func(id string) bool {
		return id == "" || has(wanted, id) || id <= shared && !to.SetAside(id) && !has(from.Aside, id)
	})
	var removed history
	if !behind {
		removed = to.beyond(shared, h.Aside)
		removed.Format = max(from.Format, to.Format)
	}
	h.remember(from.history, to.history, removed)
	return h, nil
}

// keepFor returns the history of a copy's destination that has all of its source's, or nil if that needs no change.
func (s *State) keepFor(from *State) *history {
	h, wanted := s.history, from.points()
	h.Aside = s.asideWith(slices.DeleteFunc(slices.Clone(wanted), func(id string) bool { return id == s.Highest && id > s.Newest || !s.GaveUp(from, id) })...)
	if shared := min(from.Newest, s.keepsUntil(from.history)); from.number > 0 { // the source shows that those count
		h.Aside = slices.DeleteFunc(h.Aside, func(id string) bool { return id <= shared && has(wanted, id) })
	}
	h.Terms = s.termsWithDisputesOf(from.history)
	h.remember(from.history)
	if s.number == 0 || len(h.Terms) == len(s.Terms) && slices.Equal(h.Aside, s.asideWith()) && slices.Equal(h.Replaced, s.Replaced) &&
		slices.EqualFunc(h.Overlaps, s.Overlaps, func(a, b period) bool { return a.From.Equal(b.From) && a.Until.Equal(b.Until) }) {
		return nil
	}
	return &h
}

// beyond returns what a take-over removes from s: its terms, and the time from the last shared point until now.
func (s *State) beyond(shared string, aside []string) (removed history) {
	for _, t := range s.Terms {
		removed.Replaced = append(removed.Replaced, term{Position: t.Position, Cluster: t.Cluster, Newest: t.Newest}) // the fifth release reads no other field
	}
	if s.lost && len(aside) > 0 {
		removed.Replaced = []term{{Position: Position{Term: lostTerms + aside[0]}, Newest: last(aside)}}
	}
	if i := slices.IndexFunc(aside, func(id string) bool { return !s.SetAside(id) }); i >= 0 {
		since := TimeOf(shared).Add(time.Millisecond)
		if shared == "" {
			since = TimeOf(aside[i])
		}
		removed.Overlaps = []period{{since, time.Now().UTC().Truncate(time.Millisecond)}}
	}
	return removed
}

// hasOwnerOf reports whether h, which has grown from earlier, is still in the same tenure.
func (h history) hasOwnerOf(earlier history) bool {
	end := last(earlier.Terms)
	if i := h.index(end.Term); i >= 0 {
		return h.tenureOf(len(h.Terms)-1) <= i
	}
	return last(h.Terms).Cluster == end.Cluster
}

// returnee returns a cluster that has taken h over since earlier, although a copy has replaced a term of it there, or "".
func (h history) returnee(earlier history) string {
	for _, t := range h.Terms {
		if t.TakeOver && earlier.index(t.Term) < 0 && slices.ContainsFunc(earlier.Replaced, func(r term) bool { return r.Cluster == t.Cluster }) {
			return t.Cluster
		}
	}
	return ""
}

// Describe says where the history ends, as the predicate of a sentence.
func (s *State) Describe() string {
	text := "belongs to cluster " + last(s.Terms).Cluster
	if newest := max(last(s.points()), s.expected); newest != "" {
		text += " and ends with point " + newest
	}
	return text
}
