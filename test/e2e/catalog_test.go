package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/client"
)

var allCoordinators = []string{"coordinator-1", "coordinator-2", "coordinator-3"}

// snapshot copies a stopped process's data folder, and returns where to.
func (o *operator) snapshot(name string) string {
	o.Helper()
	dir, err := os.MkdirTemp(o.work, name)
	o.must(errors.Join(err, os.CopyFS(dir, os.DirFS(o.processes().DataDir(name)))))
	return dir
}

func (o *operator) rollBack(name, snapshot string) {
	o.Helper()
	o.wipe(name)
	o.must(os.CopyFS(o.processes().DataDir(name), os.DirFS(snapshot)))
}

// loseDisks kills processes and empties their data folders.
func (o *operator) loseDisks(names ...string) {
	o.Helper()
	o.kill(names...)
	for _, name := range names {
		o.wipe(name)
	}
}

func (o *operator) launch(names ...string) {
	o.Helper()
	for _, name := range names {
		o.must(o.processes().Start(name))
	}
}

// createWithValue makes a table whose one value names it, and notes that in want.
func (o *operator) createWithValue(want contents, table string) {
	o.Helper()
	o.run("table", "create", table)
	o.run("put", table, "k", "of "+table)
	want[table] = map[string]string{"k": "of " + table}
}

// keepers waits until the catalog has six, and returns their names and those of the other nodes.
func (o *operator) keepers() (keepers, otherNodes []string) {
	o.Helper()
	type listed struct {
		Name  string `json:"name"`
		Keeps bool   `json:"keeps_catalog"`
	}
	o.eventually(func() error {
		keepers, otherNodes = nil, nil
		for _, m := range decode[listed](o.run("nodes", "--json")) {
			if m.Keeps {
				keepers = append(keepers, m.Name)
			} else if strings.HasPrefix(m.Name, "node") {
				otherNodes = append(otherNodes, m.Name)
			}
		}
		return unless(len(keepers) == 6, "the keepers are %v", keepers)
	})
	return keepers, otherNodes
}

// getAfresh reads a key through a client that has looked nothing up yet, and gives up soon.
func (o *operator) getAfresh(folder, table, key string) (string, error) {
	c, err := client.Open(folder, client.WithTimeout(time.Second), client.WithDialer(o.dial))
	if err != nil {
		return "", err
	}
	defer c.Close()
	value, err := c.Get(o.ctx, table, []byte(key))
	return string(value), err
}

// checkCatalogIsSilent checks that nobody denies a table or accepts a change.
func (o *operator) checkCatalogIsSilent() *command {
	o.Helper()
	create := o.start("table", "create", "refused")
	for create.running() {
		if _, err := o.getAfresh(o.dir, "never-created", "k"); !errors.Is(err, client.ErrUnavailable) {
			o.Fatalf("a look-up gave %v", err)
		}
	}
	return create.exits(1).says("unavailable")
}

func TestTheCatalogOutlivesEveryCoordinatorInMidRestore(t *testing.T) {
	simulate(t, func(o *operator) {
		s, want := o.importData("b", tenants(), "--file-size", "256KiB"), contents{}
		o.up(8)
		o.createWithValue(want, "orders")
		o.store.hold(s.key(s.lastFile()))
		o.run("restore", s.url, "--id", "j", "--group-by", "/", "--shard-size", "2MiB", "--detach")
		o.awaitJob("j", partlyDone)
		keepers, _ := o.keepers()
		o.loseDisks(allCoordinators...)
		o.kill(keepers[0])
		o.launch(allCoordinators...)
		o.checkCatalogIsSilent().says("leave the nodes' data as it is", "recover --catalog")

		o.run("recover", "--catalog", "--dry-run")
		if _, err := o.getAfresh(o.dir, "never-created", "k"); !errors.Is(err, client.ErrUnavailable) {
			o.Fatalf("after a dry run, a look-up gave %v", err)
		}
		o.run("recover", "--catalog")
		o.run("recover", "--catalog", "--force", "--yes").prints("The catalog is serving, so there is nothing to recover.\n")
		if _, err := o.getAfresh(o.dir, "tenant3/settings", "plan"); !errors.Is(err, client.ErrBeingRestored) && !errors.Is(err, client.ErrUnavailable) {
			o.Fatalf("a table of a half-loaded group gave %v", err)
		}
		o.store.release()
		o.wait("j")
		o.checkExport(want.add("", s.contents))
	})
}

