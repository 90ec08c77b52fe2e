package e2e

import (
	"fmt"
	"strings"
)

// awaitLastCopies waits until every shard asks for `recover --shard`.
func (o *operator) awaitLastCopies() {
	o.Helper()
	o.eventually(func() error {
		for _, s := range o.shards() {
			if !strings.Contains(s.Note, "recover --shard") {
				return fmt.Errorf("a shard is %+v", s)
			}
		}
		return nil
	})
}

// saveLastCopy writes a pair of a table that stays in every replica's log, and saves the disk of node-1, one of three.
func (o *operator) saveLastCopy(want contents, table string) (rollBack func()) {
	o.Helper()
	o.must(o.write(o.client(), want[table], table, "late", "in the log"))
	o.run("verify") // every replica has the write
	o.kill()
	rollBack = o.copyDisk("node-1")
	o.up(3)
	return rollBack
}

// leaveLastCopies starts the three nodes, which are stopped, with node-1 rolled back and the others emptied.
// It returns once every shard asks for `recover --shard`.
func (o *operator) leaveLastCopies(rollBack func()) {
	o.Helper()
	rollBack()
	o.wipe("node-2")
	o.wipe("node-3")
	o.up(3)
	o.awaitLastCopies()
}

// checkRecovered checks that a table takes a write, that the cluster mends, and that it holds want after a crash.
func (o *operator) checkRecovered(want contents, table string) {
	o.Helper()
	o.must(o.write(o.client(), want[table], table, "zz", "after the recovery"))
	o.awaitWhole()
	o.kill()
	o.up(3)
	o.checkData(want)
}
