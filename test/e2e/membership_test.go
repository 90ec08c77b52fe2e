package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/process/local"
)

// small is a backup that makes some six shards.
var small = gen.Config{Tables: 12, Files: 40, Bytes: 10 * mib, Seed: 3}

// restored starts a cluster, and restores a generated backup into it.
func (o *operator) restored(nodes int, c gen.Config) sample {
	o.Helper()
	s := o.generate("b", c)
	o.up(nodes)
	o.restore(s.url)
	return s
}

// wipe empties the disk of a stopped process.
func (o *operator) wipe(name string) { o.must(os.RemoveAll(filepath.Join(o.dir, name))) }

// copyDisk saves the disk of a stopped process, and returns what rolls it back to the copy.
func (o *operator) copyDisk(name string) (rollBack func()) {
	saved := o.snapshot(name)
	return func() { o.rollBack(name, saved) }
}

// awaitWhole waits until the cluster is in shape, with every replica and coordinator caught up.
func (o *operator) awaitWhole() {
	o.Helper()
	o.eventually(func() error {
		for _, s := range o.shards() {
			if s.Note != "" {
				return fmt.Errorf("a shard is %+v", s)
			}
		}
		for _, m := range o.members() {
			if !m.Live && m.State != "gone" {
				return fmt.Errorf("%s is not live", m.Name)
			}
		}
		return o.inShape()
	})
}

func TestADeadNodesWorkGoesToOthers(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.generate("b", medium)
		o.up(5)
		restore := o.startHeld(s)
		o.kill("node-2")
		o.finishHeld()
		o.succeeds(restore)
		o.checkShape()
		o.checkData(s.contents)

		o.overwrite(s, "while it was away")
		o.up(5)
		o.awaitWhole()
		o.checkData(s.contents)
	})
}

func TestAJobWaitsForAThirdNode(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.generate("b", small)
		o.up(3)
		restore := o.startHeld(s)
		o.kill("node-3")
		o.finishHeld()
		o.awaitJob("j", pausedFor("node-3"))
		o.wipe("node-3")
		o.up(3)
		o.succeeds(restore)
		o.checkShape()
		o.checkData(s.contents)
	})
}

func TestAPausedCoordinatorAndNodeWakeLate(t *testing.T) {
	o := newOperator(t)
	s := o.generate("b", medium)
	o.up(4)
	restore := o.startHeld(s)
	sleepers := []string{o.leadingCoordinator(), "node-1"}
	for _, name := range sleepers {
		o.must(o.processes().Pause(name))
	}
	o.finishHeld()
	o.succeeds(restore)
	o.overwrite(s, "newer than any load")
	for _, name := range sleepers {
		o.must(o.processes().Resume(name))
	}
	o.awaitWhole()
	o.checkData(s.contents)
}

func TestRestoreIntoABusyClusterThatHasJustGrown(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.restored(3, medium)
		stop := o.keepBusy(s.contents, 100, s.largest(), s.names()[0])
		more := o.generate("more", small)
		o.up(6)
		o.restore(more.url, "--prefix", "more/")
		o.checkShape()
		stop()
		o.checkData(s.add("more/", more.contents))
	})
}

func TestEmptyAndOldDisks(t *testing.T) {
	o := newOperator(t)
	s := o.restored(3, small)
	o.kill("node-1", "coordinator-1")
	rollBacks := []func(){o.copyDisk("node-1"), o.copyDisk("coordinator-1")}
	o.up(3)
	o.awaitWhole()

	// These changes reach only two of three disks, and then one of the two forgets them.
	o.kill("node-2", "coordinator-2")
	o.overwrite(s, "new")
	o.run("table", "rename", s.largest(), "renamed")
	want := contents{}.add("", s.contents)
	want["renamed"] = want[s.largest()]
	delete(want, s.largest())
	o.kill()
	for _, rollBack := range rollBacks {
		rollBack()
	}
	for _, name := range []string{"node-1", "node-2", "coordinator-1", "coordinator-2"} {
		o.must(o.processes().Start(name))
	}
	key := spreadKeys(want["renamed"], 1)[0]
	byOldName := o.start("get", s.largest(), key)
	for _, c := range []*command{byOldName, o.start("tables"), o.start("jobs")} {
		c.exits(1).says("unavailable", "coordinator-3", "recover --gone")
	}

	o.up(3)
	o.checkExport(want)
	o.awaitWhole()

	o.kill("node-3", "coordinator-3")
	o.wipe("node-3")
	o.wipe("coordinator-3")
	o.up(3)
	o.awaitWhole()
	o.checkData(want)
	o.kill("node-1", "coordinator-1") // so that the refilled ones must count
	o.run("table", "drop", "renamed")
	delete(want, "renamed")
	o.checkExport(want)
}

func TestRecoverEndsTheWaitForALostNode(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.restored(3, small)
		o.fail("recover", "--yes", "--gone", "node-3").says("live")
		o.fail("recover", "--yes", "--gone", "nobody").says("nobody")
		o.kill("node-3")
		o.overwrite(s, "new")
		o.kill("node-2")
		o.must(o.processes().Start("node-2"))
		waits := func() error {
			shards := o.shards()
			return unless(!slices.ContainsFunc(shards, func(s shard) bool {
				return s.State != "unavailable" || !strings.Contains(s.Note, "recover --gone node-3")
			}), "the shards are %+v", shards)
		}
		o.eventually(waits)
		if dry := o.run("recover", "--gone", "node-3", "--dry-run"); !strings.Contains(dry.stdout.String(), "may lose") {
			o.Errorf("no risk is named: %s", dry)
		}
		o.must(waits())

		o.run("recover", "--yes", "--gone", "node-3").says("may lose")
		o.overwrite(s, "newer")
		o.up(4)
		o.awaitWhole()
		o.checkData(s.contents)
	})
}

