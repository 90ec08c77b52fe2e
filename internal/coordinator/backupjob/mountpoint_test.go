package backupjob_test

import (
	"os"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/api"
)

func TestABackupToAMountPointWaitsForItsShare(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, someBytes)
	dir := c.UploadDir("share")
	c.run("backup", "--to", dir, "--id", "share", "--detach", "--rate-limit", "1kB/s")
	c.until("share", func(job *api.Job) bool { return job.Phase == "copy" })
	mount := c.unmount(dir)
	c.run("job", "limit", "share", "0")
	if job := c.until("share", func(job *api.Job) bool { return job.Ended() || strings.Contains(job.Reason, "mount its share") }); job.Ended() {
		t.Fatalf("the job wrote under the mount point, and is %s: %s", job.State, job.Reason)
	}
	mount()
	c.wantPairs(c.finish("share"), c.pairs())
}

func TestACancelledBackupToAMountPointWaitsToDeleteItsObjects(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, someBytes)
	dir := c.UploadDir("share")
	c.run("backup", "--to", dir, "--id", "share", "--detach", "--rate-limit", "1kB/s")
	c.until("share", func(job *api.Job) bool { return job.Phase == "copy" })
	mount := c.unmount(dir)
	c.run("job", "cancel", "share")
	job := c.until("share", func(job *api.Job) bool {
		return job.Ended() && (job.Reason == "" || strings.Contains(job.Reason, "mount its share"))
	})
	if job.Reason == "" {
		t.Fatal("the job takes its objects for deleted")
	}
	mount()
	c.until("share", func(job *api.Job) bool { return job.Reason == "" })
	if left := c.objects("share"); len(left) > 0 {
		t.Errorf("the job leaves %v", left)
	}
}

// unmount puts an empty folder in dir's place. Mounting again fails if anything was written there.
func (c *cluster) unmount(dir string) (mount func()) {
	away := c.UploadDir("away")
	c.must(os.Rename(dir, away))
	c.must(os.Mkdir(dir, 0o700))
	return func() {
		c.must(os.Remove(dir))
		c.must(os.Rename(away, dir))
	}
}