// The survivor has never heard of the nodes that now hold the shard, and one of the former holders returns with its old copy.
func TestAStaleSurvivorAndAnOldNodeDiskLoseNoWrite(t *testing.T) {
	simulate(t, func(o *operator) {
		want := contents{}
		o.up(3)
		o.createWithValue(want, "orders")
		o.kill("coordinator-3", "node-1")
		survivor, oldNode := o.snapshot("coordinator-3"), o.snapshot("node-1")
		o.up(9)
		former := []string{"node-1", "node-2", "node-3"}
		for _, name := range former {
			o.run("node", "drain", name)
		}
		o.run("put", "orders", "k", "new")
		want["orders"]["k"] = "new"
		o.createWithValue(want, "later")

		o.kill()
		o.loseDisks(allCoordinators...)
		o.rollBack("coordinator-3", survivor)
		o.rollBack("node-1", oldNode)
		o.launch(slices.Concat(allCoordinators, former)...)
		o.fail("recover", "--catalog").says("nothing was changed", "--force")
		if value, err := o.getAfresh(o.dir, "orders", "k"); !errors.Is(err, client.ErrUnavailable) {
			o.Fatalf("without its nodes, the table answers %q, %v", value, err)
		}
		o.launch("node-4", "node-5", "node-6", "node-7", "node-8", "node-9")
		o.run("recover", "--catalog")
		o.checkData(want)
	})
}

// Everything that the old coordinators know of goes back in time with them, but for the catalog's keepers.
func TestCoordinatorsOnOldDisksNeitherDenyATableNorReuseItsID(t *testing.T) {
	simulate(t, func(o *operator) {
		want := contents{}
		o.up(9)
		o.createWithValue(want, "first")
		o.run("node", "remove", "coordinator-3")
		o.fail("node", "remove", "coordinator-2").says("fewer than 2 coordinators")
		o.kill()
		old := []string{o.snapshot("coordinator-1"), o.snapshot("coordinator-2")}
		o.loseDisks("coordinator-3")
		o.up(9)
		o.createWithValue(want, "payroll")
		keepers, others := o.keepers()

		o.kill()
		o.rollBack("coordinator-1", old[0])
		o.rollBack("coordinator-2", old[1])
		o.launch(slices.Concat(allCoordinators[:2], others, keepers[:3])...)
		o.checkCatalogIsSilent()
		o.launch(keepers[3:]...)
		o.launch("coordinator-3")
		o.run("recover", "--catalog")
		o.createWithValue(want, "scratch")
		o.checkData(want)
	})
}

// The coordinators that a recovery has replaced were not lost after all, and take turns with their successors.
func TestCoordinatorsThatWereGivenUpUndoNothingAndLoseNothing(t *testing.T) {
	simulate(t, func(o *operator) {
		want := contents{}
		o.up(6)
		o.createWithValue(want, "first")
		shelved := make([]string, len(allCoordinators))
		for turn := range 3 {
			o.kill(allCoordinators...)
			for i, name := range allCoordinators {
				present := o.snapshot(name)
				if o.loseDisks(name); shelved[i] != "" {
					o.rollBack(name, shelved[i])
				}
				shelved[i] = present
			}
			if o.launch(allCoordinators...); turn == 1 {
				o.checkCatalogIsSilent().says("recover --catalog")
			}
			o.run("recover", "--catalog")
			o.checkExport(want)
			o.createWithValue(want, fmt.Sprint("turn", turn))
		}
		o.checkData(want)
	})
}

func (o *operator) newestShard() (id uint64) {
	for _, s := range o.shards() {
		id = max(id, s.ID)
	}
	return id
}

func TestASurvivorThatMissedEveryKindOfChangeLosesNone(t *testing.T) {
	simulate(t, func(o *operator) {
		want := contents{}
		s := o.importData("b", tenants(), "--file-size", "256KiB")
		o.up(6)
		o.createWithValue(want, "dropped")
		o.createWithValue(want, "renamed")
		o.store.hold(s.key(s.lastFile()))
		o.run("restore", s.url, "--id", "j", "--group-by", "/", "--shard-size", "2MiB", "--detach")
		o.awaitJob("j", partlyDone)
		o.kill("coordinator-3")
		survivor := o.snapshot("coordinator-3")

		o.up(9)
		o.store.release()
		o.wait("j")
		o.run("node", "remove", "node-1")
		o.run("table", "drop", "dropped")
		o.run("table", "rename", "renamed", "dropped")
		want = contents{"dropped": want["renamed"]}.add("", s.contents)
		c, newest := o.client(), o.newestShard()
		for i := range 60 {
			o.must(o.write(c, want["tenant3/orders"], "tenant3/orders", fmt.Sprint("5+", i), noise(uint64(i), 100_000)))
		}
		o.eventually(func() error { return unless(o.newestShard() > newest, "no shard has split") })
		o.run("backup", "--to", o.store.url("copy"), "--id", "saved")

		o.loseDisks(allCoordinators...)
		o.rollBack("coordinator-3", survivor)
		o.launch(allCoordinators...)
		o.run("recover", "--catalog")
		for _, id := range []string{"j", "saved"} {
			if j := o.job(id); j.State != "succeeded" {
				o.Errorf("the job is %+v", j)
			}
		}
		o.checkData(want)
		o.run("backup", "--to", o.store.url("later"))
		o.restore(o.store.url("copy"), "--prefix", "copy/")
		for _, table := range want.names() {
			o.run("table", "drop", table)
		}
		o.restore(o.store.url("later"))
		o.checkData(contents{}.add("", want).add("copy/", want))
	})
}

