package e2e

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/storage/engine"
	"github.com/longshore-db/longshore/internal/version"
)

// checkpointCatalog has each coordinator refilled from the others, so that it starts from a checkpoint and replays no earlier command.
func (o *operator) checkpointCatalog(lastingProblems ...string) {
	o.Helper()
	for _, name := range allCoordinators {
		o.loseDisks(name)
		o.up(3)
		o.eventually(func() error {
			files, _ := filepath.Glob(filepath.Join(o.dir, name, engine.CheckpointDir, "*.zst"))
			return unless(len(files) > 0, "%s has no checkpoint", name)
		})
		o.awaitRejoined(name, lastingProblems...)
	}
}

// awaitMigrationNote waits until `status` fails with all the words.
func (o *operator) awaitMigrationNote(words ...string) {
	o.Helper()
	o.eventually(func() error {
		status := o.start("status")
		failed := status.status() == 1
		return unless(failed && !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(status.String(), word) }), "%s", status)
	})
}

// TestUpgradeFromBeforeVersion5 makes the full stop during a restore, after trying the two releases side by side.
func TestUpgradeFromBeforeVersion5(t *testing.T) {
	t.Parallel()
	for name, releases := range map[string][2]string{ // that which makes the cluster, and that which runs it
		"the third release":               {thirdRelease, thirdRelease},
		"the fourth release":              {fourthRelease, fourthRelease},
		"the fifth release, at version 4": {fourthRelease, fifthRelease},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOperator(t)
			s, old := o.generate("b", small), o.withRelease(releases[0])
			old.up(6)
			old.run("table", "create", "t")
			if releases[1] != releases[0] {
				o.kill()
				old = o.withRelease(releases[1])
				old.up(6)
			}
			old.run("put", "t", "a", "before")
			standing, repo := releases[0] != thirdRelease, o.store.url("repo")
			if standing {
				old.run("backup", "--repo", repo, "--every", "1s", "--id", standingJob, "--tables", "t")
				old.awaitStandingPoint()
			}
			o.store.hold(s.key(s.lastFile()))
			old.run("restore", s.url, "--id", "j", "--detach")
			o.eventually(func() error {
				return unless(strings.Count(old.run("tables", "--json").stdout.String(), `"ready"`) > 1, "no table is restored")
			})

			for _, name := range []string{"coordinator-1", "node-1"} {
				o.restartWith(binary, name)
				o.awaitLog(name, "needs one full stop")
				old.retry("put", "t", name, "beside the new release")
				o.must(o.processes().Stop(o.ctx, name))
				old.up(6) // a process that never joined can go back
			}

			// The full stop misses one node.
			all := slices.Concat(allCoordinators, nodeNames(5))
			o.kill(all...)
			o.launch(all...)
			o.awaitMigrationNote("being migrated, which waits for node-6;")
			o.awaitLog("node-6", "incompatible releases")
			o.fail("put", "t", "b", "without one node").says("unavailable")
			o.fail("recover", "--gone", "node-1", "--yes").says("is live")
			o.restartWith(binary, "node-6")
			o.finishHeld()
			o.wait("j")
			o.awaitProblems()
			o.checkVersions(version.Newest, version.Migrating)
			old.run("put", "t", "c", "by an older client")
			s.contents["t"] = map[string]string{"a": "before", "c": "by an older client", "coordinator-1": "beside the new release", "node-1": "beside the new release"}
			if standing {
				o.restore(repo, "--point", o.awaitStandingPoint(), "--prefix", "point/")
				s.contents["point/t"] = s.contents["t"]
				o.run("job", "cancel", standingJob)
			}

			for _, name := range []string{"coordinator-2", "node-2"} {
				o.restartWith(old.program, name)
				o.awaitLog(name, "a later release of Longshore wrote this data")
				o.restartWith(binary, name)
				o.awaitRejoined(name)
			}
			o.checkData(s.contents)
			o.serveWithout(s, "node-1")
		})
	}
}

