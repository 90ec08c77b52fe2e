package whole_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/test/whole"
)

// rotCopies rots the packs of so many of the three nodes, of which the first leads a shard. Their caches have the sound blocks.
func rotCopies(c *whole.Cluster, copies int) {
	time.Sleep(5 * time.Second) // the background check rests
	shards := listShards(c)
	leader := whole.Machines{c.Machine(shards[c.Random.IntN(len(shards))].Leader)}
	append(leader, c.Nodes().Without(leader)...)[:copies].Each(func(m *whole.Machine) { rotPacks(m, c.World) })
}

// holdsOnDisk restarts the nodes first, so that no cache hides any damage.
func holdsOnDisk(c *whole.Cluster, data *gen.Dataset, prefix string) {
	c.Helper()
	c.Nodes().Each((*whole.Machine).Stop)
	c.Nodes().Each((*whole.Machine).Start)
	c.Holds(data, prefix)
}

func TestWhateverAReplacementReportsOverRotIsWhole(t *testing.T) {
	kinds := map[string]func(c *whole.Cluster, replace []string){
		"in place":     func(c *whole.Cluster, replace []string) { c.Run(replace...) },
		"until opened": func(c *whole.Cluster, replace []string) { c.Run(append(replace, "--wait", "tables")...) },
		"beside":       func(c *whole.Cluster, replace []string) { c.Run(append(replace, "--max-pause", "0s")...) },
		"under a new leader": func(c *whole.Cluster, replace []string) {
			leader := c.Leader()
			c.Run(append(replace, "--detach")...)
			time.Sleep(time.Duration(c.Random.IntN(100)) * time.Millisecond)
			leader.Kill()
			leader.Start()
			c.Run(append(replace, "--wait", "tables")...)
		},
	}
	for name, run := range kinds {
		for copies := 1; copies <= 3; copies++ {
			t.Run(fmt.Sprint(name, " ", copies), func(t *testing.T) {
				whole.Run(t, func(w *whole.World) {
					c := w.NewCluster("main", 3)
					url, data := w.Store.Generate("b", gen.Config{Tables: 1, Files: 2, Bytes: 2 << 20, Seed: w.Seed})
					c.Run("restore", url, "--ready-copies", "3")
					c.Holds(data, "")
					rotCopies(c, copies)
					run(c, []string{"restore", url, "--replace", "--id", "back"})
					holdsOnDisk(c, data, "")
					c.Run("job", "wait", "back")
					c.Run("verify")
				})
			})
		}
	}
}

// Small tables share shards, so one table's rot can stop the shard of another that has already been compared.
func TestARollbackOfManyTablesOverRotInSomeShardsIsWhole(t *testing.T) {
	whole.RunSeeds(t, 3, func(w *whole.World) {
		c := w.NewCluster("main", 3)
		url, data := w.Store.Generate("b", gen.Config{Tables: 12, TenantTables: 2, Files: 24, Bytes: 8 << 20, Seed: w.Seed})
		c.Run("restore", url, "--ready-copies", "3", "--shard-size", "2MiB")
		c.Run("put", data.TableName(w.Random.IntN(12)), "\x7f", "damage")
		rotCopies(c, 3-int(w.Seed%3)/2)
		c.Run("restore", url, "--replace", "--id", "back", "--group-by", gen.TenantSeparator, "--wait", "tables")
		holdsOnDisk(c, data, "")
		c.Run("job", "wait", "back")
	})
}

func TestARollbackFindsRotUnderPairsThatItComparesFromTheCache(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 3)
		url, data := w.Store.Generate("b", gen.Config{Tables: 1, Files: 1, Bytes: 1 << 20, Seed: w.Seed})
		c.Run("restore", url, "--ready-copies", "3")
		key, _ := data.Pair(0, data.Keys(0)/2)
		writer := c.Client()
		defer writer.Close()
		w.Must(writer.Put(w.Context(), data.TableName(0), key, []byte("damage")))
		c.Run("export")
		rotCopies(c, 3)
		c.Run("restore", url, "--replace", "--id", "back", "--wait", "tables")
		holdsOnDisk(c, data, "")
	})
}

func TestARollbackBesideAStandingBackupFindsRot(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 3)
		url, data := w.Store.Generate("b", gen.Config{Tables: 1, Files: 2, Bytes: 2 << 20, Seed: w.Seed})
		repository := w.Store.URL("points")
		c.Run("restore", url, "--ready-copies", "3")
		c.Run("backup", "--repo", repository, "--every", "24h", "--id", "standing")
		rotCopies(c, 3) // the replicas know that no key has been written since the point
		c.Run("restore", repository, "--replace", "--id", "back", "--wait", "tables")
		holdsOnDisk(c, data, "")
	})
}

func TestARollbackReadsShardsThatDidNotDiffer(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 4)
		url, data := w.Store.Generate("b", gen.Config{Tables: 1, Files: 8, Bytes: 16 << 20, Seed: w.Seed})
		c.Run("restore", url, "--ready-copies", "3", "--shard-size", "2MiB")
		away := c.Machine(listShards(c)[0].Leader)
		away.Kill() // most shards can now be read on only two replicas
		time.Sleep(10 * time.Second)
		c.Run("restore", url, "--replace", "--id", "same", "--wait", "tables")
		expectPaused(c, "same", "is away")
		away.Start()
		c.Run("job", "wait", "same")
		expectInPlace(c, "same", 1, 0)
		c.Holds(data, "")
	})
}

func TestARollbackDownloadsNoFileThatItsReplicasHave(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 3)
		url, data := w.Store.Generate("b", gen.Config{Tables: 1, Files: 8, Bytes: 16 << 20, Seed: w.Seed})
		c.Run("restore", url, "--ready-copies", "3")
		before := w.Store.Stats().Bytes
		c.Run("restore", url, "--replace", "--id", "same")
		if downloaded := w.Store.Stats().Bytes - before; downloaded > 1<<20 {
			w.Errorf("the job has downloaded %d bytes", downloaded)
		}
		expectInPlace(c, "same", 1, 0)
		c.Holds(data, "")
	})
}

func TestAFailbackOverRotOpensWholeTables(t *testing.T) {
	for copies := 1; copies <= 3; copies++ {
		t.Run(fmt.Sprint(copies), func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				url, data := w.Store.Generate("b", gen.Config{Tables: 1, Files: 2, Bytes: 2 << 20, Seed: w.Seed})
				s, c := newSource(w, "old"), w.NewCluster("new", 3)
				s.Run("restore", url, "--prefix", "big/", "--ready-copies", "3")
				s.addPoint()
				c.Run("restore", s.url, "--follow", "--id", "standby")
				s.Run("freeze")
				s.addPoint()
				promoted(s, c, "standby").addPoint()
				rotCopies(s.Cluster, copies)
				s.Run(append([]string{"restore", s.url}, failBack...)...)
				s.Run("job", "promote", "standby")
				holdsOnDisk(s.Cluster, data, "big/")
			})
		})
	}
}
