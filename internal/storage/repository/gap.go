package repository

import (
	"cmp"
	"fmt"
	"time"
)

// A gap is a range of ids in which a copy has yet to bring some points. Unlike those that were pruned, they may be
// the ones that a time should choose. The zero value is empty.
type gap struct {
	First string `json:"first"`
	Last  string `json:"last"`
}

// with returns the least range that has both.
func (g gap) with(other gap) gap {
	return gap{min(cmp.Or(g.First, other.First), cmp.Or(other.First, g.First)), max(g.Last, other.Last)}
}

func (g gap) overlaps(other gap) bool { return g.First <= other.Last && other.First <= g.Last }

// until leaves out the points after a history's newest, which it has given up.
func (g gap) until(newest string) gap {
	if g.First > newest {
		return gap{}
	}
	return gap{g.First, min(g.Last, newest)}
}

// check fails if a point that is missing may lie between the chosen one and the time that was asked for.
func (g gap) check(chosen string, asOf time.Time) error {
	if asOf.IsZero() || chosen >= g.Last || asOf.Before(TimeOf(g.First)) || asOf.Equal(TimeOf(chosen)) {
		return nil
	}
	return fmt.Errorf("%w: a copy has yet to bring points of about that time; finish the copy, or pass --point %s for the last that is there", ErrNoPoint, chosen)
}

// mayLack reports whether a copy's destination may lack the points that its source lacks too.
// It has had all the source's points up to had, apart from its present gap.
func (s *State) mayLack(g gap, had string) bool { return g.Last > had || s.Gap.overlaps(g) }

// gapOfCopy returns the gap of a copy's destination. For had, see [State.mayLack].
func gapOfCopy(from, to *State, had string) (g gap) {
	if to.mayLack(from.Gap, had) {
		g = from.Gap
	}
	for _, id := range from.points() { // even an old one may be new to the destination, since a slow backup is dated at its cut
		if !has(to.listed, id) {
			g = g.with(gap{id, id})
		}
	}
	if to.Gap.Last > from.Newest { // this source is too old to fill it
		g = g.with(to.Gap)
	}
	return g
}
