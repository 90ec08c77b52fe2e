// Package repository keeps many recovery points under one URL, where they share pages and data files.
//
//	manifest.json    a marker, which names the key
//	points/ID.json   each point's root
//	history/N.json   who may add a point, and which is the newest: see history.go
//	holds/NAME       what running jobs and commands need
//	late/NAME        holds that have ended, but whose requests may still arrive
//	pages/, data/    objects, in a folder for each backup job
//
// No lock or clock keeps backups, restores, prunes and copies from harming each other. They rely on these rules, and
// on listings that show every finished write:
//
//  1. A point names only objects of its own folder and objects that its parent names. Its root is stored last.
//  2. A job stores a hold, with a copy of the root that it needs, and then checks that the point is still there.
//     A backup does so before it stores any object, and its hold also covers its folder.
//  3. Only a prune deletes what a root may name. It deletes roots first, and then only objects that it listed before it read
//     the remaining roots and holds. So either the job sees that the point is gone, or the prune sees the hold.
//  4. Only a copy stores an object under a name that may have been deleted. A prune announces its deletions in a hold
//     and then looks for copies, and a copy stores its hold and then looks for such announcements: see notice.go.
//  5. A prune makes its last reading of the roots and holds under a hold of its own, which any other prune deletes before
//     it deletes a root. A prune that has lost that hold reads them again.
package repository

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"regexp"
	"slices"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/storage/finalize"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// parallelReads is how many roots are read at once.
const parallelReads = 32

// ErrNoPoint means that a repository lacks the point that was asked for.
var ErrNoPoint = errors.New("the repository has no such recovery point")

// ErrSingle means that a URL holds a backup that stands alone.
var ErrSingle = errors.New("the URL holds a single backup, not a repository of recovery points")

// A Store holds a repository or a single backup. [objstore.RetryingStore] is one.
type Store interface {
	finalize.Store
	backup.RangeSource
	Delete(ctx context.Context, name string) error
	Sweep(ctx context.Context, folder string, keep func(name string) bool) error
	Endpoint() string
}

// TimeLayout writes a point's time exactly.
const TimeLayout = "2006-01-02T15:04:05.000Z07:00"

const idLayout = "20060102-150405.000"

var idPattern = regexp.MustCompile(`^\d{8}-\d{6}\.\d{3}-[0-9a-f]{8}$`)

// PointID returns the id of the point that the backup with the given folder takes at a time. Ids sort by time.
func PointID(at time.Time, folder string) string { return at.UTC().Format(idLayout) + idSuffix(folder) }

func idSuffix(folder string) string { return "-" + folder[:8] }

// suffixOf returns the idSuffix in a valid id.
func suffixOf(id string) string { return id[len(idLayout):] }

// TimeOf returns the time in a valid id.
func TimeOf(id string) time.Time {
	at, _ := time.Parse(idLayout, id[:min(len(id), len(idLayout))])
	return at
}

// CheckID fails unless id could name a point.
func CheckID(id string) error {
	if !idPattern.MatchString(id) {
		return fmt.Errorf("%.64q is not a recovery point's id; `longshore backups list URL` shows them", id)
	}
	return nil
}

func rootName(id string) string { return "points/" + id + ".json" }

// RootExtent describes the object that holds a point's root, as it is stored.
func RootExtent(point *backup.Backup) backup.Extent {
	return backup.Extent{Name: rootName(point.Point.ID), Size: int64(len(point.Root())), SHA256: point.Digest}
}

// At returns the store as if it held only one point, with its root under [backup.RootName]. With no id, it returns store.
func At(store Store, id string) Store {
	if id == "" {
		return store
	}
	return rootedAt{store, rootName(id)}
}

type rootedAt struct {
	Store
	root string
}

func (s rootedAt) resolve(name string) string {
	if name == backup.RootName {
		return s.root
	}
	return name
}

func (s rootedAt) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	return s.Store.Get(ctx, s.resolve(name))
}

func (s rootedAt) PutNew(ctx context.Context, name string, body io.ReadSeeker) error {
	return s.Store.PutNew(ctx, s.resolve(name), body)
}

func (s rootedAt) PutNewIf(ctx context.Context, name string, body io.ReadSeeker, check func() error) error {
	return s.Store.PutNewIf(ctx, s.resolve(name), body, check)
}

// Check fails unless the store holds a repository whose key is the given one.
// The marker is so short that two readings can have the same wrong bit, so a refusal needs a second look.
func Check(ctx context.Context, store Store, key *backup.Key) error {
	err := checkOnce(ctx, store, key)
	if errors.Is(err, backup.ErrKey) || errors.Is(err, backup.ErrInvalid) {
		return checkOnce(ctx, store, key)
	}
	return err
}

func checkOnce(ctx context.Context, store Store, key *backup.Key) error {
	marker, err := ReadMarker(ctx, store)
	if err != nil {
		return err
	}
	return key.Match(marker.KeyID)
}

