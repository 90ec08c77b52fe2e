package objstore_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/objstore/objstoretest"
)

func TestDirectory(t *testing.T) { testContract(t, open(t, t.TempDir()+"/new dir/backup")) }

func TestSeaweedFS(t *testing.T) {
	slowtest.SkipIfShort(t)
	objstoretest.SetEnv(t)
	endpoint := objstoretest.SeaweedFS(t)
	url := "s3://" + objstoretest.Bucket + "/a prefix?endpoint=" + endpoint
	testContract(t, open(t, url))

	_, err := open(t, "s3://absent?endpoint="+endpoint).Read(t.Context(), "x", 0, -1)
	wantError(t, err, objstore.ErrNoBucket)

	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	_, err = open(t, url).Read(t.Context(), "x", 0, -1)
	wantError(t, err, objstore.ErrDenied)
	wantError(t, open(t, url).Put(t.Context(), "x", strings.NewReader("x")), objstore.ErrDenied)
}

func TestEachCloudsEmulator(t *testing.T) {
	for scheme, start := range objstoretest.Clouds {
		t.Run(scheme, func(t *testing.T) {
			objstoretest.SetEnv(t)
			endpoint := start(t)
			url := objstoretest.URL(scheme, "a prefix", endpoint)
			testContract(t, open(t, url))

			_, err := open(t, scheme+"://absent?endpoint="+endpoint).Read(t.Context(), "x", 0, -1)
			wantError(t, err, objstore.ErrNoBucket)

			if scheme == "azblob" { // the others check no signature
				t.Setenv("AZURE_STORAGE_KEY", "d3Jvbmc=")
				_, err = open(t, url).Read(t.Context(), "x", 0, -1)
				wantError(t, err, objstore.ErrDenied)
				wantError(t, open(t, url).Put(t.Context(), "x", strings.NewReader("x")), objstore.ErrDenied)
			}
		})
	}
}

// testContract checks what every Store promises.
func testContract(t *testing.T, s objstore.Store) {
	ctx := t.Context()
	data := randomBytes(5 << 20)
	size := int64(len(data))
	put(t, s, "data/large", data)

	t.Run("ranges", func(t *testing.T) {
		for _, r := range []struct{ offset, length, end int64 }{
			{0, -1, size}, {0, 1, 1}, {0, 0, 0}, {7, 0, 7}, {7, 100, 107}, {size - 1, -1, size}, {size - 5, 100, size}, {1 << 20, -1, size},
		} {
			got, total := read(t, s, "data/large", r.offset, r.length)
			if total != size || !bytes.Equal(got, data[r.offset:r.end]) {
				t.Errorf("%+v: got %d bytes of %d", r, len(got), total)
			}
		}
		_, err := s.Read(ctx, "data/large", size, -1)
		wantError(t, err, objstore.ErrOutOfRange)
	})
	t.Run("names and empty objects", func(t *testing.T) {
		for _, name := range []string{"a b+c", "100%25/é?#&=", "a/b/c/d.sst", "~(x)*!'"} {
			for _, content := range []string{name, ""} {
				put(t, s, name, []byte(content))
				if got, _ := read(t, s, name, 0, -1); string(got) != content {
					t.Errorf("%q holds %q, want %q", name, got, content)
				}
			}
		}
		for _, name := range []string{"", ".", "../x", "/x", "a//b", "a/../../x"} {
			_, err := s.Read(ctx, name, 0, -1)
			wantError(t, err, fs.ErrInvalid)
			wantError(t, s.Put(ctx, name, strings.NewReader("x")), fs.ErrInvalid)
			wantError(t, s.Delete(ctx, name), fs.ErrInvalid)
		}
	})
	t.Run("listing", func(t *testing.T) {
		want := []string{"list/a b+c%20", "list/d/é&=", "list/e"}
		for _, name := range append([]string{"list.x", "lists/x"}, want...) {
			put(t, s, name, []byte(name))
		}
		got, err := listed(t, s, "list")
		if slices.Sort(got); err != nil || !slices.Equal(got, want) {
			t.Errorf("listed %q, %v", got, err)
		}
	})
	t.Run("a trial upload leaves nothing", func(t *testing.T) {
		wantError(t, objstore.Retrying(s).TryUpload(ctx, "data/trial", 0), nil)
		_, err := s.Read(ctx, "data/trial", 0, -1)
		wantError(t, err, fs.ErrNotExist)
	})
	t.Run("missing and deleted", func(t *testing.T) {
		put(t, s, "gone", []byte("x"))
		for range 2 {
			wantError(t, s.Delete(ctx, "gone"), nil)
		}
		for _, name := range []string{"gone", "never/there", "data/large/below"} {
			_, err := s.Read(ctx, name, 0, -1)
			wantError(t, err, fs.ErrNotExist)
		}
	})
	t.Run("one PutNew wins", func(t *testing.T) {
		var wg sync.WaitGroup
		var wins, winner atomic.Int32
		for i := range int32(4) {
			wg.Go(func() {
				err := s.PutNew(ctx, "root", bytes.NewReader([]byte{byte(i)}))
				if err == nil {
					wins.Add(1)
					winner.Store(i)
				} else if !errors.Is(err, fs.ErrExist) {
					t.Error(err)
				}
			})
		}
		wg.Wait()
		if got, _ := read(t, s, "root", 0, -1); wins.Load() != 1 || int32(got[0]) != winner.Load() {
			t.Errorf("%d wins, the last by %d, and the object holds %v", wins.Load(), winner.Load(), got)
		}
	})
	t.Run("cancelled", func(t *testing.T) {
		cancelled, cancel := context.WithCancel(ctx)
		cancel()
		_, err := s.Read(cancelled, "data/large", 0, -1)
		wantError(t, err, context.Canceled)
	})
}

func open(t testing.TB, url string) objstore.Store {
	t.Helper()
	s, err := objstore.Open(t.Context(), url, objstore.Options{})
	wantError(t, err, nil)
	t.Cleanup(func() { wantError(t, s.Close(), nil) })
	return s
}

func put(t testing.TB, s objstore.Store, name string, data []byte) {
	t.Helper()
	wantError(t, s.Put(t.Context(), name, bytes.NewReader(data)), nil)
}

func read(t testing.TB, s objstore.Store, name string, offset, length int64) ([]byte, int64) {
	t.Helper()
	object, err := s.Read(t.Context(), name, offset, length)
	wantError(t, err, nil)
	data, err := io.ReadAll(object)
	wantError(t, errors.Join(err, object.Close()), nil)
	return data, object.Size
}

func wantError(t testing.TB, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("got error %v, want %v", got, want)
	}
}

func randomBytes(n int) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}
