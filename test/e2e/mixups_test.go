package e2e

import (
	"errors"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/process/local"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

func (o *operator) awaitInLog(name, words string, count int) {
	o.Helper()
	o.eventually(func() error {
		log, err := os.ReadFile(o.processes().LogFile(name))
		return unless(strings.Count(string(log), words) >= count, "%s has not logged %q %d times (%v)", name, words, count, err)
	})
}

// In each round every node starts on another's folder or on an empty one, and then all get their own back.
func TestMixedUpFoldersLoseNothing(t *testing.T) {
	o := newOperator(t)
	const nodes, rounds, seed = 4, 3, 1
	s := o.restored(nodes, oneFile)
	o.overwrite(s, "written after the restore")
	cluster, names, random := o.processes(), nodeNames(nodes), rand.New(rand.NewPCG(seed, 0))
	shelf := func(i int) string { return filepath.Join(o.dir, "shelved-"+names[i%nodes]) }
	refusals := map[string]int{}
	for range rounds {
		shift, empty := 1+random.IntN(nodes-1), names[random.IntN(nodes)]
		o.kill(names...)
		for i, name := range names {
			o.must(os.Rename(cluster.DataDir(name), shelf(i)))
		}
		log, err := os.ReadFile(cluster.LogFile(empty))
		o.must(err)
		o.must(cluster.Start(empty))
		o.awaitInLog(empty, "node started", strings.Count(string(log), "node started")+1)
		for i, name := range names {
			if name != empty {
				o.must(os.Rename(shelf(i+shift), cluster.DataDir(name)))
				o.must(cluster.Start(name))
				refusals[name]++
				o.awaitInLog(name, "this data folder belongs to", refusals[name])
				o.kill(name)
				o.must(os.Rename(cluster.DataDir(name), shelf(i+shift)))
			}
		}
		o.kill(empty)
		o.wipe(empty)
		for i, name := range names {
			o.must(os.Rename(shelf(i), cluster.DataDir(name)))
		}
		o.up(nodes)
		o.awaitWhole()
		o.checkData(s.contents)
	}
}

// Renaming folders has the effect of a mount, and needs no privilege.
func TestAVolumeThatAppearsUnderARunningProcessIsLeftAlone(t *testing.T) {
	o := newOperator(t)
	s := o.restored(3, oneFile)
	cluster := o.processes()
	for _, name := range []string{"node-1", "coordinator-1"} {
		dir := cluster.DataDir(name)
		o.must(os.Rename(dir, dir+".opened"))
		o.must(os.MkdirAll(filepath.Join(dir, "log"), 0o700))
		o.awaitInLog(name, "longshore: ", 1)
		o.awaitInLog(name, "mounted or unmounted", 1)
		o.kill(name)
		o.must(os.Remove(filepath.Join(dir, "log"))) // these fail unless they are empty
		o.must(os.Remove(dir))
		o.must(os.Rename(dir+".opened", dir))
		o.up(3)
		o.awaitWhole()
	}
	o.checkData(s.contents)
}

func TestTwoNodesReturnToTheirOwnDisks(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.restored(3, oneFile)
		o.run("repair", "limit", "10kB/s")
		cluster, victims := o.processes(), o.followers()
		for _, name := range victims {
			o.kill(name)
			o.must(os.Rename(cluster.DataDir(name), cluster.DataDir(name)+".own"))
			o.must(cluster.Start(name))
			o.eventually(func() error {
				note := o.shards()[0].Note
				return unless(strings.Contains(note, "copying to "+name) || strings.Contains(note, "lost its majority"), "the shard: %s", note)
			})
		}
		for _, name := range victims {
			o.kill(name)
			o.wipe(name)
			o.must(os.Rename(cluster.DataDir(name)+".own", cluster.DataDir(name)))
			o.must(cluster.Start(name))
			if name == victims[0] {
				o.eventually(func() error {
					note := o.shards()[0].Note
					return unless(strings.Contains(note, "copying to "+victims[1]), "the shard: %s", note)
				})
			}
		}
		o.retry("repair", "limit", "0")
		o.awaitWhole()
		o.checkData(s.contents)
	})
}

