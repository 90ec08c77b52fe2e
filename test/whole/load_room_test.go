package whole_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/lab/powercut"
	"github.com/longshore-db/longshore/internal/process"
	"github.com/longshore-db/longshore/test/whole"
)

func TestACheckOnSmallDisksOutlivesALeaderThatDiesInMidPlan(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c, url := w.NewCluster("main", 3), w.Store.URL("b")
		var empty strings.Builder
		for i := range 20_000 { // the plan takes several entries of the catalog's log
			fmt.Fprintf(&empty, `{"table":"u%05d-%016x"}`+"\n", i, w.Random.Uint64())
		}
		c.Run("import", grid{40, 8}.file(w, noisyValues(160<<10)), saved(w, empty.String()), "--to", url)
		shrinkDisks(c, 100<<20, 75)
		leader := leadingCoordinator(c)
		followers := c.Coordinators().Without(whole.Machines{leader})
		setRates(followers, 100<<10) // so that each entry takes long
		submit := c.Start("restore", url, "--verify-only", "--first", "t*", "--shard-size", "1MiB", "--id", "check", "--detach")
		// Nodes that loaded meanwhile would fill their disks within this time.
		for began := time.Now(); time.Since(began) < 7*time.Second && slices.Min(diskPercents(c)) < 82; {
			time.Sleep(100 * time.Millisecond)
		}
		leader.Kill()
		setRates(followers, 0)
		submit.Interrupt()
		submit.Wait()
		w.Must(unlessSucceeds(c, "check", time.Minute))
	})
}

func TestLateReplicasAreFilledAfterADiskWasBrieflyFull(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 3)
		url, data := w.Store.Generate("b", gen.Config{Tables: 1, Files: 24, Bytes: 12 << 20, Seed: w.Seed})
		c.Run("table", "create", "other")
		c.Run("restore", url, "--id", "job", "--source", "store", "--shard-size", "1MiB", "--rate-limit", "1MB/s", "--wait", "tables")
		node := c.Nodes()[0]
		free := node.FillDisk(99) // its late replicas give the backup up, and it refuses their snapshots
		time.Sleep(10 * time.Second)
		thaw := node.FreezeDisk()             // as when the last byte has gone
		c.Run("put", "other", "key", "value") // by which the node notices
		time.Sleep(30 * time.Second)
		free()
		thaw()
		w.Must(unlessSucceeds(c, "job", time.Minute))
		c.Run("table", "drop", "other", "--yes")
		c.Holds(data, "")
	})
}

// A foldersDisk is the real file system, on which a folder's blocks count against the size that [powercut.SetSize] gave it.
type foldersDisk struct {
	vfs.FS
	dir string
}

func (d foldersDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	size, used := powercut.Usage(d.dir)
	return vfs.DiskUsage{TotalBytes: uint64(size), UsedBytes: uint64(used), AvailBytes: uint64(max(size-used, 0))}, nil
}

// Only a real file system gives a download all its blocks at the start, and tmpfs does not.
func TestASlowDownloadThatFitsIsNotMovedForRoom(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		const size, file = 100 << 20, 6 << 20
		c := w.NewStoppedCluster("main", 4)
		for _, m := range c.Nodes() {
			w.Must(powercut.SetSize(m.Data, size, 0))
			m.Configure = func(config *process.Config) { config.FS = foldersDisk{vfs.Default, m.Data} }
		}
		startAndFound(c)
		for _, m := range c.Nodes() {
			w.Must(powercut.FillTo(m.Data, size, size*84/100-file*4/3)) // there is room for the file once, and not twice
		}
		time.Sleep(5 * time.Second)
		url, _ := w.Store.Generate("b", gen.Config{Tables: 1, Files: 1, Bytes: file, Seed: w.Seed})
		w.Store.SetRate(500 << 10)
		c.Run("restore", url, "--id", "job", "--detach")
		job := watchJob(c, "job", 2*time.Minute, func(job *api.Job) bool { return job.Moved >= 4 })
		var err error
		if job.State != api.JobSucceeded {
			err = fmt.Errorf("%w; its moves are %v", describeJob(job), job.Moves)
		}
		w.Must(err)
	})
}

func TestSmallTablesTakeNoMoreRoomThanTheirPlanSays(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c, url := w.NewCluster("main", 3), w.Store.URL("b")
		words := strings.Fields("anchor ballast cargo derrick ensign freight galley hatch")
		c.Run("import", "--to", url, grid{100, 400}.file(w, func() (sentence string) {
			for range 20 {
				sentence += oneOf(w.Random, words...) + " "
			}
			return sentence
		}))
		c.Run("restore", url, "--id", "job")
		time.Sleep(10 * time.Second)
		var stored int64
		for _, shard := range listShards(c) {
			stored += shard.StoredBytes
		}
		var err error
		if planned := jobNamed(c, "job").Bytes; stored > planned*11/10 {
			err = fmt.Errorf("a copy of the tables takes %d bytes, and the plan counts %d", stored, planned)
		}
		w.Must(err)
	})
}
