package objstore

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// slowAnswers reads so many bytes of each upload, and then waits to be told to answer.
type slowAnswers struct {
	Store
	read   int64
	answer chan struct{}
}

func (s slowAnswers) Put(ctx context.Context, _ string, body io.ReadSeeker) error {
	_, _ = body.Seek(0, io.SeekStart)
	if _, err := io.CopyN(io.Discard, body, s.read); err != nil {
		return err
	}
	select {
	case <-s.answer:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func TestCancellingAnUploadWaitsOnlyIfItsBodyWasSent(t *testing.T) {
	for read, want := range map[int64]error{2: context.Canceled, 4: nil} {
		synctest.Test(t, func(t *testing.T) {
			store := slowAnswers{read: read, answer: make(chan struct{})}
			ctx, cancel := context.WithCancel(t.Context())
			result := make(chan error, 1)
			go func() { result <- Retrying(store).Put(ctx, "name", strings.NewReader("body")) }()
			synctest.Wait()
			cancel()
			synctest.Wait()
			close(store.answer)
			if err := <-result; !errors.Is(err, want) {
				t.Errorf("with %d of 4 bytes sent, got %v, want %v", read, err, want)
			}
		})
	}
}

// limited is a store that fails so many uploads of one name, and takes all others.
type limited struct {
	Store
	failures *int
}

func (s limited) Put(_ context.Context, name string, _ io.ReadSeeker) error {
	if name == "unlucky" && *s.failures > 0 {
		*s.failures--
		return errors.New("connection reset")
	}
	return nil
}

func TestAnUploadIsRetriedLongerWhileTheStoreTakesOthers(t *testing.T) {
	for _, others := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			p, result := Retrying(limited{failures: new(20)}), make(chan error, 1)
			go func() { result <- p.Put(t.Context(), "unlucky", strings.NewReader("")) }()
			for ; others && len(result) == 0; time.Sleep(10 * time.Millisecond) {
				_ = p.Put(t.Context(), "other", strings.NewReader(""))
			}
			if err := <-result; (err == nil) != others {
				t.Errorf("with other uploads: %t, got %v", others, err)
			}
		})
	}
}