func TestACoordinatorIsReplaced(t *testing.T) {
	o := newOperator(t)
	s := o.restored(3, small)
	o.kill("coordinator-2", "coordinator-3")
	o.must(o.processes().Start("coordinator-2"))
	o.run("recover", "--yes", "--gone", "coordinator-3").says("puts nothing at risk")
	o.run("table", "create", "after")
	s.contents["after"] = map[string]string{}
	coordinators := func(want ...string) {
		o.eventually(func() error {
			var got []string
			for _, m := range o.members() {
				if m.Role == "coordinator" {
					got = append(got, fmt.Sprint(m.Name, " ", m.Live))
				}
			}
			return unless(slices.Equal(got, want), "the coordinators are %q, want %q", got, want)
		})
	}
	coordinators("coordinator-1 true", "coordinator-2 true")

	o.wipe("coordinator-3")
	o.up(3)
	coordinators("coordinator-1 true", "coordinator-2 true", "coordinator-3 true")
	o.kill("coordinator-1")
	o.run("node", "remove", "coordinator-1")
	coordinators("coordinator-2 true", "coordinator-3 true")
	o.restore(s.url, "--prefix", "again/", "--tables", s.largest())
	o.checkData(s.add("again/", s.only(s.largest())))
}

func TestDrainAndRemove(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.restored(5, medium)
		stop := o.keepBusy(s.contents, 100, s.largest(), s.names()[0])
		o.run("node", "drain", "node-1")
		for _, s := range o.shards() {
			if slices.Contains(s.Replicas, "node-1") {
				o.Errorf("the drained node holds %+v", s)
			}
		}
		o.awaitDisk(0, "node-1")
		o.run("node", "remove", "node-1")
		o.kill("node-2")
		o.run("node", "remove", "node-2")
		o.fail("node", "drain", "node-3").says("add a node")
		o.fail("node", "remove", "nobody").says("nobody")
		stop()
		o.up(5) // must not wait for the removed, or take them back
		o.awaitWhole()
		if live := o.shape().Live; len(live) != 3 {
			o.Errorf("the active nodes are %v", live)
		}
		o.checkData(s.contents)
	})
}

func TestALostMajority(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.restored(6, medium)
		victims := o.shards()[0].Replicas[:2]
		o.kill(victims...)
		o.wipe(victims[0])
		o.must(o.processes().Start(victims[0]))
		o.eventually(func() error { return unless(len(o.tablesIn("unavailable")) > 0, "no table is unavailable") })
		o.run("recover", "--yes", "--gone", victims[1]).says("majority")
		o.eventually(func() error {
			shards := o.shards()
			return unless(!slices.ContainsFunc(shards, func(s shard) bool {
				return s.Note != "" && !strings.Contains(s.Note, "lost its majority")
			}), "the shards are %+v", shards)
		})
		lost := o.tablesIn("unavailable")
		read := o.start("scan", lost[0])
		export := o.start("export")
		read.exits(1).says("unavailable")
		export.exits(1).says("unavailable")

		var flags []string
		for _, name := range lost {
			o.run("table", "drop", name)
			flags = append(flags, "--tables", name)
		}
		o.restore(s.url, flags...)
		o.awaitWhole()
		o.checkData(s.contents)
	})
}

func TestNodesReturnAtNewAddresses(t *testing.T) {
	o := newOperator(t)
	s := o.restored(3, small)
	o.overwrite(s, "before")
	stop := o.keepBusy(s.contents, 100, s.largest())
	// Three more nodes are laid out, and never started, to lend their ports.
	var spare string
	cluster, err := local.Open(o.dir, local.Options{Nodes: 6, Binary: binary, Launch: func(_ local.Process, cmd *exec.Cmd) {
		moveTo(cmd, spare)
	}})
	o.must(err)
	o.kill(nodeNames(3)...)
	for i, name := range nodeNames(3) {
		spare = cluster.Nodes()[3+i].Listen
		o.must(cluster.Start(name))
	}
	o.awaitWhole()
	stop()
	o.checkData(s.contents)
}

// The second call stands for a first try that was held up, and arrives once the cause of the refusal has gone.
func TestARefusedRemovalOfACoordinatorNeverTakesEffect(t *testing.T) {
	simulate(t, func(o *operator) {
		o.up(3)
		admin := o.adminAPI()
		remove := &api.ChangeNodeRequest{Action: api.ChangeNodeRequest_ACTION_REMOVE, Name: "coordinator-1", Token: 1}
		try := func() {
			if _, err := admin.ChangeNode(o.ctx, remove); api.ReasonOf(err) != api.Reason_REASON_REFUSED {
				o.Fatalf("the removal gave %v", err)
			}
		}
		o.kill("coordinator-3")
		try()
		o.up(3)
		try()
		listed := func() bool {
			return slices.ContainsFunc(o.members(), func(m member) bool { return m.Name == remove.Name })
		}
		if !listed() {
			o.Fatal("a refused removal took effect")
		}
		if o.run("node", "remove", remove.Name); listed() {
			o.Error("a new removal had no effect")
		}
	})
}