func TestAnEmptyCoordinatorOfThisReleaseDoesNotHoldUpAClusterAtVersion4(t *testing.T) {
	o := newOperator(t)
	fourth, fifth := o.withRelease(fourthRelease), o.withRelease(fifthRelease)
	fourth.upWithValue("old")
	o.kill()
	fifth.up(3)
	o.loseDisks("coordinator-1")
	o.launch("coordinator-1")
	fifth.awaitRejoined("coordinator-1")
	const refusal = "needs one full stop"
	// Voters stand in the order of their ids, and an emptied one gets the highest. So another is emptied, and the leader then stopped.
	leader, follower := "coordinator-2", "coordinator-3"
	if fifth.leadingCoordinator() == follower {
		leader, follower = follower, leader
	}
	o.loseDisks(follower)
	o.restartWith(fifth.program, follower)
	fifth.awaitRejoined(follower)
	for tries := 0; !o.hasLogged("coordinator-1", refusal); tries++ {
		if tries == 20 {
			t.Fatal("coordinator-1 is never elected")
		}
		// That release takes 1.5 s to notice a death, and ignores campaigns meanwhile. So coordinator-1 sleeps through that time.
		o.must(o.processes().Pause("coordinator-1"))
		time.Sleep(time.Second)
		o.kill(leader)
		time.Sleep(3 * time.Second)
		o.must(o.processes().Resume("coordinator-1"))
		_ = o.poll(10*time.Second, func() error { return unless(o.hasLogged("coordinator-1", refusal), "it has not been elected") })
		o.restartWith(fifth.program, leader)
		o.eventually(func() error {
			return unless(o.hasLogged("coordinator-1", refusal) || fifth.start("status").status() == 0, "a process is away")
		})
		leader, follower = follower, leader
	}
	o.restartWith(fifth.program, "coordinator-1")
	fifth.retry("table", "create", "afterwards")
}

func TestAFolderThatMissedTheMigrationIsRefusedAndCanBeExported(t *testing.T) {
	o, want := newOperator(t), contents{}
	old := o.withRelease(fourthRelease)
	old.up(3)
	old.createWithValue(want, "orders")
	old.run("verify") // every replica has the write
	o.kill()
	rollBack := o.copyDisk("node-3")
	o.up(3)
	o.run("table", "drop", "orders")
	o.kill("node-3")
	rollBack()
	for range 2 { // its keeper's calls must not make the folder pass for a migrated one
		o.launch("node-3")
		o.awaitStatusWords(true, "missed the cluster's upgrade")
		o.run("repair", "limit", "100MB/s") // a change, which the keepers store
		o.kill("node-3")
	}
	o.run(append([]string{"export", "--allow-partial"}, o.fromDisk("node-3")...)...).shows("of orders")
}

func TestTheRisksOfGivingUpANodeCountThoseThatHaveComeForTheMigration(t *testing.T) {
	o := newOperator(t)
	old := o.withRelease(fourthRelease)
	old.up(3)
	old.createWithValue(contents{}, "orders")
	old.keepers()
	o.kill()
	o.launch(slices.Concat(allCoordinators, nodeNames(2))...)
	o.awaitMigrationNote("which waits for node-3;")
	if risks := o.run("recover", "--gone", "node-3", "--dry-run").String(); !strings.Contains(risks, "will stop waiting for node-3") {
		t.Errorf("with only that node away, the risks are: %s", risks)
	}
}

func TestTheMigrationGoesOnOnceEmptiedNodesAreGivenUp(t *testing.T) {
	o, want := newOperator(t), contents{}
	old := o.withRelease(fourthRelease)
	old.up(3)
	old.createWithValue(want, "orders")
	old.run("verify") // every replica has the write
	old.keepers()
	o.kill()
	o.loseDisks("node-2", "node-3")
	o.launch(slices.Concat(allCoordinators, nodeNames(3))...)
	o.awaitMigrationNote("recover")
	o.retry("recover", "--catalog", "--force", "--yes")
	o.awaitMigrationNote("node-2 (a process of that name runs with another disk)")
	o.run("recover", "--gone", "node-2", "--yes")
	o.run("recover", "--gone", "node-3", "--yes")
	o.awaitProblems("shard_last_copy")
	o.run("recover", "--shard", "all", "--yes")
	o.checkExport(want)
}

