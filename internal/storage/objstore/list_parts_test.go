package objstore_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/objstore/objstoretest"
)

// listedBucket serves listings of some sorted names, two to a page. With a status, it is like a directory bucket:
// it lists out of order, and refuses with that status to begin after a name, or within a folder.
func listedBucket(t *testing.T, names []string, status int) (_ objstore.RetryingStore, refusals *atomic.Int64) {
	objstoretest.SetEnv(t)
	refusals = new(atomic.Int64)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		skipped, after, _ := strings.Cut(r.FormValue("continuation-token"), ",")
		prefix, after := r.FormValue("prefix"), after+r.FormValue("start-after")
		found := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasPrefix(name, prefix) || name <= after })
		if status != 0 {
			if after != "" || prefix != "" && !strings.HasSuffix(prefix, "/") {
				refusals.Add(1)
				http.Error(w, "<Error><Code>NotSupported</Code></Error>", status)
				return
			}
			slices.Reverse(found)
		}
		from, _ := strconv.Atoi(skipped)
		to := min(from+2, len(found))
		reply := fmt.Sprintf("<ListBucketResult><IsTruncated>%v</IsTruncated><NextContinuationToken>%d,%s</NextContinuationToken>", to < len(found), to, after)
		for _, name := range found[from:to] {
			reply += "<Contents><Key>" + name + "</Key></Contents>"
		}
		_, _ = fmt.Fprint(w, reply, "</ListBucketResult>")
	}))
	t.Cleanup(server.Close)
	return objstore.Retrying(open(t, "s3://bucket?endpoint="+server.URL)), refusals
}

func TestPartsOfAFolderAreListedWhetherOrNotTheStoreCanDoThat(t *testing.T) {
	within := []string{"f/!", "f/a1", "f/a2", "f/a3", "f/b1", "f/b2", "f/~"}
	for _, status := range []int{0, http.StatusNotImplemented, http.StatusBadRequest, http.StatusForbidden} {
		t.Run(strconv.Itoa(status), func(t *testing.T) {
			store, refusals := listedBucket(t, slices.Concat([]string{"e/x"}, within, []string{"f0/x", "top"}), status)
			for _, c := range []struct{ prefix, after, want string }{
				{"f/", "f/a1", "f/a2 f/a3 f/b1"}, {"f/b", "", "f/b1 f/b2"}, {"f/a", "f/a2", "f/a3"}, {"f/c", "", ""}, {"top", "", "top"},
			} {
				var got []string
				err := store.ListPart(t.Context(), c.prefix, c.after, func(e objstore.Entry) bool {
					got = append(got, e.Name)
					return len(got) < 3
				})
				if err != nil || strings.Join(got, " ") != c.want {
					t.Errorf("%+v: it lists %v: %v", c, got, err)
				}
			}
			if status != http.StatusForbidden && refusals.Load() > 5 {
				t.Errorf("five listings were refused %d times", refusals.Load())
			}
			var mu sync.Mutex
			var got []string
			err := store.ListDivided(t.Context(), "f", []string{"f/a2", "f/b"}, func(e objstore.Entry) {
				mu.Lock()
				defer mu.Unlock()
				got = append(got, e.Name)
			})
			if slices.Sort(got); err != nil || !slices.Equal(got, within) {
				t.Errorf("the divided listing has %v: %v", got, err)
			}
		})
	}
}
