package objstore_test

import (
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/objstore/objstoretest"
)

func emulated(t testing.TB, c emulator.Config) (objstoretest.Emulated, objstore.Store) {
	objstoretest.SetEnv(t)
	e := objstoretest.Emulator(t, c)
	return e, open(t, e.URL)
}

func TestEmulator(t *testing.T) {
	e, s := emulated(t, emulator.Config{})
	testContract(t, s)

	absent := open(t, "s3://absent?endpoint="+e.Endpoint)
	_, err := absent.Read(t.Context(), "x", 0, -1)
	wantError(t, err, objstore.ErrNoBucket)
	wantError(t, absent.Put(t.Context(), "x", strings.NewReader("x")), objstore.ErrNoBucket)
}

func TestTroubleIsNamedAfterOneRequest(t *testing.T) {
	e, s := emulated(t, emulator.Config{})
	for want, faults := range map[error]emulator.Faults{
		objstore.ErrDenied:   {Denied: true},
		objstore.ErrExpired:  {Expired: true},
		objstore.ErrArchived: {Archived: true},
	} {
		e.SetFaults(faults)
		_, err := s.Read(t.Context(), "x", 0, -1)
		wantError(t, err, want)
	}
	e.SetFaults(emulator.Faults{Errors: 1})
	_, readErr := s.Read(t.Context(), "x", 0, -1)
	for _, err := range []error{readErr, s.Put(t.Context(), "x", strings.NewReader("x"))} {
		if err == nil || objstore.Lasting(err) {
			t.Errorf("a 500 gave %v", err)
		}
	}
	if got := e.Stats().Requests; got != 5 {
		t.Errorf("5 calls made %d requests", got)
	}
}

func TestThrottling(t *testing.T) {
	_, s := emulated(t, emulator.Config{Requests: 1})
	for {
		if _, err := s.Read(t.Context(), "x", 0, -1); !objstore.Lasting(err) {
			wantError(t, err, objstore.ErrThrottled)
			return
		}
	}
}

// keysInAFile makes a shared credentials file the only source of keys, and returns a function that rewrites it.
func keysInAFile(t *testing.T) (issue func(id string)) {
	objstoretest.SetEnv(t)
	file := filepath.Join(t.TempDir(), "credentials")
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
	return func(id string) {
		wantError(t, os.WriteFile(file, fmt.Appendf(nil, "[default]\naws_access_key_id=%s\naws_secret_access_key=x\n", id), 0o600), nil)
	}
}

func TestExpiredCredentialsAreReloaded(t *testing.T) {
	issue := keysInAFile(t)
	issue("old")
	e := objstoretest.Emulator(t, emulator.Config{Faults: emulator.Faults{Expired: true, AccessKeyID: "new"}})
	s := open(t, e.URL)
	wantError(t, s.Put(t.Context(), "x", strings.NewReader("x")), objstore.ErrExpired)
	issue("new")
	wantError(t, s.Put(objstore.Retry(t.Context(), 1), "x", strings.NewReader("x")), nil)
}

func TestMissingCredentials(t *testing.T) {
	objstoretest.SetEnv(t)
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	s := open(t, objstoretest.Emulator(t, emulator.Config{}).URL)
	_, err := s.Read(t.Context(), "x", 0, -1)
	wantError(t, err, objstore.ErrDenied)
	wantError(t, s.Put(t.Context(), "x", strings.NewReader("x")), objstore.ErrDenied)
}

func TestErrorsNeverEchoTheStore(t *testing.T) {
	objstoretest.SetEnv(t)
	t.Setenv("AWS_SESSION_TOKEN", "hunter2")
	for _, status := range []int{400, 403, 500} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.WriteHeader(status)
			_, _ = fmt.Fprintf(w, "<Error><Code>Odd</Code><Message>bad token %s</Message></Error>", r.Header.Get("X-Amz-Security-Token"))
		}))
		t.Cleanup(server.Close)
		s := open(t, "s3://b?endpoint="+server.URL)
		_, readErr := s.Read(t.Context(), "x", 0, -1)
		for _, err := range []error{readErr, s.Put(t.Context(), "x", strings.NewReader("x")), s.Delete(t.Context(), "x")} {
			if err == nil || strings.Contains(err.Error(), "hunter2") || !strings.Contains(err.Error(), "Odd") {
				t.Errorf("status %d gave %v", status, err)
			}
		}
	}
}

func TestRetryingRidesOutErrorsAndCuts(t *testing.T) {
	slowtest.SkipIfShort(t)
	e, s := emulated(t, emulator.Config{Seed: 1, Latency: time.Millisecond, Faults: emulator.Faults{Errors: 0.2, Cuts: 0.6}})
	p, data := objstore.Retrying(s), string(randomBytes(1<<20))
	for i := range 10 {
		name := fmt.Sprint(i)
		wantError(t, p.PutNew(t.Context(), name, strings.NewReader(data)), nil)
		wantError(t, p.PutNew(t.Context(), name, strings.NewReader("other")), fs.ErrExist)
		before := e.Stats().Bytes
		body, err := p.Get(t.Context(), name)
		wantError(t, err, nil)
		if got, err := io.ReadAll(body); err != nil || string(got) != data {
			t.Fatalf("read %d bytes: %v", len(got), err)
		}
		wantError(t, body.Close(), nil)
		if sent := e.Stats().Bytes - before; sent != int64(len(data)) {
			t.Errorf("the store sent %d bytes, so the body was not resumed where it broke", sent)
		}
	}
	if stats := e.Stats(); stats.Faults < 10 {
		t.Errorf("too few faults: %+v", stats)
	}
}

func BenchmarkSmallRead(b *testing.B) {
	_, s := emulated(b, emulator.Config{})
	put(b, s, "data/000/000001.sst", randomBytes(5000))
	b.ReportAllocs()
	for b.Loop() {
		read(b, s, "data/000/000001.sst", 0, -1)
	}
}
