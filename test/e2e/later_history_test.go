package e2e

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/longshore-db/longshore/client"
)

// outgrow snapshots a cluster of three nodes, moves it to six others, and creates a table there. It then stops every process.
func (o *operator) outgrow(want contents) (snapshots map[string]string, laterNodes []string) {
	o.up(3)
	o.createWithValue(want, "first")
	o.keepers()
	o.kill()
	snapshots, laterNodes = map[string]string{}, nodeNames(9)[3:]
	for _, name := range slices.Concat(allCoordinators, nodeNames(3)) {
		snapshots[name] = o.snapshot(name)
	}
	o.up(9)
	for _, name := range nodeNames(3) {
		o.run("node", "remove", name)
	}
	o.eventually(func() error {
		keepers, _ := o.keepers()
		return unless(slices.Equal(keepers, laterNodes), "the keepers are %v", keepers)
	})
	o.createWithValue(want, "payroll")
	o.kill()
	return snapshots, laterNodes
}

func TestOldCoordinatorsAndAFormerKeeperWaitForNodesThatTheyNeverKnew(t *testing.T) {
	simulate(t, func(o *operator) {
		want := contents{}
		snapshots, laterNodes := o.outgrow(want)
		for name, snapshot := range snapshots {
			o.rollBack(name, snapshot)
		}
		o.loseDisks("node-1", "node-2")
		o.launch(slices.Concat(allCoordinators, nodeNames(3))...)
		o.checkCatalogIsSilent().says("most of the nodes", "node-1, node-2")
		o.launch(laterNodes...)
		o.eventually(func() error {
			_, err := o.getAfresh(o.dir, "payroll", "k")
			if errors.Is(err, client.ErrNoSuchTable) {
				o.Fatal(err)
			}
			return err
		})
		o.checkExport(want)
	})
}

// Every process of the small cluster goes back, which nothing can notice. Its revisions then overtake those of the later nodes.
func TestACatalogThatWentOnFromAnOldStateStopsForALaterNode(t *testing.T) {
	simulate(t, func(o *operator) {
		want := contents{}
		snapshots, laterNodes := o.outgrow(want)
		for name, snapshot := range snapshots {
			o.rollBack(name, snapshot)
		}
		o.launch(nodeNames(3)...)
		for election := range 5 {
			o.kill(allCoordinators...)
			o.launch(allCoordinators...)
			o.run("table", "create", fmt.Sprint("other", election))
		}
		o.launch(laterNodes...)
		o.eventually(func() error {
			_, err := o.getAfresh(o.dir, "payroll", "k")
			return unless(errors.Is(err, client.ErrUnavailable), "a look-up gave %v", err)
		})
		o.checkCatalogIsSilent().says("have followed a later catalog")

		o.loseDisks(slices.Concat(allCoordinators, nodeNames(3))...)
		o.launch(allCoordinators...)
		o.run("recover", "--catalog")
		o.checkExport(want)
	})
}

func TestAForcedRecoveryNeedsANodeAndTakesEmptyOnes(t *testing.T) {
	simulate(t, func(o *operator) {
		o.up(3)
		o.run("table", "create", "first")
		o.keepers()
		o.loseDisks(nodeNames(3)...)
		o.fail("recover", "--catalog", "--force", "--yes").says("nothing was changed", "needs a node")
		o.launch(nodeNames(3)...)
		o.fail("recover", "--catalog").says("nothing was changed", "--force")
		o.run("recover", "--catalog", "--force", "--yes")
		o.keepers()
	})
}
