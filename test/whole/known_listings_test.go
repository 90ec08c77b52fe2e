package whole_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/test/whole"
)

// endingListingsEarly does what SeaweedFS 4.18 does with versioning, but with a page of 4 objects in place of 1,000:
// it takes a page with only deleted objects for the last. Backups' holds would meet that before any prune, so they are spared.
func endingListingsEarly(w *whole.World, store http.Handler) http.Handler {
	const page = 4
	var mu sync.Mutex
	var written []string
	firstPageIsDeleted := func(prefix string) bool {
		mu.Lock()
		defer mu.Unlock()
		listed := slices.DeleteFunc(slices.Clone(written), func(path string) bool { return !strings.HasPrefix(path, prefix) })
		slices.Sort(listed)
		listed = slices.Compact(listed)
		return len(listed) >= page && !slices.ContainsFunc(listed[:page], func(path string) bool {
			_, err := os.Stat(filepath.Join(filepath.Dir(w.Store.Dir), path))
			return err == nil
		})
	}
	return http.HandlerFunc(func(reply http.ResponseWriter, r *http.Request) {
		prefix := strings.TrimSuffix(r.URL.Path, "/") + "/" + r.URL.Query().Get("prefix")
		if isListing(r) && !strings.Contains(prefix, "/holds/") && firstPageIsDeleted(prefix) {
			_, _ = io.WriteString(reply, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>")
			return
		}
		if store.ServeHTTP(reply, r); r.Method == http.MethodPut {
			mu.Lock()
			defer mu.Unlock()
			written = append(written, r.URL.Path)
		}
	})
}

func TestAPrunedRepositoryIsFoundInAStoreThatEndsListingsEarly(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 3)
		c.Run("table", "create", "t")
		repo := gatewayURL(w, "repo", func(store http.Handler) http.Handler { return endingListingsEarly(w, store) })
		for i := range 8 {
			c.Run("put", "t", "key", fmt.Sprint(i))
			c.Run("backup", "--repo", repo)
		}
		direct := w.Store.URL("repo")
		c.Run("backups", "prune", direct, "--keep-last", "2")
		const point = "20300101-" // as every id begins on the simulated clock
		mentions(w, c.Run("backups", "list", direct), point)
		var err error
		if listed := said(c, "backups", "list", repo); !strings.Contains(listed, point) {
			err = fmt.Errorf("no point is listed: %s", listed)
		}
		knownbug.Expect(w, "SeaweedFS 4.18 with versioning makes a pruned repository seem empty or lost", "no point is listed", err)
	})
}
