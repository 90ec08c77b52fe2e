package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/replication/wire"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

// awaitPaused waits until every thread of a paused process has stopped.
func (o *operator) awaitPaused(name string) {
	o.Helper()
	pid, err := o.processes().Pid(name)
	o.must(err)
	o.eventually(func() error {
		threads, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid))
		for _, thread := range threads {
			if status, err := os.ReadFile(thread); !bytes.Contains(status, []byte("(stopped)")) {
				return errors.Join(fmt.Errorf("%s has not stopped", thread), err)
			}
		}
		return err
	})
}

// forgetStamps makes a stopped node hold no stamp of the coordinators' disks, as if none had been needed since they chose it as a witness.
// That is so while all three keep up with each other, which a busy test machine cannot promise. It returns how many of them it witnesses.
func (o *operator) forgetStamps(node string, coordinators ...string) (witnessed int) {
	o.Helper()
	disk, err := engine.Open(engine.Config{FS: vfs.Default, Dir: o.processes().DataDir(node), Log: slog.New(slog.DiscardHandler)})
	o.must(err)
	empty, err := proto.Marshal(&wire.WitnessRecord{Complete: true})
	o.must(err)
	for _, name := range coordinators {
		key := []byte("wwcoordinator/" + name)
		if _, value, err := disk.LogDB().Get(key); err == nil {
			o.must(errors.Join(value.Close(), disk.LogDB().Set(key, empty, pebble.Sync)))
			witnessed++
		}
	}
	o.must(disk.Close())
	return witnessed
}

// The third has committed Raft entries that the other two have forgotten, and have since replaced.
func TestACoordinatorRejoinsAfterTheOtherTwoWentOnFromOldDisks(t *testing.T) {
	o := newOperator(t)
	o.leaveTheThirdBehind(func(want contents) {
		for i := range 30 {
			o.createWithValue(want, fmt.Sprint("later", i))
		}
	})
}

// The two use that election's term again, so Raft takes the third's entries for their own.
func TestACoordinatorRejoinsAfterTheOtherTwoForgotAnElection(t *testing.T) {
	o := newOperator(t)
	o.leaveTheThirdBehind(func(want contents) {
		leader := o.leadingCoordinator()
		o.must(o.processes().Pause(leader))
		o.createWithValue(want, "elsewhere")
		o.must(o.processes().Resume(leader))
		o.kill("coordinator-1") // so that the next change needs the third
		o.createWithValue(want, "later")
	})
}

// leaveTheThirdBehind has two coordinators forget some work and lead without the third, and checks that all three then agree again.
func (o *operator) leaveTheThirdBehind(work func(contents)) {
	want := contents{}
	o.up(6)
	o.createWithValue(want, "first")
	cluster := o.processes()
	for _, p := range cluster.Processes() {
		o.eventually(func() error { return o.witnessed(cluster, p) })
	}
	o.awaitWhole()
	var old []string
	for _, name := range allCoordinators[:2] { // in mid-run, so that their witnesses will know of no later one
		o.must(cluster.Pause(name))
		o.awaitPaused(name)
		old = append(old, o.snapshot(name))
		o.must(cluster.Resume(name))
	}
	work(want)
	o.kill()
	o.rollBack("coordinator-1", old[0])
	o.rollBack("coordinator-2", old[1])
	records := 0
	for _, node := range nodeNames(6) {
		records += o.forgetStamps(node, allCoordinators[:2]...)
	}
	o.must(unless(records > 0, "no node witnesses a coordinator"))
	o.launch(slices.Concat(allCoordinators[:2], nodeNames(6))...)
	o.eventually(func() error {
		_, err := o.getAfresh(o.dir, "first", "k")
		return err
	})

	o.launch("coordinator-3")
	o.eventually(func() error {
		rejoins := slices.ContainsFunc(allCoordinators, func(name string) bool {
			log, _ := os.ReadFile(cluster.LogFile(name))
			return bytes.Contains(log, []byte("joins them anew"))
		})
		status := o.start("status")
		return errors.Join(unless(rejoins, "no coordinator has noticed that their copies differ"), unless(status.status() == 0, "%s", status))
	})
	o.checkData(want)

	o.kill("coordinator-1") // so that the next change needs the third
	o.createWithValue(want, "last")
	o.checkData(want)
}
