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

	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/node/fromdisk"
)

// fromDisk returns the flags that export the named processes' folders.
func (o *operator) fromDisk(names ...string) (flags []string) {
	for _, name := range names {
		flags = append(flags, "--from-disk", o.processes().DataDir(name))
	}
	return flags
}

// describeFolder returns the name, size and time of everything in a process's data folder.
func (o *operator) describeFolder(name string) (entries []string) {
	o.must(filepath.Walk(o.processes().DataDir(name), func(path string, info fs.FileInfo, err error) error {
		if err == nil {
			entries = append(entries, fmt.Sprint(path, info.Size(), info.ModTime()))
		}
		return err
	}))
	return entries
}

func TestANodeThatIsAheadOfAForcedRecoveryIsRefusedAndItsDataCanBeExported(t *testing.T) {
	o := newOperator(t)
	o.up(3)
	o.run("table", "create", "early")
	o.run("put", "early", "k", "before")
	o.kill()
	cluster, stale := o.processes(), []string{"node-1", "node-2"}
	for _, name := range stale {
		o.must(os.CopyFS(filepath.Join(o.work, name), os.DirFS(cluster.DataDir(name))))
	}
	o.up(3)
	o.run("table", "create", "late")
	o.run("put", "late", "k", "only here")
	o.run("verify") // so that every replica has it
	o.kill()
	for _, name := range append([]string{"coordinator-1", "coordinator-2", "coordinator-3"}, stale...) {
		if o.must(os.RemoveAll(cluster.DataDir(name))); slices.Contains(stale, name) {
			o.must(os.Rename(filepath.Join(o.work, name), cluster.DataDir(name)))
		}
		o.must(cluster.Start(name))
	}
	o.eventually(func() error {
		c := o.start("recover", "--catalog", "--force", "--yes")
		return unless(c.status() == 0, "%s", c)
	})
	o.must(cluster.Start("node-3"))
	o.eventually(func() error {
		log, err := os.ReadFile(cluster.LogFile("node-3"))
		status := o.start("status").String()
		return errors.Join(err, unless(strings.Contains(string(log), "--from-disk") && strings.Contains(status, "a recovery of the catalog has lost: node-3"), "%s", status))
	})
	o.awaitStatus([]string{"node_ahead"}, "node_away", "node_refused")
	o.fail(append([]string{"export"}, o.fromDisk("node-3")...)...).says("stop the process")
	o.run("recover", "--gone", "node-3", "--yes")
	o.checkExport(contents{"early": {"k": "before"}})
	o.kill("node-3")
	o.checkExport(contents{"early": {"k": "before"}, "late": {"k": "only here"}}, append(o.fromDisk("node-3"), "--allow-partial")...)
}

func TestAnExportFromDiskNeedsAMajorityOfEachShard(t *testing.T) {
	simulate(t, func(o *operator) {
		o.up(3)
		o.run("table", "create", "t")
		o.run("put", "t", "k", "old")
		o.run("verify") // so that every replica has it
		o.kill("node-3")
		o.retry("put", "t", "k", "new")
		o.kill()
		stale := append([]string{"export"}, o.fromDisk("node-3")...)
		o.fail(stale...).says("may lack keys", "--allow-partial")
		clone := filepath.Join(o.work, "clone")
		o.must(os.CopyFS(clone, os.DirFS(o.processes().DataDir("node-3"))))
		o.fail(append(stale, "--from-disk", clone)...).says("may lack keys")
		o.checkExport(contents{"t": {"k": "new"}}, o.fromDisk("node-3", "node-1")...)
	})
}

func TestACrashedClusterIsExportedFromItsFolders(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.generate("b", gen.FixedFiles(1, 12*mib, 512<<10, 1))
		o.up(6)
		o.restore(s.url, "--shard-size", "2MiB")
		want, large, c := contents{"empty": {}}.add("", s.contents), s.names()[0], o.client()
		for _, table := range []string{"empty", "dropped"} {
			o.run("table", "create", table)
		}
		o.run("put", "dropped", "k", "v")
		o.kill("node-1") // whose copies are then out of date
		o.run("table", "drop", "dropped", "--yes")
		changes := 0
		for key := range s.contents[large] {
			o.eventually(func() error {
				return errors.Join(c.Put(o.ctx, large, []byte(key+"+"), []byte("new")), c.Put(o.ctx, large, []byte(key), []byte("changed")))
			})
			if want[large][key+"+"], want[large][key] = "new", "changed"; changes%2 == 0 {
				o.eventually(func() error { return c.Delete(o.ctx, large, []byte(key)) })
				delete(want[large], key)
			}
			if changes++; changes == 60 {
				break
			}
		}
		o.kill()

		before := o.describeFolder("node-2")
		o.checkExport(want, o.fromDisk("node-1", "node-2", "node-3", "node-4", "node-5", "node-6")...)
		one := append([]string{"export", "--tables", large}, o.fromDisk("node-2")...)
		o.fail(one...).says("lack keys of "+large, "--allow-partial").prints(`{"export_failed":"the lines above are not all of the data"}` + "\n")
		o.run(append(one, "--allow-partial")...).says("missing from " + large)
		type listed struct {
			Held    string `json:"held"`
			Missing []any  `json:"missing"`
		}
		if got := decodeOne[listed](o.run(append(one, "--list", "--json")...)); got.Held != "partial" || len(got.Missing) == 0 {
			o.Errorf("one node of six lists %+v", got)
		}
		o.fail("export", "--from-disk", o.work).says("not the data folder")
		if after := o.describeFolder("node-2"); !slices.Equal(before, after) {
			o.Errorf("the folder was\n%q\nand is\n%q", before, after)
		}
	})
}

