package e2e

import (
	"fmt"
	"slices"
	"testing"
)

// The last copy is from when each of two tables had a shard to itself. One has since shrunk, and they have merged.
func TestALastCopyFromBeforeAMerge(t *testing.T) {
	t.Run("with its catalog", func(t *testing.T) { recoverMerged(newOperator(t), false) })
	t.Run("after a rebuild", func(t *testing.T) { recoverMerged(newOperator(t), true) })
}

func recoverMerged(o *operator, rebuild bool) {
	left, right := contents{"left": {"a": noise(1, 2*mib)}}, contents{"right": {"k": "v", "large": noise(2, 2*mib)}}
	o.up(3)
	o.restore(o.importData("a", left).url)
	o.restore(o.importData("b", contents{"dropped": {"a": noise(3, 2*mib)}}).url)
	o.restore(o.importData("c", right).url)
	o.run("table", "drop", "dropped")
	o.must(o.write(o.client(), right["right"], "right", "late", "in the log"))
	o.run("verify") // every replica has the write
	o.must(unless(len(o.shards()) == 2, "the shards are %+v", o.shards()))
	o.kill()
	rollBack := o.copyDisk("node-1")
	o.up(3)
	o.run("delete", "right", "large")
	o.eventually(func() error { return unless(len(o.shards()) == 1, "the shards have not merged") })
	o.kill(nodeNames(3)...)
	if rebuild {
		o.rebuildFrom(o.leadingCoordinator())
	}
	rollBack()
	o.wipe("node-2")
	o.wipe("node-3")
	o.up(3)

	o.awaitLastCopies()
	o.run("recover", "--yes", "--shard", "all")
	o.must(o.write(o.client(), right["right"], "right", "zz", "after the recovery"))
	o.awaitWhole()
	o.kill()
	o.up(3)
	o.checkData(left.add("", right))
}

// The last copy is from before a shard split, and its right half then merged with the next shard.
func TestALastCopyFromBeforeASplitAndAMerge(t *testing.T) {
	o := newOperator(t)
	left, right := contents{"left": {}}, contents{"right": {"k": "v", "large": noise(0, 2*mib)}}
	for i := range uint64(160) {
		left["left"][fmt.Sprintf("k%04d", i)] = noise(i, 10_000)
	}
	o.up(3)
	o.restore(o.importData("a", left).url, "--shard-size", "2MiB")
	o.restore(o.importData("b", right).url)
	o.must(o.write(o.client(), right["right"], "right", "late", "in the log"))
	o.run("verify") // every replica has the write
	before := o.shards()
	o.must(unless(len(before) == 2, "the shards are %+v", before))
	o.kill()
	rollBack := o.copyDisk("node-1")
	o.up(3)
	c, lost := o.client(), map[string]string{}
	for i := range uint64(30) {
		o.must(o.write(c, lost, "left", fmt.Sprintf("k%04dx", 5*i), noise(i, 200_000)))
	}
	o.eventually(func() error { return unless(len(o.shards()) > 2, "the shard has not split") })
	o.run("delete", "right", "large")
	o.eventually(func() error {
		return unless(!slices.ContainsFunc(o.shards(), func(s shard) bool { return s.ID == before[1].ID }), "the shards have not merged")
	})
	o.kill(nodeNames(3)...)
	rollBack()
	o.wipe("node-2")
	o.wipe("node-3")
	o.up(3)

	o.awaitLastCopies()
	o.run("recover", "--yes", "--shard", "all")
	o.awaitWhole()
	o.checkData(left.add("", right))
}
