package backupjob_test

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/backup/backuptest"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/objstore/objstoretest"
)

// firstListedFile returns a data file that the pages of a backup in its commit phase name.
func (c *cluster) firstListedFile(name string) string {
	c.t.Helper()
	objects := c.objects(name)
	page, err := os.Open(filepath.Join(c.UploadDir(name), objects[slices.IndexFunc(objects, func(o string) bool { return strings.Contains(o, "/files-") })]))
	c.must(err)
	defer page.Close()
	lines, err := zstd.NewReader(page)
	c.must(err)
	defer lines.Close()
	var entry struct{ Name string }
	c.must(json.NewDecoder(lines).Decode(&entry))
	return entry.Name
}

func TestABackupThatLosesObjectsAsItCommitsFailsWithNoRoot(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0)
	c.run("table", "create", "t")
	c.run("put", "t", "k", "v")
	store := objstoretest.Emulator(t, emulator.Config{})
	for _, lost := range []string{"data", "pages"} {
		var failedOver atomic.Bool
		url := store.Gateway(t, lost, func(r *http.Request) objstoretest.Answer {
			if r.Method != http.MethodPut || !strings.HasSuffix(r.URL.Path, backup.RootName) || failedOver.Swap(true) {
				return nil
			}
			if err := os.RemoveAll(filepath.Join(store.Dir, lost, lost)); err != nil {
				t.Error(err)
			}
			return objstoretest.Page(http.StatusBadGateway)
		})
		c.refuses("the backup is incomplete: "+lost+"/", "backup", "--to", url)
		if _, err := os.Stat(filepath.Join(store.Dir, lost, backup.RootName)); err == nil {
			t.Errorf("a backup without its %s has a root", lost)
		}
	}
}

// Moving the folder away stands for unmounting its share.
func TestABackupWaitsForItsFolderAndNeverMakesItAnew(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, someBytes)
	dir, away := c.UploadDir("share"), c.UploadDir("away")
	c.run("backup", "--to", dir, "--id", "share", "--detach", "--rate-limit", "1kB/s")
	c.until("share", func(job *api.Job) bool { return job.Phase == "copy" })
	c.must(os.Rename(dir, away))
	c.run("job", "limit", "share", "0")
	job := c.until("share", func(job *api.Job) bool { return job.Ended() || strings.Contains(job.Reason, "mount its share") })
	if _, err := os.Stat(dir); err == nil || job.Ended() {
		t.Fatalf("the folder was made anew, or the job has ended: %v", job)
	}
	c.must(os.Rename(away, dir))
	c.wantPairs(c.finish("share"), c.pairs())
}

func TestACancelledBackupWaitsForItsFolderToDeleteItsObjects(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, someBytes)
	dir, away := c.UploadDir("share"), c.UploadDir("away")
	c.run("backup", "--to", dir, "--id", "share", "--detach", "--rate-limit", "1kB/s")
	c.until("share", func(job *api.Job) bool { return job.Phase == "copy" })
	c.must(os.Rename(dir, away))
	c.run("job", "cancel", "share")
	job := c.until("share", func(job *api.Job) bool {
		return job.Ended() && (job.Reason == "" || strings.Contains(job.Reason, "mount its share"))
	})
	if job.Reason == "" {
		t.Fatal("the job takes its objects for deleted")
	}
	c.must(os.Rename(away, dir))
	c.until("share", func(job *api.Job) bool { return job.Reason == "" })
	if left := c.objects("share"); len(left) > 0 {
		t.Errorf("the job leaves %v", left)
	}
}

func TestResumingAFailedBackupMakesItsFolderAgain(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, someBytes)
	dir := c.UploadDir("cleared")
	c.run("backup", "--to", dir, "--id", "cleared", "--detach", "--rate-limit", "1kB/s")
	c.until("cleared", func(job *api.Job) bool { return job.Phase == "copy" })
	backuptest.Write(t, c.folder(dir), tables{"theirs": {"k": "v"}}, 1)
	c.run("job", "limit", "cleared", "0")
	c.awaitCleanUp("cleared")
	c.must(os.RemoveAll(dir))
	c.run("job", "resume", "cleared")
	c.wantPairs(c.finish("cleared"), c.pairs())
}

func (c *cluster) folder(dir string) backup.Store {
	store, err := objstore.Open(c.ctx, dir, objstore.Options{})
	c.must(err)
	return objstore.Retrying(store)
}

// A deleted folder cannot be told from a share that is away, under whose mount point nothing may be made.
func TestABackupWhoseFolderIsGoneNamesAStepThatWorks(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, someBytes)
	dir := c.UploadDir("emptied")
	c.run("backup", "--to", dir, "--id", "emptied", "--detach", "--rate-limit", "1kB/s")
	c.until("emptied", func(job *api.Job) bool { return job.Phase == "copy" })
	c.run("job", "pause", "emptied")
	c.must(os.Rename(dir, c.UploadDir("deleted")))
	c.run("job", "limit", "emptied", "0")
	c.run("job", "resume", "emptied")
	job := c.until("emptied", func(job *api.Job) bool { return job.Ended() || strings.Contains(job.Reason, "mount its share") })
	if !strings.Contains(job.Reason, "cancel the job") {
		t.Fatalf("the job says %q", job.Reason)
	}
	c.run("job", "resume", "emptied")
	if _, err := os.Stat(dir); err == nil {
		t.Fatal("a resume made the folder")
	}
	c.run("job", "cancel", "emptied")
	c.run("backup", "--to", dir, "--id", "again")
	c.wantPairs(c.read("emptied"), c.pairs())
}
