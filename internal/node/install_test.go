package node_test

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/node"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

// failInstalls has c's disk fail to open the snapshots that it has made durable, from its next start and until mended is set.
func (c *cluster) failInstalls() (failed, mended *atomic.Bool) {
	failed, mended = new(atomic.Bool), new(atomic.Bool)
	c.machines["c"].faults = errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.Contains(op.Path, "/preserved-") && !mended.Load() {
			failed.Store(true)
			return syscall.EIO
		}
		return nil
	})
	return failed, mended
}

// failAnInstall leaves c running alone, after it has failed to install a snapshot over its copy. It returns the pairs of both.
func failAnInstall(t *testing.T) (c *cluster, old, snapshot []string, mended *atomic.Bool) {
	c = newCluster(t, "a", "b", "c", "d", "e")
	c.serve(1, 1, 1)
	old = c.fill("t1", 10, "old")
	c.agree(1, 10)
	c.cut("c")
	snapshot = c.fill("t1", 10, "new")
	c.move(1, "a", "d") // the newcomers' logs begin too late for c
	c.move(1, "b", "e")
	failed, mended := c.failInstalls()
	c.start("c")
	c.await("an install has failed", failed.Load)
	c.cut("d", "e")
	c.awaitStartedOver()
	return c, old, snapshot, mended
}

func (c *cluster) awaitStartedOver() {
	c.Helper()
	c.await("c has started over, and has a remnant", func() bool { return isEmptyWithRemnant(c.reports["c"][1]) })
}

// isEmptyWithRemnant accepts a replica that is recovering, as it is if it has heard from its leader since it started over.
func isEmptyWithRemnant(report *pb.ReplicaReport) bool {
	return report.GetRemnant() && (report.State == pb.ReplicaReport_JOINING || report.State == pb.ReplicaReport_RECOVERING)
}

func (c *cluster) stagedFiles(name string) []string {
	return slices.DeleteFunc(must(c.machines[name].disk.List("/data/staging")), func(file string) bool { return !strings.HasPrefix(file, "preserved-") })
}

func TestAFailedInstallIsFinishedOnceTheDiskWorks(t *testing.T) {
	for _, restart := range []string{"in the same run", "after a restart"} {
		t.Run(restart, func(t *testing.T) {
			c, _, snapshot, mended := failAnInstall(t)
			if restart == "after a restart" {
				c.cut("c")
				c.start("c")
				c.awaitStartedOver()
			}
			mended.Store(true)
			c.await("c has installed the snapshot", func() bool { return c.reports["c"][1].GetCoversSpan() })
			c.salvage(1, "c")
			c.settle(1)
			c.expect("t1", snapshot)
		})
	}
}

func TestTheOldCopyOutlastsADamagedSnapshot(t *testing.T) {
	c, old, _, mended := failAnInstall(t)
	c.cut("c")
	for _, name := range c.stagedFiles("c") {
		file := must(c.machines["c"].disk.OpenReadWrite("/data/staging/"+name, ""))
		must(file.WriteAt([]byte("rot"), 3))
		if err := errors.Join(file.Sync(), file.Close()); err != nil {
			t.Fatal(err)
		}
	}
	mended.Store(true)
	c.start("c")
	c.awaitStartedOver()
	c.salvage(1, "c")
	c.settle(1)
	c.expect("t1", old)
	if saved, _ := c.image("c").List("/data/unused"); len(saved) != 1 || !strings.HasSuffix(saved[0], ".sst") {
		t.Errorf("of the snapshot, which has later writes, the node has saved %v", saved)
	}
	c.await("the snapshot has gone", func() bool { return len(c.stagedFiles("c")) == 0 })
}

func TestARecoveryThatWaitsForASnapshotToBeSavedSaysWhy(t *testing.T) {
	c, _, _, _ := failAnInstall(t)
	c.salvage(1, "c")
	c.await("c reports the cause", func() bool {
		report := c.reports["c"][1]
		return isEmptyWithRemnant(report) && strings.Contains(report.Note, syscall.EIO.Error())
	})
}

func TestASnapshotThatCannotBeInstalledGoesOnlyOnceItIsSpare(t *testing.T) {
	c, _, _, _ := failAnInstall(t)
	c.change(func() {
		c.doubts = true
		delete(c.shards, 1)
	})
	c.awaitKept(2, "c")
	if len(c.stagedFiles("c")) == 0 {
		t.Fatal("the snapshot has gone without proof")
	}
	c.change(func() { c.doubts = false })
	c.await("the snapshot has gone", func() bool { return len(must(c.machines["c"].disk.List("/data/staging"))) == 0 })
}

// Node c loses power before each sync of an install across a merge, and cannot read the snapshot when it starts.
func TestACrashAndAFailureInOneInstallCostNoCopy(t *testing.T) {
	c := newCluster(t, "a", "b", "c", "d")
	c.serve(1, 1, 1)
	old := c.fill("t1", 10, "old")
	c.split(1, keys.Encode(1, []byte("k04")), 2)
	c.freeze(1, 2)
	c.cut("c")
	c.absorb(1, 2)
	snapshot := c.fill("t1", 10, "new")
	c.move(1, "a", "d") // the newcomers' logs begin too late for c
	c.move(1, "b", "a")
	images := c.imagesOfCatchingUp([]string{"a", "d"}, 1)
	failed, _ := c.failInstalls()
	for i, image := range images {
		c.machines["c"].disk = image
		c.start("c")
		c.await("c reports on its replica", func() bool {
			return c.reports["c"][1].GetState() != pb.ReplicaReport_BROKEN && c.reports["c"][1] != nil
		})
		c.cut("c")
		if got := c.storedPairs("c"); !slices.Equal(got, old) && !slices.Equal(got, snapshot) {
			t.Errorf("after a crash before sync %d of %d, c has %v", i, len(images)-1, got)
		}
	}
	if !failed.Load() {
		t.Error("no crash came in the install")
	}
}

// storedPairs returns the pairs of table 1 that a stopped node has in a replica or a remnant, as "key=value".
func (c *cluster) storedPairs(name string) (pairs []string) {
	e := must(engine.Open(engine.Config{FS: c.image(name), Dir: "/data", Log: slog.New(slog.DiscardHandler)}))
	defer e.Close()
	contents := must(node.ReadContents(e.LogDB()))
	view := must(must(e.Claim(keys.TableSpan(1))).View())
	defer view.Close()
	stored := node.Pairs(func(visit func(key, value []byte) error) error {
		return view.Each(c.Context(), keys.TableSpan(1), visit)
	})
	err := stored.After(contents.Writes, func(clusterKey, value []byte) error {
		if slices.ContainsFunc(contents.Copies, func(held node.Copy) bool { return held.State.Span.Contains(clusterKey) }) {
			_, key := keys.Decode(clusterKey)
			pairs = append(pairs, string(key)+"="+string(value))
		}
		return nil
	})
	if err != nil {
		c.Fatal(err)
	}
	return pairs
}
