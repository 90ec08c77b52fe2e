package repository

import (
	"errors"
	"fmt"
	"slices"

	"github.com/longshore-db/longshore/backup"
)

// ErrDiverged means that neither of two repositories is a copy of the other, however old.
var ErrDiverged = errors.New("the two repositories have different histories")

// follow returns the history that the destination of a copy must have before it gets the source's points, or nil if it has that.
// With takeOver, the source's history replaces any other, whose own points are set aside.
// Those include the arriving ones, whose roots other copies may have sent.
func follow(from, to *State, takeOver bool, arriving []string, clusterOf func(point string) string) (*history, error) {
	wanted, newest := from.points(), last(to.points())
	explained := !to.lost && (!to.unknown(newest) || has(wanted, newest))
	foreignAfter, rejected := from.keepsUntil(to.history), slices.Concat(from.Rejected, to.Rejected)
	beyond := slices.DeleteFunc(to.stillAwaited(), func(id string) bool { return !takeOver || id <= from.Newest })
	ahead, behind := explained && to.Continues(from), explained && from.Continues(to) && len(beyond) == 0
	switch {
	case to.lost && !takeOver:
		return nil, errHistoryLost
	case ahead && from.number == 0 && to.number > 0 && from.expected > max(from.Newest, to.Newest) && !has(to.Aside, from.expected):
		return nil, from.checkOwnerKnown() // its history would have to await that point too
	case behind && to.number == 0 && len(rejected) > 0: // only an entry can hold those
	case behind && slices.ContainsFunc(to.Aside, func(id string) bool { return has(wanted, id) }): // those count again
	case ahead && (behind || !takeOver):
		h := to.history
		givenUp := slices.DeleteFunc(slices.Clone(wanted), func(id string) bool { return id == to.Highest && id > to.Newest || !to.GaveUp(from, id) })
		h.Aside, h.Gaps, h.Rejected = to.asideWith(givenUp...), gapsOfCopy(from, to, newest, takeOver).until(h.Newest), to.rejecting(rejected)
		if shared := min(from.Newest, to.keepsUntil(from.history)); last(from.Terms).Entries > 0 { // the source shows that those count
			h.Aside = slices.DeleteFunc(h.Aside, func(id string) bool { return id <= shared && has(wanted, id) })
		}
		h.Terms = to.termsWithDisputesOf(from.history)
		if to.number == 0 || len(h.Terms) == len(to.Terms) && slices.Equal(h.Aside, to.asideWith()) && slices.Equal(h.Gaps, to.Gaps) && slices.Equal(h.Rejected, to.Rejected) {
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
	if err := from.checkOwnerKnown(); err != nil {
		return nil, err
	}
	h := &history{
		Terms: from.termsWithDisputesOf(to.history), Newest: from.Newest, Highest: max(from.Highest, from.Newest),
		Copied: max(from.expected, last(wanted)), Rejected: from.rejecting(rejected),
		Gaps: gapsOfCopy(from, to, min(newest, foreignAfter), takeOver).until(from.Newest),
	}
	known := slices.Concat(to.listed, to.asideWith(beyond...), arriving, []string{to.Newest}) // the newest's root may be on its way
	h.Aside = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(known))), func(id string) bool {
		shared := id <= foreignAfter && !to.SetAside(id) || has(to.Aside, id) && h.regains(to.history, id, clusterOf(id))
		return id == "" || has(wanted, id) || shared && !has(from.Aside, id)
	})
	return h, nil
}

// checkOwnerKnown fails for a copy's source that has no entries and cannot show its newest point. Only that root names its owner.
func (s *State) checkOwnerKnown() error {
	const unknown = "nothing shows which cluster owns the source, since it has no history and"
	switch {
	case s.number > 0:
	case s.expected > s.Newest:
		return fmt.Errorf("%w: %s still awaits point %s; finish the copy into it, or to give up the points after %s, delete the objects that name them in its folder %s/",
			ErrNoPoint, unknown, s.expected, s.Newest, awaitedFolder)
	case last(s.Terms).Newest < s.Newest:
		return fmt.Errorf("%w: %s its newest root is damaged; to give that point up, delete %s there", backup.ErrInvalid, unknown, rootName(s.Newest))
	}
	return nil
}

// Describe says where the history ends, as the predicate of a sentence.
func (s *State) Describe() string {
	text := "belongs to cluster " + last(s.Terms).Cluster
	if newest := last(s.points()); newest != "" {
		text += " and ends with point " + newest
	}
	return text
}
