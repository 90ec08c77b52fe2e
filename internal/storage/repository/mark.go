package repository

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// markedAtOnce is how many points have their pages read together.
const markedAtOnce = 128

// jobObject matches what a backup's writers store, and gives the job's folder. A prune deletes nothing else.
var jobObject = regexp.MustCompile(`^((?:data|pages)/([0-9a-f]{16}))/\d+/[0-9a-f]{16}/`)

// errNoneShows stops a prune, since the folder of roots may only be away, and then everything would look unneeded.
var errNoneShows = errors.New("the repository shows no recovery point, so no data was deleted")

// scanTries bounds how often a scan starts again. Any other prune may make it do so once, and a standing backup's never cease.
const scanTries = 16

var errOvertaken = errors.New("the expired points are deleted, but not their objects, since other prunes keep interrupting this one; " +
	"those delete the objects too, or to do that now, `job pause` the standing backup and repeat the command")

// A marker finds out which objects nothing needs.
type marker struct {
	store   Store
	key     *backup.Key
	ignored map[string]bool          // roots and holds that count as deleted
	garbage map[string]int64         // the sizes of the objects that are not known to be needed
	read    map[string]bool          // the roots, holds and pages whose needs have been taken out of garbage
	spared  map[string]*backup.Point // by the suffix of its id: see standing.go
	own     *Hold                    // during a scan
}

func (m *marker) add(e objstore.Entry) {
	if parts := jobObject.FindStringSubmatch(e.Name); parts != nil && m.spared[idSuffix(parts[2])] == nil {
		m.garbage[e.Name] = e.Size
	}
}

func unreadable(root string, err error) error {
	return fmt.Errorf("cannot tell what %s needs, so no data was deleted (if it is damaged for good, delete it): %w", root, err)
}

// mark takes out of the garbage all that the holds need, and then all that the points need, the known ones and any others.
func (m *marker) mark(ctx context.Context, known ...string) error {
	holds, err := m.holds(ctx)
	if err == nil {
		err = markEach(ctx, m.store, holds, Hold.object, m.holds, m.markHold)
	}
	if err != nil {
		return err
	}
	hidden := map[string]bool{}
	roots := func(ctx context.Context) ([]string, error) {
		l, err := m.points(ctx)
		for _, id := range l.hidden { // until it is deleted, a job can take a hold on it
			hidden[id] = true
		}
		return append(l.ids, l.hidden...), err
	}
	ids, err := roots(ctx)
	if err != nil {
		return err
	}
	ids = slices.Compact(slices.Sorted(slices.Values(append(ids, known...))))
	ids = slices.DeleteFunc(ids, func(id string) bool { return m.ignored[rootName(id)] || m.read[rootName(id)] })
	unspared := slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return m.sparedParent(id) != "" })
	for batch := range slices.Chunk(unspared, markedAtOnce) {
		m.markTogether(ctx, batch)
	}
	// This reads only the points of a batch that failed, to find the one at fault, and spared ones whose parents have gone.
	return markEach(ctx, m.store, ids, rootName, roots, func(ctx context.Context, id string) error {
		if parent := m.sparedParent(id); parent != "" && m.read[rootName(parent)] {
			m.read[rootName(id)] = true
		}
		return m.markRoot(ctx, rootName(id), hidden[id])
	})
}

func (m *marker) holds(ctx context.Context) ([]Hold, error) {
	l, err := readHolds(ctx, m.store)
	if err == nil && m.own != nil && !slices.Contains(l.holds, *m.own) {
		err = checkUnlisted(ctx, m.store, m.own.object())
	}
	return slices.DeleteFunc(slices.Clone(l.holds), func(h Hold) bool { return !l.stands(h) || m.ignored[h.object()] }), err
}

func (m *marker) points(ctx context.Context) (pointList, error) {
	l, err := listPoints(ctx, m.store)
	if err == nil && len(l.ids) == 0 {
		err = errNoneShows
	} else if err == nil && m.own != nil && !slices.Contains(l.scans, endOfPoints(*m.own)) {
		err = checkUnlisted(ctx, m.store, endOfPoints(*m.own))
	}
	return l, err
}

// endOfPoints names an object of a scan that sorts after every root, as its hold does after every other kind of hold.
// A listing that shows it has not ended early.
func endOfPoints(scan Hold) string { return "points/" + scan.String() }

