package manifest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// laggardTimeout is how long Identify waits for the other locations once one has answered.
const laggardTimeout = 10 * time.Second

var errLaggard = errors.New("the store does not answer in time")

// OpenAll opens the stores at a backup's locations. One that cannot be opened fails every read, so that it stops no other.
func OpenAll(ctx context.Context, urls []string, options objstore.Options) (stores []objstore.Store, closeAll func()) {
	for _, url := range urls {
		store, err := objstore.Open(ctx, url, options)
		if err != nil {
			store = unopened{err: err}
		}
		stores = append(stores, store)
	}
	return stores, func() {
		for _, store := range stores {
			_ = store.Close() // only idle connections
		}
	}
}

// unopened stands for a store that could not be opened. It is only read and closed.
type unopened struct {
	objstore.Store
	err error
}

func (u unopened) Read(context.Context, string, int64, int64) (objstore.Object, error) {
	return objstore.Object{}, u.err
}

func (unopened) Close() error { return nil }

// An Identity says which backup a location holds, or why that is not known.
type Identity struct {
	URL    string
	Backup *backup.Backup // only for what its root says: its store is closed
	Err    error

	// These are set if a repository's history was asked for the point, even if that cannot be opened.
	state     *repository.State
	point     string
	final     bool // as in [repository.Chosen], like the next three
	doubt     error
	home      repository.Home
	sealed    string
	asOf      time.Time
	takenOver bool // as in [repository.Choice]
	// empty says that the location has shown that it holds no repository.
	empty bool
}

// Lags reports whether the location has shown a repository that lacks the point.
func (at Identity) Lags() bool {
	return at.Err != nil && (at.state != nil || errors.Is(at.Err, repository.ErrNoPoint))
}

// Tenure returns the repository's [repository.State.Owner] if that is a tenure of the given cluster, and otherwise "".
func (at Identity) Tenure(cluster string) string {
	if at.state == nil || at.state.OwnerCluster() != cluster {
		return ""
	}
	return at.state.Owner()
}

// ShowedHistory reports whether the location's history could be read, even if its point could not.
func (at Identity) ShowedHistory() bool { return at.state != nil }

// Rejects reports whether the location's history has disputed a point, or gone on without it.
func (at Identity) Rejects(point string) bool {
	return at.state != nil && (at.state.Disputed(point) || at.state.SetAside(point))
}

// OwnerCluster returns the cluster that the location's history names as the owner, or "".
func (at Identity) OwnerCluster() string {
	if at.state == nil {
		return ""
	}
	return at.state.OwnerCluster()
}

// Settles reports whether the location's choice for a time stands although the given point is known to have been added.
// Either its roots show that choice, or its history has got that far.
func (at Identity) Settles(added string) bool {
	return at.state != nil && (at.Err == nil && at.final || max(at.state.Highest, at.state.Newest) >= added)
}

// HasOwnedSince reports whether the location's history shows that a cluster has been its owner since a point was added.
func (at Identity) HasOwnedSince(cluster, point string) bool {
	return at.state != nil && at.state.HasOwnedSince(cluster, point)
}

// IsUnrelated reports whether the location's history and another show that they are of different repositories.
func (at Identity) IsUnrelated(other *repository.State) bool {
	return at.state != nil && at.state.IsUnrelated(other)
}

// IsProvenHome reports whether the location's history names it in full, which those of earlier releases do not.
func (at Identity) IsProvenHome() bool { return at.home == repository.IsHome }

// IsCopy reports whether the location's history shows that its owner adds points at another URL.
func (at Identity) IsCopy() bool { return at.state != nil && at.home == repository.NotHome }

// Home returns the location with the chosen point at which the repository's owner adds points. A history of an earlier release
// may fit several, and then shows none.
func Home(found []Identity) (home Identity, known bool) {
	fit := slices.DeleteFunc(slices.Clone(found), func(at Identity) bool { return at.Err != nil || at.state == nil || at.IsCopy() })
	if i := slices.IndexFunc(fit, func(at Identity) bool { return at.home == repository.IsHome }); i >= 0 {
		return fit[i], true
	} else if len(fit) == 1 {
		return fit[0], true
	}
	return Identity{}, false
}

// Silent reports whether the location has failed to show what it holds.
func (at Identity) Silent() bool { return at.Err != nil && !at.Lags() && !at.empty }

// Identify reads the backup's root at each of urls, all at once. In copies of a repository, the choice
// is made among the points of all, so a copy that lags gives an error and not an older point. Any bookmarks are by URL.
func Identify(ctx context.Context, urls []string, options objstore.Options, key *backup.Key, choice repository.Choice, bookmarks ...*repository.Bookmarks) []Identity {
	found := identify(ctx, urls, options, key, choice, bookmarks)
	id := chosenPoint(found)
	for i, at := range found {
		if at.Err == nil && at.Backup.Point != nil && at.Backup.Point.ID != id {
			found[i].Err = fmt.Errorf("%w: %s", repository.ErrNoPoint, cmp.Or(id, "its newest has been given up in another copy"))
		}
	}
	return found
}

