package importer

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestAStaleObjectFromGooglesStoreIsAskedForAgain(t *testing.T) {
	versions := []string{"id,v\n1,old\n", "id,v\n1,new\n"}
	var answers atomic.Int64
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch prefix := r.URL.Query().Get("prefix"); {
		case strings.HasSuffix(r.URL.Path, "/t/1.csv"):
			version := min(answers.Add(1)-1, 1)
			w.Header().Set("X-Goog-Generation", fmt.Sprint(100+version))
			http.ServeContent(w, r, "", time.Time{}, strings.NewReader(versions[version]))
		case !strings.HasSuffix(r.URL.Path, "/o"):
			http.Error(w, "No such object", http.StatusNotFound)
		case strings.HasPrefix("t/1.csv", prefix):
			fmt.Fprintf(w, `{"kind":"storage#objects","items":[{"name":"t/1.csv","size":"%d","etag":"listed","generation":"101"}]}`, len(versions[1]))
		default:
			fmt.Fprint(w, `{"kind":"storage#objects"}`)
		}
	}))
	defer store.Close()
	t.Setenv("STORAGE_EMULATOR_HOST", store.URL)
	t.Setenv("GOOGLE_APPLICATION_CREDENTIALS", "") // so no token is sought
	wantTable(t, list(t, "gs://bucket/t/"), keyedBy("id"), map[string]string{"1": `{"id":"1","v":"new"}`})
}
