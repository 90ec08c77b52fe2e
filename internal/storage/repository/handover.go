package repository

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/units"
)

// A table that a point lacks counts as dropped only if the point's cluster once had it. A cluster that takes a repository over may
// have restored just some tables. So a take-over compares it with the last owner's points, and marks its term if it has
// every table. After any other take-over, a reader makes that comparison.

// wholeMark follows STORE in the id of such a term: see home.go.
const wholeMark = ".whole"

// lastTables returns the names of the tables in the last of some points, and in the last that leaves none out.
// It also returns the cluster of the last, and passes over the points of any other.
func lastTables(ctx context.Context, store Store, key *backup.Key, ids []string) (tables map[string]string, cluster string, _ error) {
	tables, ids = map[string]string{}, slices.Clone(ids)
	slices.Reverse(ids)
	err := eachOf(ctx, store, key, ids, func(id string, b *backup.Backup, err error) error {
		if err != nil {
			return err
		}
		first, whole := cluster == "", b.Point.Scope() == "" && b.Missing.Count == 0
		if first {
			cluster = b.Point.Cluster
		}
		if b.Point.Cluster != cluster {
			return errEnough
		}
		if first || whole {
			names, err := tableNames(ctx, store, key, id)
			if err != nil {
				return err
			}
			for _, name := range names {
				tables[name] = max(tables[name], id)
			}
		}
		if whole {
			return errEnough
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		err = nil
	}
	return tables, cluster, err
}

func tableNames(ctx context.Context, store Store, key *backup.Key, id string) (names []string, _ error) {
	b, err := Open(ctx, store, key, id)
	if err != nil {
		return nil, err
	}
	tables, err := b.Tables(ctx, backup.Selection{})
	if errors.Is(err, backup.ErrNoMatch) { // it has none
		return nil, nil
	}
	for _, t := range tables {
		names = append(names, t.Name)
	}
	return names, err
}

// checkInherits reports whether the author has all the last owner's tables, and fails if it lacks one that it requires.
func (a Author) checkInherits(ctx context.Context, store Store, key *backup.Key, s *State) (whole bool, _ error) {
	if a.Follows || a.HasTable == nil {
		return a.Follows, nil
	}
	next := *s
	next.Terms = slices.Clone(s.Terms)
	a.dispute(&next.history)
	tables, cluster, err := lastTables(ctx, store, key, slices.DeleteFunc(s.points(), next.Disputed))
	if isDamage(err) { // a take-over may be the cure for that
		return false, nil
	} else if err != nil || cluster == a.Cluster {
		return err == nil, err
	}
	maps.DeleteFunc(tables, func(name, _ string) bool { return a.HasTable(name) })
	whole = len(tables) == 0 && cluster != ""
	maps.DeleteFunc(tables, func(name, _ string) bool { return !a.RequiresTable(name) })
	if len(tables) > 0 {
		return false, fmt.Errorf("this cluster lacks the tables %s, which the last owner's point %s has; restore them first, or add --allow-partial "+
			"to take the repository over now, after which only --point restores them", units.Some(slices.Sorted(maps.Keys(tables))), slices.Max(slices.Collect(maps.Values(tables))))
	}
	return whole, nil
}

// CheckHandOvers fails if a point lacks wanted tables of a former owner, which the next owner is not known to have had.
func (s *State) CheckHandOvers(ctx context.Context, store Store, key *backup.Key, id string, wanted backup.Selection) error {
	var unproven []term
	for i, t := range s.Terms {
		if i > 0 && t.After != "" && t.After < id && t.Cluster != s.Terms[i-1].Cluster && !t.Disputed && !strings.Contains(t.Term, wholeMark) {
			unproven = append(unproven, t)
		}
	}
	if len(unproven) == 0 {
		return nil
	}
	isWanted, err := wanted.Matcher()
	if err == nil && s.unlistedUntil != "" {
		s, err = readWholeState(ctx, store)
	}
	if err != nil {
		return err
	}
	ids := slices.DeleteFunc(s.points(), func(other string) bool { return other > id || s.Disputed(other) })
	for _, t := range slices.Backward(unproven) {
		next := slices.IndexFunc(ids, func(other string) bool { return other > t.After })
		if next <= 0 {
			continue
		}
		tables, cluster, err := lastTables(ctx, store, key, ids[:next])
		if err == nil && cluster == t.Cluster {
			continue
		}
		maps.DeleteFunc(tables, func(name, _ string) bool { return !isWanted(name) })
		for _, later := range slices.Compact([]string{id, ids[next]}) {
			if err == nil && len(tables) > 0 {
				var names []string
				names, err = tableNames(ctx, store, key, later)
				for _, name := range names {
					delete(tables, name)
				}
			}
		}
		if err != nil {
			return fmt.Errorf("cannot tell whether point %s lacks tables of a former owner, so pass --point %[1]s to restore it as it is: %w", id, err)
		} else if len(tables) > 0 {
			former := slices.Max(slices.Collect(maps.Values(tables)))
			return fmt.Errorf("point %s lacks the tables %s, which a former owner's point has, and which the next owner may never have restored; "+
				"pass --point %s for those, or --point %[1]s for the others; `longshore backups prune URL --delete %[3]s` gives them up",
				id, units.Some(slices.Sorted(maps.Keys(tables))), former)
		}
	}
	return nil
}
