package objstore

import (
	"context"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// bufferedLink takes a whole body at once, as a socket's buffer does, and answers when that has drained.
type bufferedLink struct {
	Store
	drain    time.Duration
	requests int
}

func (s *bufferedLink) Put(ctx context.Context, _ string, body io.ReadSeeker) error {
	s.requests++
	_, _ = body.Seek(0, io.SeekStart)
	_, _ = io.Copy(io.Discard, body)
	select {
	case <-time.After(s.drain):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func TestUploadsLearnHowSlowTheirLinkIs(t *testing.T) {
	for _, drain := range []time.Duration{10 * time.Second, 40 * time.Second, 5 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			link, timeout := &bufferedLink{drain: drain}, new(UploadTimeout)
			stored := 0
			for range 30 {
				if Retrying(link).Sharing(timeout).Put(t.Context(), "name", strings.NewReader("body")) == nil {
					stored++
				}
			}
			if stored < 28 || link.requests > stored+6 {
				t.Errorf("with answers after %v, %d requests stored %d of 30 objects", drain, link.requests, stored)
			}
		})
	}
}

func TestUploadsAreGivenUpSoonAgainOnceTheLinkIsFast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &bufferedLink{drain: 20 * time.Second}
		store := Retrying(link)
		for range 30 {
			if err := store.Put(t.Context(), "name", strings.NewReader("body")); err != nil {
				t.Fatal(err)
			}
			link.drain = time.Millisecond
		}
		if got := store.uploads.Get(); got > stallTimeout.First {
			t.Errorf("the timeout is still %v", got)
		}
	})
}
