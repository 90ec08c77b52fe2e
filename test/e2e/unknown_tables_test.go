package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/api"
)

func TestATableOnNodesThatTheSurvivorNeverKnewOutlastsMerges(t *testing.T) {
	t.Run("one rebuild", func(t *testing.T) { mergeAcrossLateNodes(newTidyOperator(t), false) })
	t.Run("two rebuilds", func(t *testing.T) { mergeAcrossLateNodes(newTidyOperator(t), true) })
}

// restoreOnLateNodes restores one table on three nodes, and then another on three more. rollBack takes coordinator-3 back to before those.
func (o *operator) restoreOnLateNodes() (known, late contents, rollBack func()) {
	late = contents{"late": {"k": string(incompressible(mib)), "l": string(incompressible(mib))}}
	first, second := o.importData("a", contents{"known": {"k": string(incompressible(2 * mib))}}), o.importData("b", late)
	o.up(3)
	o.restore(first.url)
	o.kill("coordinator-3")
	rollBack = o.copyDisk("coordinator-3")
	o.up(6)
	o.restore(second.url)
	if shards := o.shards(); len(shards) != 2 || slices.Min(shards[1].Replicas) != "node-4" {
		o.Fatalf("the second table is not on the new nodes alone: %+v", shards)
	}
	return first.contents, late, rollBack
}

// rebuildWith rebuilds the catalog, and starts the coordinators and only these nodes.
func (o *operator) rebuildWith(survivor string, nodes ...string) {
	o.rebuildFrom(survivor)
	o.startOnly(append(nodes, "coordinator-1", "coordinator-2", "coordinator-3")...)
}

// mergeWithoutLateNodes rebuilds the catalog from coordinator-3, and has the known table's shard absorb that of a new table.
func (o *operator) mergeWithoutLateNodes() {
	o.rebuildWith("coordinator-3", nodeNames(3)...)
	o.eventually(func() error { return unless(o.start("table", "create", "new").status() == 0, "no table can be made") })
	o.eventually(func() error { return unless(len(o.shards()) == 1, "the shards have not merged") })
}

// The second survivor knows the late table and has missed the first rebuild, and that table's nodes start first.
func TestAMergedShardServesAfterTheTableThatItMergedAcross(t *testing.T) {
	o := newTidyOperator(t)
	known, late, forgetLate := o.restoreOnLateNodes()
	second := o.leadingCoordinator()
	o.kill()
	forgetRebuild := o.copyDisk(second)
	forgetLate()
	o.mergeWithoutLateNodes()
	made := contents{"new": {}}
	o.must(o.write(o.client(), made["new"], "new", "k", "between the rebuilds"))
	o.kill()
	forgetRebuild()
	o.rebuildWith(second, nodeNames(6)[3:]...)
	o.eventually(func() error {
		return unless(o.start("put", "late", "m", "v").status() == 0, "the late table does not serve")
	})
	late["late"]["m"] = "v"

	o.up(6)
	want := o.awaitRecovered(made).add("", known).add("", late)
	o.awaitWhole()
	o.kill()
	o.up(6)
	o.checkData(want)
}

func mergeAcrossLateNodes(o *operator, rebuildAgain bool) {
	known, late, rollBack := o.restoreOnLateNodes()
	o.kill()
	rollBack()
	o.mergeWithoutLateNodes()
	if rebuildAgain {
		o.rebuildWith("coordinator-3", nodeNames(3)...)
		o.eventually(func() error { return unless(o.start("get", "known", "k").status() == 0, "the shard does not serve") })
	}
	o.up(6)
	o.soon(func() error { return unless(len(o.tables()) == 3, "the tables are %+v", o.tables()) })
	want := o.awaitRecovered(late)
	o.must(o.write(o.client(), want[want.names()[0]], want.names()[0], "m", "after the recovery"))
	want["new"] = map[string]string{}
	o.kill()
	o.up(6)
	o.awaitWhole()
	o.checkData(want.add("", known))
}

