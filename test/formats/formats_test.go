package formats

import (
	"archive/zip"
	"encoding/gob"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup/backuptest"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// What a set's archive holds.
const (
	clusterDir   = "cluster"      // the processes' data folders
	backupsDir   = "backups"      // a folder for each backup
	contentsFile = "contents.gob" // what they must read as
)

var fewCoordinators = map[string]int{"format-3-one-coordinator.zip": 1, "format-3-two-coordinators.zip": 2}

// contents comes from what was put in, never from reading it back. Its fields are never renamed.
type contents struct {
	Backups   map[string]tables
	Cluster   tables
	Jobs      map[string]string // by id, the state
	Records   *records          // nil in format 1
	Held      *pausedJob        // nil in format-3 and before
	JobSets   []jobSet          // nil before format 4
	Late      tables            // what lateJob has yet to open, if the set has it
	Standbys  map[string]tables // by id, what each holds; nil before format 6
	Rollbacks []rollback        // likewise
}

func TestEverySavedSetOpens(t *testing.T) {
	sets, _ := filepath.Glob("testdata/*.zip")
	if len(sets) == 0 {
		t.Fatal("testdata has no set")
	}
	for _, path := range sets {
		t.Run(filepath.Base(path), func(t *testing.T) { checkSet(t, path) })
	}
}

// checkSet reads every key of a set, then has its cluster take a write and restore its backups.
func checkSet(t *testing.T, path string) {
	c := newCluster(t)
	want := c.unpack(path)
	for name, pairs := range want.Backups {
		c.wantTables("backup "+name, backuptest.Read(t, c.openBackup(name)), pairs)
	}

	stopped, stored := c.readFolders(), clone(want.Cluster)
	for _, r := range want.Rollbacks {
		if r.Switching {
			stored[r.Table] = map[string]string{} // the folders must not pass it as whole
		}
	}
	if want.Held != nil {
		c.checkMarks()
	}
	if want.JobSets != nil {
		c.checkStoredRevocations(want.Records.Revoked[0])
		c.wantTables("the encrypted point", c.newestPoint(encryptedRepository, savedKey()), want.Backups["large"])
	}
	if want.Records != nil {
		c.checkRecords(want)
	} else {
		c.start()
	}
	c.checkFolders(stopped, stored)
	if want.Late != nil {
		c.resume(lateJob, "")
		maps.Copy(want.Cluster, want.Late)
	}
	if want.Held != nil {
		c.finish(heldJob, *want.Held)
		maps.Copy(want.Cluster, want.Held.Tables)
	}
	for _, jobs := range want.JobSets {
		c.checkJobs(want.Cluster, jobs)
	}
	for _, r := range want.Rollbacks {
		c.checkRollback(r)
	}
	for id, held := range want.Standbys {
		c.promote(want.Cluster, id, held)
	}
	c.wantTables("the cluster", c.read(), want.Cluster)
	for id, state := range want.Jobs {
		if job, err := c.admin.GetJob(c.ctx, &api.GetJobRequest{Id: id}); err != nil || job.State != state {
			t.Errorf("job %s is %v, with the error %v; want it %s", id, job, err, state)
		}
	}
	if aside, _ := filepath.Glob(filepath.Join(c.dir, "*", "damaged-*")); len(aside) > 0 {
		t.Errorf("disks were set aside: %v", aside)
	}

	for table, pairs := range want.Cluster {
		c.write(table, "a later key", "its value")
		pairs["a later key"] = "its value"
	}
	for name, held := range want.Backups {
		c.restore(&api.RestoreRequest{Url: urlOf(name), Id: "again-" + name, Prefix: "again-" + name + "/", Plaintext: true})
		for table, pairs := range held {
			want.Cluster["again-"+name+"/"+table] = pairs
		}
	}
	c.wantTables("the cluster, after more work,", c.read(), want.Cluster)
}

func (c *cluster) unpack(path string) (want contents) {
	archive, err := zip.OpenReader(path)
	c.must(err)
	defer archive.Close()
	for from, to := range map[string]string{clusterDir: c.dir, backupsDir: c.store.Dir} {
		files, err := fs.Sub(archive, from)
		c.must(errors.Join(err, os.CopyFS(to, files)))
	}
	folders, err := fs.Glob(os.DirFS(c.dir), "node-*")
	c.must(err)
	marks, err := filepath.Glob(filepath.Join(c.dir, "*", "FORMAT-[5-9]"))
	c.must(err)
	c.nodes, c.migrated = folders, len(marks) == 0
	if count := fewCoordinators[filepath.Base(path)]; count > 0 {
		c.listCoordinators(coordinators[:count])
	}
	file, err := archive.Open(contentsFile)
	c.must(err)
	defer file.Close()
	c.must(gob.NewDecoder(file).Decode(&want))
	if len(want.Backups) == 0 || len(want.Cluster) == 0 || len(want.Jobs) == 0 {
		c.Fatalf("%s says that there is nothing to read", contentsFile)
	}
	return want
}

func (c *cluster) openBackup(name string) objstore.RetryingStore {
	store, err := objstore.Open(c.ctx, "file://"+filepath.Join(c.store.Dir, name), objstore.Options{})
	c.must(err)
	c.Cleanup(func() { _ = store.Close() })
	return objstore.Retrying(store)
}

func (c *cluster) wantTables(what string, got, want tables) {
	c.Helper()
	if got, want := slices.Sorted(maps.Keys(got)), slices.Sorted(maps.Keys(want)); !slices.Equal(got, want) {
		c.Fatalf("%s has the tables %q, want %q", what, got, want)
	}
	for name := range want {
		if !maps.Equal(got[name], want[name]) {
			c.Fatalf("%s has other pairs in table %q: %d, and %d were stored", what, name, len(got[name]), len(want[name]))
		}
	}
}
