package whole_test

import (
	"fmt"
	"math"
	"path/filepath"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/base/limits"
	"github.com/longshore-db/longshore/internal/process"
	"github.com/longshore-db/longshore/test/whole"
)

// longKeyed returns the name of a file of JSON lines that gives each of a grid's keys a value, and pads it to 4 kB.
func (g grid) longKeyed(w *whole.World, value string) string {
	var lines strings.Builder
	for table := range g.tables {
		for key := range g.keys {
			fmt.Fprintf(&lines, `{"table":"%s","key":"%04d%s","value":"%s"}`+"\n", g.table(table), key, strings.Repeat("k", 4000), value)
		}
	}
	return saved(w, lines.String())
}

func TestARollbacksMemoryDoesNotGrowWithTheKeysThatDiffer(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		limits.Assume(512 << 20)
		c, g, url := w.NewCluster("main", 3), grid{20, 1000}, w.Store.URL("good")
		c.Run("import", g.longKeyed(w, "v"), "--to", url)
		for i := range g.tables {
			c.Run("table", "create", g.table(i))
		}
		before := heapBesideDisks()
		c.Run("restore", url, "--replace", "--id", "back", "--detach")
		watchJob(c, "back", 5*time.Minute, func(job *api.Job) bool { return job.Phase != "plan" && job.Phase != "compare" })
		var err error
		if grown := heapBesideDisks() - before; grown > 60e6 {
			err = fmt.Errorf("80 MB of keys differ, and the heap has grown by %.0f MB", grown/1e6)
		}
		knownbug.Expect(w, "A rollback keeps every differing key in a node's memory", "the heap has grown", err)
	})
}

// slowRewrites makes each write of a rewritten file take some time, as the work would if it took any.
func slowRewrites(disk vfs.FS, delay time.Duration) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && filepath.Base(filepath.Dir(op.Path)) == "staging" {
			time.Sleep(delay)
		}
		return nil
	}))
}

func TestRewritesOfManyShardsWithHugeValuesShareANodesMemory(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c, url := w.NewStoppedCluster("main", 3), w.Store.URL("b")
		var lines strings.Builder
		for table := range 16 { // such long keys get a shard's files rewritten
			for key, value := range []func() string{plainValues(8 << 20), noisyValues(1500 << 10)} {
				fmt.Fprintf(&lines, `{"table":"t%02d","key":"%d%s","value":"%s"}`+"\n", table, key, strings.Repeat("k", 4000), value())
			}
		}
		c.Run("import", saved(w, lines.String()), "--to", url, "--file-size", "512KiB")
		lines.Reset()

		const memory = 512 << 20
		limits.Assume(memory)
		debug.SetMemoryLimit(math.MaxInt64) // past one node's limit, this process would do little but collect
		c.Nodes()[0].Configure = func(config *process.Config) { config.FS = slowRewrites(config.FS, time.Minute) }
		startAndFound(c)
		setRates(c.Nodes()[1:], 50<<10) // so that only the first node gets as far as rewriting
		before := heapBesideDisks()
		c.Run("restore", url, "--shard-size", "1MiB", "--ready-copies", "3", "--source", "store", "--detach")
		time.Sleep(3 * time.Second)
		var err error
		if grown := heapBesideDisks() - before; grown > memory/4 {
			err = fmt.Errorf("the heap has grown by %.0f MB", grown/1e6)
		}
		knownbug.Expect(w, "A restore that rewrites many shards with huge values can pass a node's memory limit", "the heap has grown", err)
	})
}