func TestThreeNodesThatLoseEveryCoordinatorNeedForceAndLoseNothing(t *testing.T) {
	simulate(t, func(o *operator) {
		want := contents{}
		o.up(3)
		for _, table := range []string{"first", "second"} {
			o.createWithValue(want, table)
			o.keepers()
			o.loseDisks(allCoordinators...)
			o.launch(allCoordinators...)
			o.fail("recover", "--catalog").says("nothing was changed", "needs 4 of the 6", "--force")
			o.start("recover", "--catalog", "--force").exits(2).says("may lose data", "--yes")
			o.run("recover", "--catalog", "--force", "--yes")
			o.checkData(want)
		}
	})
}

func TestStatusNamesTheKeepersThatTheCatalogWaitsFor(t *testing.T) {
	simulate(t, func(o *operator) {
		want := contents{}
		o.up(6)
		o.createWithValue(want, "orders")
		keepers, _ := o.keepers()
		o.kill(keepers[:3]...)
		o.eventually(func() error {
			status := o.start("status", "--json")
			return unless(status.status() == 1 && strings.Contains(status.stdout.String(), "catalog_keepers_away"), "%s", status)
		})
		o.checkCatalogIsSilent().says(keepers[:3]...)
		o.up(6)
		o.checkData(want)
	})
}

// The three coordinators are keepers, and the node that starts first has missed a change.
func TestOldCoordinatorsAndOneLaggingNodeAreNoQuorum(t *testing.T) {
	simulate(t, func(o *operator) {
		want := contents{}
		o.up(3)
		o.createWithValue(want, "first")
		o.keepers()
		o.kill("node-3")
		rollBack := o.copyCoordinators()
		o.createWithValue(want, "payroll")
		o.kill()
		rollBack()
		o.launch("node-3")
		o.checkCatalogIsSilent().says("most of the nodes", "node-1, node-2")
		o.up(3)
		o.createWithValue(want, "scratch")
		o.checkData(want)
	})
}

// copyCoordinators restarts the coordinators, and returns what starts them again as they were then.
func (o *operator) copyCoordinators() (rollBack func()) {
	o.kill(allCoordinators...)
	var each []func()
	for _, name := range allCoordinators {
		each = append(each, o.copyDisk(name))
	}
	o.launch(allCoordinators...)
	return func() {
		o.kill(allCoordinators...)
		for _, rollBack := range each {
			rollBack()
		}
		o.launch(allCoordinators...)
	}
}

// The copies may be clones, whose originals would go on with node-3 if the other two nodes lost their disks.
func TestCopiesOfAllCoordinatorsWaitForTheThirdOfThreeNodes(t *testing.T) {
	simulate(t, func(o *operator) {
		want := contents{}
		o.up(3)
		o.createWithValue(want, "orders")
		o.keepers()
		startCopies := func() {
			o.eventually(func() error { // until the runs have been listed
				o.up(3)
				o.kill(append([]string{"node-3"}, allCoordinators...)...)
				for _, name := range allCoordinators {
					o.rollBack(name, o.snapshot(name))
				}
				o.launch(allCoordinators...)
				status := o.fail("status")
				return unless(strings.Contains(status.String(), "needs all the nodes that keep its log, and lacks node-3"), "%s", status)
			})
		}
		startCopies()
		o.fail("recover", "--catalog").says("lacks node-3")
		o.up(3)
		o.createWithValue(want, "invoices")

		startCopies()
		o.run("recover", "--gone", "node-3", "--yes").says("The catalog will stop waiting for node-3")
		o.checkExport(want)
	})
}

func TestOneNodeOfThreeGoesOnAfterARestartOnceTheOthersAreGivenUp(t *testing.T) {
	simulate(t, func(o *operator) {
		want := contents{}
		o.up(3)
		o.createWithValue(want, "orders")
		o.run("verify") // every replica has the write
		o.kill()
		o.launch(append([]string{"node-3"}, allCoordinators...)...)
		o.run("recover", "--gone", "node-1", "--yes").says("The catalog will stop waiting for node-1")
		o.run("recover", "--gone", "node-2", "--yes")
		o.loseDisks("node-1", "node-2")
		o.up(3)
		o.run("recover", "--shard", "all", "--yes")
		o.checkExport(want)
	})
}