// The fourth release goes on from old disks without two listed nodes, which have a table of the history that it has left.
// It gives that table's id out again, and drops the new table, so the catalog calls their copies spare.
func TestNodesOfAHistoryThatTheFourthReleaseLeftSaveItsTableInTheMigration(t *testing.T) {
	o := newOperator(t)
	old, all, snapshots := o.withRelease(fourthRelease), slices.Concat(allCoordinators, nodeNames(5)), map[string]string{}
	backup := old.importData("later", contents{"payroll": {"k": "restored"}}).url
	old.up(5)
	old.run("table", "create", "first") // which founds the cluster
	old.run("table", "drop", "first")
	o.eventually(func() error {
		_, others := old.keepers()
		return unless(len(others) == 0, "%v do not keep the catalog", others)
	})
	o.kill()
	for _, name := range all {
		snapshots[name] = o.snapshot(name)
	}
	old.up(5)
	old.run("restore", backup)
	old.run("put", "payroll", "k", "written later")
	old.run("verify")
	away := old.shards()[0].Replicas[:2]
	o.kill()
	for _, name := range slices.DeleteFunc(all, func(name string) bool { return slices.Contains(away, name) }) {
		o.rollBack(name, snapshots[name])
		o.restartWith(old.program, name)
	}
	for i := range 3 { // its revisions overtake those that were left
		for _, name := range allCoordinators {
			o.restartWith(old.program, name)
		}
		id := fmt.Sprint("again", i)
		old.retry("restore", backup, "--prefix", id, "--id", id, "--detach")
		old.retry("get", id+"payroll", "k")
		old.start("job", "cancel", id).status() // it may have ended
		old.retry("table", "drop", id+"payroll")
	}
	o.kill()
	o.up(5)
	for _, name := range away {
		o.eventually(func() error {
			saved, _ := filepath.Glob(filepath.Join(o.processes().DataDir(name), "unused", "*.gz"))
			pairs, _ := exec.CommandContext(o.ctx, "zcat", saved...).Output()
			return unless(strings.Contains(string(pairs), "written later"), "%s has saved %q", name, pairs)
		})
	}
}

// upgradeWithNodesRolledBack runs change on old's cluster. The nodes go back to their disks from before it, and the cluster is upgraded.
func (o *operator) upgradeWithNodesRolledBack(old *operator, change func()) {
	o.Helper()
	rollBack := old.snapshotNodes(3)
	change()
	old.awaitWhole()
	o.kill()
	rollBack()
	o.up(3)
}

func TestAShardThatMissedAMergeOfTheFourthReleaseWaitsToBeRecovered(t *testing.T) {
	o := newOperator(t)
	old := o.withRelease(fourthRelease)
	want := old.upWithTwoShards(3)
	o.upgradeWithNodesRolledBack(old, func() {
		old.mergeTwoShards()
		old.checkpointCatalog()
	})
	o.awaitLastCopies()
	o.retry("recover", "--yes", "--shard", "all")
	o.checkRecovered(want, "right")
}

func TestAShardThatMissedARenameOfTheFourthReleaseTakesNoWritesForTheNewTable(t *testing.T) {
	t.Parallel()
	for name, checkpointBy := range map[string]string{"in the log": "", "in a checkpoint": fourthRelease, "in an appendix": fifthRelease} {
		t.Run(name, func(t *testing.T) {
			o := newOperator(t)
			old := o.withRelease(fourthRelease)
			old.upWithValue("old")
			idle, want := o.client(), contents{"archive": {"key": "old"}, "t": {}}
			o.must(o.write(idle, want["archive"], "t", "early", "v"))
			o.upgradeWithNodesRolledBack(old, func() {
				old.run("table", "rename", "t", "archive")
				old.run("table", "create", "t")
				if checkpointBy == fifthRelease {
					o.kill()
					old.program = o.withRelease(fifthRelease).program
					old.up(3)
				}
				if checkpointBy != "" {
					old.checkpointCatalog()
				}
			})
			o.awaitWhole()
			o.eventually(func() error { return o.write(idle, want["t"], "t", "late", "v") })
			o.checkData(want)
		})
	}
}

func TestAClusterThatTheFifthReleaseUpgradedIsMigratedInService(t *testing.T) {
	o := newOperator(t)
	fourth, fifth, s := o.withRelease(fourthRelease), o.withRelease(fifthRelease), o.generate("b", small)
	fourth.up(3)
	fourth.run("restore", s.url)
	fourth.checkpointCatalog()
	o.kill()
	beforeVersion5 := o.copyDisk("node-3")
	fifth.up(3)
	fifth.retry("upgrade", "finish")
	live := fifth.createTables(2)
	stop := o.failNoRequest(live)
	fifth.roll(binary, slices.Concat(allCoordinators, nodeNames(3))...)
	o.run("upgrade", "finish")
	o.eventually(func() error {
		return unless(slices.ContainsFunc(allCoordinators, func(name string) bool { return o.hasLogged(name, "migrated the catalog") }), "no coordinator has migrated the catalog")
	})
	o.awaitWhole()
	stop()
	o.checkData(live.add("", s.contents))

	o.kill("node-3")
	beforeVersion5()
	o.launch("node-3")
	o.awaitStatusWords(true, "missed the cluster's upgrade")
}
