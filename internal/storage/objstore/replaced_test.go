package objstore

import (
	"context"
	"io"
	"strings"
	"testing"
	"testing/iotest"
)

// breakingStore serves one byte of a two-byte object in each answer, with the next of its ETags.
type breakingStore struct {
	Store
	etags []string
}

func (s *breakingStore) Read(_ context.Context, _ string, offset, _ int64) (Object, error) {
	return Object{io.NopCloser(io.MultiReader(strings.NewReader("x"), iotest.ErrReader(io.ErrUnexpectedEOF))), 2, s.etags[offset], 0}, nil
}

func TestADownloadResumesOnlyInTheSameVersion(t *testing.T) {
	for second, same := range map[string]bool{`"a"`: true, `W/"a"`: true, "": true, `"b"`: false} {
		body, err := Retrying(&breakingStore{etags: []string{`"a"`, second}}).Get(t.Context(), "name")
		if err != nil {
			t.Fatal(err)
		}
		if _, err := io.ReadAll(body); (err == nil) != same {
			t.Errorf("going on with the ETag %s gave %v", second, err)
		}
	}
}
