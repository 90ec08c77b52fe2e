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
func follow(from, to *State, takeOver bool) (*history, error) {
	wanted, newest := from.points(), last(to.points())
	explained := !to.lost && (!to.unknown(newest) || has(wanted, newest))
	foreignAfter, rejected := from.keepsUntil(to.history), slices.Concat(from.Rejected, to.Rejected)
	ahead, behind := explained && to.Continues(from), explained && from.Continues(to)
	switch {
	case to.lost && !takeOver:
		return nil, errHistoryLost
	case behind && to.number == 0 && len(rejected) > 0: // only an entry can hold those
	case ahead && (behind || !takeOver):
		h := to.history
		h.Aside, h.Gap, h.Rejected = to.asideWith(wanted...), gapOfCopy(from, to, newest).until(h.Newest), to.rejecting(rejected)
		if to.number == 0 || slices.Equal(h.Aside, to.asideWith()) && h.Gap == to.Gap && slices.Equal(h.Rejected, to.Rejected) {
			return nil, nil
		}
		return &h, nil
	case behind:
		if from.number == 0 && to.number == 0 {
			return nil, nil
		}
	case takeOver:
		foreignAfter = from.sharedUntil(to.history)
		for _, t := range to.Terms {
			rejected = append(rejected, t.reach())
		}
	default:
		return nil, fmt.Errorf("%w: the destination %s, and the source %s; copy to another URL, or if the source has the right data, pass --take-over",
			ErrDiverged, to.Describe(), from.Describe())
	}
	aside := slices.DeleteFunc(slices.Clone(to.listed), func(id string) bool {
		return has(wanted, id) || id <= foreignAfter && !to.SetAside(id) && !has(from.Aside, id)
	})
	return &history{
		Terms: from.Terms, Newest: from.Newest, Highest: max(from.Highest, from.Newest),
		Copied: max(from.expected, last(wanted)), Aside: aside, Rejected: from.rejecting(rejected),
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