// ReadMarker describes the repository in store. It fails with [ErrSingle] if a backup is there instead.
func ReadMarker(ctx context.Context, store Store) (backup.RepositoryError, error) {
	_, err := backup.Open(ctx, store)
	marker, found := errors.AsType[backup.RepositoryError](err)
	switch {
	case found:
		return marker, nil
	case err == nil || errors.Is(err, backup.ErrKey):
		return marker, ErrSingle
	}
	return marker, err
}

// Create is [Check], after making a repository if the store has no root.
func Create(ctx context.Context, store Store, key *backup.Key) error {
	if err := Check(ctx, store, key); !absent(err) {
		return err
	}
	ids, err := IDs(ctx, store)
	if err == nil && len(ids) > 0 { // the marker has been lost, and must not come back with another key
		_, err = Open(ctx, store, key, last(ids))
	}
	if errors.Is(err, backup.ErrKey) {
		return err
	}
	if err := store.PutNew(ctx, backup.RootName, bytes.NewReader(backup.RepositoryMarker(key))); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return Check(ctx, store, key)
}

// absent reports whether the store is there, and says that it lacks an object.
func absent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) && !errors.Is(err, objstore.ErrNoBucket)
}

// IDs lists the repository's points, oldest first.
func IDs(ctx context.Context, store Store) ([]string, error) {
	l, err := listPoints(ctx, store)
	return l.ids, err
}

// confirmedPoints is [listPoints] from two listings, since no checksum covers one. Where they differ, it asks for the root.
func confirmedPoints(ctx context.Context, store Store) (pointList, error) {
	one, err := listPoints(ctx, store)
	if err != nil {
		return pointList{}, err
	}
	other, err := listPoints(ctx, store)
	if err != nil {
		return pointList{}, err
	}
	first, second := one.ids, other.ids
	var ids, doubtful []string
	for _, id := range slices.Concat(first, second) {
		if has(first, id) && has(second, id) {
			ids = append(ids, id)
		} else {
			doubtful = append(doubtful, id)
		}
	}
	err = parallel.Ordered(ctx, len(doubtful), parallelReads,
		func(ctx context.Context, i int) (bool, error) { return hasPoint(ctx, store, doubtful[i]) },
		func(i int, found bool) error {
			if found {
				ids = append(ids, doubtful[i])
			}
			return nil
		})
	slices.Sort(ids)
	return pointList{ids: slices.Compact(ids), hidden: slices.Concat(one.hidden, other.hidden, doubtful)}, err
}

// hasPoint asks the store for a root that has no tombstone.
func hasPoint(ctx context.Context, store Store, id string) (bool, error) {
	if found, err := isShown(ctx, store, rootName(id)); !found {
		return false, err
	}
	pruned, err := isShown(ctx, store, tombstoneName(id))
	return !pruned, err
}

// Open opens a point, or with no id a single backup.
func Open(ctx context.Context, store Store, key *backup.Key, id string) (*backup.Backup, error) {
	b, err := backup.OpenWithKey(ctx, At(store, id), key)
	switch {
	case id == "":
		return b, err
	case absent(err):
		return nil, fmt.Errorf("%w: %s; `longshore backups list URL` shows those that it has", ErrNoPoint, id)
	case err != nil:
		return nil, fmt.Errorf("%s: %w", rootName(id), err)
	case b.Point == nil || b.Point.ID != id:
		return nil, fmt.Errorf("%w: %s is the root of another backup", backup.ErrInvalid, rootName(id))
	}
	b.Point.Time = TimeOf(id) // nothing would show damage to a plain root's own field
	return b, nil
}

// Each opens every point, oldest first, and passes it or its error to visit.
func Each(ctx context.Context, store Store, key *backup.Key, visit func(*backup.Backup, error) error) error {
	ids, err := IDs(ctx, store)
	if err != nil {
		return err
	}
	return eachOf(ctx, store, key, ids, func(_ string, b *backup.Backup, err error) error { return visit(b, err) })
}

// eachOf is [Each] for the given points.
func eachOf(ctx context.Context, store Store, key *backup.Key, ids []string, visit func(id string, b *backup.Backup, err error) error) error {
	type opened struct {
		backup *backup.Backup
		err    error
	}
	return parallel.Ordered(ctx, len(ids), parallelReads, func(ctx context.Context, i int) (opened, error) {
		b, err := Open(ctx, store, key, ids[i])
		return opened{b, err}, nil
	}, func(i int, o opened) error {
		if errors.Is(o.err, ErrNoPoint) { // it has just been pruned
			return nil
		}
		return visit(ids[i], o.backup, o.err)
	})
}

// EachReadable is [Each] for the points whose roots are sound.
func EachReadable(ctx context.Context, store Store, key *backup.Key, visit func(*backup.Backup)) error {
	ids, err := IDs(ctx, store)
	if err != nil {
		return err
	}
	return eachOf(ctx, store, key, ids, readable(visit))
}

// readable returns a visitor for [eachOf] that passes over damaged roots.
func readable(visit func(*backup.Backup)) func(string, *backup.Backup, error) error {
	return func(_ string, b *backup.Backup, err error) error {
		if err == nil {
			visit(b)
		} else if isDamage(err) {
			return nil
		}
		return err
	}
}
