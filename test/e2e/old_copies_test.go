package e2e

import (
	"fmt"
	"slices"
	"testing"
)

// The last copy is from when each of two tables had a shard to itself. One has since shrunk, and they have merged.
func TestALastCopyFromBeforeAMerge(t *testing.T) {
	simulate(t, func(o *operator) {
		left, right := contents{"left": {"a": noise(1, 2*mib)}}, contents{"right": {"k": "v", "large": noise(2, 2*mib)}}
		o.up(3)
		o.restore(o.importData("a", left).url)
		o.restore(o.importData("b", contents{"dropped": {"a": noise(3, 2*mib)}}).url)
		o.restore(o.importData("c", right).url)
		o.run("table", "drop", "dropped")
		o.must(unless(len(o.shards()) == 2, "the shards are %+v", o.shards()))
		rollBack := o.saveLastCopy(right, "right")
		o.run("delete", "right", "large")
		o.eventually(func() error { return unless(len(o.shards()) == 1, "the shards have not merged") })
		o.kill(nodeNames(3)...)
		o.leaveLastCopies(rollBack)
		o.run("recover", "--yes", "--shard", "all")
		o.checkRecovered(left.add("", right), "right")
	})
}

// The last copy is from before a shard split, and its right half then merged with the next shard.
func TestALastCopyFromBeforeASplitAndAMerge(t *testing.T) {
	simulate(t, func(o *operator) {
		left, right := contents{"left": {}}, contents{"right": {"k": "v", "large": noise(0, 2*mib)}}
		for i := range uint64(160) {
			left["left"][fmt.Sprintf("k%04d", i)] = noise(i, 10_000)
		}
		o.up(3)
		o.restore(o.importData("a", left).url, "--shard-size", "2MiB")
		o.restore(o.importData("b", right).url)
		before := o.shards()
		o.must(unless(len(before) == 2, "the shards are %+v", before))
		rollBack := o.saveLastCopy(right, "right")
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
		o.leaveLastCopies(rollBack)
		o.run("recover", "--yes", "--shard", "all")
		o.awaitWhole()
		o.checkData(left.add("", right))
	})
}

// The last copy is from before a split and a drop, and its shard's other two disks are lost.
func TestALastCopyThatMissedASplitAndADrop(t *testing.T) {
	o := newOperator(t)
	s := o.importData("b", contents{"a-dropped": {"k": "v"}, "growing": {"a": noise(1, mib), "z": noise(2, mib)}})
	o.up(3)
	o.restore(s.url, "--shard-size", "3MiB")
	want := contents{}.add("", s.only("growing"))
	o.run("down", "--dir", o.dir)
	rollBack := o.copyDisk("node-1")
	o.up(3)
	o.run("table", "drop", "a-dropped")
	stop := o.keepBusy(s.contents, 64<<10, "growing")
	o.eventually(func() error { return unless(len(o.shards()) > 2, "the shard has not split twice") })
	stop()
	o.kill(nodeNames(3)...) // one more split may be under way
	o.leaveLastCopies(rollBack)
	o.run("recover", "--yes", "--shard", fmt.Sprint(o.shards()[1].ID))
	o.checkRecovered(want, "growing")
}

// The node that has missed the split returns when the left half's table has been dropped, and the right half's other disks are lost.
func TestALastCopyOutlivesTheOtherHalfOfItsSplit(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.importData("b", contents{"dropped": {"a": noise(1, mib), "z": noise(2, mib)}})
		o.up(3)
		o.restore(s.url, "--shard-size", "3MiB")
		want := contents{"kept": {"k": "v"}} // its id is the higher
		o.restore(o.importData("later", want).url, "--shard-size", "3MiB")
		o.eventually(func() error { return unless(len(o.shards()) == 1, "the tables are in separate shards") })
		rollBack := o.saveLastCopy(want, "kept")
		first := o.shards()[0].ID
		stop := o.keepBusy(s.contents, 64<<10, "dropped")
		o.eventually(func() error { return unless(len(o.shards()) > 1, "the shard has not split") })
		stop()
		o.awaitWhole()
		o.run("table", "drop", "dropped")
		o.eventually(func() error { return unless(o.shards()[0].ID != first, "the left half is still there") })
		o.kill(nodeNames(3)...)
		o.leaveLastCopies(rollBack)
		o.run("recover", "--yes", "--shard", "all")
		o.checkRecovered(want, "kept")
	})
}
