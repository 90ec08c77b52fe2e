package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// rotUnderNewCoordinators upgrades only the coordinators, and damages the one pack of each node.
// A node of the sixth release does not read a file that it takes to be the backup's.
func (o *operator) rotUnderNewCoordinators(old *operator) {
	o.Helper()
	for _, p := range o.processes().Coordinators() {
		old.restartWith(binary, p.Name)
		old.awaitRejoined(p.Name, "cluster_frozen")
	}
	for _, node := range nodeNames(3) {
		packs, err := filepath.Glob(filepath.Join(o.dir, node, "packs/*.pack"))
		o.must(errors.Join(err, unless(len(packs) == 1, "%s has the packs %v", node, packs)))
		f, err := os.OpenFile(packs[0], os.O_WRONLY, 0)
		o.must(err)
		_, err = f.WriteAt(make([]byte, 5000), 100_000)
		o.must(errors.Join(err, f.Sync(), f.Close()))
	}
}

func TestARollbackReadsItsTableInAHalfDoneUpgrade(t *testing.T) {
	o := newOperator(t)
	old, s := o.withRelease(sixthRelease), o.generate("b", oneFile)
	old.up(3)
	old.run("restore", s.url, "--ready-copies", "3")
	o.rotUnderNewCoordinators(old)
	o.run("restore", s.url, "--replace", "--id", "back", "--wait", "tables")
	o.checkData(s.contents)
	o.run("job", "wait", "back")
}

func TestAFailbackReadsItsTableInAHalfDoneUpgrade(t *testing.T) {
	o := newOperator(t)
	old, s, repo := o.withRelease(sixthRelease), o.generate("b", oneFile), o.store.url("repo")
	old.up(3)
	old.run("restore", s.url, "--ready-copies", "3")
	old.run("freeze")
	old.run("backup", "--repo", repo)
	next := old.beside("next")
	next.up(3)
	next.run("restore", repo, "--follow", "--id", "standby")
	next.run("job", "promote", "standby")
	next.run("freeze")
	next.run("backup", "--repo", repo)
	o.rotUnderNewCoordinators(old)
	o.run("restore", repo, "--follow", "--replace", "--id", "back")
	o.run("job", "promote", "back")
	o.checkData(s.contents)
}

// Cluster version 6 has no field for such a copy.
func TestAPromotionNamesAnAbsentCopyBeforeAnUpgradeIsFinished(t *testing.T) {
	o := newOperator(t)
	old, source, repo := o.withRelease(sixthRelease), o.beside("source"), o.store.url("repo")
	source.upWithValue("old")
	source.run("freeze")
	source.run("backup", "--repo", repo)
	old.up(3)
	old.run("restore", repo, "--follow", "--id", "standby", "--ready-copies", "3")
	for _, p := range o.processes().Processes() {
		old.roll(binary, p.Name)
	}
	absent := o.followers()[0]
	o.kill(absent)
	o.run("job", "promote", "standby").shows("replicas on " + absent + " were not known")
}

// Cluster version 6 could not remember the flag, and would open any point.
func TestAPlannedMovesFlagIsRefusedBeforeAnUpgradeIsFinished(t *testing.T) {
	o := newOperator(t)
	old, source, repo := o.withRelease(sixthRelease), o.beside("source"), o.store.url("repo")
	source.upWithValue("old")
	source.run("backup", "--repo", repo)
	old.up(3)
	old.run("restore", repo, "--follow", "--id", "standby")
	for _, p := range o.processes().Processes() {
		old.roll(binary, p.Name)
	}
	o.fail("job", "promote", "standby", "--frozen", "--detach").says("upgrade finish")
	source.run("backup", "--repo", repo) // it still owns the repository
}
