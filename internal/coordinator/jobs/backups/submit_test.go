package backups

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/objstore/objstoretest"
)

// Such a job would copy everything and then wait for ever to write its root, past the point of cancelling.
func TestAStoreWithoutConditionalWritesIsRefused(t *testing.T) {
	objstoretest.SetEnv(t)
	// The answers to a conditional write of a free name, and then of a taken one.
	for _, answers := range [][2]int{
		{http.StatusOK, http.StatusPreconditionFailed}, {http.StatusNotImplemented}, {http.StatusOK, http.StatusOK},
		{http.StatusOK, http.StatusForbidden}, // from a store that protects what it has before it looks at the condition
	} {
		var writes atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Etag", `"x"`)
			switch {
			case r.URL.Query().Has("list-type"):
				_, _ = io.WriteString(w, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>")
			case r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, "/probe"):
				http.ServeContent(w, r, "", time.Time{}, strings.NewReader("probe"))
			case r.Method == http.MethodGet:
				http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
			case r.Header.Get("If-None-Match") != "":
				w.WriteHeader(answers[min(writes.Add(1)-1, 1)])
			}
		}))
		defer server.Close()
		store, err := objstore.Open(t.Context(), "s3://bucket/backup?endpoint="+server.URL, objstore.Options{})
		if err != nil {
			t.Fatal(err)
		}
		defer store.Close()
		err = tryStore(t.Context(), objstore.Retrying(store), &pb.BackupRecord{Folder: "job", Request: &api.BackupRequest{}}, nil)
		conditional := answers[1] >= http.StatusForbidden
		if conditional != (err == nil) || err != nil && (!objstore.Lasting(err) || !strings.Contains(err.Error(), "conditional writes")) {
			t.Errorf("with the answers %v: %v", answers, err)
		}
	}
}
