package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/client"
)

// tenants returns groups of a tiny table and a larger one. The last group spans shards.
func tenants() contents {
	data := contents{}
	for i, size := range []int{1, 2, 3, 60} {
		orders := map[string]string{}
		for key := range size {
			orders[fmt.Sprint(key)] = noise(uint64(100*i+key), 100_000)
		}
		data[fmt.Sprintf("tenant%d/orders", i)], data[fmt.Sprintf("tenant%d/settings", i)] = orders, map[string]string{"plan": "gold"}
	}
	return data
}

func TestAGroupOpensWholeOrStaysHidden(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.importData("b", tenants(), "--file-size", "256KiB")
		o.up(3)
		repairs := []func(){o.edit(s.path(s.lastFile()), flipABit), o.edit(s.path(s.files["tenant1/orders"][0]), flipABit)}
		o.fail("restore", s.url, "--id", "j", "--group-by", "/", "--prefix", "new/").says("2 of 4 groups stay hidden")
		if ready := o.tablesIn("ready"); !slices.Equal(ready, []string{"new/tenant0/orders", "new/tenant0/settings", "new/tenant2/orders", "new/tenant2/settings"}) {
			o.Errorf("the ready tables are %v", ready)
		}
		o.fail("get", "new/tenant3/settings", "plan")
		if failed := o.jobTables("j", "--failed"); len(failed) != 4 || !strings.Contains(failed[3].Reason, `"new/tenant3/orders" failed`) {
			o.Errorf("the failed tables are %+v", failed)
		}
		o.fail("restore", s.url, "--id", "j", "--prefix", "new/").says("grouping")

		for _, repair := range repairs {
			repair()
		}
		o.kill(o.leadingCoordinator())
		o.run("job", "resume", "j")
		o.wait("j")
		if shown := o.run("job", "show", "j").stdout.String(); !strings.Contains(shown, "4 of 4 groups") {
			o.Errorf("the job is described as\n%s", shown)
		}
		for pair := range slices.Chunk(o.jobTables("j"), 2) {
			if pair[0].OpenedMs != pair[1].OpenedMs {
				o.Errorf("these opened apart: %+v", pair)
			}
		}
		o.checkShape()
		o.checkData(contents{}.add("new/", s.contents))
	})
}

func TestRanksAreShownAndTakenBack(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.importData("b", tenants())
		o.up(3)
		o.run("restore", s.url, "--id", "j", "--first", "tenant2/*", "--first", "tenant1/*", "--rate-limit", "10kB/s", "--detach")
		ranks := func() string {
			type rank struct {
				Patterns []string `json:"patterns"`
			}
			return fmt.Sprint(decodeOne[struct {
				Ranks []rank `json:"ranks"`
			}](o.run("job", "show", "j", "--json")).Ranks)
		}
		o.run("job", "first", "j", "tenant3/*", "tenant0/orders")
		o.fail("job", "first", "j", "tenant3/*", "nothing").says("nothing")
		o.run("job", "first", "j", "tenant2/*", "--undo")
		o.fail("job", "first", "j", "tenant2/*", "--undo").says("no priority")
		o.kill(o.leadingCoordinator())
		if got := ranks(); got != "[{[tenant3/* tenant0/orders]} {[tenant1/*]}]" {
			o.Errorf("the ranks are %s", got)
		}
		o.start("job", "first", "j", "\xff").exits(2).says("UTF-8")
		o.run("job", "cancel", "j")
		o.fail("job", "first", "j", "tenant1/*", "--undo").says("has ended")
	})
}

func TestAHiddenTableSaysWhenItShouldOpen(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.importData("b", tenants(), "--file-size", "256KiB")
		o.up(3)
		o.run("restore", s.url, "--id", "j", "--group-by", "/", "--rate-limit", "100kB/s", "--detach") // would take minutes
		c := o.client()
		waits := func() map[string]time.Duration {
			listed := map[string]time.Duration{}
			for t, err := range c.Tables(o.ctx, "tenant3/*") {
				o.must(err)
				listed[t.Name] = t.OpensIn
			}
			return listed
		}
		o.eventually(func() error {
			_, err := c.Get(o.ctx, "tenant3/settings", []byte("plan"))
			_, known := client.OpensIn(err)
			listed := waits()
			tiny, large := listed["tenant3/settings"], listed["tenant3/orders"]
			return unless(known && tiny > 0 && tiny == large, "a read gave %v, and the group's waits are %v", err, listed)
		})
		o.fail("get", "tenant3/settings", "plan").says("being restored", "should open in about")
		o.run("job", "pause", "j")
		o.eventually(func() error {
			listed := waits()
			return unless(listed["tenant3/orders"] == 0, "while the job is paused, the waits are %v", listed)
		})
	})
}
