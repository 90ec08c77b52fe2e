package e2e

import (
	"fmt"
	"strings"
	"testing"
)

// startHeld starts job "j", and returns once some of its tables are ready and others are still
// downloading. The job cannot end before finishHeld.
func (o *operator) startHeld(s sample, flags ...string) *command {
	o.Helper()
	o.store.SetCaps(8*mib, 0)
	o.store.hold(s.key(s.lastFile()))
	restore := o.startRestore(s.url, append([]string{"--id", "j"}, flags...)...)
	o.awaitJob("j", partlyDone)
	return restore
}

func (o *operator) finishHeld() {
	o.store.SetCaps(0, 0)
	o.store.release()
}

// TestKillInMidRestore checks P3. A write to a table that is already reported must outlive whatever is loaded again.
func TestKillInMidRestore(t *testing.T) {
	t.Parallel()
	for name, victims := range map[string]func(*operator) []string{
		"a node":                  func(*operator) []string { return []string{"node-2"} },
		"the leading coordinator": func(o *operator) []string { return []string{o.leadingCoordinator()} },
		"everything":              func(*operator) []string { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			o := newOperator(t)
			s := o.generate("b", medium)
			o.up(4)
			restore := o.startHeld(s)
			ready := o.tablesIn("ready")
			o.run("put", ready[0], "written", "early")
			s.contents[ready[0]]["written"] = "early"

			o.kill(victims(o)...)
			o.up(4)
			if j := o.job("j"); j.TablesDone < len(ready) {
				t.Errorf("%d tables were ready, and now the job is %+v", len(ready), j)
			}
			o.finishHeld()
			o.succeeds(restore)
			o.awaitShape()
			o.checkData(s.contents)
			if jobs := o.jobs(); len(jobs) != 1 {
				t.Errorf("the jobs are %v", jobs)
			}
		})
	}
}

func TestAJobOutlivesItsCommand(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.generate("b", medium)
		o.up(3)
		o.store.hold(s.key(s.lastFile()))
		first, second := o.startRestore(s.url), o.startRestore(s.url)
		o.eventually(func() error { return unless(len(o.tablesIn("ready")) > 0, "no table is ready") })
		first.kill()
		second.interrupt()
		second.exits(1)

		again := decodeOne[job](o.run("restore", s.url, "--detach", "--json"))
		o.store.release()
		o.wait(again.ID)
		if jobs := o.jobs(); len(jobs) != 1 {
			o.Errorf("three like commands made the jobs %v", jobs)
		}
		o.checkShape()
		o.checkData(s.contents)
	})
}

// TestKillWhileThePlanIsWritten has a plan that takes many catalog writes, and kills the leader as soon as the job exists.
func TestKillWhileThePlanIsWritten(t *testing.T) {
	o := newOperator(t)
	want := contents{}
	for i := range 100_000 {
		want[fmt.Sprint(strings.Repeat("long name ", 10), i)] = map[string]string{}
	}
	s := o.importData("b", want)
	o.up(3)
	leader := o.leadingCoordinator()
	restore := o.startRestore(s.url, "--id", "j")
	for restore.running() && o.start("job", "show", "j").status() != 0 {
		continue
	}
	o.kill(leader)
	o.succeeds(restore)
	o.checkShape()
	o.checkTotals(want)
}

// No table has been created, and no command follows the restart that could found the cluster again.
func TestAnIdleClusterOutlivesACrashAsBootstrapReturns(t *testing.T) {
	simulate(t, func(o *operator) {
		want := contents{}
		all := o.blankCluster(3)
		o.launch(all...)
		o.run("nodes", "--wait", "3")
		o.run("bootstrap")
		o.kill()
		o.launch(all...)
		o.createWithValue(want, "orders")
		o.checkData(want)
	})
}
