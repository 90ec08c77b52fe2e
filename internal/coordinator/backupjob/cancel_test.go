package backupjob_test

import (
	"strings"
	"testing"

	"github.com/longshore-db/longshore/api"
)

func TestACancelledBackupSaysThatAnAbsentNodeMayStillWrite(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 8<<20)
	c.begin("late")
	node := c.Cluster.Nodes()[0]
	c.must(c.Cluster.Pause(node.Name))
	c.run("job", "cancel", "late")
	c.until("late", func(job *api.Job) bool { return strings.Contains(job.Reason, "the uploads of "+node.Name) })
	c.must(c.Cluster.Resume(node.Name))
	c.until("late", func(job *api.Job) bool { return job.Reason == "" })
	if left := c.objects("late"); len(left) > 0 {
		t.Errorf("a cancelled backup leaves %v", left)
	}
}
