package repository

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// A gap is a range of ids in which a copy has yet to bring some points. Unlike those that were pruned, they may be
// the ones that a time should choose. It ends when they have arrived, or when its source has given up the rest.
type gap struct {
	First string `json:"first"`
	Last  string `json:"last"`
	// Source stands for the URL from which the copy was to bring them.
	Source string `json:"source"`
	// Points stands for the ids that the range has once they have arrived.
	Points string `json:"points"`
}

// digestOf stands for those of some ids that are in the range.
func (g gap) digestOf(ids ...[]string) string {
	inside := slices.DeleteFunc(slices.Concat(ids...), func(id string) bool { return id < g.First || id > g.Last })
	slices.Sort(inside)
	return hexDigest([]byte(strings.Join(inside, "")))[:16]
}

func (g gap) isFilled(listed []string) bool { return g.digestOf(listed) == g.Points }

type gaps []gap

func (all gaps) overlap(first, last string) bool {
	return slices.ContainsFunc(all, func(g gap) bool { return g.First <= last && first <= g.Last })
}

// Last returns the greatest id that may be missing, or "".
func (all gaps) Last() (id string) {
	for _, g := range all {
		id = max(id, g.Last)
	}
	return id
}

// until returns the gaps in order, without the points after a history's newest, which it has given up.
func (all gaps) until(newest string) (left gaps) {
	for _, g := range all {
		if g.Last = min(g.Last, newest); g.First <= g.Last {
			left = append(left, g)
		}
	}
	slices.SortFunc(left, func(a, b gap) int {
		return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(a.Last, b.Last), cmp.Compare(a.Source, b.Source), cmp.Compare(a.Points, b.Points))
	})
	return slices.Compact(left)
}

// check fails if a point that is missing may lie between the chosen one and the time that was asked for.
func (all gaps) check(chosen string, asOf time.Time) error {
	if asOf.IsZero() || asOf.Equal(TimeOf(chosen)) || !slices.ContainsFunc(all, func(g gap) bool { return chosen < g.Last && !asOf.Before(TimeOf(g.First)) }) {
		return nil
	}
	return fmt.Errorf("%w: a copy has yet to bring points of about that time; finish the copy, or pass --point %s for the last that is there", ErrNoPoint, chosen)
}

// mayLack reports whether a copy's destination may lack the points of a range that its source lacks too.
// It has had all the source's points up to had, apart from its present gaps.
func (s *State) mayLack(first, last, had string) bool {
	return last > had || s.Gaps.overlap(first, last)
}

// gapsOfCopy returns the gaps of a copy's destination. For had, see [State.mayLack].
// After a take-over, the source alone says which points there are.
func gapsOfCopy(from, to *State, had string, takeOver bool) (all gaps) {
	for _, g := range to.Gaps {
		if tooOld := g.Last > from.Newest; !takeOver && (tooOld || g.Source != from.name && !g.isFilled(to.listed)) {
			all = append(all, g)
		}
	}
	for _, g := range from.Gaps {
		// The source may have this very gap from the destination, and each would then wait for the other.
		echoed := slices.ContainsFunc(all, func(own gap) bool { return own.Source != from.name && own.First <= g.First && g.Last <= own.Last })
		if g.Source = from.name; !echoed && to.mayLack(g.First, g.Last, had) {
			all = append(all, g)
		}
	}
	if missing := from.pointsNotIn(to); len(missing) > 0 { // even an old one may be new there, since a slow backup is dated at its cut
		g := gap{First: missing[0], Last: last(missing), Source: from.name}
		g.Points = g.digestOf(to.listed, missing)
		all = append(all, g)
	}
	return all
}

func (s *State) pointsNotIn(other *State) []string {
	return slices.DeleteFunc(s.points(), func(id string) bool { return has(other.listed, id) })
}