// markEach marks points or holds, except those that have been deleted since. That takes both a new listing that lacks
// one, and the store's word that it has no such object.
func markEach[T comparable](ctx context.Context, store Store, items []T, name func(T) string, list func(context.Context) ([]T, error), mark func(context.Context, T) error) error {
	listed := items
	for _, item := range items {
		for again := false; ; again = true { // a copy may have brought it back since the first try
			failure := mark(ctx, item)
			if failure == nil {
				break
			}
			found, err := exists(ctx, store, name(item))
			if err == nil && !found && slices.Contains(listed, item) {
				listed, err = list(ctx)
			}
			if err != nil {
				return err
			} else if !found && !slices.Contains(listed, item) {
				break
			} else if again {
				return failure
			}
		}
	}
	return nil
}

func (m *marker) markHold(ctx context.Context, h Hold) error {
	if h.Kind == BackupHold {
		maps.DeleteFunc(m.garbage, func(name string, _ int64) bool { return strings.Contains(name, "/"+h.Owner+"/") })
	}
	if h.Point == "" || m.read[rootName(h.Point)] { // the hold has only a copy of that root
		return nil
	}
	return m.markRoot(ctx, h.object(), true)
}

// scan marks all that any point or job needs, now or later. The need for an object passes from a point to a hold, and
// on to the next point, so listings could miss it any number of times if other prunes deleted those points.
//
// But a prune deletes the scans' holds between choosing roots and deleting them. So if this one's hold stands at the end,
// no root that was stored after it has been deleted. Then:
//
//   - A job that was running at the start is in the first listing of holds, or its point is there for the listings that follow.
//   - A point that the first listing of points lacks is new, or can get no more holds.
//   - Any hold that it has is in the second listing of holds, or has given way to a new point, which is in the last listing.
//
// Every later job takes its hold on a point that is covered in one of these ways, and stores only unlisted objects.
// The Promela model is internal/replication/model/prunes.pml.
func (m *marker) scan(ctx context.Context, requests *unanswered) error {
	for range scanTries {
		own := Hold{Kind: scanHold, Owner: backup.NewID()}
		err := m.scanUnder(ctx, own)
		cleanup, cancel := afterInterrupt(ctx)
		_ = m.store.Delete(cleanup, endOfPoints(own)) // or else the next prune does
		cancel()
		if err = cmp.Or(err, requests.release(ctx, m.store, own)); !errors.Is(err, errHoldLost) {
			return err
		}
	}
	return errOvertaken
}

func (m *marker) scanUnder(ctx context.Context, own Hold) error {
	m.own = &own
	for _, name := range []string{own.object(), endOfPoints(own)} {
		if err := putOnce(ctx, m.store, name, nil); err != nil { // a full disk still takes an empty file
			return err
		}
	}
	for range 2 {
		if err := m.mark(ctx); err != nil {
			return err
		}
	}
	return own.check(ctx, m.store)
}

// markTogether is [marker.markRoot] for many points. If any cannot be read, none counts as read.
func (m *marker) markTogether(ctx context.Context, ids []string) {
	var points []*backup.Backup
	err := parallel.Ordered(ctx, len(ids), parallelReads,
		func(ctx context.Context, i int) (*backup.Backup, error) { return Open(ctx, m.store, m.key, ids[i]) },
		func(_ int, b *backup.Backup) error {
			points = append(points, b)
			return nil
		})
	if err == nil && backup.ExtentsOf(ctx, points, m.read, func(e backup.Extent) { delete(m.garbage, e.Name) }) == nil {
		for _, id := range ids {
			m.read[rootName(id)] = true
		}
	}
}

func (m *marker) markRoot(ctx context.Context, name string, mayBeLate bool) error {
	if m.ignored[name] || m.read[name] {
		return nil
	}
	b, err := backup.OpenWithKey(ctx, rootedAt{m.store, name}, m.key)
	if err == nil {
		err = b.Extents(ctx, m.read, func(e backup.Extent) { delete(m.garbage, e.Name) })
		// A hold or root that came too late names pages that are gone, and nobody needs anything of it.
		if mayBeLate && errors.Is(err, backup.ErrInvalid) {
			return nil
		}
	}
	if m.read[name] = err == nil; err != nil {
		return unreadable(name, err)
	}
	return nil
}
