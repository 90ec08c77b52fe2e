package e2e

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/storage/objstore/objstoretest"
)

// spoiled passes a request on, and changes the body of its answer.
func spoiled(change func([]byte) []byte) objstoretest.Answer {
	return func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		answer := httptest.NewRecorder()
		store.ServeHTTP(answer, r)
		maps.Copy(w.Header(), answer.Header())
		w.WriteHeader(answer.Code)
		if answer.Body.Len() > 0 {
			_, _ = w.Write(change(answer.Body.Bytes()))
		}
	}
}

// TestEveryCloudUnderFaults imports, restores, backs up and restores again through a gateway that fails every
// fifth request. A node and the leading coordinator are killed in the first restore, and that leader in the backup.
func TestEveryCloudUnderFaults(t *testing.T) {
	t.Parallel()
	faults := []objstoretest.Answer{
		objstoretest.Page(http.StatusInternalServerError), objstoretest.LoseAnswer, objstoretest.Page(http.StatusServiceUnavailable),
		objstoretest.Page(http.StatusOK), spoiled(cutInHalf), objstoretest.Page(http.StatusNotFound), objstoretest.Page(http.StatusTooManyRequests),
	}
	for scheme, start := range objstoretest.Clouds {
		t.Run(scheme, func(t *testing.T) {
			o := newOperator(t)
			var requests atomic.Int64
			var denying atomic.Bool
			gateway := objstoretest.Gateway(t, start(t), func(r *http.Request) objstoretest.Answer {
				download := r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, ".sst")
				switch n := int(requests.Add(1)); {
				case denying.Load() && (download || r.ContentLength > 20_000):
					return objstoretest.Page(http.StatusForbidden)
				case n%5 == 0:
					return faults[n/5%len(faults)]
				case n%13 == 0 && download:
					return spoiled(flipABit)
				}
				return nil
			})
			first, second := objstoretest.URL(scheme, "first", gateway), objstoretest.URL(scheme, "the second", gateway)
			want := o.generate("b", gen.Config{Tables: 20, Files: 40, Bytes: 4 * mib, Seed: 1}).contents
			o.run("import", o.writeLines(want), "--to", first, "--file-size", "100kB")
			o.up(3)

			denying.Store(true)
			restore := o.startRestore(first, "--id", "restore")
			o.awaitJob("restore", pausedFor("denied"))
			denying.Store(false)
			o.kill("node-1", o.leadingCoordinator())
			o.up(3)
			o.succeeds(restore)

			// The store still takes small files, which must not pass for progress.
			denying.Store(true)
			backup := o.start("backup", "--to", second, "--id", "backup")
			o.awaitJob("backup", pausedFor("denied"))
			o.kill(o.leadingCoordinator())
			denying.Store(false)
			backup.exits(0)

			o.restore(second, "--prefix", "again-")
			o.checkData(contents{}.add("", want).add("again-", want))
		})
	}
}
