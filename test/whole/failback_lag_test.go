package whole_test

import (
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/test/whole"
)

// A node misses the cluster's last writes, and applies them only after a failback has opened the tables again.
func TestAReplicaThatLagsAtAPromotionSpoilsNoPoint(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		seed, data := w.Store.Generate("seed", gen.Config{Tables: 9, Files: 9, Bytes: 12 << 20, UniformTables: true, UniformFiles: true, Seed: 1})
		repo, old, next := w.Store.URL("repo"), w.NewCluster("old", 4), w.NewCluster("new", 3)
		putAll := func(value string) {
			for table := range data.Tables {
				old.Run("put", data.TableName(table), "k", value)
			}
		}
		old.Run("restore", seed, "--shard-size", "1MiB")
		putAll("first")
		old.Run("backup", "--repo", repo)
		next.Run("restore", repo, "--follow", "--id", "standby")
		lagging := old.Nodes()[2:3]
		old.Run("node", "maintain", lagging[0].Name)
		lagging[0].Stop()
		putAll("second")
		old.Run("freeze")
		old.Run("backup", "--repo", repo)
		next.Run("job", "promote", "standby")
		next.Run("backup", "--repo", repo)
		old.Run("restore", repo, "--follow", "--replace", "--id", "back")
		next.Run("freeze")
		next.Run("backup", "--repo", repo)
		time.Sleep(10 * time.Second)

		mend := w.Network.Partition(lagging.Hosts(), old.Nodes().Without(lagging).Hosts())
		lagging[0].Start()
		time.Sleep(time.Second)
		old.Run("job", "promote", "back", "--detach")
		old.Run("table", "wait", "*")
		mend()
		old.Run("node", "maintain", lagging[0].Name, "--end")
		old.Run("job", "wait", "back")
		time.Sleep(time.Minute)

		putAll("first")
		old.Run("backup", "--repo", repo)
		next.Run("unfreeze")
		next.Run("restore", repo, "--prefix", "point/")
		for table := range data.Tables {
			if value := next.Run("get", "point/"+data.TableName(table), "k"); value != "first\n" {
				w.Errorf("table %d of the point has %q", table, value)
			}
		}
	})
}
