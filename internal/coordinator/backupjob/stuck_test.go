package backupjob_test

import (
	"strings"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/lab/emulator"
)

func TestABackupWhoseRootCannotBeWrittenCanBeCancelled(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, someBytes)
	c.begin("stuck")
	c.Store.SetFaults(emulator.Faults{Match: backup.RootName, ReadOnly: true})
	c.run("job", "limit", "stuck", "0")
	c.until("stuck", func(job *api.Job) bool { return job.Phase == "commit" && job.State == "paused" })
	stored := len(c.objects("stuck"))
	c.run("job", "cancel", "stuck")
	job := c.until("stuck", func(job *api.Job) bool { return job.State == "cancelled" })
	if !strings.Contains(job.Reason, "objects are left") || len(c.objects("stuck")) != stored {
		t.Errorf("%d of %d objects are left, and the job says %q", len(c.objects("stuck")), stored, job.Reason)
	}
}
