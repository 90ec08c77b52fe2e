package e2e

import "testing"

// No node has a replica, so only the catalog can need one. It needs two of the four.
func TestNoKeeperIsLetGoWhileTheCatalogNeedsIt(t *testing.T) {
	o := newOperator(t)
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
}
