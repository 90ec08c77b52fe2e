package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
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
	o := newOperator(t)
	s := o.importData("b", tenants(), "--file-size", "256KiB")
	o.up(3)
	repairs := []func(){o.edit(s.path(s.lastFile()), flipABit), o.edit(s.path(s.files["tenant1/orders"][0]), flipABit)}
	o.fail("restore", s.url, "--id", "j", "--group-by", "/", "--prefix", "new/").says("2 of 4 groups stay hidden")
	if ready := o.tablesIn("ready"); !slices.Equal(ready, []string{"new/tenant0/orders", "new/tenant0/settings", "new/tenant2/orders", "new/tenant2/settings"}) {
		t.Errorf("the ready tables are %v", ready)
	}
	o.fail("get", "new/tenant3/settings", "plan")
	if failed := o.jobTables("j", "--failed"); len(failed) != 4 || !strings.Contains(failed[3].Reason, `"new/tenant3/orders" failed`) {
		t.Errorf("the failed tables are %+v", failed)
	}
	o.fail("restore", s.url, "--id", "j", "--prefix", "new/").says("grouping")

	for _, repair := range repairs {
		repair()
	}
	o.kill(o.leadingCoordinator())
	o.run("job", "resume", "j")
	o.wait("j")
	if shown := o.run("job", "show", "j").stdout.String(); !strings.Contains(shown, "4 of 4 groups") {
		t.Errorf("the job is described as\n%s", shown)
	}
	for pair := range slices.Chunk(o.jobTables("j"), 2) {
		if pair[0].OpenedMs != pair[1].OpenedMs {
			t.Errorf("these opened apart: %+v", pair)
		}
	}
	o.checkShape()
	o.checkData(contents{}.add("new/", s.contents))
}

func TestRanksAreShownAndTakenBack(t *testing.T) {
	o := newOperator(t)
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
		t.Errorf("the ranks are %s", got)
	}
}
