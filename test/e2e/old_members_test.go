package e2e

import (
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/base/knownbug"
)

// checkOldMembersWait moves a shard from node-1, which is down, and node-2 to two new nodes, and writes to it. It then rebuilds the
// catalog and starts the first three nodes, with node-3 rolled back to when it made a majority with node-1.
// The survivor has missed everything from the step that is named, if any.
func (o *operator) checkOldMembersWait(missedFrom string) {
	saveDisk := func(name string) (rollBack func()) {
		o.kill(name)
		defer o.startOnly(name)
		return o.copyDisk(name)
	}
	var rollBackSurvivor func()
	o.upWithValue("old")
	if missedFrom == "the new nodes" {
		o.awaitWhole()
		rollBackSurvivor = saveDisk("coordinator-3")
	}
	o.up(5)
	o.awaitWhole()
	if missedFrom == "the moves" {
		rollBackSurvivor = saveDisk("coordinator-3")
	}
	rollBack := saveDisk("node-3")
	o.awaitWhole()
	o.kill("node-1")
	o.run("node", "drain", "node-1")
	o.run("node", "drain", "node-2")
	o.run("put", "t", "key", "new")

	survivor := o.leadingCoordinator()
	o.kill()
	if rollBack(); rollBackSurvivor != nil {
		survivor = "coordinator-3"
		rollBackSurvivor()
	}
	o.rebuildWith(survivor, nodeNames(3)...)
	o.eventually(func() error {
		shards := o.start("shards")
		listed := shards.status() == 0
		said := shards.stdout.String()
		return unless(listed && (strings.Contains(said, "waits to hear from node-4") || strings.Contains(said, "serving")), "%s", shards)
	})
	o.startOnly("node-4", "node-5")
	o.awaitValue("new")
}

func TestARebuiltCatalogDoesNotBelieveAnOldDisksMembers(t *testing.T) {
	for _, missedFrom := range []string{"nothing", "the moves"} {
		t.Run("it missed "+missedFrom, func(t *testing.T) { newOperator(t).checkOldMembersWait(missedFrom) })
	}
}

func TestAnOldDiskWaitsForNodesThatARebuiltCatalogNeverHeardOf(t *testing.T) {
	knownbug.Open(t, "After `recover --catalog`, an old disk can replace a shard that has moved to nodes which the survivor never heard of")
	newOperator(t).checkOldMembersWait("the new nodes")
}
