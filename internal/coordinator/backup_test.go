package coordinator

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/objstore"
	"github.com/longshore-db/longshore/internal/objstore/objstoretest"
	"github.com/longshore-db/longshore/internal/pb"
)

// Such a job would copy everything and then wait for ever to write its root, past the point of cancelling.
func TestAStoreWithoutConditionalWritesIsRefused(t *testing.T) {
	objstoretest.SetEnv(t)
	for _, conditional := range []bool{true, false} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.URL.Query().Has("list-type"):
				_, _ = io.WriteString(w, "<ListBucketResult/>")
			case r.Method == http.MethodGet:
				w.WriteHeader(http.StatusNotFound)
			case r.Header.Get("If-None-Match") != "" && !conditional:
				w.WriteHeader(http.StatusNotImplemented)
			}
		}))
		defer server.Close()
		store, err := objstore.Open(t.Context(), "s3://bucket/backup?endpoint="+server.URL, objstore.Options{})
		if err != nil {
			t.Fatal(err)
		}
		defer store.Close()
		err = tryStore(t.Context(), objstore.Patient(store), &pb.BackupRecord{Folder: "job"})
		if conditional != (err == nil) || err != nil && (!objstore.Lasting(err) || !strings.Contains(err.Error(), "conditional writes")) {
			t.Errorf("with conditional writes %v: %v", conditional, err)
		}
	}
}
