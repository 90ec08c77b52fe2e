package objstore_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/objstore/objstoretest"
)

// s3Requests returns the requests of a write, a read, a listing and a deletion, in that order, at a URL with these options.
func s3Requests(t *testing.T, options string) (requests []*http.Request) {
	seen := make(chan *http.Request, 4)
	endpoint := serve(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Etag", `"x"`)
		if seen <- r.Clone(t.Context()); r.URL.Query().Has("list-type") {
			_, _ = io.WriteString(w, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>")
		}
	})
	s, err := objstore.Open(t.Context(), "s3://bucket/p?endpoint=http://localhost&"+options, objstore.Options{
		LookupHost: func(context.Context, string) ([]string, error) { return []string{"127.0.0.1"}, nil },
		Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, strings.TrimPrefix(endpoint, "http://"))
		},
	})
	wantError(t, err, nil)
	defer s.Close()
	put(t, s, "x", nil)
	read(t, s, "x", 0, -1)
	_, err = listed(t, s, "data")
	wantError(t, err, nil)
	wantError(t, s.Delete(t.Context(), "x"), nil)
	return []*http.Request{<-seen, <-seen, <-seen, <-seen}
}

func TestAddressingPutsTheBucketInTheHostOrThePath(t *testing.T) {
	objstoretest.SetEnv(t)
	for options, want := range map[string]string{"": "localhost/bucket", "addressing=path": "localhost/bucket", "addressing=virtual": "bucket.localhost/"} {
		for _, r := range s3Requests(t, options) {
			if got := r.Host + r.URL.Path; !strings.HasPrefix(got, want) || strings.Count(got, "bucket") != 1 {
				t.Errorf("with %q, a %s went to %s", options, r.Method, got)
			}
		}
	}
}

func TestAURLsProfileOverridesTheEnvironmentsKeys(t *testing.T) {
	objstoretest.SetEnv(t)
	file := filepath.Join(t.TempDir(), "credentials")
	wantError(t, os.WriteFile(file, []byte("[a]\naws_access_key_id=a\naws_secret_access_key=x\n[b]\naws_access_key_id=b\naws_secret_access_key=x\n"), 0o600), nil)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
	for _, profile := range []string{"a", "b"} {
		for _, r := range s3Requests(t, "profile="+profile) {
			if got := r.Header.Get("Authorization"); !strings.Contains(got, "Credential="+profile+"/") {
				t.Errorf("with profile %s, a %s is signed %q", profile, r.Method, got)
			}
		}
	}
	_, err := objstore.Open(t.Context(), "s3://bucket?endpoint=http://localhost&profile=absent", objstore.Options{})
	wantError(t, err, objstore.ErrDenied)
}

func TestOptionsBecomeSignedHeaders(t *testing.T) {
	objstoretest.SetEnv(t)
	for i, r := range s3Requests(t, "requester_pays=true&kms_key=alias/backups&storage_class=STANDARD_IA") {
		for name, want := range map[string]string{
			"x-amz-request-payer": "requester", "x-amz-storage-class": "STANDARD_IA",
			"x-amz-server-side-encryption": "aws:kms", "x-amz-server-side-encryption-aws-kms-key-id": "alias/backups",
		} {
			if i > 0 && name != "x-amz-request-payer" { // S3 refuses the others on a read
				want = ""
			}
			if got, signed := r.Header.Get(name), strings.Contains(r.Header.Get("Authorization"), name); got != want || signed != (want != "") {
				t.Errorf("request %d has %s: %q, signed %t; want %q", i, name, got, signed, want)
			}
		}
	}
	if got := s3Requests(t, "sse=AES256")[0].Header.Get("X-Amz-Server-Side-Encryption"); got != "AES256" {
		t.Errorf("the encryption is %q", got)
	}
}
