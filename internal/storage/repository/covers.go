package repository

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/units"
)

// CheckCovers fails if the patterns of a point leave out wanted tables that an earlier point has.
// Of each other selection, it looks at the last point before that one.
func CheckCovers(ctx context.Context, store Store, key *backup.Key, point *backup.Point, wanted backup.Selection) error {
	isWanted, err := matcher(wanted)
	if err != nil {
		return err
	}
	isCovered, err := matcher(backup.Selection{Include: point.Include, Exclude: point.Exclude})
	if err != nil {
		return err
	}
	others := map[string]*backup.Backup{}
	err = EachReadable(ctx, store, key, func(b *backup.Backup) {
		if b.Point.ID < point.ID && selectionOf(b.Point) != selectionOf(point) {
			others[selectionOf(b.Point)] = b
		}
	})
	if err != nil {
		return err
	}
	for _, selection := range slices.Sorted(maps.Keys(others)) {
		tables, err := others[selection].Tables(ctx, backup.Selection{})
		if err != nil {
			return err
		}
		var lacking []string
		for _, t := range tables {
			if isWanted(t.Name) && !isCovered(t.Name) {
				lacking = append(lacking, t.Name)
			}
		}
		if len(lacking) > 0 {
			return fmt.Errorf("point %s lacks the tables %s, which the earlier point %s has: %s; name the one to restore with --point",
				point.ID, units.Some(lacking), others[selection].Point.ID, point.Scope())
		}
	}
	return nil
}

func matcher(s backup.Selection) (func(table string) bool, error) {
	include, err := backup.CompileGlobs(s.Include)
	if err != nil {
		return nil, err
	}
	exclude, err := backup.CompileGlobs(s.Exclude)
	return func(table string) bool { return (len(s.Include) == 0 || include.Match(table)) && !exclude.Match(table) }, err
}