func TestAnEmptyTableThatTheSurvivorMissedComesBack(t *testing.T) {
	o := newTidyOperator(t)
	s := o.importData("b", contents{"emptied": {"k": "v"}})
	o.up(3)
	o.run("table", "create", "known")
	o.kill("coordinator-3")
	o.restore(s.url)
	o.run("delete", "emptied", "k")
	o.run("table", "create", "empty")
	o.rebuildFrom("coordinator-3")
	o.up(3)
	o.awaitWhole()
	o.checkData(o.awaitRecovered(contents{"emptied": {}, "empty": {}}).add("", contents{"known": {}}))
}

func TestACreateWaitsUntilItsShardHasStoredTheTable(t *testing.T) {
	o := newOperator(t)
	o.up(3)
	o.run("table", "create", "first")
	o.kill("node-1", "node-2")
	if create := o.start("table", "create", "second"); create.status() == 0 || !strings.Contains(create.stderr.String(), "will complete by itself") {
		t.Errorf("with its shard down: %v", create)
	}
	o.up(3)
	o.run("put", "second", "k", "v")
}

// Creates arrive faster than their shard can commit an order, and go on until one in their midst has returned.
func TestCreatesSucceedWhileMoreArrive(t *testing.T) {
	const watched, most = 500, 10_000
	o := newOperator(t)
	o.up(3)
	o.run("table", "create", "first")
	admin, returned := o.adminAPI(), make(chan struct{})
	var creates errgroup.Group
	ticker := time.NewTicker(time.Millisecond)
	defer ticker.Stop()
	for i := range most {
		creates.Go(func() error {
			if i == watched {
				defer close(returned)
			}
			_, err := admin.ChangeTable(o.ctx, &api.ChangeTableRequest{Action: api.ChangeTableRequest_ACTION_CREATE, Name: fmt.Sprint("t", i), Token: uint64(i + 1)})
			return err
		})
		select {
		case <-ticker.C:
		case <-returned:
			o.must(creates.Wait())
			return
		}
	}
	t.Errorf("create %d has not returned after %d more; in the end they gave %v", watched, most-watched, creates.Wait())
}

// Nothing is written between the restore's success and the crash.
func TestARestoreThatTheSurvivorMissedOutlastsACrashAtItsEnd(t *testing.T) {
	o := newTidyOperator(t)
	want := contents{"restored": {"k": "v"}}
	s := o.importData("b", want)
	o.up(3)
	o.kill("coordinator-3")
	o.restore(s.url)
	o.rebuildFrom("coordinator-3")
	o.up(3)
	o.awaitRecovered(want)
}

// The survivor has missed the table's whole life, and node-3 its drop. With lostDisks, the table is not dropped.
func TestTheLastCopyOfAnUnknownTableIsRecoveredUnlessItSeemsDropped(t *testing.T) {
	for name, lostDisks := range map[string]bool{"dropped": false, "two disks lost": true} {
		t.Run(name, func(t *testing.T) {
			o := newOperator(t)
			o.up(3)
			o.kill("coordinator-3")
			o.run("table", "create", "t")
			o.run("put", "t", "k", "v")
			o.run("verify") // every replica has the write
			o.kill("node-3")
			if !lostDisks {
				o.run("table", "drop", "t")
				o.eventually(func() error {
					metrics := o.metricsOf(func(m member) bool { return m.Name == "node-1" })
					return unless(strings.Contains(metrics, `longshore_node_replicas{phase="running"} 0`), "node-1 still has its replica")
				})
			}
			o.rebuildFrom("coordinator-3")
			if lostDisks {
				o.wipe("node-1")
				o.wipe("node-2")
			}
			o.up(3)
			o.eventually(func() error { return unless(len(o.shards()) == 1, "the shard has not been found") })
			o.awaitLastCopies()
			o.start("recover", "--yes", "--shard", "all").status()
			if lostDisks {
				o.awaitRecovered(contents{"t": {"k": "v"}})
			} else if note := o.shards()[0].Note; !strings.Contains(note, "probably deleted") {
				t.Errorf("the dropped table's shard: %q", note)
			}
		})
	}
}
