package whole_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/test/whole"
)

// holdersOf returns the nodes of a shard.
func holdersOf(c *whole.Cluster, shard *api.Shard) whole.Machines {
	return c.Nodes().Where(func(m *whole.Machine) bool { return slices.Contains(shard.Replicas, m.Name) })
}

func patchHolders(c *whole.Cluster) whole.Machines {
	return c.Nodes().Where(func(m *whole.Machine) bool { return len(patchFiles(m)) > 0 })
}

// inSlowSwitch submits a rollback over slow links, and returns once it has begun to write its changes.
func inSlowSwitch(c *whole.Cluster, url string, rate int64) {
	c.Helper()
	setRates(c.Nodes(), rate)
	c.Run("restore", url, "--replace", "--id", "back", "--detach")
	watchJob(c, "back", 5*time.Minute, func(job *api.Job) bool { return job.Phase == "switch" })
	time.Sleep(500 * time.Millisecond)
	if job := jobNamed(c, "back"); job.Phase != "switch" || job.TablesDone > 0 {
		c.Fatalf("the job is %v", job)
	}
}

// unlessAnyServes returns an error that describes the rollback, unless one of the tables can be read.
func (g grid) unlessAnyServes(c *whole.Cluster, id string) error {
	for i := range g.tables {
		if c.Start("get", g.table(i), "k000", "--timeout", "5s").Err() == nil {
			return nil
		}
	}
	return fmt.Errorf("no table serves; %w", describeJob(jobNamed(c, id)))
}

func TestARollbackOpensItsTableWithoutANodeThatIsCutOff(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c, g := w.NewCluster("main", 3), grid{1, 200}
		inSlowSwitch(c, g.damaged(c, plainValues(100<<10), plainValues(1)), 4<<20) // each node has one file to write
		defer w.Network.Partition(c.Nodes()[:1].Hosts(), c.Nodes()[1:].Hosts())()
		setRates(c.Nodes(), 0)
		time.Sleep(time.Minute)
		knownbug.Expect(w, "A node that is cut off from the others during a rollback's pause keeps the table closed", "no table serves; .* in phase switch", g.unlessAnyServes(c, "back"))
	})
}

func TestARollbackOpensTheTablesWhoseShardsServe(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c, g := w.NewCluster("main", 9), grid{3, 16}
		inSlowSwitch(c, g.damaged(c, noisyValues(80<<10), noisyValues(80<<10), "--shard-size", "1MiB"), 1<<20)
		// Two nodes of the first shard go. Another shard keeps its majority, and the changes keep a holder.
		shards := listShards(c)
		first := holdersOf(c, shards[0])
		kept := slices.IndexFunc(first, func(kept *whole.Machine) bool {
			gone := first.Without(whole.Machines{kept})
			spared := func(s *api.Shard) bool { return len(holdersOf(c, s).Without(gone)) >= 2 }
			return slices.ContainsFunc(shards, spared) && len(patchHolders(c).Without(gone)) > 0
		})
		if kept < 0 {
			w.Fatalf("the shards are %v", shards)
		}
		first.Without(first[kept : kept+1]).Each((*whole.Machine).Kill)
		setRates(c.Nodes(), 0)
		time.Sleep(time.Minute)
		knownbug.Expect(w, "One unavailable shard keeps other tables of a rollback closed", "no table serves; .* in phase switch", g.unlessAnyServes(c, "back"))
	})
}

func TestARollbackClosesNoTableWhoseChangesAreOutOfReach(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c, g := w.NewCluster("main", 9), grid{1, 200}
		url := g.damaged(c, noisyValues(16<<10), plainValues(1))
		replicas := holdersOf(c, listShards(c)[0])
		for try := range 10 { // until the changes lie on nodes that the table can do without
			id := fmt.Sprint("back-", try)
			c.Run("restore", url, "--replace", "--id", id, "--rate-limit", "2MB/s", "--detach")
			watchJob(c, id, time.Minute, func(job *api.Job) bool { return job.BytesDone > 0 })
			c.Run("job", "pause", id)
			time.Sleep(3 * time.Second)
			if holders := patchHolders(c); len(holders) == 2 && len(replicas.Without(holders)) >= 2 {
				holders.Each((*whole.Machine).Kill)
				time.Sleep(20 * time.Second)
				c.Run("job", "limit", id, "0")
				c.Run("job", "resume", id)
				time.Sleep(30 * time.Second)
				knownbug.Expect(w, "A rollback closes a table although both nodes that have its changes are away", "in phase switch: .*can have some changes", g.unlessAnyServes(c, id))
				return
			}
			c.Run("job", "cancel", id)
			time.Sleep(5 * time.Second)
		}
		w.Fatal("the changes never lay on two such nodes")
	})
}

func TestARollbackKeepsItsProgressUnderANewLeader(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 3)
		url := grid{12, 4}.damaged(c, noisyValues(64<<10), plainValues(1))
		read := w.Store.Stats().Bytes
		c.Run("restore", url, "--replace", "--id", "back", "--rate-limit", "300kB/s", "--detach")
		job := watchJob(c, "back", 5*time.Minute, func(job *api.Job) bool { return job.BytesDone > job.Bytes*2/3 })
		if job.Phase != "compare" {
			w.Fatalf("the job is %v", job)
		}
		leadingCoordinator(c).Stop()
		c.Run("job", "wait", "back")
		var err error
		if read = w.Store.Stats().Bytes - read; read > job.Bytes*3/2 {
			err = fmt.Errorf("it has read %d bytes of a backup of %d", read, job.Bytes)
		}
		knownbug.Expect(w, "A rollback compares everything again when the leading coordinator changes", "it has read", err)
	})
}
