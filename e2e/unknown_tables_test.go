package e2e

import (
	"slices"
	"testing"
)

func TestATableOnNodesThatTheSurvivorNeverKnewOutlastsMerges(t *testing.T) {
	o := newTidyOperator(t)
	late := contents{"late": {"k": string(incompressible(mib)), "l": string(incompressible(mib))}}
	first, second := o.importData("a", contents{"known": {"k": string(incompressible(2 * mib))}}), o.importData("b", late)
	o.up(3)
	o.restore(first.url)
	o.kill("coordinator-3")
	rollBack := o.copyDisk("coordinator-3")
	o.up(6)
	o.restore(second.url)
	if shards := o.shards(); len(shards) != 2 || slices.Min(shards[1].Replicas) != "node-4" {
		t.Fatalf("the second table is not on the new nodes alone: %+v", shards)
	}
	o.kill()
	rollBack()
	o.rebuildFrom("coordinator-3")
	for _, name := range append(nodeNames(3), "coordinator-1", "coordinator-2", "coordinator-3") {
		o.must(o.processes().Start(name))
	}
	o.eventually(func() error { return unless(o.start("table", "create", "new").status() == 0, "no table can be made") })
	o.eventually(func() error { return unless(len(o.shards()) == 1, "the shards have not merged") })
	o.up(6)
	o.soon(func() error { return unless(len(o.tables()) == 3, "the tables are %+v", o.tables()) })
	want := o.awaitRecovered(late)
	o.must(o.write(o.client(), want[want.names()[0]], want.names()[0], "m", "after the recovery"))
	want["new"] = map[string]string{}
	o.kill()
	o.up(6)
	o.awaitWhole()
	o.checkData(want.add("", first.contents))
}
