package objstore_test

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/pem"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/objstore/objstoretest"
)

// These tests are about what the AWS SDK and S3 do by default, and the emulator does not show.

func serve(t *testing.T, handler http.HandlerFunc) (endpoint string) {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func TestUploadsOverTLSAreNotFramed(t *testing.T) {
	objstoretest.SetEnv(t)
	data := randomBytes(100_000)
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Etag", `"x"`)
		if got, err := io.ReadAll(r.Body); err != nil || !bytes.Equal(got, data) {
			t.Errorf("a store that keeps the body as it comes has %d bytes of %d: %v", len(got), len(data), err)
		}
		want := base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(data)))
		if got := r.Header.Get("X-Amz-Checksum-Crc32"); got != want {
			t.Errorf("the checksum is %q, want %q", got, want)
		}
	}))
	t.Cleanup(server.Close)
	bundle := filepath.Join(t.TempDir(), "ca.pem")
	wantError(t, os.WriteFile(bundle, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600), nil)
	t.Setenv("AWS_CA_BUNDLE", bundle)
	put(t, open(t, "s3://b?endpoint="+server.URL), "x", data)
}

func TestChecksumsCanBeTurnedOff(t *testing.T) {
	objstoretest.SetEnv(t)
	t.Setenv("AWS_REQUEST_CHECKSUM_CALCULATION", "when_required")
	put(t, open(t, "s3://b?endpoint="+serve(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Etag", `"x"`)
		if got := r.Header.Get("X-Amz-Checksum-Crc32"); got != "" {
			t.Errorf("got the checksum %q", got)
		}
	})), "x", []byte("x"))
}

func TestReadsAreSignedAsWritesAre(t *testing.T) {
	objstoretest.SetEnv(t)
	scopes := make(chan string, 16)
	endpoint := serve(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Etag", `"x"`)
		credential, _, _ := strings.Cut(r.Header.Get("Authorization"), ",")
		scopes <- strings.SplitN(credential, "/", 3)[2]
	})
	for bucket, want := range map[string]string{"plain": "us-west-2/s3/", "fast--usw2-az1--x-s3": "us-west-2/s3express/"} {
		s := open(t, "s3://"+bucket+"?region=us-west-2&endpoint="+endpoint)
		read(t, s, "x", 0, -1)
		if got := <-scopes; !strings.HasPrefix(got, want) {
			t.Fatalf("a read of %s is signed for %s, want %s", bucket, got, want)
		}
		put(t, s, "x", nil)
		if got := <-scopes; !strings.HasPrefix(got, want) {
			t.Fatalf("a write to %s is signed for %s, want %s", bucket, got, want)
		}
	}
}

func TestASilentSourceOfCredentialsIsAskedAgain(t *testing.T) {
	slowtest.SkipIfShort(t)
	objstoretest.SetEnv(t)
	var asked atomic.Int32
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", serve(t, func(w http.ResponseWriter, r *http.Request) {
		if asked.Add(1) == 1 {
			select {
			case <-r.Context().Done():
			case <-t.Context().Done():
			}
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_, _ = fmt.Fprintf(w, `{"AccessKeyId": %q, "SecretAccessKey": %q}`, emulator.AccessKeyID, emulator.SecretAccessKey)
	}))
	s := objstore.Retrying(open(t, objstoretest.Emulator(t, emulator.Config{}).URL))
	wantError(t, s.Put(t.Context(), "x", strings.NewReader("x")), nil)
}

func TestRefusalsThatNoRetryCures(t *testing.T) {
	objstoretest.SetEnv(t)
	for code, c := range map[string]struct {
		status int
		cause  error
		advice string
	}{
		"AccessDenied":    {403, objstore.ErrDenied, "s3:ListBucket"},
		"KeyTooLongError": {400, fs.ErrInvalid, "shorter"},
	} {
		s := open(t, "s3://b?endpoint="+serve(t, func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(c.status)
			_, _ = fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
		}))
		_, err := s.Read(t.Context(), "x", 0, -1)
		if wantError(t, err, c.cause); !strings.Contains(err.Error(), c.advice) {
			t.Errorf("%s gave %v", code, err)
		}
	}
}

// After fs.ErrExist a writer deletes its files, so that error must never be about its own root.
func TestAWriteOfUnknownOutcomeIsNotCalledTaken(t *testing.T) {
	objstoretest.SetEnv(t)
	statuses := []int{http.StatusInternalServerError, http.StatusConflict, http.StatusPreconditionFailed, http.StatusForbidden}
	var requests atomic.Int32
	s := open(t, "s3://b?endpoint="+serve(t, func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(statuses[min(int(requests.Add(1)), len(statuses))-1])
	}))
	err := objstore.Retrying(s).PutNew(t.Context(), "x", strings.NewReader("x"))
	if err == nil || errors.Is(err, fs.ErrExist) {
		t.Errorf("got %v", err)
	}
}

func TestAKnownSHA256IsSentAsItIs(t *testing.T) {
	objstoretest.SetEnv(t)
	s := open(t, "s3://b?endpoint="+serve(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Etag", `"x"`)
		if got := r.Header.Get("X-Amz-Content-Sha256"); got != strings.Repeat("61", 32) {
			t.Errorf("got the payload hash %q", got)
		}
	}))
	if err := s.Put(objstore.WithSHA256(t.Context(), []byte(strings.Repeat("a", 32))), "x", strings.NewReader("x")); err != nil {
		t.Error(err)
	}
}
