package backupjob_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/api"
)

func TestAStandingBackupKnowsItsFolderByTheMarker(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, someBytes)
	dir, link := c.UploadDir("share"), filepath.Join(t.TempDir(), "link")
	c.run("table", "create", "empty")
	c.run("backup", "--repo", dir, "--tables", "empty", "--every", "1s", "--id", standingID)
	c.must(os.Symlink(dir, link))
	c.refuses("keeps adding points", "backup", "--repo", link, "--every", "1s")

	c.must(os.RemoveAll(filepath.Join(dir, "data"))) // as a prune does, if no point has data
	c.nextPoint()

	mount := c.unmount(dir)
	c.until(standingID, func(job *api.Job) bool { return strings.Contains(job.Reason, "mount its share") })
	c.refuses("seems not to be mounted", "backup", "--repo", dir)
	stray := filepath.Join(dir, "stray")
	c.must(os.WriteFile(stray, nil, 0o600))
	c.refuses("mount its share", "backup", "--repo", dir)
	c.must(os.Remove(stray))
	mount()
	c.nextPoint()
}

func TestOptionsMakeNoSecondRepository(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, someBytes)
	c.refuses("keeps adding points", "backup", "--repo", c.beginStanding()+"&storage_class=STANDARD_IA", "--every", "1s")
}

func TestOnlyANewLeaderMarksABackupsRequestsAsLate(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, someBytes)
	c.beginStanding()
	c.killLeader()
	c.nextPoint()
	points := c.nextPoint().Points
	if marks, err := os.ReadDir(filepath.Join(c.UploadDir("repo"), "late")); err != nil || len(marks) == 0 || int64(len(marks)) >= points {
		t.Errorf("after one failover in %d points, the marks are %v, %v", points, marks, err)
	}
}
