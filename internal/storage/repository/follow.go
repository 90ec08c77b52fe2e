package repository

import (
	"errors"
	"fmt"
	"slices"
)

// ErrDiverged means that neither of two repositories is a copy of the other, however old.
var ErrDiverged = errors.New("the two repositories have different histories")

// follow returns the history that the destination of a copy must have before it gets the source's points, or nil if it has that.
// With takeOver, the source's history replaces any other, whose own points are set aside.
// Those include the arriving ones, whose roots other copies may have sent.
func follow(from, to *State, takeOver bool, arriving []string, clusterOf func(point string) string) (*history, error) {
	wanted, newest := from.points(), last(to.points())
	explained := !to.lost && (!to.unknown(newest) || has(wanted, newest))
	whole := from.withAwaited()
	if to.number > 0 && whole.Continues(to) {
		from = whole
	}
	foreignAfter, rejected := from.keepsUntil(to.history), slices.Concat(from.Rejected, to.Rejected)
	beyond := slices.DeleteFunc(slices.Clone(to.awaited), func(id string) bool { return !takeOver || id <= whole.Newest || has(to.listed, id) })
	ahead, behind := explained && to.Continues(from), explained && from.Continues(to) && len(beyond) == 0
	switch {
	case to.lost && !takeOver:
		return nil, errHistoryLost
	case behind && to.number == 0 && len(rejected) > 0: // only an entry can hold those
	case behind && slices.ContainsFunc(to.Aside, func(id string) bool { return has(wanted, id) }): // those count again
	case ahead && (behind || !takeOver):
		h := to.history
		givenUp := slices.DeleteFunc(wanted, func(id string) bool { return id == to.Highest && id > to.Newest || !to.GaveUp(from, id) })
		h.Aside, h.Gap, h.Rejected = to.asideWith(givenUp...), gapOfCopy(from, to, newest).until(h.Newest), to.rejecting(rejected)
		h.Terms = to.termsWithDisputesOf(from.history)
		if to.number == 0 || len(h.Terms) == len(to.Terms) && slices.Equal(h.Aside, to.asideWith()) && h.Gap == to.Gap && slices.Equal(h.Rejected, to.Rejected) {
			return nil, nil
		}
		return &h, nil
	case behind:
		if from.number == 0 && to.number == 0 {
			return nil, nil
		}
	case takeOver:
		if foreignAfter = from.sharedUntil(to.history); whole.Newest > from.Newest && has(to.points(), whole.Newest) &&
			clusterOf(whole.Newest) == last(from.Terms).Cluster {
			foreignAfter = whole.Newest
		}
		for _, t := range to.Terms {
			rejected = append(rejected, t.reach())
		}
	default:
		return nil, fmt.Errorf("%w: the destination %s, and the source %s; copy to another URL, or if the source has the right data, pass --take-over",
			ErrDiverged, to.Describe(), from.Describe())
	}
	h := &history{
		Terms: whole.termsWithDisputesOf(to.history), Newest: whole.Newest, Highest: max(from.Highest, whole.Newest),
		Copied: max(from.expected, last(wanted)), Rejected: whole.rejecting(rejected),
		Gap: gapOfCopy(from, to, min(newest, foreignAfter)).until(whole.Newest),
	}
	known := slices.Concat(to.listed, to.asideWith(beyond...), arriving, []string{to.Newest}) // the newest's root may be on its way
	h.Aside = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(known))), func(id string) bool {
		shared := id <= foreignAfter && !to.SetAside(id) || has(to.Aside, id) && h.regains(to.history, id, clusterOf(id))
		return id == "" || has(wanted, id) || shared && !has(from.Aside, id)
	})
	return h, nil
}

// withAwaited returns s with a history that ends at the last point which it expects. Only half a copy with no entries ends earlier.
func (s *State) withAwaited() *State {
	whole := *s
	if whole.Newest = max(s.Newest, s.expected); whole.Newest > s.Newest && len(s.Terms) > 0 {
		whole.Terms = slices.Clone(s.Terms)
		whole.Terms[len(s.Terms)-1].Newest = whole.Newest
	}
	return &whole
}

// Describe says where the history ends, as the predicate of a sentence.
func (s *State) Describe() string {
	text := "belongs to cluster " + last(s.Terms).Cluster
	if newest := last(s.points()); newest != "" {
		text += " and ends with point " + newest
	}
	return text
}
