package repository

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// ErrDiverged means that neither of two repositories is a copy of the other, however old.
var ErrDiverged = errors.New("the two repositories have different histories")

// follow returns the history that the destination of a copy must have before it gets the source's points, or nil if it has that.
// With takeOver, the source's history replaces any other, whose own points are set aside.
func follow(from, to *State, takeOver bool) (*history, error) {
	wanted, newest := from.points(), last(to.points())
	explained := !to.unknown(newest) || has(wanted, newest)
	foreignAfter, rejected := from.keepsUntil(to.history), from.Rejected
	switch explained = explained && !to.lost; {
	case to.lost && !takeOver:
		return nil, errHistoryLost
	case explained && to.Continues(from) && (!takeOver || from.Continues(to)):
		h := to.history
		h.Aside, h.Gap = to.asideWith(wanted...), gapOfCopy(from, to, newest).until(h.Newest)
		if slices.Equal(h.Aside, to.asideWith()) && (h.Gap == to.Gap || to.number == 0) {
			return nil, nil
		}
		return &h, nil
	case explained && from.Continues(to):
		if from.number == 0 && to.number == 0 {
			return nil, nil
		}
	case takeOver:
		foreignAfter, rejected = from.sharedUntil(to.history), cmp.Or(to.stepAfter(from.history), from.Rejected)
	default:
		return nil, fmt.Errorf("%w: the destination %s, and the source %s; copy to another URL, or if the source has the right data, pass --take-over",
			ErrDiverged, to.Describe(), from.Describe())
	}
	aside := slices.DeleteFunc(slices.Clone(to.listed), func(id string) bool {
		return has(wanted, id) || id <= foreignAfter && !to.SetAside(id) && !has(from.Aside, id)
	})
	return &history{
		Terms: from.Terms, Newest: from.Newest, Highest: max(from.Highest, from.Newest),
		Copied: max(from.expected, last(wanted)), Aside: aside, Rejected: rejected,
		Gap: gapOfCopy(from, to, min(newest, foreignAfter)).until(from.Newest),
	}, nil
}

// Describe says where the history ends, as the predicate of a sentence.
func (s *State) Describe() string {
	text := "belongs to cluster " + last(s.Terms).Cluster
	if newest := last(s.points()); newest != "" {
		text += " and ends with point " + newest
	}
	return text
}
