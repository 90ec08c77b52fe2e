package e2e

import (
	"slices"
	"strings"
	"testing"
)

// No node has a replica, so only the catalog can need one. It needs two of the four.
func TestNoKeeperIsLetGoWhileTheCatalogNeedsIt(t *testing.T) {
	simulate(t, func(o *operator) {
		o.up(4, "--zones", "1")
		o.run("node", "maintain", "node-1")
		o.run("node", "maintain", "node-2")
		maintain := o.start("node", "maintain", "node-3")
		maintain.warns("keeps the catalog's log")
		o.run("node", "maintain", "node-1", "--end")
		maintain.exits(0)

		drain := o.start("node", "drain", "node-1")
		drain.warns("keeps the catalog's log")
		o.run("node", "maintain", "node-2", "--end")
		drain.exits(0)
		o.kill("node-1", "node-3")
		o.run("repair", "limit", "1MB/s")
	})
}

func (o *operator) recoverCatalog(flags ...string) {
	o.Helper()
	o.eventually(func() error { // until the keepers have called
		recovery := o.start(append([]string{"recover", "--catalog"}, flags...)...)
		return unless(recovery.status() == 0, "%s", recovery)
	})
}

func TestAnEarlierRecoveryDoesNotDisbandTheGroupOfALaterOne(t *testing.T) {
	simulate(t, func(o *operator) {
		want := contents{}
		o.up(6)
		o.createWithValue(want, "orders")
		o.kill(allCoordinators...)
		second, third := o.snapshot("coordinator-2"), o.snapshot("coordinator-3")
		o.loseDisks(allCoordinators[1:]...)
		o.launch(allCoordinators...)
		o.recoverCatalog()

		o.kill(allCoordinators...)
		first := o.snapshot("coordinator-1")
		o.loseDisks("coordinator-1")
		o.rollBack("coordinator-2", second)
		o.rollBack("coordinator-3", third)
		o.launch(allCoordinators...)
		o.recoverCatalog()

		o.kill(allCoordinators...)
		o.rollBack("coordinator-1", first)
		o.launch(allCoordinators...)
		o.createWithValue(want, "later")
		o.checkExport(want)
	})
}

// The coordinator that has its disk back stays out of the blank group that the others have formed.
func TestARecoveryFindsTheCatalogOfACoordinatorOutsideTheGroup(t *testing.T) {
	simulate(t, func(o *operator) {
		o.up(6)
		o.createWithValue(contents{}, "orders")
		o.eventually(func() error {
			keepers, _ := o.keepers()
			return unless(slices.Equal(keepers, nodeNames(6)), "the keepers are %v", keepers)
		})
		o.run("table", "create", "invoices")
		survivor := o.leadingCoordinator()
		o.kill()
		disk, all := o.snapshot(survivor), slices.Concat(allCoordinators, nodeNames(6))
		o.loseDisks(all...)
		o.launch(all...)
		o.run("nodes", "--wait", "6")
		o.kill(survivor)
		o.leadingCoordinator()
		o.rollBack(survivor, disk)
		o.launch(survivor)
		o.eventually(func() error {
			plan := o.start("recover", "--catalog", "--force", "--dry-run", "--json")
			plan.status()
			return unless(strings.Contains(plan.stdout.String(), `"tables":2`), "%s", plan)
		})
	})
}
