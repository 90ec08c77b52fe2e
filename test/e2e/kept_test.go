package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// awaitStatusWords waits until the output of `status` has all the words, or with present false none of them.
func (o *operator) awaitStatusWords(present bool, words ...string) {
	o.Helper()
	o.eventually(func() error {
		status := o.start("status")
		status.status()
		wrong := slices.ContainsFunc(words, func(word string) bool { return strings.Contains(status.stdout.String(), word) != present })
		return unless(!wrong && status.stdout.String() != "", "%s", status)
	})
}

// The coordinators know that the shard has moved. The nodes' disks go back to before that, so only its former members have it.
func TestFormerMembersKeepAShardThatItsMembersLack(t *testing.T) {
	o := newOperator(t)
	s := o.restored(3, oneFile)
	o.overwrite(s, "written after the restore")
	o.run("verify")
	o.up(9)
	o.keepers()
	o.awaitWhole()
	former := o.shards()[0].Replicas
	o.kill()
	var rollBacks []func()
	for _, name := range nodeNames(9) {
		rollBacks = append(rollBacks, o.copyDisk(name))
	}
	o.up(9)
	for _, name := range former {
		o.run("node", "drain", name)
	}
	o.kill()
	for _, rollBack := range rollBacks {
		rollBack()
	}
	for _, p := range o.processes().Processes() {
		o.must(o.processes().Start(p.Name))
	}
	o.awaitStatusWords(true, append(former, "keep data which may be the last copy", "recover --shard")...)
	o.run("recover", "--shard", "all", "--yes").says("an earlier copy")
	o.checkData(s.contents)
	o.awaitStatusWords(false, "copies of shards:")
	o.eventually(func() error {
		packs, err := filepath.Glob(filepath.Join(o.dir, former[0], "packs/*.pack"))
		return unless(err == nil && len(packs) == 0, "%v are left", packs)
	})
}

func TestWhatEveryProcessHasSetAsideOutlastsANewCluster(t *testing.T) {
	o := newOperator(t)
	o.restored(3, oneFile)
	o.kill()
	logs, err := filepath.Glob(filepath.Join(o.dir, "*/log/*.log"))
	o.must(err)
	for _, log := range logs {
		o.must(os.Remove(log))
	}
	for _, p := range o.processes().Processes() {
		o.must(o.processes().Start(p.Name))
	}
	// No cluster is founded beside that data, so it is away meanwhile.
	o.run("nodes", "--wait", "3")
	aside, err := filepath.Glob(filepath.Join(o.dir, "*/damaged-*"))
	o.must(err)
	o.kill()
	for i, folder := range aside {
		o.must(os.Rename(folder, filepath.Join(o.work, fmt.Sprint("aside-", i))))
	}
	o.forgetCluster()
	o.up(3)
	o.kill()
	for i, folder := range aside {
		o.must(os.Rename(filepath.Join(o.work, fmt.Sprint("aside-", i)), folder))
	}
	o.up(3)
	o.run("table", "create", "new")
	o.awaitStatusWords(true, "keep data", "damaged-")
	if aside, _ := filepath.Glob(filepath.Join(o.dir, "*/damaged-*/log")); len(aside) != 6 {
		t.Fatalf("only %v are left", aside)
	}
}

func TestWhatOneProcessHasSetAsideIsDeleted(t *testing.T) {
	o := newOperator(t)
	o.restored(3, oneFile)
	for _, name := range []string{"node-1", "coordinator-1"} {
		o.kill(name)
		o.must(os.RemoveAll(filepath.Join(o.dir, name, "log")))
		o.up(3)
		o.eventually(func() error {
			log, err := os.ReadFile(o.processes().LogFile(name))
			return unless(strings.Contains(string(log), "deleted damaged contents"), "%s has deleted nothing (%v)", name, err)
		})
		if aside, _ := filepath.Glob(filepath.Join(o.dir, name, "damaged-*")); len(aside) > 0 {
			t.Fatalf("%v are left", aside)
		}
		o.awaitWhole()
	}
}

