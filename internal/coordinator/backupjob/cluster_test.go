package backupjob_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/lab/links"
	"github.com/longshore-db/longshore/internal/lab/rig"
)

const someBytes = 8 << 20

func TestABackupRestoresIntoAnotherCluster(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, someBytes)
	c.run("table", "create", "empty")
	c.run("table", "create", "naïve/*")
	c.run("table", "rename", "table-03", "a-renamed")
	c.run("table", "drop", "table-05")
	c.must(c.Client.Put(c.ctx, "naïve/*", []byte{0, 0xff}, nil))
	c.must(c.Client.Put(c.ctx, "naïve/*", make([]byte, backup.MaxKey), []byte(strings.Repeat("v", 2<<20))))
	for table := range 3 {
		d := c.Backups[0].Dataset
		first, _ := d.Pair(table, 0)
		c.must(c.Client.Delete(c.ctx, d.TableName(table), first))
		c.must(c.Client.Put(c.ctx, d.TableName(table), append(first, 'x'), []byte("new")))
	}
	want, exported := c.pairs(), c.export()

	url := c.UploadURL("all")
	c.run("backup", "--to", url, "--id", "all")
	c.wantPairs(c.read("all"), want)
	c.run("backup", "--to", url, "--id", "all") // attaches
	c.refuses("never overwritten", "backup", "--to", url)
	c.refuses("another --id", "backup", "--to", c.UploadURL("other"), "--id", "all")
	c.refuses("another --id", "restore", url, "--id", "all")
	c.refuses("matches no table", "backup", "--to", c.UploadURL("other"), "--tables", "empty", "--tables", "table-05")
	c.refuses("no such bucket", "backup", "--to", strings.Replace(c.UploadURL("other"), "s3://", "s3://no-", 1))
	c.wantPairs(c.read("all"), want)

	// This one goes to a directory.
	c.run("backup", "--to", c.UploadDir("some"), "--tables", "a-*", "--tables", "table-07", "--tables", "empty")
	c.wantPairs(c.read("some"), tables{"a-renamed": want["a-renamed"], "table-07": want["table-07"], "empty": {}})

	other := newCluster(t, 3, 0)
	other.refuses("no table", "backup", "--to", other.UploadURL("none"))
	other.run("restore", url)
	if got := other.export(); !slices.Equal(got, exported) {
		t.Errorf("the second cluster exports %d lines, which differ from the first's %d", len(got), len(exported))
	}
}

func TestACutOutlivesFaults(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, someBytes)
	want := c.pairs()
	c.begin("kept")
	for name := range want {
		c.must(c.Client.Put(c.ctx, name, []byte("late"), nil))
	}
	c.run("table", "drop", "table-01")
	c.run("table", "rename", "table-02", "table-01")
	c.restart("node-1")
	c.killLeader()
	c.run("job", "limit", "kept", "500kB/s")
	c.must(c.Cluster.Kill("node-2"))
	c.killLeader()
	c.wantPairs(c.finish("kept"), want)
}

func TestALostCutIsTakenAgain(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, someBytes)
	for _, failover := range []bool{false, true} {
		name := fmt.Sprint("failover-", failover)
		c.begin(name)
		for table := range c.pairs() {
			c.must(c.Client.Put(c.ctx, table, []byte(name), nil))
		}
		want := c.pairs()
		if failover {
			c.run("job", "pause", name)
		}
		c.restart("node-1", "node-2", "node-3")
		if failover {
			c.killLeader()
			c.run("job", "resume", name)
		}
		c.wantPairs(c.finish(name), want)
	}
}

