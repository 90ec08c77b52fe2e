package repository

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

const holdsFolder = "holds"

// The kinds of hold.
const (
	BackupHold  = "backup"
	RestoreHold = "restore"
	DiffHold    = "diff"
	// A FollowHold is a RestoreHold that also asks prunes to keep the points of the next followSpan, which a standby applies in turn.
	// A prune that began before it was taken may still delete those. Of one attempt's, only that of the last point counts.
	FollowHold = "follow"
	copyHold   = "copy"
	commitHold = "commit"
	pruneHold  = "prune"
	scanHold   = "scan"
	// A releaseMark stands for the deletion of its owner's holds, if the owner may not delete.
	releaseMark = "released"
)

// followSpan bounds what a standby that has gone keeps from prunes.
const followSpan = 24 * time.Hour

// A Hold is an object that tells others what a job or command needs. It never expires: its owner releases it,
// or an operator who knows that the owner has gone.
type Hold struct {
	Kind string
	// Owner is 16 hexadecimal digits. For a backup it is the name of its folders.
	Owner   string
	Attempt uint64
	Point   string // may be empty
}

var holdPattern = regexp.MustCompile(`^[a-z]+/([a-z]+)-([0-9a-f]{16})-(0|[1-9]\d{0,17})(?:-of-([0-9a-f.-]+))?$`)

// String returns the name by which operators know the hold.
func (h Hold) String() string {
	return strings.TrimSuffix(fmt.Sprintf("%s-%s-%d-of-%s", h.Kind, h.Owner, h.Attempt, h.Point), "-of-")
}

func (h Hold) object() string { return holdsFolder + "/" + h.String() }

func (h Hold) withoutPoint() Hold { return Hold{Kind: h.Kind, Owner: h.Owner, Attempt: h.Attempt} }

// Holds lists the repository's holds, in order of name.
func Holds(ctx context.Context, store Store) ([]Hold, error) {
	return listHolds(ctx, store, holdsFolder)
}

func listHolds(ctx context.Context, store Store, folder string) ([]Hold, error) {
	var objects []objstore.Entry
	err := store.List(ctx, folder, func(e objstore.Entry) { objects = append(objects, e) })
	slices.SortFunc(objects, byName)
	return holdsIn(objects), err
}

func byName(a, b objstore.Entry) int { return strings.Compare(a.Name, b.Name) }

// holdsIn returns the holds among some objects.
func holdsIn(objects []objstore.Entry) (holds []Hold) {
	for _, e := range objects {
		if parts := holdPattern.FindStringSubmatch(e.Name); parts != nil {
			attempt, _ := strconv.ParseUint(parts[3], 10, 64) // the pattern has checked it
			holds = append(holds, Hold{parts[1], parts[2], attempt, parts[4]})
		}
	}
	return holds
}

// Take stores the hold, for point if that is not nil. If it succeeds, all that the point names stays until the hold
// is released. It fails with [ErrNoPoint] if a prune came first. Even a hold that failed must be released.
func (h Hold) Take(ctx context.Context, store Store, point *backup.Backup) error {
	if point == nil {
		return putOnce(ctx, store, h.object(), []byte("\n"))
	}
	h.Point = point.Point.ID
	if err := putOnce(ctx, store, h.object(), point.Root()); err != nil {
		return err
	}
	_, err := store.Size(ctx, rootName(h.Point))
	if absent(err) {
		return fmt.Errorf("%w: %s has just been pruned", ErrNoPoint, h.Point)
	}
	return err
}

// MoveTo takes the hold for another point, and then deletes it for h.Point, if that is set. It lists nothing.
// After a failure it may stand for both, and [Hold.Release] deletes all.
func (h Hold) MoveTo(ctx context.Context, store Store, point *backup.Backup) (Hold, error) {
	if err := h.Take(ctx, store, point); err != nil {
		return h, err
	}
	old := h
	if h.Point = point.Point.ID; old.Point == "" || old == h {
		return h, nil
	}
	if err := store.Delete(ctx, old.object()); !errors.Is(err, objstore.ErrDenied) { // or else a prune does
		return h, err
	}
	return h, nil
}

