package e2e

import (
	"fmt"
	"maps"
	"slices"
	"testing"
)

// With three nodes the coordinators are keepers, so the survivor is one of the four that are left. It last saw a backup at work,
// and a restore whose last group was partly sealed. The nodes are down too, so that nothing is known from memory.
func TestAKeeperThatMissedTheEndsOfJobsASplitAndAMergeUndoesNone(t *testing.T) {
	o := newOperator(t)
	large := func(seed int) map[string]string {
		pairs := map[string]string{}
		for i := range 15 {
			pairs[fmt.Sprint(i)] = noise(uint64(seed+i), 100_000)
		}
		return pairs
	}
	first, second := o.importData("first", contents{"again": large(0)}), o.importData("second", contents{"dropped": large(100), "merged": {"k": "v"}})
	s, saved := o.importData("b", tenants(), "--file-size", "256KiB"), o.store.url("saved")
	o.up(3)
	o.restore(first.url)
	o.restore(second.url)
	o.keepers()
	o.run("backup", "--to", saved, "--id", "saved", "--rate-limit", "100B/s", "--detach")
	o.awaitJob("saved", func(j job) bool { return j.Phase == "copy" })
	o.store.hold(s.key(s.lastFile()))
	o.run("restore", s.url, "--id", "j", "--group-by", "/", "--shard-size", "2MiB", "--detach")
	o.awaitJob("j", partlyDone)
	o.kill("coordinator-3")

	o.store.release()
	o.retry("job", "limit", "saved", "0")
	o.run("job", "wait", "saved")
	o.wait("j")
	want, before := contents{}.add("", first.contents).add("", second.only("merged")).add("", s.contents), o.shards()
	o.run("table", "drop", "dropped")
	o.run("table", "drop", "again")
	o.eventually(func() error { return unless(len(o.shards()) < len(before), "no shards have merged") })
	o.restore(first.url)
	c, newest := o.client(), o.newestShard()
	for i := range 60 {
		o.must(o.write(c, want["tenant3/orders"], "tenant3/orders", fmt.Sprint("5+", i), noise(uint64(i), 100_000)))
	}
	o.eventually(func() error { return unless(o.newestShard() > newest, "no shard has split") })

	all := slices.Concat(allCoordinators, nodeNames(3))
	o.kill()
	o.loseDisks(allCoordinators[:2]...)
	o.launch(all...)
	o.recoverCatalog()
	for _, id := range []string{"j", "saved"} {
		if j := o.job(id); j.State != "succeeded" {
			t.Errorf("the job is %+v", j)
		}
	}
	o.checkData(want)
	o.awaitProblems()

	// A new backup has every table whole, and a table that is restored anew has nothing of the dropped one.
	o.run("backup", "--to", o.store.url("later"))
	o.restore(o.store.url("later"), "--prefix", "later/")
	want = contents{}.add("", want).add("later/", want)
	o.run("put", "merged", "extra", "before the drop")
	o.run("table", "drop", "merged")
	o.restore(second.url, "--tables", "merged")
	want["merged"] = maps.Clone(second.contents["merged"])
	o.must(o.write(c, want["merged"], "merged", "new", "after the restore"))
	o.kill()
	o.launch(all...)
	o.run("nodes", "--wait", "3")
	o.restore(saved, "--prefix", "saved/")
	o.checkData(want.add("saved/", first.contents).add("saved/", second.contents))
}
