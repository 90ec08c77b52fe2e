package e2e

import (
	"strings"
	"testing"
)

// The survivor has missed the table's create, and the start of two nodes on new disks.
func TestATableWhoseDisksWereReplacedBeforeARebuildDoesNotSeemDropped(t *testing.T) {
	o := newOperator(t)
	o.up(3)
	o.kill("coordinator-3")
	rollBack := o.copyDisk("coordinator-3")
	o.run("table", "create", "t")
	o.run("put", "t", "k", "v")
	o.run("verify") // every replica has the write
	o.kill("node-1", "node-2")
	o.wipe("node-1")
	o.wipe("node-2")
	o.up(3)
	o.awaitLastCopies()
	o.kill()
	rollBack()
	o.rebuildFrom("coordinator-3")
	o.up(3)
	o.eventually(func() error { return unless(len(o.shards()) == 1, "the shard has not been found") })
	o.awaitLastCopies()
	if note := o.shards()[0].Note; strings.Contains(note, "probably deleted") {
		t.Errorf("the shard of a table that was never dropped %s", note)
	}
}
