package manifest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/objstore"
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
	Digest []byte
	Err    error
}

// Identify reads the backup's root at each of urls, all at once.
func Identify(ctx context.Context, urls []string, options objstore.Options) []Identity {
	stores, closeAll := OpenAll(ctx, urls, options)
	defer closeAll()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	found := make([]Identity, len(urls))
	var reads sync.WaitGroup
	for i, store := range stores {
		reads.Go(func() {
			digest, err := rootDigest(ctx, store)
			if err == nil {
				time.AfterFunc(laggardTimeout, func() { cancel(errLaggard) })
			} else if ctx.Err() != nil {
				err = context.Cause(ctx)
			}
			found[i] = Identity{urls[i], digest, err}
		})
	}
	reads.Wait()
	return found
}

func rootDigest(ctx context.Context, store objstore.Store) ([]byte, error) {
	b, err := backup.Open(ctx, objstore.Patient(store))
	if err != nil {
		return nil, err
	}
	return b.Digest[:], nil
}

// checkRoot fails unless a store holds the backup with the given digest.
func checkRoot(ctx context.Context, store objstore.Store, digest []byte) error {
	_, err := openPinned(ctx, objstore.Patient(store), digest)
	return err
}

// openPinned opens a backup, which must have the given digest unless that is empty.
func openPinned(ctx context.Context, source backup.Source, digest []byte) (*backup.Backup, error) {
	b, err := backup.Open(ctx, source)
	if err == nil && len(digest) > 0 && !bytes.Equal(digest, b.Digest[:]) {
		return nil, fmt.Errorf("%w; put the original %s back, name another copy with `longshore job resume ID --from URL`, "+
			"or cancel the job and restore again", ErrChanged, backup.RootName)
	}
	return b, err
}

// readAny calls read with the backup at each location that has the right root, in the order in which they
// answer, until a call succeeds. So a location that hangs delays nothing.
func readAny(ctx context.Context, stores []objstore.Store, digest []byte, read func(*backup.Backup) error) error {
	type opened struct {
		index  int
		backup *backup.Backup
		err    error
	}
	var opening sync.WaitGroup
	defer opening.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan opened, len(stores))
	for i := range stores {
		opening.Go(func() {
			b, err := openPinned(ctx, fallbackSource(slices.Concat(stores[i:], stores[:i])), digest)
			results <- opened{i, b, err}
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

// pageError marks a failure to read a manifest's pages.
type pageError struct{ error }

func (e pageError) Unwrap() error { return e.error }

// fallbackSource reads the root from its first store, and each page from the first store that has it.
type fallbackSource []objstore.Store

func (s fallbackSource) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	body, err := objstore.Patient(s[0]).Get(ctx, name)
	if err != nil && len(s) > 1 && name != backup.RootName {
		if body, otherErr := s[1:].Get(ctx, name); otherErr == nil {
			return body, nil
		}
	}
	return body, err
}
