package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/transport/trust"
	"github.com/longshore-db/longshore/internal/transport/trust/trusttest"
)

// forgetFounding makes folders what they would be if they were read-only, or copied again from the originals.
func (o *operator) forgetFounding(folders ...string) {
	o.Helper()
	for _, dir := range folders {
		o.must(os.Remove(filepath.Join(dir, trust.FoundedFile)))
	}
}

func (o *operator) serversFolder() string { return filepath.Join(o.dir, "credentials") }

func (o *operator) awaitMissingCatalog() {
	o.Helper()
	o.eventually(func() error {
		status := o.start("status", "--json")
		return unless(status.status() == 1 && strings.Contains(status.stdout.String(), "catalog_missing"), "%s", status)
	})
}

var followedRevision = regexp.MustCompile(`(?m)^longshore_node_orders_revision (\d+)$`)

// awaitNodesBound waits until every node has followed the catalog as far as any has.
// A node that is stopped before it hears of the founding belongs to no catalog, and may join any.
func (o *operator) awaitNodesBound(count int) {
	o.Helper()
	revisions := func() (all []int) {
		for _, name := range nodeNames(count) {
			revision, err := strconv.Atoi(followedRevision.FindStringSubmatch(o.metricsOf(func(m member) bool { return m.Name == name }))[1])
			o.must(err)
			all = append(all, revision)
		}
		return all
	}
	founded := slices.Max(revisions())
	o.eventually(func() error {
		now := revisions()
		return unless(slices.Min(now) >= founded, "the nodes have followed the revisions %v", now)
	})
}

// In each case one thing alone shows that the cluster is not new.
func TestEmptyCoordinatorsAndEmptyNodesDenyNoTableBeforeAnOldNodeReachesThem(t *testing.T) {
	o, want := newOperator(t), contents{}
	o.up(6)
	o.createWithValue(want, "orders")
	lost := append([]string{"node-1", "node-2"}, allCoordinators...)
	for _, c := range []struct {
		evidence string
		prepare  func()
	}{
		{"the servers' folder", func() { o.forgetFounding(o.dir) }},
		{"the caller's folder", func() { o.forgetFounding(o.serversFolder()) }},
		{"the authority's age", func() {
			o.forgetFounding(o.dir, o.serversFolder())
			trusttest.Age(t, trust.FoundingPeriod, o.dir, o.serversFolder())
		}},
	} {
		o.kill()
		o.loseDisks(lost...)
		c.prepare()
		o.launch(lost...)
		o.run("nodes", "--wait", "2")
		if _, err := o.getAfresh(o.dir, "orders", "k"); !errors.Is(err, client.ErrUnavailable) {
			t.Fatalf("with %s, a look-up gave %v", c.evidence, err)
		}
		o.awaitMissingCatalog()
	}
	create := o.start("table", "create", "orders")
	o.fail("recover", "--catalog").says("nothing was changed", "start the nodes", "--force")
	o.fail("get", "orders", "k").says("unavailable", "recover --catalog")
	create.exits(1).says("unavailable", "recover --catalog")

	o.launch("node-3", "node-4", "node-5", "node-6")
	o.run("recover", "--catalog")
	o.run("recover", "--shard", "all", "--yes")
	o.checkExport(want)
}

func TestACatalogFoundedByMistakeStopsForAnOldNodeAndNeitherLosesData(t *testing.T) {
	o, first, second := newOperator(t), contents{}, contents{}
	o.up(9, "--zones", "3")
	o.createWithValue(first, "orders")
	o.awaitNodesBound(9)
	o.eventually(func() error { // until any zone can be lost
		status := o.start("status")
		return unless(status.status() == 0, "%s", status)
	})
	var emptied, old []string
	for _, m := range o.members() {
		if m.Role == "node" && m.Zone == "zone-1" {
			emptied = append(emptied, m.Name)
		} else if m.Role == "node" {
			old = append(old, m.Name)
		}
	}
	lost := slices.Concat(allCoordinators, emptied)
	o.kill()
	o.loseDisks(lost...)
	o.forgetFounding(o.dir, o.serversFolder())
	o.launch(lost...)
	o.run("nodes", "--wait", "3")
	o.fail("get", "orders", "k").says("no such table") // the stated limit
	o.createWithValue(second, "invoices")

	o.launch(old...)
	o.eventually(func() error {
		_, err := o.getAfresh(o.dir, "orders", "k")
		return unless(errors.Is(err, client.ErrUnavailable) && strings.Contains(err.Error(), "another catalog"), "a look-up gave %v", err)
	})
	o.fail("recover", "--catalog").says("another catalog", "leave their data as it is")

	// These are the steps that the message advises.
	o.kill(slices.Concat(old, allCoordinators)...)
	o.launch(allCoordinators...)
	o.run("nodes", "--wait", "3")
	o.checkExport(second)
	o.loseDisks(lost...)
	o.launch(slices.Concat(lost, old)...)
	o.eventually(func() error { // until the keepers have called
		recovery := o.start("recover", "--catalog")
		return unless(recovery.status() == 0, "%s", recovery)
	})
	o.checkExport(first)
}

// A drill uses the cluster's credentials, and one of its machines then joins the cluster without being emptied.
func TestANodeOfACatalogThatWasOrderedLaterDoesNotStopTheFirst(t *testing.T) {
	o := newOperator(t)
	o.up(3)
	o.createWithValue(contents{}, "orders")
	o.awaitNodesBound(3)
	all := slices.Concat(allCoordinators, nodeNames(3))
	o.kill()
	first := map[string]string{}
	for _, name := range all[:len(all)-1] {
		first[name] = o.snapshot(name)
	}
	o.loseDisks(all...)
	trusttest.Age(t, trust.FoundingPeriod, o.dir, o.serversFolder())
	o.up(3)
	o.createWithValue(contents{}, "drill")
	o.awaitNodesBound(3)
	o.kill()

	for name, disk := range first {
		o.rollBack(name, disk)
	}
	o.launch(all...)
	o.eventually(func() error {
		status := o.start("status")
		return unless(status.status() == 1 && strings.Contains(status.stdout.String(), "another catalog"), "%s", status)
	})
	tables := o.run("tables")
	o.must(unless(strings.Contains(tables.stdout.String(), "orders"), "%s", tables))
}

func TestAClusterThatLostEveryDiskStartsAgainOnOneCommand(t *testing.T) {
	o := newOperator(t)
	o.up(3)
	all := slices.Concat(allCoordinators, nodeNames(3))
	for _, startAgain := range []func(){
		func() { o.up(3) },
		func() {
			o.launch(all...)
			o.awaitMissingCatalog()
			o.run("nodes", "--wait", "3")
			o.run("recover", "--catalog", "--force", "--yes").says("the new catalog has none of them")
		},
	} {
		o.createWithValue(contents{}, "orders")
		o.loseDisks(all...)
		startAgain()
		o.fail("get", "orders", "k").says("no such table")
	}
	want := contents{}
	o.createWithValue(want, "orders")
	o.checkData(want)
}

// On a machine so slow that the period ends before the second `up` does, that command founds the catalog.
func TestAClusterThatIsIdleUntilItsFoundingPeriodEndsCanBeRestarted(t *testing.T) {
	o := newOperator(t)
	o.up(3)
	o.kill()
	folder, err := trust.Load(o.dir)
	o.must(err)
	trusttest.Age(t, time.Until(folder.FoundingEnds())-5*time.Second, o.dir, o.serversFolder())
	o.up(3)
	o.keepers()
	o.kill()
	o.launch(slices.Concat(allCoordinators, nodeNames(3))...)
	o.createWithValue(contents{}, "orders")
}
