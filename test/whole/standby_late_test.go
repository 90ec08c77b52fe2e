package whole_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/test/whole"
)

// The late replicas list their files again after a point has changed their tables.
func TestAStandbysLateReplicasLoadAfterAPointHasBeenApplied(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		seed, data := w.Store.Generate("seed", gen.Config{Tables: 6, Files: 6, Bytes: 9 << 20, UniformTables: true, UniformFiles: true, Seed: 1})
		repo, old, c := w.Store.URL("repo"), w.NewCluster("old", 3), w.NewCluster("new", 3)
		old.Run("restore", seed)
		old.Run("backup", "--repo", repo, "--every", "1s", "--id", "points")
		c.Run("restore", repo, "--follow", "--id", "standby", "--source", "store", "--rate-limit", "1MB/s", "--shard-size", "2MiB")
		c.Run("job", "limit", "standby", "10kB/s")
		for table := range data.Tables {
			old.Run("put", data.TableName(table), "later", "value")
		}
		time.Sleep(20 * time.Second)
		if shards := c.Run("shards"); !strings.Contains(shards, "yet to load") {
			w.Fatalf("no replica is late:\n%s", shards)
		}
		c.Nodes().Each((*whole.Machine).Kill)
		c.Nodes().Each((*whole.Machine).Start)
		c.Run("job", "limit", "standby", "0")
		time.Sleep(time.Minute)
		c.Run("job", "promote", "standby", "--rehearsal")
		c.Run("verify")
		for _, node := range c.Nodes() {
			log, err := os.ReadFile(node.LogFile)
			if w.Must(err); strings.Contains(string(log), "the backup is damaged") {
				w.Errorf("%s called a sound backup damaged", node)
			}
		}
	})
}
