package repository

import (
	"cmp"
	"fmt"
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
	// Within keeps the points that are at most so much older than the newest. If backups stop, none expire.
	Within time.Duration
}

// expired returns the ids of the points that are not kept. Both lists go from the oldest.
func (r Retention) expired(points []*backup.Point, partial map[string]bool) (ids []string) {
	kept := map[string]bool{}
	r.keep(points, kept)
	r.keep(slices.DeleteFunc(slices.Clone(points), func(p *backup.Point) bool { return partial[p.ID] }), kept)
	for _, p := range points {
		if !kept[p.ID] {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

// selectionOf identifies the patterns that chose a point's tables.
func selectionOf(p *backup.Point) string { return fmt.Sprintf("%q %q", p.Include, p.Exclude) }

// keep adds to kept the ids of the points that a rule keeps.
func (r Retention) keep(points []*backup.Point, kept map[string]bool) {
	type series struct {
		newest       time.Time
		points, days int
		day          string
		// freshest is the newest point of the latest origin.
		freshest, origin string
	}
	all := map[string]*series{}
	for _, p := range slices.Backward(points) {
		selection := selectionOf(p)
		if all[selection] == nil {
			all[selection] = &series{newest: p.Time}
		}
		s := all[selection]
		s.points++
		keep := s.points <= max(r.Last, 1) || r.Within > 0 && s.newest.Sub(p.Time) <= r.Within
		if day := p.Time.UTC().Format(time.DateOnly); day != s.day {
			s.day, s.days = day, s.days+1
			keep = keep || s.days <= r.Daily
		}
		kept[p.ID] = kept[p.ID] || keep
		if origin := cmp.Or(p.Origin, p.ID); origin > s.origin {
			s.freshest, s.origin = p.ID, origin
		}
	}
	for _, s := range all {
		kept[s.freshest] = true
	}
}