func TestKeepersThatReturnAfterAForcedRecoveryDoNotHelpTheOldCoordinators(t *testing.T) {
	simulate(t, func(o *operator) {
		want := contents{}
		o.up(9)
		o.createWithValue(want, "first")
		rollBack := o.copyCoordinators()
		keepers, _ := o.keepers()
		o.kill(keepers[:4]...)
		o.run("recover", "--catalog", "--force", "--yes")
		o.up(9)
		o.createWithValue(want, "payroll")
		o.checkData(want)
		o.kill(keepers[4:]...)
		rollBack()
		o.checkCatalogIsSilent().says("a forced recovery has replaced")
		o.launch(keepers[4:]...)
		o.run("recover", "--catalog")
		o.checkData(want)
	})
}

func TestEmptyCoordinatorsAndEmptyNodesAreNoNewClusterWhileOldNodesRun(t *testing.T) {
	simulate(t, func(o *operator) {
		want := contents{}
		o.up(6, "--zones", "3")
		o.createWithValue(want, "orders")
		lost := slices.Clone(allCoordinators)
		for _, m := range o.members() {
			if m.Role == "node" && m.Zone == "zone-1" {
				lost = append(lost, m.Name)
			}
		}
		o.loseDisks(lost...)
		time.Sleep(3 * time.Second) // for the other nodes' pauses between tries to reach their longest
		o.launch(lost...)
		o.checkCatalogIsSilent()
		o.run("recover", "--catalog")
		o.checkExport(want)
	})
}

// growFromOneCoordinator founds a cluster of one coordinator, as earlier releases allowed, and three nodes, and grows it to three and nine.
// It returns what gives that coordinator its disk from before the growth.
func (o *operator) growFromOneCoordinator(want contents) (rollBack func()) {
	o.up(9)
	o.loseDisks(slices.Concat(allCoordinators, nodeNames(9))...)
	o.forgetCluster()
	alone, err := json.Marshal(map[string][]string{"coordinators": {o.processes().Coordinators()[0].Advertise}})
	o.must(err)
	listAllThree := o.edit(filepath.Join(o.dir, "credentials", "cluster.json"), func([]byte) []byte { return alone })
	early := append([]string{"coordinator-1"}, nodeNames(3)...)
	o.launch(early...)
	tellTheOperator := o.edit(filepath.Join(o.dir, "cluster.json"), func([]byte) []byte { return alone })
	o.run("nodes", "--wait", "3")
	o.run("bootstrap")
	o.createWithValue(want, "first")
	o.must(unless(len(o.members()) == len(early), "the members are %v", o.members()))
	o.kill()
	rollBack = o.copyDisk("coordinator-1")
	listAllThree()
	tellTheOperator()
	o.up(9)
	return rollBack
}

// Until new keepers are appointed, these three processes are a true quorum. They may then answer, but only rightly.
func TestADiskFromWhenItsCoordinatorWasTheOnlyOneDeniesNoTableWhileKeepersChange(t *testing.T) {
	simulate(t, func(o *operator) {
		want := contents{}
		rollBack := o.growFromOneCoordinator(want)
		o.createWithValue(want, "payroll")
		o.kill()
		rollBack()
		o.launch("coordinator-1", "node-1", "node-2")
		again := o.start("table", "create", "payroll")
		for asking := true; asking; asking = again.running() {
			if value, err := o.getAfresh(o.dir, "payroll", "k"); value != want["payroll"]["k"] && !errors.Is(err, client.ErrUnavailable) {
				o.Fatalf("a get gave %q and %v", value, err)
			}
		}
		again.exits(1)
		o.up(9)
		o.createWithValue(want, "scratch")
		o.checkData(want)
	})
}

func TestADiskFromWhenItsCoordinatorWasTheOnlyOneDoesNotAnswerAlone(t *testing.T) {
	simulate(t, func(o *operator) {
		want := contents{}
		rollBack := o.growFromOneCoordinator(want)
		o.keepers() // until there are six, the three processes below are a true quorum
		o.createWithValue(want, "payroll")

		o.kill()
		rollBack()
		o.launch("coordinator-1", "node-1", "node-2")
		o.checkCatalogIsSilent()
		o.up(9)
		o.createWithValue(want, "scratch")
		o.checkData(want)
	})
}

func TestTheCatalogIsForcedAndThenItsShardsAreRebuilt(t *testing.T) {
	simulate(t, func(o *operator) {
		want := contents{}
		o.up(3)
		o.createWithValue(want, "orders")
		o.run("verify") // every replica has the write
		lost := append([]string{"node-1", "node-2"}, allCoordinators...)
		o.loseDisks(lost...)
		o.launch(allCoordinators...)
		o.run("recover", "--catalog", "--force", "--yes")
		o.up(3)
		o.run("recover", "--shard", "all", "--yes")
		o.checkExport(want)
	})
}
