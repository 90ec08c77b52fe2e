package objstore_test

import (
	"context"
	"io"
	"io/fs"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// stalling is a store whose bodies hang after some bytes, and that loses the answer to its first PutNew.
type stalling struct {
	objstore.Store
	after       int64
	reads, puts int
}

type hang struct{ ctx context.Context }

func (h hang) Read([]byte) (int, error) {
	<-h.ctx.Done()
	return 0, h.ctx.Err()
}

func (s *stalling) Read(ctx context.Context, name string, offset, _ int64) (objstore.Object, error) {
	s.reads++
	object, err := s.Store.Read(ctx, name, offset, s.after)
	if err != nil {
		return object, err
	}
	start, err := io.ReadAll(object)
	defer func(c io.Closer) { _ = c.Close() }(object.ReadCloser)
	object.ReadCloser = io.NopCloser(io.MultiReader(strings.NewReader(string(start)), hang{ctx}))
	return object, err
}

func (s *stalling) PutNew(ctx context.Context, name string, body io.ReadSeeker) error {
	err := s.Store.PutNew(ctx, name, body)
	if s.puts++; s.puts == 1 {
		_, err = hang{ctx}.Read(nil)
	}
	return err
}

func TestRetryingWithStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const text = "0123456789"
		s := &stalling{Store: open(t, t.TempDir()), after: 2}
		p := objstore.Retrying(s)
		wantError(t, p.PutNew(t.Context(), "x", strings.NewReader(text)), nil)
		s.puts = 0
		wantError(t, p.PutNew(t.Context(), "x", strings.NewReader("other")), fs.ErrExist)

		s.reads = 0
		body, err := p.Get(t.Context(), "x")
		wantError(t, err, nil)
		time.Sleep(time.Hour) // a slow consumer is not a stall
		if got, err := io.ReadAll(body); err != nil || string(got) != text || s.reads != 5 {
			t.Errorf("read %q in %d requests: %v", got, s.reads, err)
		}
		wantError(t, body.Close(), nil)

		s.after = 0
		body, err = p.Get(t.Context(), "x")
		wantError(t, err, nil)
		if _, err := io.ReadAll(body); err == nil || !strings.Contains(err.Error(), "no data") {
			t.Errorf("a body that never moves ended with %v", err)
		}
		wantError(t, body.Close(), nil)
	})
}

// The clock here is simulated.
func TestAFirstStallIsLeftEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &stalling{Store: open(t, t.TempDir()), after: 2}
		wantError(t, s.Put(t.Context(), "x", strings.NewReader("012")), nil)
		began := time.Now()
		body, err := objstore.Retrying(s).Get(t.Context(), "x")
		wantError(t, err, nil)
		if got, err := io.ReadAll(body); err != nil || string(got) != "012" || time.Since(began) != time.Second {
			t.Errorf("read %q after %v: %v", got, time.Since(began), err)
		}
		wantError(t, body.Close(), nil)
	})
}
