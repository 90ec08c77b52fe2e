package objstore_test

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/storage/objstore/objstoretest"
)

// Google's S3 interface changes that header on the way, and then finds the signature wrong.
func TestAnUploadDoesNotSignAcceptEncoding(t *testing.T) {
	objstoretest.SetEnv(t)
	signatures := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && len(signatures) == 0 {
			signatures <- r.Header.Get("Authorization")
		}
		w.Header().Set("ETag", `"1"`)
	}))
	defer server.Close()
	if err := open(t, "s3://bucket?endpoint="+server.URL).Put(t.Context(), "x", strings.NewReader("x")); err != nil {
		t.Fatal(err)
	}
	signed := regexp.MustCompile(`SignedHeaders=[^,]+`).FindString(<-signatures)
	if !strings.Contains(signed, "host") || strings.Contains(signed, "accept-encoding") {
		t.Errorf("the upload has %q", signed)
	}
}
