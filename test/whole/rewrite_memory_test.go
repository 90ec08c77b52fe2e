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

	"github.com/longshore-db/longshore/internal/base/limits"
	"github.com/longshore-db/longshore/internal/process"
	"github.com/longshore-db/longshore/test/whole"
)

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
		w.Must(err)
	})
}
