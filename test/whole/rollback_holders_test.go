package whole_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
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
		w.Must(g.unlessAnyServes(c, "back"))
	})
}

// expectNoDifference fails the test unless some tables, or all, equal a backup.
func expectNoDifference(c *whole.Cluster, url string, flags ...string) {
	c.Helper()
	if found := c.Run(append([]string{"diff", url}, flags...)...); strings.Contains(found, `"key"`) {
		c.Fatalf("the tables differ from the backup: %.200s", found)
	}
}

// rollbackBesideALostShard takes two nodes from one shard in mid-switch. It returns the tables that have no unavailable shard, once those
// have opened, and the nodes.
func rollbackBesideALostShard(w *whole.World, alsoLeader bool) (c *whole.Cluster, url string, sound []string, gone whole.Machines) {
	c, g := w.NewCluster("main", 9), grid{3, 16}
	url = g.damaged(c, noisyValues(80<<10), noisyValues(80<<10), "--shard-size", "1MiB")
	inSlowSwitch(c, url, 1<<20)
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
	gone = first.Without(first[kept : kept+1])
	gone.Each((*whole.Machine).Kill)
	if alsoLeader {
		leader := leadingCoordinator(c)
		leader.Kill()
		leader.Start()
	}
	setRates(c.Nodes(), 0)
	time.Sleep(time.Minute)
	w.Must(g.unlessAnyServes(c, "back"))
	for i := range g.tables {
		if listed := c.Run("tables", "--tables", g.table(i)); !strings.Contains(listed, "away") { // which is said of an unavailable shard
			sound = append(sound, g.table(i))
			expectNoDifference(c, url, "--tables", g.table(i))
		}
	}
	if job := jobNamed(c, "back"); job.State != api.JobPaused || job.TablesDone != int64(len(sound)) {
		w.Fatalf("the tables %v have all their shards, and the job is %v", sound, job)
	}
	return c, url, sound, gone
}

func TestARollbackOpensTheTablesWhoseShardsServe(t *testing.T) {
	for name, alsoLeader := range map[string]bool{"same leader": false, "new leader": true} {
		t.Run(name, func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				c, url, _, gone := rollbackBesideALostShard(w, alsoLeader)
				gone.Each((*whole.Machine).Start)
				c.Run("job", "wait", "back")
				expectInPlace(c, "back", 3, 3*16)
				expectNoDifference(c, url)
			})
		})
	}
}

func TestADiscardNamesOnlyTheTablesThatWereLeftClosed(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c, _, sound, gone := rollbackBesideALostShard(w, false)
		c.Run("job", "cancel", "back", "--discard")
		if reason := jobNamed(c, "back").Reason; !strings.Contains(reason, "may be partly changed") || strings.Contains(reason, sound[0]) {
			w.Errorf("%v have opened whole, and the job says: %s", sound, reason)
		}
		gone.Each((*whole.Machine).Start)
	})
}

// holdersOfAFile returns the nodes that have one of a patch's files.
func holdersOfAFile(c *whole.Cluster) whole.Machines {
	all := patchHolders(c)
	if len(all) == 0 {
		return nil
	}
	name := filepath.Base(patchFiles(all[0])[0])
	return all.Where(func(m *whole.Machine) bool {
		return slices.ContainsFunc(patchFiles(m), func(path string) bool { return filepath.Base(path) == name })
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
			if holders := holdersOfAFile(c); len(holders) == 2 && len(replicas.Without(holders)) >= 2 {
				holders.Each((*whole.Machine).Kill)
				time.Sleep(20 * time.Second)
				c.Run("job", "limit", id, "0")
				c.Run("job", "resume", id)
				time.Sleep(30 * time.Second)
				w.Must(g.unlessAnyServes(c, id))
				watchJob(c, id, time.Minute, func(job *api.Job) bool { return job.TablesDone == 1 })
				expectNoDifference(c, url)
				return
			}
			c.Run("job", "cancel", id)
			time.Sleep(5 * time.Second)
		}
		w.Fatal("the changes never lay on two such nodes")
	})
}