func TestAFolderThatWasSetAsideIsExported(t *testing.T) {
	o := newOperator(t)
	o.up(3)
	o.run("table", "create", "t")
	o.run("put", "t", "k", "acknowledged")
	o.run("verify")
	o.kill()
	dir := o.processes().DataDir("node-1")
	o.must(os.WriteFile(filepath.Join(dir, "DAMAGED"), nil, 0o600))
	o.must(o.processes().Start("node-1"))
	o.awaitInLog("node-1", "node started", 2)
	o.kill()
	aside, err := filepath.Glob(filepath.Join(dir, "damaged-*"))
	o.must(err)
	o.fail("export", "--from-disk", dir).says(aside[0])
	// This is where the part lies if data/ is a volume of its own.
	o.must(os.Rename(filepath.Join(aside[0], "data"), filepath.Join(dir, "data", filepath.Base(aside[0]))))
	if export := o.run("export", "--from-disk", aside[0], "--allow-partial"); !strings.Contains(export.stdout.String(), "acknowledged") {
		t.Fatal(export)
	}
}

func TestAFolderOfAnotherClusterRevokesNothing(t *testing.T) {
	simulate(t, func(o *operator) {
		o.up(4)
		o.run("cert", "revoke", "app", "--force")
		o.run("table", "create", "t")
		o.kill()
		rollBack := o.copyDisk("node-4")
		for _, p := range o.processes().Processes() {
			o.wipe(p.Name)
			o.must(o.processes().Start(p.Name))
		}
		o.forgetCluster()
		o.retry("bootstrap")
		o.kill("node-4")
		rollBack()
		o.must(o.processes().Start("node-4"))
		o.awaitInLog("node-4", "belongs to another catalog", 1)
		if list := o.run("cert", "revocations"); strings.Contains(list.stdout.String(), "app") {
			o.Fatal(list)
		}
	})
}

// A folder of an earlier release has no identity, and without replicas nothing else in it names its node.
func TestAWrongNameDoesNotStickToAFolderWithoutAnIdentity(t *testing.T) {
	o := newOperator(t)
	o.up(6)
	o.createWithValue(contents{}, "t")
	o.keepers()
	holders := o.shards()[0].Replicas
	idle := slices.DeleteFunc(nodeNames(6), func(name string) bool { return slices.Contains(holders, name) })
	owner, other := o.processes().DataDir(idle[0]), o.processes().DataDir(idle[1])
	o.kill(idle[0], idle[1])
	o.must(errors.Join(os.Remove(filepath.Join(owner, "IDENTITY")), os.Rename(other, other+".own"), os.Rename(owner, other)))
	o.launch(idle[1])
	o.awaitInLog(idle[1], "this data folder belongs to "+idle[0], 1)
	o.kill(idle[1])
	o.must(errors.Join(os.Rename(other, owner), os.Rename(other+".own", other)))
	o.up(6)
	o.eventually(func() error {
		identity, err := os.ReadFile(filepath.Join(owner, "IDENTITY"))
		return unless(strings.Contains(string(identity), idle[0]), "the identity is %q (%v)", identity, err)
	})
}

// moveTo changes the address of a process that is about to start.
func moveTo(cmd *exec.Cmd, address string) {
	cmd.Args[slices.Index(cmd.Args, "--listen")+1] = address
	cmd.Args[slices.Index(cmd.Args, "--advertise")+1] = address
}

func TestANodeKeepsTheAddressThatItWasNamedAfter(t *testing.T) {
	o := newOperator(t)
	o.upWithValue("v")
	var address string
	cluster, err := local.Open(o.dir, local.Options{Nodes: 5, Binary: binary, Launch: func(_ local.Process, cmd *exec.Cmd) {
		name := slices.Index(cmd.Args, "--name")
		cmd.Args = slices.Delete(cmd.Args, name, name+2)
		moveTo(cmd, address)
	}})
	o.must(err)
	name := cluster.Nodes()[3].Listen
	for _, address = range []string{name, cluster.Nodes()[4].Listen} { // the fifth node only lends its port
		o.must(cluster.Start("node-4"))
		o.eventually(func() error {
			id, err := engine.ReadIdentity(vfs.Default, cluster.DataDir("node-4"))
			all := o.members()
			joined := slices.ContainsFunc(all, func(m member) bool { return m.Name == name && m.Address == address && m.Live })
			return unless(joined && id.Cluster != 0, "the members are %v, and the folder is %v (%v)", all, id, err)
		})
		o.kill("node-4")
	}
}
