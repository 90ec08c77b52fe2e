package whole_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/test/whole"
)

// While the job is paused no node reads the store, so none knows of its broken path until it has been chosen to load.
func TestAShardWithoutDataTurnsToTheReplicaThatCanReadTheStore(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		url, data := w.Store.Generate("b", gen.Config{Tables: 24, Files: 24, Bytes: 28 << 20, UniformTables: true, UniformFiles: true, Seed: 1})
		c := w.NewCluster("c", 3)
		c.Run("restore", url, "--id", "job", "--shard-size", "1MiB", "--ready-copies", "1", "--source", "store", "--rate-limit", "4MB/s", "--wait", "tables")
		c.Run("job", "pause", "job")
		mend := w.Network.Cut(c.Nodes()[2:].Hosts(), []*whole.Host{w.Store.Host})
		c.Nodes()[0].Kill()
		time.Sleep(10 * time.Second)
		w.Within(20*time.Second, func() error {
			if shards := c.Run("shards"); strings.Contains(shards, "unavailable") {
				return fmt.Errorf("the shards are:\n%s", shards)
			}
			return nil
		})
		mend()
		c.Nodes()[0].Start()
		c.Run("job", "resume", "job")
		w.Must(unlessSucceeds(c, "job", time.Minute))
		c.Holds(data, "")
	})
}
