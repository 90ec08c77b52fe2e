package objstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
)

// Pinned returns p for reading one version of one object: that with an ETag, or if it is empty, the first that is served,
// and with a generation unless that is 0.
// An answer of another version is asked for again, since it may have come from a cache or a replica that lags.
func (p RetryingStore) Pinned(etag string, generation int64) RetryingStore {
	return RetryingStore{&pinnedStore{Store: p.store, etag: etag, generation: generation}, p.uploads}
}

type pinnedStore struct {
	Store
	generation int64
	mu         sync.Mutex
	etag       string
}

func (s *pinnedStore) Read(ctx context.Context, name string, offset, length int64) (Object, error) {
	object, err := s.Store.Read(ctx, name, offset, length)
	if err != nil {
		return object, err
	}
	if s.generation != 0 && object.Generation != 0 && object.Generation != s.generation {
		err = fmt.Errorf("read %s: the object has changed, or a cache serves another version: its generation is %d, not %d", name, object.Generation, s.generation)
		return Object{}, errors.Join(err, object.Close())
	}
	if want := s.pin(object.ETag); etagsDiffer(object.ETag, want) {
		err = fmt.Errorf("read %s: the object has changed, or a cache serves another version: its ETag is %s, not %s", name, object.ETag, want)
		return Object{}, errors.Join(err, object.Close())
	}
	return object, nil
}

// pin returns the ETag that answers must have, which is that given if none was known.
func (s *pinnedStore) pin(etag string) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.etag = cmp.Or(s.etag, etag)
	return s.etag
}

// etagsDiffer reports whether two ETags show two versions. A gateway may drop or weaken one, and a listing may leave out its quotes.
func etagsDiffer(a, b string) bool {
	bare := func(etag string) string { return strings.Trim(strings.TrimPrefix(etag, "W/"), `"`) }
	return bare(a) != "" && bare(b) != "" && bare(a) != bare(b)
}
