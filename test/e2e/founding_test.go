package e2e

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

// blankCluster lays out a cluster whose processes are stopped and have no data, and returns their names.
func (o *operator) blankCluster(nodes int) []string {
	o.Helper()
	o.up(nodes)
	all := slices.Concat(allCoordinators, nodeNames(nodes))
	o.loseDisks(all...)
	o.forgetCluster()
	return all
}

// forgetCluster makes the operator's folder like a new one.
func (o *operator) forgetCluster() {
	o.Helper()
	o.must(trust.MarkNew(o.dir))
}

// foundAgain runs a command that must be refused, and repeats it with the code that it gives. It returns that code.
func (o *operator) foundAgain(args ...string) string {
	o.Helper()
	refused := o.fail(args...).says("no cluster was founded", "recover --catalog")
	_, code, _ := strings.Cut(strings.TrimSpace(refused.stderr.String()), "--found-again ")
	o.awaitMissingCatalog()
	o.run(append(args, "--found-again", code)...)
	return code
}

func TestAFolderFoundsOnce(t *testing.T) {
	o := newOperator(t)
	all := o.blankCluster(3)
	issue := func(name string) string {
		o.run("cert", "issue", "--role", "operator", "--to", name)
		return filepath.Join(o.work, name)
	}
	founder, unused, released := issue("founder"), issue("unused"), issue("released") // only the first has a mark, which no earlier release made
	admin, reader := filepath.Join(o.work, "admin"), filepath.Join(o.work, "reader")
	o.must(errors.Join(os.CopyFS(admin, os.DirFS(founder)), os.CopyFS(reader, os.DirFS(founder))))
	o.launch(all...)
	o.run("nodes", "--wait", "3", "--cluster", founder)
	o.run("bootstrap", "--cluster", founder)
	o.run("bootstrap", "--cluster", released).prints("The cluster is founded already, and serves.\n")
	o.run("jobs", "--cluster", admin)
	o.run("tables", "--cluster", reader)
	later := issue("later") // by an authority that has heard of no founding

	loseAll := func() {
		o.loseDisks(all...)
		o.launch(all...)
		o.run("nodes", "--wait", "3")
	}
	loseAll()
	for _, folder := range []string{o.dir, founder, admin, reader, unused, released, later} {
		o.fail("bootstrap", "--cluster", folder).says("no cluster was founded", "--found-again")
	}
	code := o.foundAgain("up", "--dir", o.dir)
	loseAll()
	o.fail("up", "--dir", o.dir, "--found-again", code).says("no cluster was founded")
	code = o.foundAgain("bootstrap", "--cluster", released)
	loseAll()
	o.fail("bootstrap", "--cluster", released, "--found-again", code).says("no cluster was founded")
	o.awaitMissingCatalog()
}

func TestAnUnusedCopyOfTheNewFolderFoundsNoSecondCluster(t *testing.T) {
	simulate(t, func(o *operator) {
		all := o.blankCluster(3)
		founder, unused := filepath.Join(o.work, "founder"), filepath.Join(o.work, "unused")
		o.run("cert", "issue", "--role", "operator", "--to", founder)
		o.must(os.CopyFS(unused, os.DirFS(founder)))
		o.launch(all...)
		o.run("nodes", "--wait", "3", "--cluster", founder)
		o.run("bootstrap", "--cluster", founder)

		o.loseDisks(all...)
		o.launch(all...)
		o.run("nodes", "--wait", "3")
		o.foundAgain("bootstrap", "--cluster", unused)
	})
}

func (o *operator) awaitMissingCatalog() {
	o.Helper()
	o.eventually(func() error {
		status := o.start("status", "--json")
		return unless(status.status() == 1 && strings.Contains(status.stdout.String(), "catalog_missing"), "%s", status)
	})
}

