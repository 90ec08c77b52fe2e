package e2e

import (
	"path/filepath"
	"testing"

	"github.com/longshore-db/longshore/internal/storage/engine"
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

// upgradeAndRollBackNodes runs change on old's cluster, which it then upgrades. The nodes go back to their disks from before the change.
func (o *operator) upgradeAndRollBackNodes(old *operator, finish bool, change func()) {
	o.Helper()
	rollBack := old.snapshotNodes(3)
	change()
	old.awaitWhole()
	if o.kill(); finish {
		o.up(3)
		o.retry("upgrade", "finish")
		o.kill()
	}
	rollBack()
	o.up(3)
}

func TestAShardThatMissedAMergeOfTheFourthReleaseWaitsToBeRecovered(t *testing.T) {
	t.Parallel()
	for name, finish := range map[string]bool{"before the finish": false, "after it": true} {
		t.Run(name, func(t *testing.T) {
			o := newOperator(t)
			old := o.withRelease(fourthRelease)
			want := old.upWithTwoShards(3)
			o.upgradeAndRollBackNodes(old, finish, func() {
				old.mergeTwoShards()
				old.checkpointCatalog()
			})
			o.awaitLastCopies()
			o.retry("recover", "--yes", "--shard", "all")
			o.checkRecovered(want, "right")
		})
	}
}

func TestAShardThatMissedARenameOfTheFourthReleaseTakesNoWritesForTheNewTable(t *testing.T) {
	t.Parallel()
	for name, inCheckpoint := range map[string]bool{"in the log": false, "in a checkpoint": true} {
		t.Run(name, func(t *testing.T) {
			o := newOperator(t)
			old := o.withRelease(fourthRelease)
			old.upWithValue("old")
			idle, want := o.client(), contents{"archive": {"key": "old"}, "t": {}}
			o.must(o.write(idle, want["archive"], "t", "early", "v"))
			o.upgradeAndRollBackNodes(old, false, func() {
				old.run("table", "rename", "t", "archive")
				if old.run("table", "create", "t"); inCheckpoint {
					old.checkpointCatalog()
				}
			})
			if !inCheckpoint {
				o.awaitLastCopies()
				o.retry("recover", "--yes", "--shard", "all")
			}
			o.awaitWhole()
			o.eventually(func() error { return o.write(idle, want["t"], "t", "late", "v") })
			o.checkData(want)
		})
	}
}

func TestTheFourthReleaseReadsACheckpointFromAfterARecoveryInMidUpgrade(t *testing.T) {
	o := newOperator(t)
	old := o.withRelease(fourthRelease)
	old.upWithValue("old")
	old.run("down", "--dir", o.dir)
	o.up(3)
	o.awaitWhole()
	o.withNodesRolledBack(3, func() { o.run("table", "create", "u") })
	o.awaitLastCopies()
	o.retry("recover", "--yes", "--shard", "all")
	o.awaitWhole()
	o.checkpointCatalog("data_kept") // the two copies that the recovery did not use
	o.run("down", "--dir", o.dir)
	old.up(3)
	old.retry("get", "t", "key")
}
