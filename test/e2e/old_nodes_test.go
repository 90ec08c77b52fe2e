package e2e

import (
	"fmt"
	"slices"
	"testing"
)

// snapshotNodes copies all nodes' disks at one instant. rollBack is for when they are stopped.
func (o *operator) snapshotNodes(nodes int) (rollBack func()) {
	o.Helper()
	o.run("verify") // every replica has every write
	o.kill()
	var rollBacks []func()
	for _, name := range nodeNames(nodes) {
		rollBacks = append(rollBacks, o.copyDisk(name))
	}
	o.up(nodes)
	return func() {
		for _, rollBack := range rollBacks {
			rollBack()
		}
	}
}

// withNodesRolledBack runs change, and then starts all nodes on their disks from before it. The coordinators keep theirs.
func (o *operator) withNodesRolledBack(nodes int, change func()) {
	o.Helper()
	rollBack := o.snapshotNodes(nodes)
	change()
	o.awaitWhole()
	o.kill()
	rollBack()
	o.up(nodes)
}

func (o *operator) upWithTwoShards(nodes int) contents {
	o.Helper()
	left, right := contents{"left": {"a": noise(1, 2*mib)}}, contents{"right": {"k": "v", "large": noise(2, 2*mib)}}
	o.up(nodes)
	o.restore(o.importData("a", left).url)
	o.restore(o.importData("b", right).url)
	return left.add("", right)
}

func (o *operator) mergeTwoShards() {
	o.Helper()
	o.retry("delete", "right", "large")
	o.eventually(func() error { return unless(len(o.shards()) == 1, "the shards have not merged") })
}

func TestAShardWhoseDisksAllMissedAMergeWaitsToBeRecovered(t *testing.T) {
	simulate(t, func(o *operator) {
		want := o.upWithTwoShards(3)
		o.withNodesRolledBack(3, o.mergeTwoShards)
		o.awaitLastCopies()
		o.retry("recover", "--yes", "--shard", "all")
		o.checkRecovered(want, "right")
	})
}

func TestAShardWhoseDisksAllMissedASplitWaitsToBeRecovered(t *testing.T) {
	simulate(t, func(o *operator) {
		want := contents{"t": {}}
		for i := range uint64(160) {
			want["t"][fmt.Sprintf("k%04d", i)] = noise(i, 10_000)
		}
		o.up(3)
		o.restore(o.importData("a", want).url, "--shard-size", "2MiB")
		o.withNodesRolledBack(3, func() {
			c := o.client()
			for i := range uint64(15) {
				o.eventually(func() error {
					return o.write(c, map[string]string{}, "t", fmt.Sprintf("k%04dx", 10*i), noise(i, 200_000))
				})
			}
			o.eventually(func() error { return unless(len(o.shards()) > 1, "the shard has not split") })
		})
		o.awaitLastCopies()
		o.fail("put", "t", "zzz", "v", "--timeout", "2s")
		o.run("recover", "--yes", "--shard", "all")
		o.checkRecovered(want, "t")
	})
}

func TestAShardWhoseDisksAllMissedARenameIsFencedAgain(t *testing.T) {
	simulate(t, func(o *operator) {
		o.upWithValue("old")
		idle, want := o.client(), contents{"archive": {"key": "old"}, "t": {}}
		o.must(o.write(idle, want["archive"], "t", "early", "v"))
		o.withNodesRolledBack(3, func() {
			o.run("table", "rename", "t", "archive")
			o.run("table", "create", "t")
		})
		o.awaitWhole()
		o.eventually(func() error { return o.write(idle, want["t"], "t", "late", "v") })
		o.checkData(want)
	})
}

func TestAMissedMergeOfShardsOnDifferentNodesIsRecovered(t *testing.T) {
	simulate(t, func(o *operator) {
		want := o.upWithTwoShards(6)
		o.eventually(func() error {
			shards := o.shards()
			shared := slices.ContainsFunc(shards[0].Replicas, func(node string) bool { return slices.Contains(shards[1].Replicas, node) })
			return unless(!shared, "the shards share a node: %+v", shards)
		})
		o.awaitWhole()
		o.withNodesRolledBack(6, o.mergeTwoShards)
		o.awaitLastCopies()
		o.retry("recover", "--yes", "--shard", "all")
		for table, pairs := range want {
			o.must(o.write(o.client(), pairs, table, "zz", "after the recovery"))
		}
		o.awaitWhole()
		o.checkData(want)
	})
}