// Nothing on these processes' disks or in their folders tells them from a new cluster's.
func TestEmptyCoordinatorsAndEmptyNodesDenyNoTableBeforeAnOldNodeReachesThem(t *testing.T) {
	simulate(t, func(o *operator) {
		want := contents{}
		o.up(6)
		o.createWithValue(want, "orders")
		lost := append([]string{"node-1", "node-2"}, allCoordinators...)
		o.kill()
		o.loseDisks(lost...)
		o.launch(lost...)
		o.run("nodes", "--wait", "2")
		if _, err := o.getAfresh(o.dir, "orders", "k"); !errors.Is(err, client.ErrUnavailable) {
			o.Fatalf("a look-up gave %v", err)
		}
		o.awaitMissingCatalog()
		create := o.start("table", "create", "orders")
		o.fail("recover", "--catalog").says("nothing was changed", "start the nodes", "longshore bootstrap")
		o.fail("get", "orders", "k").says("unavailable", "longshore bootstrap", "recover --catalog")
		create.exits(1).says("unavailable", "recover --catalog")

		o.launch("node-3", "node-4", "node-5", "node-6")
		o.run("recover", "--catalog")
		o.run("recover", "--shard", "all", "--yes")
		o.checkExport(want)
	})
}

func TestBootstrapWaitsForNodesAndThenChangesNothing(t *testing.T) {
	simulate(t, func(o *operator) {
		want := contents{}
		o.blankCluster(3)
		o.launch(append([]string{"node-1"}, allCoordinators...)...)
		o.run("nodes", "--wait", "1")
		o.eventually(func() error {
			early := o.fail("bootstrap", "--timeout", "8s")
			return unless(strings.Contains(early.stderr.String(), "start the nodes"), "%s", early)
		})
		o.awaitMissingCatalog()

		bootstrap := o.start("bootstrap")
		o.launch("node-2", "node-3")
		bootstrap.exits(0).prints("Founded a new cluster.\n")
		o.run("nodes", "--wait", "3")
		o.createWithValue(want, "orders")
		o.run("bootstrap").prints("The cluster is founded already, and serves.\n")
		o.checkExport(want)
	})
}

// Everything is killed as the command returns. A node that is neither a keeper nor a replica must know its cluster by then.
func TestBootstrapIsRefusedWhileAnyNodeOfAnEarlierClusterRuns(t *testing.T) {
	simulate(t, func(o *operator) {
		o.launch(o.blankCluster(9)...)
		o.run("nodes", "--wait", "9")
		o.run("bootstrap")
		keepers, others := o.keepers()
		o.kill()
		emptied := slices.Concat(allCoordinators, keepers[len(keepers)-3:])
		o.loseDisks(emptied...)
		o.forgetCluster()
		o.launch(append(emptied, others[0])...)
		o.eventually(func() error {
			_, err := o.getAfresh(o.dir, "orders", "k")
			return unless(errors.Is(err, client.ErrUnavailable) && strings.Contains(err.Error(), others[0]), "a look-up gave %v", err)
		})
		o.fail("bootstrap").says("no cluster was founded", others[0], "recover --catalog")

		o.kill(others[0])
		o.awaitMissingCatalog()
		o.run("nodes", "--wait", "3")
		o.run("bootstrap")
		o.createWithValue(contents{}, "orders")
	})
}

func TestBootstrapNeverOverrulesACatalogThatLacksItsKeepers(t *testing.T) {
	simulate(t, func(o *operator) {
		want := contents{}
		o.up(3)
		o.createWithValue(want, "orders")
		o.kill(nodeNames(3)...)
		o.forgetCluster()
		o.eventually(func() error {
			bootstrap := o.fail("bootstrap")
			return unless(strings.Contains(bootstrap.stderr.String(), "has a catalog already"), "%s", bootstrap)
		})
		o.up(3)
		o.checkExport(want)
	})
}

