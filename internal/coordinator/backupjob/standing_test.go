package backupjob_test

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/backup/backuptest"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/lab/links"
	"github.com/longshore-db/longshore/internal/lab/rig"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

const standingID = "standing"

func (c *cluster) beginStanding() (url string) {
	c.t.Helper()
	url = c.UploadURL("repo")
	c.run("backup", "--repo", url, "--every", "1s", "--id", standingID)
	return url
}

// nextPoint waits for a point whose cut began after now.
func (c *cluster) nextPoint() *api.Job {
	c.t.Helper()
	before := c.until(standingID, func(*api.Job) bool { return true }).Points
	return c.until(standingID, func(job *api.Job) bool { return job.Points > before+1 })
}

func (c *cluster) repository() repository.Store {
	store, err := objstore.Open(c.ctx, c.UploadDir("repo"), objstore.Options{})
	c.must(err)
	return objstore.Retrying(store)
}

func (c *cluster) readPoint(id string) tables {
	c.t.Helper()
	b, err := repository.Open(c.ctx, c.repository(), nil, id)
	c.must(err)
	return backuptest.Contents(c.t, b)
}

// logged returns what matches a pattern in the coordinators' logs.
func (c *cluster) logged(pattern string) (matches []string) {
	for _, p := range c.Cluster.Coordinators() {
		log, err := os.ReadFile(c.Cluster.LogFile(p.Name))
		c.must(err)
		matches = append(matches, regexp.MustCompile(pattern).FindAllString(string(log), -1)...)
	}
	return matches
}

func TestAStandingBackupReadsOnlyWhatHasChanged(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, someBytes)
	c.refuses("no table", "backup", "--repo", c.UploadURL("none"), "--every", "1s", "--tables", "none*")
	url := c.beginStanding()
	if id := c.run("backup", "--repo", url, "--every", "1s", "--detach"); strings.TrimSpace(id) != standingID {
		t.Errorf("repeating the command gave job %q", id)
	}
	c.refuses("keeps adding points", "backup", "--repo", url, "--every", "2s")
	idle := func(job *api.Job) bool { return job.ShardsRead == 0 && job.AddedBytes == 0 && job.Phase == "wait" }
	c.until(standingID, idle)
	c.until(standingID, func(job *api.Job) bool {
		c.must(c.Client.Put(c.ctx, "table-03", []byte("key"), fmt.Append(nil, job.Points)))
		return job.ShardsRead == 1
	})
	c.wantPairs(c.readPoint(c.nextPoint().Point), c.pairs())
	c.until(standingID, idle)
	if status, _, _ := c.try("status"); !strings.Contains(status, "the newest as of") || strings.Contains(status, "none that has every table") {
		t.Errorf("the status is %s", status)
	}

	// A new leader goes on from the last point, with what changed under the old one.
	const wholeCut = `"took a cut".*changes_only.{1,2}false`
	wholeCuts := len(c.logged(wholeCut))
	c.run("job", "pause", standingID)
	c.must(c.Client.Put(c.ctx, "table-05", []byte("before a failover"), nil))
	c.run("table", "rename", "table-06", "renamed")
	c.killLeader()
	c.run("job", "resume", standingID)
	c.wantPairs(c.readPoint(c.nextPoint().Point), c.pairs())
	if cuts := c.logged(wholeCut); len(cuts) != wholeCuts || wholeCuts == 0 {
		t.Errorf("only the first cut should have had every shard: %q", cuts)
	}

	// Other jobs go on beside it, and tables that are being restored do not stop it.
	c.run("backup", "--repo", url)
	c.run("restore", url, "--prefix", "slow/", "--id", "slow", "--detach", "--rate-limit", "1kB/s")
	c.until(standingID, func(job *api.Job) bool { return job.BackupLacks != nil && job.Phase == "wait" })
	c.run("job", "limit", "slow", "0")
	c.run("job", "wait", "slow")

	c.Store.SetFaults(emulator.Faults{Denied: true})
	c.until(standingID, func(job *api.Job) bool { return job.State == api.JobPaused })
	c.must(c.Client.Put(c.ctx, "table-04", []byte("during an outage"), nil))
	c.Store.SetFaults(emulator.Faults{})
	c.wantPairs(c.readPoint(c.nextPoint().Point), c.pairs())

	c.run("table", "drop", "--tables", "*", "--yes")
	c.until(standingID, func(job *api.Job) bool { return strings.Contains(job.Reason, "no table") })
	c.run("table", "create", "only")
	c.wantPairs(c.readPoint(c.nextPoint().Point), c.pairs())

	c.run("job", "cancel", standingID)
	job := c.until(standingID, func(job *api.Job) bool { return job.Ended() && !strings.Contains(job.Reason, "being deleted") })
	if holds, err := repository.Holds(c.ctx, c.repository()); err != nil || job.Reason == "" && slices.ContainsFunc(holds, func(h repository.Hold) bool { return h.Kind == repository.BackupHold }) {
		t.Errorf("the job leaves the holds %v, %v", holds, err)
	}
}

// A writer puts 1, 2, 3... in turn into many shards, so slowly that most are idle at any cut and some are first
// written during it. Every point must hold an unbroken run of the latest numbers.
func TestEveryStandingPointIsOneCut(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("the rig's links need Linux")
	}
	const shards, points = 120, 8
	c := newCluster(t, 4, 0, func(config *rig.Config) {
		config.Links, config.Backups = true, []gen.Config{gen.FixedFiles(1, shards*4096, 4096, 0)}
	})
	_, err := c.Admin.Restore(c.ctx, &api.RestoreRequest{Id: "tiny", Url: c.Backups[0].URL, ShardSize: 4096, Policy: &api.Policy{AllowSmallShards: true}})
	c.must(err)
	c.run("job", "wait", "tiny")
	d := c.Backups[0].Dataset
	slot := func(n int) string {
		key, _ := d.Pair(0, int64(n%shards)*d.Keys(0)/shards)
		return string(key) + "/slot"
	}
	c.beginStanding()

	ctx, stop := context.WithCancel(c.ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() {
		for n := 1; ctx.Err() == nil; time.Sleep(15 * time.Millisecond) {
			if c.Client.Put(ctx, d.TableName(0), []byte(slot(n)), fmt.Append(nil, n)) == nil {
				n++
			}
		}
	})
	// One node hears from the coordinators late, so the steps of a cut do not reach all shards together.
	var coordinators []links.Host
	for _, p := range c.Cluster.Coordinators() {
		coordinators = append(coordinators, c.Host(p.Name))
	}
	running.Go(func() {
		for ctx.Err() == nil {
			c.Network.Cut(coordinators, []links.Host{c.Host("node-1")})
			time.Sleep(60 * time.Millisecond)
			c.Network.Heal()
			time.Sleep(4 * time.Millisecond)
		}
	})
	c.until(standingID, func(job *api.Job) bool { return job.Points > points })
	stop()
	running.Wait()
	c.wantPairs(c.readPoint(c.nextPoint().Point), c.pairs())

	c.must(repository.Each(c.ctx, c.repository(), nil, func(b *backup.Backup, err error) error {
		c.must(err)
		got, numbers := backuptest.Contents(t, b)[d.TableName(0)], make([]int, shards)
		for i := range numbers {
			numbers[i], _ = strconv.Atoi(got[slot(i)])
		}
		last := slices.Max(numbers)
		for n := max(1, last-shards+1); n <= last; n++ {
			if numbers[n%shards] != n {
				t.Fatalf("point %s has %d but not %d: %v", b.Point.ID, last, n, numbers)
			}
		}
		return nil
	}))
}
