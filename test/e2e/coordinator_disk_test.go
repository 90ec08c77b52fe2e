package e2e

import (
	"context"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/lab/powercut"
	"github.com/longshore-db/longshore/internal/process/local"
)

// upOnLabDisks starts a cluster of three nodes whose coordinators' disks obey package powercut.
func (o *operator) upOnLabDisks(nodesToo ...string) {
	o.Helper()
	cluster, err := local.Open(o.dir, local.Options{Nodes: 3, Binary: binary, Launch: func(p local.Process, cmd *exec.Cmd) {
		if p.Role == api.RoleCoordinator || slices.Contains(nodesToo, p.Name) {
			cmd.Args = slices.Insert(cmd.Args, 1, "lab")
		}
	}})
	o.must(err)
	ctx, cancel := context.WithTimeout(o.ctx, testTimeout)
	defer cancel()
	o.must(cluster.Up(ctx))
}

func TestALeaderWithAFrozenDiskIsReplacedAndNamed(t *testing.T) {
	o := newOperator(t)
	s := o.importData("b", tiny)
	o.upOnLabDisks()
	o.awaitProblems()
	frozen := o.leadingCoordinator()
	o.must(powercut.Freeze(filepath.Join(o.dir, frozen)))
	o.restore(s.url)
	o.checkExport(s.contents)
	o.awaitProblems("coordinator_disk").exits(1).shows(frozen + " (frozen)")
	o.checkProblemMetric("coordinator_disk", 1)

	o.must(powercut.Thaw(filepath.Join(o.dir, frozen)))
	o.awaitProblems().exits(0)
	if jobs := o.jobs(); len(jobs) != 1 {
		t.Errorf("the jobs are %+v", jobs)
	}
}

func TestALeaderWithAFullDiskIsReplacedAndNamed(t *testing.T) {
	o := newOperator(t)
	s := o.importData("b", tiny)
	o.upOnLabDisks()
	o.awaitProblems()
	full := o.leadingCoordinator()
	o.must(powercut.FillTo(filepath.Join(o.dir, full), 1000*mib, 975*mib))
	o.awaitProblems("coordinator_disk").exits(1).shows(full+" (9", "% full)")
	o.run("nodes").shows("its disk is 9")
	o.eventually(func() error { return unless(o.leadingCoordinator() != full, "%s still leads", full) })
	o.awaitProblems("coordinator_disk") // only a leader that has heard from the nodes has the metric
	o.checkProblemMetric("coordinator_disk", 1)
	o.restore(s.url)

	o.must(powercut.SetSize(filepath.Join(o.dir, full), 0, 0))
	o.awaitProblems().exits(0)
}

func TestMaintenanceDoesNotCountOnADiskThatHasJustFrozen(t *testing.T) {
	o := newOperator(t)
	o.upOnLabDisks("node-2")
	o.createWithValue(contents{}, "orders")
	o.awaitProblems()
	o.must(powercut.Freeze(filepath.Join(o.dir, "node-2")))
	maintain := o.start("node", "maintain", "node-1")
	maintain.warns("node-2")
	o.must(powercut.Thaw(filepath.Join(o.dir, "node-2")))
	maintain.exits(0)
}