func TestACatalogFoundedByMistakeDeniesNoTableBesideAnOldNodeAndNeitherLosesData(t *testing.T) {
	simulate(t, func(o *operator) {
		first, second := contents{}, contents{}
		o.up(9, "--zones", "3")
		o.createWithValue(first, "orders")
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
		o.launch(lost...)
		o.run("nodes", "--wait", "3")
		o.foundAgain("bootstrap")
		o.fail("get", "orders", "k").says("no such table") // nothing that runs knows better
		o.createWithValue(second, "invoices")

		o.launch(old...)
		o.eventually(func() error {
			_, err := o.getAfresh(o.dir, "orders", "k")
			return unless(errors.Is(err, client.ErrUnavailable) && strings.Contains(err.Error(), "another catalog"), "a look-up gave %v", err)
		})
		o.awaitStranger()
		o.fail("export", "--timeout", "5s", "--tables", "ord*").says("unavailable", "another catalog")
		o.fail("backup", "--to", o.store.url("orders"), "--tables", "orders").says("unavailable", "another catalog")
		o.fail("verify", "--tables", "orders").says("unavailable", "another catalog")
		o.fail("table", "rename", "orders", "other").says("unavailable", "another catalog")
		o.fail("recover", "--catalog").says("another catalog", "leave their data as it is")

		// A new leader must not deny the table before the old nodes have found it.
		o.kill(allCoordinators...)
		o.launch(allCoordinators...)
		o.eventually(func() error {
			_, err := o.getAfresh(o.dir, "orders", "k")
			if !errors.Is(err, client.ErrUnavailable) {
				o.Fatalf("a look-up gave %v", err)
			}
			return unless(strings.Contains(err.Error(), "another catalog"), "a look-up gave %v", err)
		})

		// These are the steps that the message advises.
		o.kill(old...)
		o.checkExport(second)
		o.eventually(func() error {
			_, err := o.getAfresh(o.dir, "orders", "k")
			return unless(errors.Is(err, client.ErrNoSuchTable), "a look-up gave %v", err)
		})
		o.loseDisks(lost...)
		o.launch(slices.Concat(lost, old)...)
		o.eventually(func() error { // until the keepers have called
			recovery := o.start("recover", "--catalog")
			return unless(recovery.status() == 0, "%s", recovery)
		})
		o.checkExport(first)
	})
}

func (o *operator) awaitStranger() {
	o.Helper()
	o.eventually(func() error {
		status := o.start("status")
		return unless(status.status() == 1 && strings.Contains(status.stdout.String(), "another catalog"), "%s", status)
	})
}

// A drill uses the cluster's credentials, and one of its machines then joins the cluster without being emptied.
func TestANodeOfACatalogThatWasOrderedLaterDoesNotStopTheFirst(t *testing.T) {
	t.Parallel()
	for stranger, nodes := range map[string]int{"node-3": 3, "node-4": 4} {
		t.Run(stranger, func(t *testing.T) {
			simulate(t, func(o *operator) {
				o.up(3)
				o.createWithValue(contents{}, "orders")
				all := slices.Concat(allCoordinators, nodeNames(nodes))
				o.kill()
				first := map[string]string{}
				for _, name := range all[:len(all)-1] {
					first[name] = o.snapshot(name)
				}
				o.loseDisks(slices.Concat(allCoordinators, nodeNames(3))...)
				o.forgetCluster()
				o.up(nodes)
				o.forgetCluster()
				o.run("bootstrap") // which returns once every node has stored the cluster's id
				o.kill()

				for name, disk := range first {
					o.rollBack(name, disk)
				}
				o.launch(all...)
				if stranger == "node-3" { // a keeper, whose own disk may know of a later history
					o.run("recover", "--gone", stranger, "--yes")
				}
				o.awaitStranger()
				tables := o.run("tables")
				o.must(unless(strings.Contains(tables.stdout.String(), "orders"), "%s", tables))
			})
		})
	}
}

