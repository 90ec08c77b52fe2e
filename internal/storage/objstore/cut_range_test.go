package objstore

import (
	"context"
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
)

// A cuttingStore breaks each answer after one byte, and from an offset on before any.
type cuttingStore struct {
	Store
	data   string
	deadAt int64
}

func (s cuttingStore) Read(_ context.Context, _ string, offset, _ int64) (Object, error) {
	body := io.MultiReader(strings.NewReader(s.data[offset:min(offset+1, s.deadAt)]), iotest.ErrReader(io.ErrUnexpectedEOF))
	return Object{ReadCloser: io.NopCloser(body), Size: int64(len(s.data))}, nil
}

func TestARangedReadGivesUpOnlyWithoutProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data := strings.Repeat("0123456789", 10)
		body, err := Retrying(cuttingStore{data: data, deadAt: 100}).GetRange(t.Context(), "o", 3, 90)
		if err != nil {
			t.Fatal(err)
		}
		if got, err := io.ReadAll(body); err != nil || string(got) != data[3:93] {
			t.Errorf("it gives %q and %v", got, err)
		}
		if _, err := Retrying(cuttingStore{data: data, deadAt: 50}).GetRange(t.Context(), "o", 3, 90); err == nil {
			t.Error("a read that gets no more bytes succeeds")
		}
	})
}