// withALaterCopyAway loses a shard. Its last member, node-1, has the value "old", and the stopped node-2 has "new".
func withALaterCopyAway(t *testing.T) *operator {
	o := newOperator(t)
	o.upWithValue("old")
	o.run("verify")
	o.kill("node-1")
	rollBack := o.copyDisk("node-1")
	o.up(4)
	o.retry("put", "t", "key", "new")
	o.awaitRepair() // so that every replica has it
	o.kill("node-2")
	o.retry("node", "drain", "node-2")
	o.eventually(func() error { // the drain of a stopped node does not wait for this
		keepers, _ := o.keepers()
		return unless(!slices.Contains(keepers, "node-2"), "node-2 still keeps the catalog")
	})
	o.loseDisks("node-1", "node-3", "node-4")
	rollBack()
	o.launch("node-3", "node-4", "node-1")
	return o
}

func withALaterKeptCopy(t *testing.T) *operator {
	o := withALaterCopyAway(t)
	o.launch("node-2")
	o.awaitStatusWords(true, "node-2 (copies of shards: 1)", "recover --shard")
	return o
}

func TestAnExportTakesAKeptCopyThatIsLaterThanAMembers(t *testing.T) {
	o := withALaterKeptCopy(t)
	o.kill()
	o.run("export", "--allow-partial", "--from-disk", o.processes().DataDir("node-1"), "--from-disk", o.processes().DataDir("node-2")).shows(`"new"`)
}

func TestAFormerMemberHasLaterWritesThanTheLastOne(t *testing.T) {
	o := withALaterKeptCopy(t)
	o.fail("node", "remove", "node-2").says("best copy", "recover --shard")
	o.run("recover", "--shard", "all", "--yes").says("that node-2 has kept")
	o.awaitValue("new")
}

func TestALaterCopyThatARecoveryMissedIsLeftToTheOperator(t *testing.T) {
	o := withALaterCopyAway(t)
	o.awaitStatusWords(true, "recover --shard")
	o.run("recover", "--shard", "all", "--yes").says("may keep a later copy:", "node-2")
	o.awaitValue("old")
	o.launch("node-2")
	unused := filepath.Join(o.processes().DataDir("node-2"), "unused")
	o.awaitStatusWords(true, unused)
	o.run("node", "drain", "node-2").says("may be the last copy", unused)
	files, err := filepath.Glob(filepath.Join(unused, "*"))
	o.must(err)
	saved := "file://" + filepath.Join(o.work, "saved")
	o.run(append([]string{"import", "--to", saved}, files...)...)
	o.run("restore", saved)
	o.run("get", "table-1", "key").shows("new")
	o.must(os.RemoveAll(unused))
	o.awaitStatusWords(false, "keep data")
}

func TestSpaceComesBackOnANodeThatWasAway(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.restored(3, fewTables)
		whileAway := func(change func()) {
			o.eventually(func() error { return unless(o.dataBytes("node-1") > mib, "node-1 has nothing to free") })
			o.kill("node-1")
			change()
			o.launch("node-1")
			o.awaitDisk(0, "node-1")
		}
		dropAll := func() {
			for _, table := range o.tables() {
				o.retry("table", "drop", table.Name)
			}
		}
		whileAway(dropAll)

		restore := o.startHeld(o.generate("cancelled", medium))
		whileAway(func() {
			o.run("job", "cancel", "j")
			restore.status()
			o.finishHeld()
			dropAll()
		})

		o.restore(s.url)
		o.up(4)
		whileAway(func() { o.retry("node", "drain", "node-1") })
		o.checkData(s.contents)
	})
}

func TestABlankCatalogHasNoUnreadableDiskSetAside(t *testing.T) {
	o := newOperator(t)
	o.upWithValue("acknowledged")
	o.kill()
	o.loseDisks(allCoordinators...)
	o.failReads("node-1")
	o.launch(allCoordinators...)
	o.awaitMissingCatalog()
	o.launch("node-1")
	o.awaitInLog("node-1", "the cluster may need what it holds", 2)
}
