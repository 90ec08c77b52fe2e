package whole_test

import (
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/test/whole"
)

// crawlOnceOpen restores a backup until its tables are open, and then has the store all but stop, with no error.
func crawlOnceOpen(w *whole.World, flags ...string) (*whole.Cluster, *gen.Dataset) {
	url, data := w.Store.Generate("b", gen.Config{Tables: 8, Files: 48, Bytes: 24 << 20, UniformTables: true, UniformFiles: true, Seed: 1})
	c := w.NewCluster("c", 3)
	setRates(c.Nodes(), 2<<20)
	c.Run(append([]string{"restore", url, "--id", "job", "--shard-size", "1MiB", "--wait", "tables"}, flags...)...)
	w.Store.SetCaps(200<<10, 0)
	if late := jobNamed(c, "job").LateReplicas; late < 12 {
		w.Fatalf("only %d replicas are late", late)
	}
	return c, data
}

func TestLateReplicasComeFromPeersWhileTheStoreCrawls(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c, data := crawlOnceOpen(w)
		w.Must(unlessSucceeds(c, "job", 50*time.Second))
		c.Holds(data, "")
	})
}

func TestLateReplicasUnderARateLimitComeFromPeersWhileTheStoreCrawls(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c, _ := crawlOnceOpen(w, "--rate-limit", "100MB/s")
		w.Must(unlessSucceeds(c, "job", 50*time.Second))
	})
}

func TestAStoreThatCrawlsIsNotTakenForFullLinks(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c, _ := crawlOnceOpen(w, "--source", "store")
		time.Sleep(20 * time.Second)
		if job := jobNamed(c, "job"); !strings.Contains(job.Bottleneck, "waiting for the store") {
			w.Must(describeJob(job))
		}
	})
}

func TestLateReplicasComeFromPeersWhileTheStoreCrawlsAfterRestarts(t *testing.T) {
	for name, restarted := range map[string]func(*whole.Cluster) *whole.Machine{
		"leader": leadingCoordinator,
		"node":   func(c *whole.Cluster) *whole.Machine { return c.Nodes()[0] },
	} {
		t.Run(name, func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				c, data := crawlOnceOpen(w)
				m := restarted(c)
				m.Kill()
				m.Start()
				w.Must(unlessSucceeds(c, "job", 50*time.Second))
				c.Holds(data, "")
			})
		})
	}
}

func TestALostReplicaLeavesAStoreThatBeginsToCrawlAndNoNodeIsBlamed(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		url, _ := w.Store.Generate("b", gen.Config{Tables: 24, Files: 96, Bytes: 96 << 20, UniformTables: true, UniformFiles: true, Seed: 1})
		c := w.NewCluster("c", 6)
		setRates(c.Nodes(), 2<<20)
		c.Run("restore", url, "--id", "job", "--shard-size", "2MiB", "--ready-copies", "3", "--source", "store", "--detach")
		watchJob(c, "job", time.Minute, func(job *api.Job) bool { return job.TablesDone >= 6 })
		lost := c.Nodes()[0]
		lost.Kill()
		c.Start("node", "remove", lost.Name, "--yes")
		if job := watchJob(c, "job", time.Minute, func(job *api.Job) bool { return job.LateReplicas > 0 }); job.LateReplicas == 0 {
			w.Fatalf("no lost replica is loaded from the backup: %v", job)
		}
		w.Store.SetCaps(400<<10, 0)
		for second := range 90 {
			time.Sleep(time.Second)
			if _, status, _ := c.Start("status").Wait(); strings.Contains(status, "is failing") {
				w.Fatalf("%s", status)
			}
			if job := jobNamed(c, "job"); second > 40 && (job.LateReplicas > 0 || !strings.Contains(job.Bottleneck, "waiting for the store")) {
				w.Fatalf("%d replicas are late; %v", job.LateReplicas, describeJob(job))
			}
		}
	})
}
