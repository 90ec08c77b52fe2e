package whole_test

import (
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/knownbug"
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
		knownbug.Expect(w, "Late replicas can wait for a store that has all but stopped", "the job is running", unlessSucceeds(c, "job", 50*time.Second))
	})
}

func TestAStoreThatCrawlsIsNotTakenForFullLinks(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c, _ := crawlOnceOpen(w, "--source", "store")
		time.Sleep(20 * time.Second)
		if job := jobNamed(c, "job"); !strings.Contains(job.Bottleneck, "waiting for the store") {
			knownbug.Expect(w, "A restore can say that the nodes' links are the limit while it waits for a slow store", "links are the limit", describeJob(job))
		}
	})
}