func TestATableWhoseRestoreFailedIsNotExportedFromDiskAsWhole(t *testing.T) {
	o := newOperator(t)
	s := o.importData("b", tiny)
	o.edit(s.path(s.files["orders"][0]), remove)
	o.up(3)
	o.fail("restore", s.url)
	names := map[uint64]fromdisk.Record{}
	for table, err := range o.client().Tables(o.ctx) {
		o.must(err)
		names[table.ID] = fromdisk.Record{Name: table.Name}
	}
	o.run("down", "--dir", o.dir)
	all := o.fromDisk("node-1", "node-2", "node-3")
	o.fail(append([]string{"export"}, all...)...).says("lack keys of orders")
	o.checkExport(tiny.only("users"), append(all, "--tables", "users")...)

	// Without the catalog, as in the folders of nodes that never kept it.
	folders, err := fromdisk.Open([]string{o.processes().DataDir("node-1"), o.processes().DataDir("node-2"), o.processes().DataDir("node-3")})
	o.must(err)
	defer func() { o.must(folders.Close()) }()
	held := map[string]string{}
	for _, table := range folders.Tables(names) {
		held[table.Name] = table.Held
	}
	if held["orders"] != fromdisk.Partial || held["users"] != fromdisk.Whole {
		t.Errorf("the shards alone show %v", held)
	}
}

// The two replicas that a recovery gave up still look like a majority to each other.
func TestReplicasThatARecoveryLeftBehindAreNoMajority(t *testing.T) {
	simulate(t, func(o *operator) {
		o.upWithValue("old")
		o.run("verify") // so that every replica has it
		o.kill("node-2", "node-3")
		left := []string{"--from-disk", o.snapshot("node-2"), "--from-disk", o.snapshot("node-3")}
		o.loseDisks("node-2", "node-3")
		o.up(3)
		o.awaitLastCopies()
		o.run("recover", "--shard", "all", "--yes")
		o.retry("put", "t", "key", "new")
		o.awaitWhole()
		o.kill()
		o.fail(slices.Concat([]string{"export"}, left, o.fromDisk(allCoordinators...))...).says("may lack keys", "--allow-partial")
		o.run(slices.Concat([]string{"export", "--list"}, left)...).says("up to the time when these nodes stopped", "recover --shard")
		o.checkExport(contents{"t": {"key": "new"}}, append(left, o.fromDisk(nodeNames(3)...)...)...)
	})
}

func TestACatalogThatWasRecoveredByForceShowsWhichReplicasWereLeftBehind(t *testing.T) {
	simulate(t, func(o *operator) {
		o.upWithValue("old")
		o.run("verify") // so that every replica has it
		o.kill("node-2", "node-3")
		left := []string{"--from-disk", o.snapshot("node-2"), "--from-disk", o.snapshot("node-3")}
		o.loseDisks(append([]string{"node-2", "node-3"}, allCoordinators...)...)
		o.launch(append([]string{"node-2", "node-3"}, allCoordinators...)...)
		o.retry("recover", "--catalog", "--force", "--yes")
		o.awaitLastCopies()
		o.run("recover", "--shard", "all", "--yes")
		o.retry("put", "t", "key", "new")
		o.keepers()
		o.kill()
		o.fail(slices.Concat([]string{"export"}, left, o.fromDisk(allCoordinators...))...).says("may lack keys", "--allow-partial")
		o.checkExport(contents{"t": {"key": "new"}}, append(o.fromDisk(nodeNames(3)...), "--allow-partial")...)
	})
}

func TestAnOutdatedCatalogGivesNoTableTheNameOfAnother(t *testing.T) {
	simulate(t, func(o *operator) {
		o.up(9)
		o.createWithValue(contents{}, "orders")
		o.createWithValue(contents{}, "next")
		former := o.shards()[0].Replicas[:2]
		o.keepers()
		o.awaitWhole()
		o.kill(former...)
		o.eventually(func() error {
			_, others := o.keepers()
			return unless(slices.Contains(others, former[0]) && slices.Contains(others, former[1]), "only %v are no keepers", others)
		})
		o.up(9)
		outdated := filepath.Join(o.work, "outdated.json")
		o.must(os.WriteFile(outdated, []byte(o.run("tables", "--json").stdout.String()), 0o600))
		o.run("table", "rename", "orders", "former")
		o.run("table", "rename", "next", "orders")
		names := filepath.Join(o.work, "names.json")
		o.must(os.WriteFile(names, []byte(o.run("tables", "--json").stdout.String()), 0o600))
		o.kill()
		o.checkExport(contents{"orders": {"k": "of next"}}, append(o.fromDisk(former...), "--names", names, "--tables", "orders")...)
		o.fail(slices.Concat([]string{"export", "--names", outdated, "--tables", "orders"}, o.fromDisk(former...))...).says("no table")
	})
}