func identify(ctx context.Context, urls []string, options objstore.Options, key *backup.Key, choice repository.Choice, bookmarks []*repository.Bookmarks) []Identity {
	stores, closeAll := OpenAll(ctx, urls, options)
	defer closeAll()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	found := make([]Identity, len(urls))
	var reads parallel.Tasks
	for i, store := range stores {
		reads.Go(func() {
			own := choice
			own.URL = urls[i]
			if len(bookmarks) > 0 {
				own.Bookmarks = bookmarks[i]
			}
			chosen, err := repository.Find(ctx, objstore.Retrying(store), key, own)
			if chosen.State != nil && len(urls) > 1 {
				if failed := chosen.State.InferTerms(ctx, objstore.Retrying(store), key); failed != nil {
					chosen, err = repository.Chosen{}, failed
				}
			}
			if err == nil {
				time.AfterFunc(laggardTimeout, func() { cancel(errLaggard) })
			} else if ctx.Err() != nil {
				err = context.Cause(ctx)
			}
			empty := len(urls) > 1 && err != nil && holdsNoPoints(ctx, urls[i], store, err)
			found[i] = Identity{
				URL: urls[i], Backup: chosen.Backup, Err: err, asOf: choice.AsOf, takenOver: choice.TakenOver, empty: empty,
				state: chosen.State, point: chosen.ID, final: chosen.Final, doubt: chosen.Doubt, home: chosen.Home, sealed: chosen.Sealed,
			}
		})
	}
	reads.Wait()
	return found
}

// checkRoot fails unless a store holds the manifest's backup.
func (m *Manifest) checkRoot(ctx context.Context, store objstore.Store) error {
	_, err := openPinned(ctx, []objstore.Store{store}, 0, Request{Digest: m.Digest[:], Key: m.key, Point: repository.Choice{ID: m.Point}})
	return err
}

// openPinned opens the requested backup at one of its locations' stores. If the request has a digest, the backup must have it,
// and pages may also come from the other stores.
func openPinned(ctx context.Context, stores []objstore.Store, first int, r Request) (*backup.Backup, error) {
	stores = slices.Concat(stores[first:], stores[:first])
	if len(r.Digest) == 0 {
		store := objstore.Retrying(stores[0])
		r.Point.URL, _ = objstore.Normalize(r.URL) // the store has reported a bad one
		chosen, err := repository.Find(ctx, store, r.Key, r.Point)
		if err = cmp.Or(err, chosen.Doubt); err == nil && chosen.State != nil {
			err = checkTables(ctx, store, r.Key, chosen.State, chosen.Backup, r.Selection, false)
		}
		return chosen.Backup, err
	}
	b, err := backup.OpenWithKey(ctx, fallbackSource{stores, r.Point.ID}, r.Key)
	if err != nil {
		return nil, err
	} else if !bytes.Equal(r.Digest, b.Digest[:]) {
		return nil, fmt.Errorf("%w; put the original %s back, name another copy with `longshore job resume ID --from URL`, "+
			"or cancel the job and restore again", ErrChanged, backup.RootName)
	}
	copies := make([]backup.Source, len(stores))
	for i := range stores {
		copies[i] = fallbackSource{stores[i : i+1], r.Point.ID}
	}
	return b.WithPagesFrom(copies, func(from int, page backup.Extent) {
		if r.Suspect != nil {
			r.Suspect(Suspicion{r.urls()[(first+from)%len(stores)], r.Point.ID, r.Digest, page})
		}
	}), nil
}

// readAny calls read with the backup at each location that has the right root, in the order in which they
// answer, until a call succeeds. So a location that hangs delays nothing.
func readAny(ctx context.Context, stores []objstore.Store, r Request, read func(*backup.Backup) error) error {
	type opened struct {
		index  int
		backup *backup.Backup
		err    error
	}
	var opening parallel.Tasks
	defer opening.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan opened, len(stores))
	for i := range stores {
		opening.Go(func() {
			o := opened{index: i, err: context.Canceled} // if it panics
			defer func() { results <- o }()
			o.backup, o.err = openPinned(ctx, stores, i, r)
		})
	}
	failed := make(failure, len(stores))
	for range stores {
		o := <-results
		if o.err == nil {
			// Only a bad page is worth another location. A bad request would fail at all of them.
			if o.err = read(o.backup); !errors.As(o.err, new(pageError)) {
				return o.err
			}
		}
		failed[o.index] = o.err
	}
	return failed
}

// An Opener opens another point of a repository, which must have a digest, at one of the repository's URLs.
type Opener func(url, id string, digest []byte) (*backup.Backup, error)

// Open calls use with the backup that a request names by its digest. It and the points that open gives can be read until use returns.
func Open(ctx context.Context, r Request, use func(b *backup.Backup, open Opener) error) error {
	urls := r.urls()
	stores, closeAll := OpenAll(ctx, urls, objstore.Options{Dial: r.Dial})
	defer closeAll()
	return readAny(ctx, stores, r, func(b *backup.Backup) error {
		return use(b, func(url, id string, digest []byte) (*backup.Backup, error) {
			other := r
			other.Digest, other.Point = digest, repository.Choice{ID: id}
			return openPinned(ctx, stores, max(0, slices.Index(urls, url)), other)
		})
	})
}

// pageError marks a failure to read a manifest's pages.
type pageError struct{ error }

func (e pageError) Unwrap() error { return e.error }

// fallbackSource reads the root from its first store, and each page from the first store that has it.
type fallbackSource struct {
	stores []objstore.Store
	point  string
}

func (s fallbackSource) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	body, err := repository.Held(objstore.Retrying(s.stores[0]), s.point).Get(ctx, name)
	if err != nil && len(s.stores) > 1 && name != backup.RootName {
		if body, otherErr := (fallbackSource{s.stores[1:], s.point}).Get(ctx, name); otherErr == nil {
			return body, nil
		}
	}
	return body, err
}

// GetRange implements [backup.RangeSource].
func (s fallbackSource) GetRange(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	body, err := objstore.Retrying(s.stores[0]).GetRange(ctx, name, offset, length)
	if err != nil && len(s.stores) > 1 {
		if body, otherErr := (fallbackSource{s.stores[1:], s.point}).GetRange(ctx, name, offset, length); otherErr == nil {
			return body, nil
		}
	}
	return body, err
}
