package objstore_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/objstore/objstoretest"
)

func listed(t *testing.T, s objstore.Store, folder string) (names []string, err error) {
	err = objstore.Retrying(s).List(t.Context(), folder, func(e objstore.Entry) { names = append(names, e.Name) })
	return names, err
}

func TestAGatewaysPageIsPassingTrouble(t *testing.T) {
	e, direct := emulated(t, emulator.Config{})
	put(t, direct, "p/data/x", nil)
	for _, status := range []int{http.StatusOK, http.StatusNotFound} {
		var pages atomic.Int32
		s := open(t, e.Gateway(t, "p", func(*http.Request) objstoretest.Answer {
			if pages.Add(-1) < 0 {
				return nil
			}
			return objstoretest.Page(status)
		}))
		pages.Store(5)
		_, readErr := s.Read(t.Context(), "x", 0, -1)
		body := strings.NewReader("x")
		for i, err := range []error{readErr, s.Put(t.Context(), "x", body), s.PutNew(t.Context(), "x", body), s.Delete(t.Context(), "x")} {
			if err == nil || objstore.Lasting(err) {
				t.Errorf("with status %d, call %d gave %v", status, i, err)
			}
		}
		if names, err := listed(t, s, "data"); err != nil || len(names) != 1 {
			t.Errorf("with status %d, the listing gave %v, %v", status, names, err)
		}
	}
}

func TestAGatewaysEmptyAnswerToAWriteIsPassingTrouble(t *testing.T) {
	objstoretest.SetEnv(t)
	s := open(t, "s3://b?endpoint="+serve(t, func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) }))
	body := strings.NewReader("x")
	for i, err := range []error{s.Put(t.Context(), "x", body), s.PutNew(t.Context(), "x", body)} {
		if err == nil || objstore.Lasting(err) {
			t.Errorf("call %d gave %v", i, err)
		}
	}
}

func TestAWriteWhoseAnswerProvesNothingIsReadBack(t *testing.T) {
	objstoretest.SetEnv(t)
	s := open(t, "s3://b?endpoint="+serve(t, func(w http.ResponseWriter, r *http.Request) {
		if _, _ = io.Copy(io.Discard, r.Body); r.Method == http.MethodGet {
			_, _ = w.Write([]byte{0, 1})
		}
	}))
	for body, stored := range map[string]bool{"\x00\x01": true, "\x00\x02": false} {
		if err := s.Put(t.Context(), "x", strings.NewReader(body)); (err == nil) != stored {
			t.Errorf("a write of %q gave %v", body, err)
		}
	}
}

func TestAListingWithoutTokensGoesOnFromItsLastKey(t *testing.T) {
	objstoretest.SetEnv(t)
	keys := []string{"data/a", "data/b", "data/c"}
	s := open(t, "s3://b?endpoint="+serve(t, func(w http.ResponseWriter, r *http.Request) {
		i := slices.Index(keys, r.URL.Query().Get("start-after")) + 1
		_, _ = fmt.Fprintf(w, "<ListBucketResult><IsTruncated>%t</IsTruncated><Contents><Key>%s</Key></Contents></ListBucketResult>", i+1 < len(keys), keys[i])
	}))
	if names, err := listed(t, s, "data"); err != nil || !slices.Equal(names, keys) {
		t.Errorf("listed %v, %v", names, err)
	}
}

func TestASweepLeavesALinkToADirectory(t *testing.T) {
	dir := t.TempDir()
	wantError(t, os.Symlink(t.TempDir(), filepath.Join(dir, "data")), nil)
	s := open(t, dir)
	put(t, s, "data/winner/0", nil)
	put(t, s, "data/loser/0", nil)
	wantError(t, objstore.Retrying(s).Sweep(t.Context(), "data/loser", func(string) bool { return false }), nil)
	read(t, s, "data/winner/0", 0, -1)
}

func TestAFolderThatHasGoneIsNeitherMadeAnewNorEmpty(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "share", "monday")
	s := open(t, dir)
	put(t, s, "data/0", nil)
	wantError(t, os.RemoveAll(dir), nil)
	wantError(t, s.Put(t.Context(), "data/1", strings.NewReader("")), objstore.ErrNoBucket)
	_, err := listed(t, s, "data")
	wantError(t, err, objstore.ErrNoBucket)
}

func TestAnObjectMayComeWithoutItsLength(t *testing.T) {
	e, direct := emulated(t, emulator.Config{})
	data := randomBytes(100_000)
	put(t, direct, "p/x", data)
	for _, breakAt := range []int{-1, 0, 5000, len(data)} {
		var requests atomic.Int32
		s := open(t, e.Gateway(t, "p", func(*http.Request) objstoretest.Answer {
			if requests.Add(1) > 1 {
				return nil
			}
			return func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
				flusher := http.NewResponseController(w)
				if _ = flusher.Flush(); breakAt < 0 {
					_, _ = w.Write(data)
					return
				}
				_, _ = w.Write(data[:breakAt])
				_ = flusher.Flush()
				panic(http.ErrAbortHandler)
			}
		}))
		body, err := objstore.Retrying(s).Get(t.Context(), "x")
		wantError(t, err, nil)
		if got, err := io.ReadAll(body); err != nil || !slices.Equal(got, data) || breakAt < 0 && requests.Load() != 1 {
			t.Errorf("with a break at %d, read %d bytes in %d requests: %v", breakAt, len(got), requests.Load(), err)
		}
		wantError(t, body.Close(), nil)
	}
}