// Stands reports whether the hold is in the store, and has not been marked as released.
func (h Hold) Stands(ctx context.Context, store Store) (bool, error) {
	holds, err := holdsOf(ctx, store, h.Owner)
	return slices.Contains(holds, h) && listOf(holds, nil).stands(h), err
}

// errHoldLost means that another command or an operator has released a command's hold, so that it must start again.
var errHoldLost = errors.New("the command's hold was released")

// check fails with [errHoldLost] if the hold has been released.
func (h Hold) check(ctx context.Context, store Store) error {
	holds, err := Holds(ctx, store)
	switch {
	case err != nil:
		return err
	case !slices.Contains(holds, h):
		return checkUnlisted(ctx, store, h.object())
	case !listOf(holds, nil).stands(h):
		return errHoldLost
	}
	return nil
}

// checkUnlisted is for a command's own object that a listing lacked. Either another command has deleted it, or the listing is wrong.
func checkUnlisted(ctx context.Context, store Store, name string) error {
	if found, err := exists(ctx, store, name); !found {
		return cmp.Or(err, errHoldLost)
	}
	return fmt.Errorf("the store has %s but does not list it, so its listings cannot be trusted; check the URL's prefix, the store, and any gateway on the way", name)
}

// Release deletes the owner's holds of h's attempt and of earlier ones, whatever their points.
// Without the right to list, it deletes only h itself, if that has a point.
func (h Hold) Release(ctx context.Context, store Store) error {
	holds, err := holdsOf(ctx, store, h.Owner)
	if errors.Is(err, objstore.ErrDenied) && h.Point != "" {
		return h.drop(ctx, store)
	}
	for _, other := range holds {
		if err == nil && h.covers(other) && (other.Attempt == h.Attempt || listOf(holds, nil).stands(other)) {
			err = other.drop(ctx, store)
		}
	}
	return err
}

// drop deletes the hold, or marks it as released if the store does not allow that.
func (h Hold) drop(ctx context.Context, store Store) error {
	err := store.Delete(ctx, h.object())
	if errors.Is(err, objstore.ErrDenied) {
		return Hold{Kind: releaseMark, Owner: h.Owner, Attempt: h.Attempt}.Take(ctx, store, nil)
	}
	return err
}

// covers reports whether releasing h releases other.
func (h Hold) covers(other Hold) bool {
	return other.Kind != releaseMark && other.Owner == h.Owner && other.Attempt <= h.Attempt
}

// A need is the roots that the owners of some holds need: to read their points, or to read back the ones that they add.
type need map[string]bool // by a point's id, or its suffix

func needOf(holds []Hold) need {
	n := need{}
	for _, h := range holds {
		if n[h.Point] = true; h.Kind == BackupHold {
			n[idSuffix(h.Owner)] = true
		}
	}
	return n
}

func (n need) has(id string) bool { return n[id] || n[suffixOf(id)] }

// follows reports whether the owner of a [FollowHold] would like to read a point that comes after its own.
func (h Hold) follows(id string) bool {
	return h.Point < id && TimeOf(id).Sub(TimeOf(h.Point)) <= followSpan
}

func (h Hold) adds(id string) bool {
	return h.Kind == BackupHold && strings.HasSuffix(id, idSuffix(h.Owner))
}

// Held is [At] for a job that has begun. A prune that ran as the job took its hold may have deleted the point's root,
// and nothing else, so the root is then read from a hold.
func Held(store Store, id string) backup.RangeSource {
	if id == "" {
		return store
	}
	return held{At(store, id), id}
}

type held struct {
	Store
	id string
}

func (s held) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	body, err := s.Store.Get(ctx, name)
	if name != backup.RootName || !absent(err) {
		return body, err
	}
	holds, _ := Holds(ctx, s.Store) // without them, the root is simply missing
	for _, h := range holds {
		if h.Point != s.id {
			continue
		}
		if body, err := s.Store.Get(ctx, h.object()); !absent(err) { // another job's may have been released since
			return body, err
		}
	}
	return nil, err
}
