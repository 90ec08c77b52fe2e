package objstore

import (
	"context"
	"io"
	"strings"
	"testing"
)

// versionedStore serves its ETags in turn, each as the contents too.
type versionedStore struct {
	Store
	etags []string
}

func (s *versionedStore) Read(context.Context, string, int64, int64) (Object, error) {
	etag := s.etags[0]
	s.etags = s.etags[1:]
	return Object{ReadCloser: io.NopCloser(strings.NewReader(etag)), Size: int64(len(etag)), ETag: etag}, nil
}

func TestAPinnedStoreServesOnlyTheListedVersion(t *testing.T) {
	body, err := Retrying(&versionedStore{etags: []string{`"old"`, `W/"new"`}}).Pinned("new", 0).Get(t.Context(), "a")
	if err != nil {
		t.Fatal(err)
	}
	defer body.Close()
	if got, err := io.ReadAll(body); err != nil || string(got) != `W/"new"` {
		t.Errorf("got %q, %v", got, err)
	}
}