func TestABackupIsAJob(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, someBytes)
	want := c.pairs()

	c.begin("cancelled")
	c.refuses("is writing a backup there", "backup", "--to", c.UploadURL("cancelled"), "--tables", "table-01")
	c.refuses("may lack the latest writes", "backup", "--to", c.UploadURL("cancelled"), "--detach")
	if id := c.run("backup", "--to", c.UploadURL("cancelled"), "--id", "cancelled", "--detach"); strings.TrimSpace(id) != "cancelled" {
		t.Errorf("repeating the command gave job %q", id)
	}
	c.refuses("is a backup", "job", "first", "cancelled", "table-01")
	c.run("job", "cancel", "cancelled")
	c.until("cancelled", func(job *api.Job) bool { return job.State == "cancelled" && job.Reason == "" })
	if left := c.objects("cancelled"); len(left) > 0 {
		t.Errorf("a cancelled backup leaves %v", left)
	}

	c.begin("held")
	c.run("job", "pause", "held")
	c.until("held", func(job *api.Job) bool { return job.State == "paused" })
	c.Store.SetFaults(emulator.Faults{Denied: true})
	c.refuses("denied", "backup", "--to", c.UploadURL("denied"))
	c.run("job", "limit", "held", "0")
	c.run("job", "resume", "held")
	c.until("held", func(job *api.Job) bool { return job.State == "paused" && strings.Contains(job.Reason, "denied") })
	c.Store.SetFaults(emulator.Faults{Errors: 0.1})
	c.wantPairs(c.finish("held"), want)
	c.Store.SetFaults(emulator.Faults{})

	// Another writer's root lands first.
	c.begin("beaten")
	root := filepath.Join(c.UploadDir("beaten"), backup.RootName)
	theirs, err := os.ReadFile(filepath.Join(c.UploadDir("held"), backup.RootName))
	c.must(errors.Join(err, os.WriteFile(root, theirs, 0o600)))
	c.run("job", "limit", "beaten", "0")
	c.refuses("never overwritten", "job", "wait", "beaten")
	c.until("beaten", func(job *api.Job) bool { return !strings.Contains(job.Reason, "being deleted") })
	if data, _ := os.ReadFile(root); string(data) != string(theirs) || len(c.objects("beaten")) != 1 {
		t.Errorf("the other root is now %q, among %v", data, c.objects("beaten"))
	}
	c.must(os.Remove(root))
	c.run("job", "resume", "beaten")
	c.run("job", "wait", "beaten")
	c.wantPairs(c.read("beaten"), want)

	// What lands is no valid root. It is not overwritten either.
	c.begin("junk")
	root = filepath.Join(c.UploadDir("junk"), backup.RootName)
	c.must(os.WriteFile(root, []byte("theirs"), 0o600))
	c.run("job", "limit", "junk", "0")
	job := c.until("junk", func(job *api.Job) bool { return job.Ended() || strings.Contains(job.Reason, backup.RootName) })
	if data, _ := os.ReadFile(root); string(data) != "theirs" || job.Ended() {
		t.Errorf("the junk is now %q, and the job is %v", data, job)
	}
	c.must(os.Remove(root))
	c.run("job", "resume", "junk")
	c.wantPairs(c.finish("junk"), want)

	// The root must not name a file that went during the copy. Once a page is refused, every piece is complete.
	c.begin("thinned")
	c.Store.SetFaults(emulator.Faults{Match: "pages/", ReadOnly: true})
	c.run("job", "limit", "thinned", "0")
	c.until("thinned", func(job *api.Job) bool { return job.Phase == "copy" && strings.Contains(job.Reason, "pages/") })
	lost := c.objects("thinned")[0]
	c.must(os.Remove(filepath.Join(c.UploadDir("thinned"), lost)))
	c.Store.SetFaults(emulator.Faults{})
	c.refuses("does not have it whole", "job", "wait", "thinned")
	if slices.Contains(c.objects("thinned"), backup.RootName) {
		t.Errorf("a backup that lacks %s has a root", lost)
	}

	// Nor one that went during the commit.
	c.begin("robbed")
	c.Store.SetFaults(emulator.Faults{Match: backup.RootName, ReadOnly: true})
	c.run("job", "limit", "robbed", "0")
	c.until("robbed", func(job *api.Job) bool { return job.Phase == "commit" })
	needed := c.firstListedFile("robbed")
	c.must(os.Remove(filepath.Join(c.UploadDir("robbed"), needed)))
	c.refuses(needed, "job", "wait", "robbed")
	if slices.Contains(c.objects("robbed"), backup.RootName) {
		t.Error("a backup that lacks files has a root")
	}
}

// Each writer puts 1, 2, 3... in turn into keys that lie in many shards and
// tables. A cut must hold an unbroken run of each writer's latest numbers.
func TestRisingNumbersFindOneCut(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("the rig's links need Linux")
	}
	const writers, backups = 12, 8
	c := newCluster(t, 4, someBytes, func(config *rig.Config) { config.Links = true })
	type slot struct{ table, key string }
	var slots []slot
	d := c.Backups[0].Dataset
	for part := range int64(2) {
		for table := range d.Tables {
			key, _ := d.Pair(table, part*(d.Keys(table)-1))
			slots = append(slots, slot{d.TableName(table), string(key) + "/writer-"})
		}
	}

	ctx, stop := context.WithCancel(c.ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	var acknowledged [writers]atomic.Int64
	for w := range writers {
		running.Go(func() {
			for n := 1; ctx.Err() == nil; {
				s := slots[n%len(slots)]
				if c.Client.Put(ctx, s.table, fmt.Append(nil, s.key, w), fmt.Append(nil, n)) == nil {
					acknowledged[w].Store(int64(n))
					n++
				}
			}
		})
	}

	// One node hears from the coordinators late, so the steps of a cut do not reach all shards together.
	var coordinators []links.Host
	for _, p := range c.Cluster.Coordinators() {
		coordinators = append(coordinators, c.Host(p.Name))
	}
	running.Go(func() {
		for ctx.Err() == nil {
			c.Network.Cut(coordinators, []links.Host{c.Host("node-1")})
			time.Sleep(30 * time.Millisecond)
			c.Network.Heal()
			time.Sleep(4 * time.Millisecond)
		}
	})

	for i := range backups {
		var before [writers]int
		for w := range before {
			before[w] = int(acknowledged[w].Load())
		}
		name := fmt.Sprint("cut-", i)
		c.run("backup", "--to", c.UploadURL(name))
		got := c.read(name)
		for w := range writers {
			numbers := make([]int, len(slots))
			for j, s := range slots {
				numbers[j], _ = strconv.Atoi(got[s.table][fmt.Sprint(s.key, w)])
			}
			last := slices.Max(numbers)
			for n := max(1, last-len(slots)+1); n <= last; n++ {
				if numbers[n%len(slots)] != n {
					t.Fatalf("backup %d has writer %d's %d but not its %d: %v", i, w, last, n, numbers)
				}
			}
			if last < before[w] || i == backups-1 && last == 0 {
				t.Fatalf("backup %d stops at writer %d's %d; %d was acknowledged before it", i, w, last, before[w])
			}
		}
	}
}
