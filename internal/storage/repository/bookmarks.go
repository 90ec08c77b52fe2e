package repository

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// A month of points is 43,200 roots, and may be twice as many entries and holds, while a store lists 1,000 in one request.
// To add a point or find the newest takes only the last roots and entries, and one job's holds. So if a folder has more
// than one answer's worth, only its end is listed. A bookmark is just a place to begin: all that comes after it is listed.

const (
	// longListing is how many objects make a folder long.
	longListing = 1000
	// recentNames is about how many of a long folder's last objects are listed.
	recentNames = 32
	// Bookmarks that last are set in a folder of markedListing objects, which is quick to list once but not every few seconds.
	markedListing = 4 * recentNames
)

// Bookmarks remember where the long folders of one repository end. The zero value is ready. It is not safe for concurrent use.
type Bookmarks struct {
	from      map[string]string // by folder, the name after which to list
	manyHolds bool
	once      bool
}

type partLister interface {
	ListPart(ctx context.Context, prefix, after string, each func(objstore.Entry) (more bool)) error
}

// recent is a store that lists only the ends of the long folders of roots and entries.
type recent struct {
	Store
	parts partLister
	*Bookmarks
}

// On returns the store to use for [ReadState], if only the newest points matter. b may be nil, and then remembers nothing.
func (b *Bookmarks) On(store Store) Store {
	parts, able := store.(partLister)
	if !able {
		return store
	} else if b == nil {
		b = &Bookmarks{once: true}
	}
	if b.from == nil {
		b.from = map[string]string{}
	}
	return recent{store, parts, b}
}

// Recent is [Bookmarks.On] for one use.
func Recent(store Store) Store { return (*Bookmarks)(nil).On(store) }

// list returns the objects with a prefix that sort after a name: at most so many, unless that is negative.
func (r recent) list(ctx context.Context, prefix, after string, most int) (found []objstore.Entry, err error) {
	err = r.parts.ListPart(ctx, prefix, after, func(e objstore.Entry) bool {
		found = append(found, e)
		return len(found) != most
	})
	slices.SortFunc(found, byName)
	return found, err
}

func (r recent) List(ctx context.Context, folder string, each func(objstore.Entry)) error {
	if folder != pointsFolder && folder != historyFolder {
		return r.Store.List(ctx, folder, each)
	}
	found, err := r.list(ctx, folder+"/", r.from[folder], longListing)
	if err == nil && len(found) == 0 && r.from[folder] != "" { // the repository has been replaced
		delete(r.from, folder)
		return r.List(ctx, folder, each)
	}
	if err == nil && len(found) == longListing {
		if r.from[folder], err = r.seek(ctx, folder, last(found).Name); err == nil {
			found, err = r.list(ctx, folder+"/", r.from[folder], -1)
		}
	}
	if err != nil {
		return err
	} else if r.from[folder] != "" && len(found) > recentNames || !r.once && len(found) >= markedListing {
		r.from[folder] = found[len(found)-recentNames-1].Name
	}
	for _, e := range found {
		each(e)
	}
	return nil
}

// seek returns a name shortly before the end of a long folder, which has the given object. It returns "" if it knows of none.
func (r recent) seek(ctx context.Context, folder, known string) (string, error) {
	if folder == pointsFolder {
		s := new(State)
		if err := s.readLastEntry(ctx, r); err != nil || s.number == 0 {
			return "", err
		}
		return pointsFolder + "/" + TimeOf(cmp.Or(s.Previous, s.Newest)).Add(-time.Second).Format(idLayout), nil
	}
	number := entryNumber(known)
	for step := uint64(1 << 18); number > 0 && step >= recentNames/2; {
		if found, err := isShown(ctx, r, entryName(number+step)); err != nil {
			return "", err
		} else if found {
			number += step
		} else {
			step /= 4
		}
	}
	if number == 0 {
		return "", nil
	}
	return entryName(number - 1), nil
}

// readState returns what read finds through the store. Where that leaves out roots which may matter, it reads them all.
func readState(ctx context.Context, store Store, read func(context.Context, Store) (pointList, error)) (*State, error) {
	l, err := read(ctx, store)
	if err != nil {
		return nil, fmt.Errorf("list the recovery points: %w", err)
	}
	s, err := readHistory(ctx, store, l)
	r, _ := store.(recent)
	if err != nil || r.Bookmarks == nil || r.from[pointsFolder] == "" {
		return s, err
	}
	if s.unlistedUntil = r.from[pointsFolder]; s.number > 0 && len(s.Aside) == 0 && len(s.points()) > 0 && rootName(min(s.Newest, last(s.points()))) > s.unlistedUntil {
		return s, nil
	}
	return readState(ctx, r.Store, read)
}

// holdsOf returns at least the holds of the owners that begin with some digits. Through [Bookmarks], those must be backups.
func holdsOf(ctx context.Context, store Store, owner string) ([]Hold, error) {
	r, ok := store.(recent)
	if !ok {
		return Holds(ctx, store)
	}
	if !r.manyHolds {
		all, err := r.list(ctx, holdsFolder+"/", "", longListing)
		if r.manyHolds = len(all) == longListing; !r.manyHolds {
			return holdsIn(all), err
		}
	}
	own, err := r.list(ctx, holdsFolder+"/"+BackupHold+"-"+owner, "", -1)
	if err != nil {
		return nil, err
	}
	marks, err := r.list(ctx, holdsFolder+"/"+releaseMark+"-"+owner, "", -1)
	return holdsIn(append(own, marks...)), err
}

// ShowsJob reports whether a backup has a hold in the repository, or has added a point there. The point may be empty.
func ShowsJob(ctx context.Context, store Store, folder, point string) (bool, error) {
	holds, err := holdsOf(ctx, Recent(store), folder)
	if held := slices.ContainsFunc(holds, func(h Hold) bool { return h.Owner == folder }); held || err != nil || point == "" {
		return held, err
	}
	return hasPoint(ctx, store, point)
}
