package backupjob_test

import (
	"os"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/api"
)

func (c *cluster) rebuildFrom(survivor string) {
	c.t.Helper()
	c.must(c.Cluster.Down(c.ctx))
	for _, p := range c.Cluster.Coordinators() {
		if p.Name != survivor {
			c.must(os.RemoveAll(c.Cluster.DataDir(p.Name)))
		}
	}
	c.run("recover", "--yes", "--catalog", c.Cluster.DataDir(survivor))
	c.must(c.Cluster.Up(c.ctx))
}

// The survivor knows the job only as copying, and so takes its files for those of a lost cut.
func TestARebuiltCatalogKeepsABackupThatItDidNotSeeSucceed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, someBytes)
	c.begin("last")
	survivor, err := c.LeadingCoordinator(c.ctx)
	c.must(err)
	c.must(c.Cluster.Kill(survivor))
	want := c.finish("last")

	c.rebuildFrom(survivor)
	job := c.until("last", func(job *api.Job) bool { return job.Ended() && !strings.Contains(job.Reason, "being deleted") })
	c.wantPairs(c.read("last"), want)
	if !strings.Contains(job.Reason, "the backup is whole") {
		t.Errorf("the job says %q", job.Reason)
	}
}

// Whoever asks after the lost job must not be told of another's success.
func TestARebuiltCatalogReusesNoJobID(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0)
	c.run("table", "create", "some")
	survivor, err := c.LeadingCoordinator(c.ctx)
	c.must(err)
	c.must(c.Cluster.Kill(survivor))
	c.run("backup", "--to", c.UploadURL("lost"))
	c.run("job", "wait", "backup-1")

	c.rebuildFrom(survivor)
	c.run("backup", "--to", c.UploadURL("other"))
	c.refuses("backup-1", "job", "wait", "backup-1")
}
