package repository

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
)

// A table's ChangedIn names the last point that changed it or gave it its name. So if two points have the same one, none between them need be read.
// Nothing else shows that: a table may be renamed and renamed back, or go and be restored, and then have the same objects.

const (
	// Between two points that may differ, all are read if there are at most probesAtOnce. Otherwise up to so many divide them.
	probesAtOnce = 64
)

// The kinds of [TableEvent].
const (
	Appeared = "appeared"
	Changed  = "changed"
	// Rewritten is a table that was stored or compared anew, and has the same totals. Only a comparison shows whether a pair differs.
	Rewritten = "rewritten"
	Went      = "went"
	// Oldest is a table in the oldest point that could have it.
	Oldest = "oldest"
)

// A TableEvent is a point at which a table differs from the point before, of those whose backups did not leave it out.
type TableEvent struct {
	Kind string
	// Point has the table as After, and Previous as Before. A table that is absent has no name.
	Point, Previous string
	Before, After   backup.Table
	// Contested says that another cluster may have served at the time of Previous.
	Contested bool
}

// A sighting is what one point has of a table.
type sighting struct {
	id string
	// telling is false if the point's backup left the table out, or the point has gone or is damaged.
	telling bool
	table   backup.Table
	objects [sha256.Size]byte // a digest of where its pairs are stored, unless it has a ChangedIn
}

func (s *sighting) same(o *sighting) bool {
	a, b := &s.table, &o.table
	return s.telling && o.telling && a.Name == b.Name && a.SourceID == b.SourceID && a.Totals == b.Totals && a.ChangedIn == b.ChangedIn && s.objects == o.objects
}

// A timeline follows one table from the newest point to the oldest.
type timeline struct {
	store   Store
	key     *backup.Key
	state   *State
	name    string
	each    func(TableEvent) (enough bool, _ error)
	later   *sighting // the last that was telling
	damaged []error
}

// TableEvents calls each, from the newest to the oldest, for the events of a table up to a point, or with no id in all of the history.
// It goes on past damaged points, and then fails.
func TableEvents(ctx context.Context, store Store, key *backup.Key, table, upTo string, each func(TableEvent) (enough bool, _ error)) error {
	s, ids, err := historyIDs(ctx, store, key)
	if ids = slices.DeleteFunc(ids, func(id string) bool { return upTo != "" && id > upTo }); err != nil || len(ids) == 0 {
		return err
	}
	t := &timeline{store: store, key: key, name: table, each: each, state: s}
	slices.Reverse(ids)
	err = t.walk(ctx, nil, ids, nil)
	if err == nil && t.later != nil && t.later.table.Name != "" {
		_, err = each(TableEvent{Kind: Oldest, Point: t.later.id, After: t.later.table})
	} else if errors.Is(err, errEnough) {
		err = nil
	}
	return errors.Join(append(t.damaged, err)...)
}

// historyIDs returns the points that are neither set aside nor disputed, oldest first.
func historyIDs(ctx context.Context, store Store, key *backup.Key) (*State, []string, error) {
	if err := Check(ctx, store, key); err != nil {
		return nil, nil, err
	}
	s, err := ReadState(ctx, store)
	if err == nil {
		err = s.InferTerms(ctx, store, key)
	}
	if err != nil {
		return nil, nil, err
	}
	return s, slices.DeleteFunc(s.points(), s.Disputed), nil
}

// walk visits the points that matter among some, which go from the newest and lie between two others. Those may be nil.
func (t *timeline) walk(ctx context.Context, newer *sighting, ids []string, older *sighting) error {
	if len(ids) == 0 || newer != nil && older != nil && newer.same(older) && newer.table.ChangedIn != "" {
		return nil
	}
	count := len(ids)
	if count > probesAtOnce {
		count = min(count/probesAtOnce+2, probesAtOnce)
	}
	position := func(i int) int { return i * (len(ids) - 1) / max(count-1, 1) }
	type probe struct {
		*sighting
		damage error
	}
	next := 0
	return parallel.Ordered(ctx, count, probesAtOnce, func(ctx context.Context, i int) (probe, error) {
		s := &sighting{id: ids[position(i)]}
		switch err := t.look(ctx, s); {
		case err == nil || errors.Is(err, ErrNoPoint): // it has just been pruned
			return probe{s, nil}, nil
		case isDamage(err):
			return probe{s, fmt.Errorf("point %s: %w", s.id, err)}, nil
		default:
			return probe{}, err
		}
	}, func(i int, p probe) error {
		if err := t.walk(ctx, newer, ids[next:position(i)], p.sighting); err != nil {
			return err
		}
		if newer, next = p.sighting, position(i)+1; p.damage != nil {
			t.damaged = append(t.damaged, p.damage)
		}
		return t.visit(p.sighting)
	})
}

func (t *timeline) look(ctx context.Context, s *sighting) error {
	b, err := Open(ctx, t.store, t.key, s.id)
	if err != nil {
		return err
	}
	tables, err := b.TablesBetween(ctx, t.name, t.name)
	if err != nil {
		return err
	} else if len(tables) == 0 {
		s.telling = !b.MayHaveLeftOut(t.name)
		return nil
	}
	if s.table = tables[0]; s.table.ChangedIn == "" {
		objects := sha256.New()
		err = b.BaseFiles(ctx, tables, func(_ int, f backup.File) error {
			_, err := fmt.Fprintln(objects, f.Extent(), f.ChangeLists())
			return err
		})
		objects.Sum(s.objects[:0])
	}
	s.telling = err == nil
	return err
}

// visit takes the next older point.
func (t *timeline) visit(s *sighting) error {
	later := t.later
	if !s.telling {
		return nil
	} else if t.later = s; later == nil || later.same(s) {
		return nil
	}
	e := TableEvent{Rewritten, later.id, s.id, s.table, later.table, t.state.contested(s.id, TimeOf(s.id))}
	switch {
	case e.Before.Name == "":
		e.Kind = Appeared
	case e.After.Name == "":
		e.Kind = Went
	case e.Before.Totals != e.After.Totals:
		e.Kind = Changed
	}
	enough, err := t.each(e)
	if err == nil && enough {
		return errEnough
	}
	return err
}

// LastSeen returns the last point before the given one that has a table for a pattern, or "". It reads every later one.
// It also reports whether another cluster may have served at the time of that point.
func LastSeen(ctx context.Context, store Store, key *backup.Key, pattern, before string) (id string, contested bool, _ error) {
	s, ids, err := historyIDs(ctx, store, key)
	if err != nil {
		return "", false, err
	}
	ids = slices.DeleteFunc(ids, func(id string) bool { return id >= before })
	slices.Reverse(ids)
	err = parallel.Ordered(ctx, len(ids), probesAtOnce, func(ctx context.Context, i int) (bool, error) {
		b, err := Open(ctx, store, key, ids[i])
		var tables []backup.Table
		if err == nil {
			tables, err = b.Matching(ctx, []string{pattern})
		}
		if errors.Is(err, ErrNoPoint) || isDamage(err) {
			return false, nil
		}
		return len(tables) > 0, err
	}, func(i int, found bool) error {
		if !found {
			return nil
		}
		id = ids[i]
		return errEnough
	})
	if errors.Is(err, errEnough) {
		err = nil
	}
	return id, id != "" && s.contested(id, TimeOf(id)), err
}

var errEnough = errors.New("no more points are needed")
