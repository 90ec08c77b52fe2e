package upload

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// slowLink is a store whose answers take longer than a copy may hang, and than all the first tries of an upload.
type slowLink struct{ objstore.Store }

func (slowLink) Put(ctx context.Context, _ string, body io.ReadSeeker) error {
	_, _ = io.Copy(io.Discard, body)
	select {
	case <-time.After(90 * time.Second):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (slowLink) Delete(context.Context, string) error { return nil }
func (slowLink) Close() error                         { return nil }

func TestASecondCopyOverAVerySlowLinkSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := serverOn(t, slowLink{})
		s.maxSilence = hangReports
		if first := s.Copy(&copyOrder{}); first != nil {
			if err := s.Copy(&copyOrder{}); err != nil {
				t.Errorf("the copies gave %v, and then %v", first, err)
			}
		}
	})
}
