package repository_test

import (
	"bytes"
	"context"
	"io"
	"sync/atomic"
	"testing"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// misreadingStore gives the same wrong bytes to its first two readers.
type misreadingStore struct {
	store
	wrong []byte
	reads *atomic.Int32
}

func (s misreadingStore) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	if s.reads.Add(1) <= 2 {
		return io.NopCloser(bytes.NewReader(s.wrong)), nil
	}
	return s.store.Get(ctx, name)
}

func TestAMarkerThatIsMisreadTwiceAlikeRefusesNothing(t *testing.T) {
	key := backup.NewKey()
	s, _ := filled(t, key, 1)
	if err := repository.Check(t.Context(), misreadingStore{s, backup.RepositoryMarker(backup.NewKey()), new(atomic.Int32)}, key); err != nil {
		t.Error(err)
	}
}
