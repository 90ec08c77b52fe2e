package whole_test

import (
	"context"
	"net"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/process"
	"github.com/longshore-db/longshore/test/whole"
)

var corruptingPath = emulator.Config{Latency: 20 * time.Millisecond, Faults: emulator.Faults{Flips: 1, Match: ".sst"}}

// clusterWithOwnPaths returns a cluster in which some nodes read a copy of the store as it is now, and that copy.
func clusterWithOwnPaths(w *whole.World, nodes int, path emulator.Config, names ...string) (*whole.Cluster, *whole.Store) {
	other := w.NewStore("other", path)
	w.Must(os.CopyFS(other.Dir, os.DirFS(w.Store.Dir)))
	address := func(store *whole.Store) string {
		parsed, err := url.Parse(store.URL(""))
		w.Must(err)
		return strings.TrimPrefix(parsed.Query().Get("endpoint"), "http://")
	}
	usual, own := address(w.Store), address(other)
	c := w.NewStoppedCluster("c", nodes)
	for _, name := range names {
		c.Machine(name).Configure = func(config *process.Config) {
			dial := config.Dial
			config.Dial = func(ctx context.Context, network, to string) (net.Conn, error) {
				return dial(ctx, network, strings.Replace(to, usual, own, 1))
			}
		}
	}
	startAndFound(c)
	return c, other
}

func TestAVerifyingJobLeavesANodeWhosePathCorrupts(t *testing.T) {
	whole.RunSeeds(t, 3, func(w *whole.World) {
		backup, _ := w.Store.Generate("b", gen.Config{Tables: 12, Files: 24, Bytes: 60 << 20, Seed: w.Seed})
		c, own := clusterWithOwnPaths(w, 6, corruptingPath, "node-3")
		w.Store.SetCaps(10<<20, 0)
		own.SetCaps(2<<20, 0)
		c.Run("restore", backup, "--id", "job", "--verify-only", "--detach")
		w.Must(unlessSucceeds(c, "job", time.Minute))
	})
}

func TestARestoreLeavesANodeWhosePathCrawls(t *testing.T) {
	whole.RunSeeds(t, 3, func(w *whole.World) {
		backup, data := w.Store.Generate("b", gen.Config{Tables: 12, Files: 24, Bytes: 60 << 20, Seed: w.Seed})
		c, own := clusterWithOwnPaths(w, 6, emulator.Config{Latency: 20 * time.Millisecond}, "node-3")
		w.Store.SetCaps(10<<20, 0)
		own.SetCaps(20<<10, 0)
		c.Run("restore", backup, "--id", "job", "--ready-copies", "1", "--detach")
		w.Must(unlessSucceeds(c, "job", time.Minute))
		c.Holds(data, "")
	})
}