func TestAClusterServesAndChangesItsTablesBesideANodeOfAnEarlierOne(t *testing.T) {
	simulate(t, func(o *operator) {
		want := contents{}
		o.up(4)
		o.createWithValue(contents{}, "orders")
		o.forgetCluster()
		o.run("bootstrap") // which returns once node-4 has stored the cluster's id
		o.kill()
		emptied := slices.Concat(allCoordinators, nodeNames(3))
		o.loseDisks(emptied...)
		o.launch(emptied...)
		o.run("nodes", "--wait", "3")
		o.foundAgain("bootstrap")
		o.launch("node-4")
		o.awaitStranger()

		o.createWithValue(want, "invoices")
		o.run("table", "create", "scratch")
		o.run("table", "rename", "scratch", "unwanted")
		o.run("table", "drop", "--yes", "unwanted")
		o.run("tables").says("another catalog").shows("invoices")
		o.fail("export", "--timeout", "10s").says("another catalog", "--allow-partial")
		o.checkExport(want, "--allow-partial")
		o.checkExport(want, "--tables", "invoices")
		o.run("export", "--tables", "*").says("another catalog")
	})
}

func TestAClusterThatLostEveryDiskStartsAgainOnOneCommand(t *testing.T) {
	o := newOperator(t)
	o.up(3)
	all := slices.Concat(allCoordinators, nodeNames(3))
	launch := func() {
		o.launch(all...)
		o.awaitMissingCatalog()
		o.run("nodes", "--wait", "3")
	}
	for _, startAgain := range []func(){
		func() { o.foundAgain("up", "--dir", o.dir) },
		func() {
			launch()
			o.foundAgain("bootstrap")
		},
		func() {
			launch()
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

func TestNoClusterIsFoundedBesideDataThatWasSetAside(t *testing.T) {
	o := newOperator(t)
	o.up(3)
	o.createWithValue(contents{}, "orders")
	o.kill()
	o.must(filepath.WalkDir(o.dir, func(path string, _ fs.DirEntry, err error) error {
		if err == nil && strings.HasPrefix(filepath.Base(path), "MANIFEST-") {
			err = os.Remove(path)
		}
		return err
	}))
	o.forgetCluster()
	o.fail("up", "--dir", o.dir).says("not new", "export --from-disk")
	o.fail("bootstrap").says("no cluster was founded", "not new")
	o.fail("recover", "--catalog", "--force", "--yes").says("nothing was changed", "not new")
	o.awaitMissingCatalog()
}

func TestALeftoverFolderLeavesNoTraceInANewClusterOnceItIsEmptied(t *testing.T) {
	t.Parallel()
	for _, leftover := range []string{"node-3", "coordinator-3"} {
		t.Run(leftover, func(t *testing.T) {
			simulate(t, func(o *operator) {
				o.up(3)
				o.createWithValue(contents{}, "orders")
				o.keepers()
				o.run("cert", "revoke", "app", "--force")
				o.kill()
				all := slices.Concat(allCoordinators, nodeNames(3))
				o.loseDisks(slices.DeleteFunc(slices.Clone(all), func(name string) bool { return name == leftover })...)
				o.forgetCluster()
				o.launch(all...)
				o.eventually(func() error { // until the others have heard from it
					_, err := o.getAfresh(o.dir, "orders", "k")
					said := fmt.Sprint(err)
					return unless(strings.Contains(said, "have followed") || strings.Contains(said, "no working copy") || strings.Contains(said, "waits to hear"), "a look-up gave %v", err)
				})
				o.fail("bootstrap").says("no cluster was founded")

				o.loseDisks(leftover)
				o.launch(leftover)
				o.retry("bootstrap", "--timeout", "20s")
				o.run("nodes", "--wait", "3")
				o.kill()
				o.up(3) // every node says hello again
				if list := o.run("cert", "revocations"); strings.Contains(list.stdout.String(), "app") {
					o.Fatal(list)
				}
			})
		})
	}
}
