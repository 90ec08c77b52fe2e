package repository

import (
	"context"
	"slices"

	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// A month of points is 43,200 roots, and may be twice as many entries and holds. To add a point takes only the last roots and
// entries, and the job's own holds. So whoever does that again and again remembers where the long listings end.

const (
	// longListing is how many objects a store gives in one answer.
	longListing = 1000
	// recentNames is how many of a long listing's last objects are listed again.
	recentNames = 32
)

// Bookmarks shorten the listings of one repository. The zero value is ready. It is not safe for concurrent use.
type Bookmarks struct {
	from      map[string]string // by folder, the name after which to list
	manyHolds bool
}

type partLister interface {
	ListPart(ctx context.Context, prefix, after string, each func(objstore.Entry)) error
}

// recent is a store that lists only the ends of the long folders of roots and entries.
type recent struct {
	Store
	partLister
	*Bookmarks
}

// On returns the store to use for [ReadState] and [Author.TakeOver], if only the newest points matter. b may be nil.
func (b *Bookmarks) On(store Store) Store {
	parts, able := store.(partLister)
	if b == nil || !able {
		return store
	}
	if b.from == nil {
		b.from = map[string]string{}
	}
	return recent{store, parts, b}
}

// skipped reports whether listings may leave a root out. b may be nil.
func (b *Bookmarks) skipped(root string) bool { return b != nil && root <= b.from[pointsFolder] }

func (r recent) List(ctx context.Context, folder string, each func(objstore.Entry)) error {
	var names []string
	note := func(e objstore.Entry) {
		names = append(names, e.Name)
		each(e)
	}
	var err error
	if from := r.from[folder]; from != "" {
		if err = r.ListPart(ctx, folder+"/", from, note); err == nil && len(names) == 0 { // the repository has been replaced
			delete(r.from, folder)
		}
	}
	if r.from[folder] == "" {
		err = r.Store.List(ctx, folder, note)
	}
	switch {
	case err != nil || len(names) <= recentNames || r.from[folder] == "" && len(names) < longListing:
	case folder == holdsFolder:
		r.manyHolds = true
	case folder == pointsFolder || folder == historyFolder:
		slices.Sort(names)
		r.from[folder] = names[len(names)-recentNames-1]
	}
	return err
}

// settledFrom reports whether the roots up to a name, which s has not listed, would change nothing in the next entry.
func (s *State) settledFrom(name string) bool {
	return s.number > 0 && len(s.Aside) == 0 && len(s.points()) > 0 && rootName(s.points()[0]) > name && rootName(s.Newest) > name
}

// holdsOf returns at least the holds of the owners that begin with some digits. Through [Bookmarks], those must be backups.
func holdsOf(ctx context.Context, store Store, owner string) (holds []Hold, _ error) {
	r, ok := store.(recent)
	if !ok || !r.manyHolds {
		return Holds(ctx, store)
	}
	for _, kind := range []string{BackupHold, releaseMark} {
		if err := r.ListPart(ctx, holdsFolder+"/"+kind+"-"+owner, "", func(e objstore.Entry) { holds = appendHold(holds, e.Name) }); err != nil {
			return nil, err
		}
	}
	return holds, nil
}
