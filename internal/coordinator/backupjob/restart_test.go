package backupjob_test

import (
	"crypto/rand"
	"maps"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/api"
)

// Whichever node leads the shard, the cut outlasts its restart.
func TestACutOfOneShardIsKeptByItsFollowersToo(t *testing.T) {
	t.Parallel()
	value := make([]byte, 100<<10)
	rand.Read(value)
	for _, node := range []string{"node-1", "node-2", "node-3"} {
		t.Run(node, func(t *testing.T) {
			c := newCluster(t, 3, 0)
			c.run("table", "create", "t")
			c.must(c.Client.Put(c.ctx, "t", []byte("k"), value))
			c.awaitAllReplicas()
			c.run("backup", "--to", c.UploadURL(node), "--id", node, "--detach", "--rate-limit", "100B/s")
			before := c.until(node, func(job *api.Job) bool { return job.Phase == "copy" })
			c.restart(node)
			c.wantPairs(c.finish(node), c.pairs())
			if after := c.until(node, (*api.Job).Ended); after.AsOfUnixMs != before.AsOfUnixMs {
				t.Errorf("the restart of %s made the backup start again", node)
			}
		})
	}
}

func TestABackupThatStartsAgainIsNotStoppedByANewerRestore(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, someBytes)
	c.run("backup", "--to", c.UploadURL("first"))
	want := c.pairs()
	c.begin("nightly")
	c.run("restore", c.UploadURL("first"), "--prefix", "copy/", "--id", "copy", "--rate-limit", "1kB/s", "--detach")
	c.restart("node-1", "node-2", "node-3")
	got := c.finish("nightly")
	maps.DeleteFunc(got, func(name string, _ map[string]string) bool { return strings.HasPrefix(name, "copy/") }) // a tiny one may be ready
	c.wantPairs(got, want)
	if job := c.until("nightly", (*api.Job).Ended); job.TablesLeftOut == 0 {
		t.Error("the backup does not say that it lacks the tables that are being restored")
	}
}

// awaitAllReplicas returns once every replica has shown that it has its shard's pairs.
func (c *cluster) awaitAllReplicas() {
	for {
		if _, _, status := c.try("verify"); status == 0 {
			return
		}
		c.must(c.ctx.Err())
	}
}
