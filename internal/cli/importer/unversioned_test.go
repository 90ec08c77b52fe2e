package importer

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// An overwrittenStore has one object with no ETag. Answers that begin past its first block are of a later version, of the same size.
type overwrittenStore struct {
	objstore.Store
	old, later []byte
}

func newOverwritten() (*overwrittenStore, object) {
	s := &overwrittenStore{old: bytes.Repeat([]byte("o"), 2*maxBlock), later: bytes.Repeat([]byte("n"), 2*maxBlock)}
	return s, object{pinned: objstore.Retrying(s), name: "1", size: 2 * maxBlock}
}

func (s *overwrittenStore) Read(_ context.Context, _ string, offset, length int64) (objstore.Object, error) {
	data := s.old
	if offset >= maxBlock {
		data = s.later
	}
	if length < 0 {
		length = int64(len(data))
	}
	return objstore.Object{ReadCloser: io.NopCloser(io.NewSectionReader(bytes.NewReader(data), offset, length)), Size: int64(len(data))}, nil
}

func readWhole(ctx context.Context, o object) ([]byte, error) {
	body, err := o.open(ctx)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

func TestAnObjectWithNoVersionIsNotPiecedTogether(t *testing.T) {
	s, o := newOverwritten()
	if got, err := readWhole(t.Context(), o); err != nil || !bytes.Equal(got, s.old) {
		t.Errorf("%d of %d bytes are of the first version; error %v", bytes.Count(got, []byte("o")), len(got), err)
	}
}

func TestRangesOfAnObjectWithNoVersionAreOfOne(t *testing.T) {
	_, o := newOverwritten()
	first, last := make([]byte, 1), make([]byte, 1)
	_, firstErr := o.readAt(t.Context(), first, 0)
	_, lastErr := o.readAt(t.Context(), last, o.size-1)
	var err error
	if firstErr == nil && lastErr == nil && first[0] != last[0] {
		err = errors.New("the ranges are of two versions")
	}
	knownbug.Expect(t, "`import` can mix two versions of a Parquet file", "two versions", err)
}

// A slowQueue sends 100 kB a second.
type slowQueue struct {
	*queueingStore
	sent atomic.Int64
}

func (s *slowQueue) Read(ctx context.Context, name string, offset, length int64) (objstore.Object, error) {
	object, err := s.queueingStore.Read(ctx, name, offset, length)
	if err == nil {
		object.ReadCloser = slowBody{object.ReadCloser, &s.sent}
	}
	return object, err
}

type slowBody struct {
	io.ReadCloser
	sent *atomic.Int64
}

func (b slowBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p[:min(len(p), 50_000)])
	time.Sleep(time.Duration(n) * 10 * time.Microsecond)
	b.sent.Add(int64(n))
	return n, err
}

func TestADownloadEndsBehindASlowQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 8 << 20
		store := &slowQueue{queueingStore: &queueingStore{data: make([]byte, size)}}
		o := store.object(size)
		o.pinned = objstore.Retrying(store)
		if got, err := readWhole(t.Context(), o); err != nil || len(got) != size || store.sent.Load() != 2*size {
			t.Errorf("the store has sent %d bytes, which gave %d and %v", store.sent.Load(), len(got), err)
		}
	})
}
