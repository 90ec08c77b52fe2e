package repository

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/longshore-db/longshore/backup"
)

// Retention says which points to keep: those that any of its rules keeps, and always the newest. Points that were
// made with different patterns for their tables cannot stand in for each other, so each such series is counted apart.
// Nor can a partial point stand in for a whole one, so the rules also apply to the whole points alone.
// The newest point of the latest origin is kept too: a full backup is the cure for damage, which points that overtook it may share.
type Retention struct {
	// Last keeps so many of the newest points.
	Last int
	// Daily keeps the newest point of each of the last so many days, in UTC, that have one.
	Daily int
	// Monthly does the same for months.
	Monthly int
	// Within keeps the points that are at most so much older than the newest. If backups stop, none expire.
	Within time.Duration
	// LongestGap is for a prune whose clock has dated the points, and so cannot tell a jump of that from an outage. Unless it is zero,
	// it is the most that the time between two points counts towards Within. Daily and Monthly then count neither the newest period,
	// nor one whose last point follows the period before by more than its length and that time.
	LongestGap time.Duration
}

// expired returns the ids of the points that are neither kept nor pinned. Both lists go from the oldest.
func (r Retention) expired(points []*backup.Point, partial, pinned map[string]bool) (ids []string) {
	kept := map[string]bool{}
	r.keep(points, kept)
	r.keep(slices.DeleteFunc(slices.Clone(points), func(p *backup.Point) bool { return partial[p.ID] }), kept)
	for _, p := range points {
		if !kept[p.ID] && !pinned[p.ID] {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

// lastOfEachOwner returns the points that would stay if each tenure had a repository of its own, and no rule kept more.
// Only a history shows that two points are of one tenure, so each point of a lost one counts as the last of its own.
func (s *State) lastOfEachOwner(points []*backup.Point, partial map[string]bool) map[string]bool {
	type tenure struct {
		cluster  string
		first    int    // its first term
		replaced string // for points that are set aside, the end of their term
	}
	tenures, pinned := map[tenure][]*backup.Point{}, map[string]bool{}
	// A root that names the one before was admitted by an entry, so a term that was inferred for it stands for lost ones.
	lost := slices.ContainsFunc(points, func(p *backup.Point) bool { return p.Previous != "" && s.inferred(p.ID) })
	for _, p := range points {
		pinned[p.ID] = true
		if lost && s.inferred(p.ID) || s.SetAside(p.ID) && s.inLostTerms(p.ID) {
			continue
		}
		own := tenure{cluster: p.Cluster, first: s.tenureOf(s.termOf(p.ID))}
		if s.SetAside(p.ID) {
			own.first, own.replaced = 0, "unknown"
			for _, t := range s.Replaced {
				if t.Cluster == p.Cluster && t.Newest >= p.ID {
					own.replaced = min(own.replaced, t.Newest)
				}
			}
		}
		tenures[own] = append(tenures[own], p)
	}
	for _, own := range tenures {
		for _, id := range (Retention{}).expired(own, partial, nil) {
			delete(pinned, id)
		}
	}
	return pinned
}

// selectionOf identifies the patterns that chose a point's tables.
func selectionOf(p *backup.Point) string { return fmt.Sprintf("%q %q", p.Include, p.Exclude) }

// replaced has an entry for each kept point, with the expired points whose place it takes, from the oldest.
// That is the next kept point of their series, or for a whole point the next whole one.
func (r Retention) replaced(points []*backup.Point, partial, pinned map[string]bool) map[string][]string {
	type kind struct {
		selection string
		partial   bool
	}
	expired, next, replaced := r.expired(points, partial, pinned), map[kind]string{}, map[string][]string{}
	for _, p := range slices.Backward(points) {
		own := kind{selectionOf(p), partial[p.ID]}
		if last := len(expired) - 1; last >= 0 && expired[last] == p.ID {
			expired, replaced[next[own]] = expired[:last], append(replaced[next[own]], p.ID)
		} else {
			next[own], next[kind{own.selection, true}], replaced[p.ID] = p.ID, p.ID, nil
		}
	}
	for _, ids := range replaced {
		slices.Reverse(ids)
	}
	return replaced
}

// keep adds to kept the ids of the points that a rule keeps.
func (r Retention) keep(points []*backup.Point, kept map[string]bool) {
	all := map[string][]*backup.Point{}
	for _, p := range points {
		all[selectionOf(p)] = append(all[selectionOf(p)], p)
	}
	for _, series := range all {
		var age time.Duration
		for i := len(series) - 1; i >= 0 && (len(series)-i <= max(r.Last, 1) || r.Within > 0 && age <= r.Within); i-- {
			if kept[series[i].ID] = true; i > 0 {
				gap := series[i].Time.Sub(series[i-1].Time)
				age += min(gap, cmp.Or(r.LongestGap, gap), math.MaxInt64-age)
			}
		}
		freshest := series[0]
		for _, p := range series {
			if originRank(p) >= originRank(freshest) {
				freshest = p
			}
		}
		kept[freshest.ID] = true
		r.keepLastOfEach(series, days, r.Daily, kept)
		r.keepLastOfEach(series, months, r.Monthly, kept)
	}
}

// A calendar divides time into periods.
type calendar struct {
	layout  string // names a time's period
	longest time.Duration
}

var days, months = calendar{time.DateOnly, 24 * time.Hour}, calendar{"2006-01", 31 * 24 * time.Hour}

// keepLastOfEach keeps the newest point of each of the last so many periods that have one.
func (r Retention) keepLastOfEach(series []*backup.Point, c calendar, count int, kept map[string]bool) {
	var later time.Time // of the last that was kept
	for i := len(series) - 1; i >= 0 && count > 0; i-- {
		at := series[i].Time.UTC()
		if !later.IsZero() && at.Format(c.layout) == later.Format(c.layout) {
			continue
		}
		if r.LongestGap == 0 || !later.IsZero() && later.Sub(at)-c.longest <= r.LongestGap {
			count--
		}
		kept[series[i].ID], later = true, at
	}
}

// originRank orders points by when the full point that they descend from was taken. One that is dated after its
// descendant had a wrong clock, and counts as the earliest, so that any other full point takes its place.
func originRank(p *backup.Point) string {
	if p.Origin > p.ID {
		return ""
	}
	return cmp.Or(p.Origin, p.ID)
}
