package repository

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/units"
)

// A lackError says which tables a point lacks.
type lackError string

func (e lackError) Error() string { return string(e) + "; name the one to restore with --point" }

// CheckCovers fails if a point leaves out wanted tables that an earlier point has, by its patterns or because it is partial.
// Of the earlier points that leave out the same tables as each other, it looks at the last. It needs only b's root.
func (s *State) CheckCovers(ctx context.Context, store Store, key *backup.Key, b *backup.Backup, wanted backup.Selection) error {
	why := b.Point.Scope()
	if b.Missing.Count > 0 {
		why = "it is partial"
	} else if why == "" {
		return nil
	}
	isWanted, err := wanted.Matcher()
	if err != nil {
		return err
	}
	isLeftOut, err := leftOutOf(ctx, store, key, b)
	if err != nil {
		return err
	}
	if s.unlistedUntil != "" {
		if s, err = readWholeState(ctx, store); err != nil {
			return err
		}
	}
	kindOf := func(b *backup.Backup) string { return fmt.Sprint(selectionOf(b.Point), b.Missing) }
	others, unlike := map[string]*backup.Backup{}, 0
	earlier := slices.DeleteFunc(s.points(), func(id string) bool { return id >= b.Point.ID })
	err = eachOf(ctx, store, key, earlier, readable(func(other *backup.Backup) {
		if kindOf(other) != kindOf(b) {
			others[kindOf(other)], unlike = other, unlike+1
		}
	}))
	if err != nil {
		return err
	}
	for _, other := range slices.SortedFunc(maps.Values(others), func(x, y *backup.Backup) int { return strings.Compare(y.Point.ID, x.Point.ID) }) {
		tables, err := other.Tables(ctx, backup.Selection{})
		if err != nil {
			return fmt.Errorf("cannot tell whether point %s lacks tables of point %s, so name one with --point: %w", b.Point.ID, other.Point.ID, err)
		}
		var lacking []string
		for _, t := range tables {
			if isWanted(t.Name) && isLeftOut(t.Name) {
				lacking = append(lacking, t.Name)
			}
		}
		if len(lacking) > 0 {
			return lackError(fmt.Sprintf("point %s lacks the tables %s, which the earlier point %s has: %s", b.Point.ID, units.Some(lacking), other.Point.ID, why))
		}
	}
	// A table that was dropped before its restore is only in older points, and those may be too many to read.
	if lacking := slices.DeleteFunc(slices.Clone(b.Missing.Names), func(name string) bool { return !isWanted(name) }); len(lacking) > 0 && unlike > len(others) {
		return lackError(fmt.Sprintf("point %s lacks the tables %s, which earlier points may have: %s", b.Point.ID, units.Some(lacking), why))
	}
	return nil
}

// leftOutOf returns a test for the tables that a point lacks although its cluster may have had them.
func leftOutOf(ctx context.Context, store Store, key *backup.Key, b *backup.Backup) (func(table string) bool, error) {
	isSelected, err := backup.Selection{Include: b.Point.Include, Exclude: b.Point.Exclude}.Matcher()
	if err != nil || b.Missing.Count == 0 {
		return func(table string) bool { return !isSelected(table) }, err
	}
	if b, err = Open(ctx, store, key, b.Point.ID); err != nil {
		return nil, err
	}
	tables, err := b.Tables(ctx, backup.Selection{})
	present, allNamed := map[string]bool{}, b.Missing.Count == int64(len(b.Missing.Names))
	for _, t := range tables {
		present[t.Name] = true
	}
	return func(table string) bool {
		return !present[table] && (!isSelected(table) || !allNamed || slices.Contains(b.Missing.Names, table))
	}, err
}
