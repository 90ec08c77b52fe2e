package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// outrunFullDisk puts more values of 1 MiB than node-3 has room for, and then kills the leader.
func (o *operator) outrunFullDisk(values int) (killed, left string) {
	setRoom := o.upCramped(3, 1<<30, "node-3")
	o.run("table", "create", "t")
	o.run("put", "t", "early", "v")
	o.must(o.client().Put(o.ctx, "t", []byte("large"), incompressible(4*mib)))
	o.run("verify") // so node-3 has both
	setRoom(10 * mib)
	o.awaitFullNode()
	c := o.client()
	for i := range values {
		o.must(c.Put(o.ctx, "t", fmt.Append(nil, i), incompressible(mib)))
	}
	o.run("put", "t", "missed", "v")
	time.Sleep(8 * time.Second) // for the others to cut their logs
	killed = o.shards()[0].Leader
	o.kill(killed)
	return killed, map[string]string{"node-1": "node-2", "node-2": "node-1"}[killed]
}

func (o *operator) checkDeleted(key string) {
	o.Helper()
	get := o.start("get", "t", key)
	o.must(unless(get.status() != 0 && strings.Contains(get.String(), "no such key"), "the deleted key: %.200s", get))
}

func TestADeleteGoesOnWhenWhatAFullDiskHasMissedDoesNotFit(t *testing.T) {
	simulate(t, func(o *operator) {
		_, left := o.outrunFullDisk(24)
		o.run("delete", "t", "0", "--timeout", "20s")

		// The delete is then only in the full disk's log.
		o.kill(left, "node-3")
		o.wipe(left)
		o.upCramped(3, 1<<30, "node-3")
		o.run("get", "t", "missed")
		o.checkDeleted("0")
		o.retry("verify")
	})
}

// Here the leader still has the log that node-3 lacks.
func TestADropFreesAFullDiskThatHasNoRoomForWhatItHasMissed(t *testing.T) {
	simulate(t, func(o *operator) {
		o.outrunFullDisk(12)
		o.run("delete", "t", "early")
		o.checkDeleted("early")
		o.run("table", "drop", "t")
		o.eventually(func() error {
			return unless(o.dataBytes("node-3") < mib, "node-3 still has %d bytes", o.dataBytes("node-3"))
		})
	})
}

func TestAReplicaWithNoRoomKeepsItsOldCopyAndNeverPassesItForWhole(t *testing.T) {
	o := newOperator(t)
	killed, left := o.outrunFullDisk(24)
	o.run("delete", "t", "missed")
	o.kill(left, "node-3")
	for other, whole := range map[string]bool{left: true, killed: false} {
		export := o.start("export", "--from-disk", filepath.Join(o.dir, "node-3"), "--from-disk", filepath.Join(o.dir, other))
		if (export.status() == 0) != whole || strings.Contains(export.stdout.String(), `"missed"`) {
			t.Errorf("with %s, which is whole: %t, the export gave %.300s", other, whole, export)
		}
	}
	o.wipe(left)
	o.wipe(killed)
	o.launch(nodeNames(3)...)
	o.retry("recover", "--shard", "all", "--yes")
	o.run("get", "t", "early")
}

func TestARecoveryKeepsTheWritesThatItsSurvivorHoldsOnlyInItsLog(t *testing.T) {
	simulate(t, func(o *operator) {
		killed, left := o.outrunFullDisk(24)
		o.run("delete", "t", "early", "--timeout", "20s")
		o.kill(left, "node-3")
		for _, folders := range [][]string{{"node-3"}, {"node-3", killed}} {
			pairs := o.run(append([]string{"export", "--allow-partial"}, o.fromDisk(folders...)...)...).stdout.String()
			if strings.Contains(pairs, `"early"`) || !strings.Contains(pairs, `"large"`) {
				o.Errorf("the export of %v has the deleted key, or lacks an old one", folders)
			}
		}
		o.wipe(left)
		o.wipe(killed)
		o.launch(nodeNames(3)...)
		o.awaitLastCopies()
		o.eventually(func() error {
			plan := o.start("recover", "--shard", "all", "--dry-run")
			return unless(plan.status() == 0 && strings.Contains(plan.String(), "while its disk was full"), "%s", plan)
		})
		if status := o.fail("status", "--json"); strings.Contains(status.stdout.String(), "shard_no_copy") {
			o.Errorf("the operator is told to drop the table: %s", status)
		}
		o.retry("recover", "--shard", "all", "--yes")
		o.run("get", "t", "large")
		o.checkDeleted("early")
	})
}

func TestARecoveryWaitsUntilItsSurvivorHasRoomForTheWritesInItsLog(t *testing.T) {
	simulate(t, func(o *operator) {
		killed, left := o.outrunFullDisk(24)
		o.run("delete", "t", "early", "--timeout", "20s")
		for i := range 10 {
			o.retry("delete", "t", fmt.Sprint(i, strings.Repeat("k", 60_000)))
		}
		o.kill(left)
		room := filepath.Join(o.work, "room")
		o.must(os.Truncate(room, mib))
		o.wipe(left)
		o.wipe(killed)
		o.launch(left, killed)
		o.awaitLastCopies()
		o.fail("recover", "--shard", "all", "--yes").says("once you free space on node-3")
		o.must(os.Truncate(room, 1<<30))
		o.retry("get", "t", "large")
		o.checkDeleted("early")
	})
}
