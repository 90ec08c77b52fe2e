package e2e

import (
	"io"
	"maps"
	"net/http"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
)

// The leader reads one byte of each deferred table in each of its rounds, so the store can count the rounds.
func TestAServedTableWaitsFewRoundsBehindArchivedShards(t *testing.T) {
	const maxRounds = 12
	simulate(t, func(o *operator) {
		o.run("lab", "gen", "--to", filepath.Join(o.store.dir, "b"), "--tables", "400", "--files", "400", "--bytes", "600MB",
			"--distinct", "20MB", "--uniform-tables", "--uniform-files")
		s := o.describe("b", nil)
		last := slices.Max(slices.Collect(maps.Keys(s.files)))
		served := http.Handler(o.proxy())
		archived := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(http.StatusForbidden)
			_, _ = io.WriteString(w, "<Error><Code>InvalidObjectState</Code></Error>")
		})

		var mu sync.Mutex
		probes, rounds, downloaded := map[string]int{}, 0, false
		gateway := o.through(s, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			file, probe, store := path.Base(r.URL.Path), r.Header.Get("Range") == "bytes=0-0", served
			mu.Lock()
			if file == path.Base(s.files[last][0]) {
				downloaded = downloaded || !probe
			} else if strings.HasSuffix(file, ".sst") {
				if store = archived; probe && !downloaded {
					probes[file]++
					rounds = max(rounds, probes[file])
				}
			}
			mu.Unlock()
			store.ServeHTTP(w, r)
		}))

		o.up(3)
		o.run("restore", gateway, "--shard-size", "2MiB", "--detach")
		o.eventually(func() error {
			mu.Lock()
			defer mu.Unlock()
			if rounds > maxRounds {
				o.Fatalf("after %d rounds, no node has asked for the file of %s", rounds, last)
			}
			return unless(downloaded, "no node has asked for the file of %s", last)
		})
		o.run("table", "wait", last)
		o.Logf("%s opened after %d rounds", last, rounds)
	})
}
