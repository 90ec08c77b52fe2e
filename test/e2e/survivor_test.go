package e2e

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/client"
)

var survivorSeeds = flag.Int("survivor-seeds", 2, "how many orders of changes a surviving coordinator misses")

// missedChanges is a cluster that makes changes of which a saved copy of one coordinator knows nothing.
type missedChanges struct {
	*operator
	random  *rand.Rand
	kept    sample            // the tables that the survivor knows as ready and that are not dropped, under the names that it knows
	merging contents          // two more of those, each in a shard of its own, which no other change touches
	dropped contents          // those that it knows as ready and that are
	unknown contents          // those that it does not know as ready and that are not dropped, under names that only the test knows
	held    map[string]string // by restore that it knows as running: the file that the store holds back
	nodes   int
}

// The catalog is rebuilt twice from one copy, which has missed every kind of change in a seeded order.
// Only what `recover --catalog` warns of may be lost, and nothing that is written after it.
func TestASurvivorThatMissedEveryKindOfChange(t *testing.T) {
	for seed := range *survivorSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			m := &missedChanges{operator: newOperator(t), random: rand.New(rand.NewPCG(uint64(seed), 1)), dropped: contents{}, unknown: contents{}, nodes: 3}
			m.prepare()
			survivor := m.leadingCoordinator()
			m.kill(survivor)
			rollBack := m.copyDisk(survivor)
			m.up(m.nodes)
			m.missEverything()
			for round := range 2 {
				m.kill()
				rollBack()
				m.rebuildFrom(survivor)
				m.up(m.nodes)
				m.checkRecovery(fmt.Sprint("after rebuild ", round))
			}
		})
	}
}

// prepare makes restored and created tables, and leaves two restores and a backup paused.
func (m *missedChanges) prepare() {
	m.kept, m.held = m.generate("b", small), map[string]string{}
	m.up(m.nodes)
	m.merging = contents{"merging-1": {"k": "v", "large": noise(1, 2*mib)}, "merging-2": {"large": noise(2, 2*mib)}}
	for _, name := range m.merging.names() {
		m.restore(m.importData(name, contents{name: m.merging[name]}).url)
	}
	m.restore(m.kept.url, "--shard-size", "2MiB")
	for _, name := range []string{"made-1", "made-2", "made-3"} {
		m.run("table", "create", name)
		m.kept.contents[name] = map[string]string{}
	}
	m.writeToAll(m.kept.contents, "before")
	m.run("backup", "--to", m.store.url("saved"), "--id", "saved", "--rate-limit", "1kB/s", "--detach")
	m.run("job", "pause", "saved")
	for _, id := range []string{"finished", "cancelled"} {
		s := m.importData(id, tiny)
		m.held[id] = s.key(s.lastFile())
		m.store.hold(m.held[id])
		m.run("restore", s.url, "--id", id, "--prefix", id+"/", "--detach")
		m.run("job", "pause", id)
	}
}

func (m *missedChanges) missEverything() {
	names := m.kept.names()
	m.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	renamed := names[0]
	changes := map[string]func(){
		"create": func() {
			m.run("table", "create", "forgotten")
			m.run("put", "forgotten", "k", "v")
			m.unknown["forgotten"] = map[string]string{"k": "v"}
			m.run("table", "create", "forgotten and empty")
			m.unknown["forgotten and empty"] = map[string]string{}
			m.run("table", "create", "short-lived")
			m.run("put", "short-lived", "k", "dropped")
			m.run("table", "drop", "short-lived")
		},
		"drop": func() {
			for _, name := range names[1:6] {
				m.run("table", "drop", name)
				m.dropped[name] = m.kept.contents[name]
				delete(m.kept.contents, name)
			}
		},
		"rename": func() { m.run("table", "rename", renamed, "renamed") },
		"split": func() {
			growing := slices.DeleteFunc(m.kept.names(), func(name string) bool { return name == renamed })
			newest := func() uint64 {
				return slices.MaxFunc(m.shards(), func(a, b shard) int { return int(a.ID) - int(b.ID) }).ID
			}
			before, stop := newest(), m.keepBusy(m.kept.contents, 32<<10, growing...)
			m.eventually(func() error { return unless(newest() > before, "no shard has split") })
			stop()
		},
		"merge": func() {
			right := m.shards()[1].ID
			m.run("delete", "merging-1", "large")
			delete(m.merging["merging-1"], "large")
			m.eventually(func() error { return unless(m.shards()[1].ID != right, "the first two shards have not merged") })
		},
		"a whole restore": func() {
			m.restore(m.importData("merged", tiny).url, "--prefix", "merged/")
			m.unknown.add("merged/", tiny)
		},
		"move": func() {
			m.nodes = 5
			m.up(m.nodes)
			for _, node := range nodeNames(3)[:1+m.random.IntN(2)] {
				m.run("node", "drain", node)
			}
		},
		"seal and report": func() {
			m.resume("finished")
			m.wait("finished")
			m.run("put", "finished/orders", "k", "v")
			m.unknown.add("finished/", tiny)["finished/orders"]["k"] = "v"
		},
		"cancel": func() { m.run("job", "cancel", "cancelled") },
		"a backup's end": func() {
			m.run("job", "limit", "saved", "0")
			m.run("job", "resume", "saved")
			m.run("job", "wait", "saved")
		},
	}
	order := slices.Sorted(maps.Keys(changes))
	m.random.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	m.Logf("the survivor misses: %s", strings.Join(order, ", "))
	for _, name := range order {
		changes[name]()
	}
	m.kept.add("", m.merging)
}

func (m *missedChanges) resume(job string) {
	if gate, held := m.store.gates.LoadAndDelete(m.held[job]); held {
		close(gate.(chan struct{}))
	}
	m.run("job", "resume", job)
}

// writeToAll adds a key at each end of every table.
func (m *missedChanges) writeToAll(tables contents, value string) {
	c := m.client()
	for _, name := range tables.names() {
		for _, key := range []string{"\x00" + value, "\xff" + value} {
			m.must(m.write(c, tables[name], name, key, value))
		}
	}
}

func (m *missedChanges) checkRecovery(value string) {
	m.writeToAll(m.kept.contents, value)
	m.checkDropped()
	recovered := m.awaitRecovered(m.unknown)
	m.writeToAll(recovered, value)
	later := contents{}
	for _, job := range []string{"finished", "cancelled"} {
		m.resume(job)
		later.add(job+"/", tiny)
	}
	m.wait("finished")
	m.wait("cancelled")
	for _, name := range append(m.dropped.names(), "forgotten", "renamed") {
		m.run("table", "create", name)
		later[name] = map[string]string{}
	}
	m.writeToAll(later, value)
	m.unknown = contents{}.add("old/", recovered).add("new/", later)
	want := later.add("", m.kept.contents).add("", recovered)
	m.checkData(want)

	// The job may end at any of these steps, by finding that its backup is there already.
	m.start("job", "limit", "saved", "0").status()
	m.start("job", "resume", "saved").status()
	m.start("job", "wait", "saved").status()
	m.run("inspect", "--check", m.store.url("saved"))

	m.kill()
	m.up(m.nodes)
	m.awaitWhole()
	m.checkData(want)
}

// awaitRecovered waits until the tables that a rebuilt catalog has learnt of hold the pairs of those in want, one
// for each. Those named optional need not be among them. It returns them under their new names.
func (o *operator) awaitRecovered(want contents, optional ...string) (got contents) {
	o.Helper()
	c := o.client()
	o.eventually(func() error {
		got = contents{}
		missing := contents{}.add("", want)
		for listed, err := range c.Tables(o.ctx) {
			if o.must(err); !strings.HasPrefix(listed.Name, "recovered-") {
				continue
			}
			pairs := map[string]string{}
			for pair, err := range c.Scan(o.ctx, listed.Name, client.Range{}) {
				if err != nil {
					return err
				}
				pairs[string(pair.Key)] = string(pair.Value)
			}
			names := missing.names()
			i := slices.IndexFunc(names, func(name string) bool { return maps.Equal(missing[name], pairs) })
			if i < 0 {
				return fmt.Errorf("%s holds %.200s, as no table did", listed.Name, fmt.Sprint(pairs))
			}
			got[listed.Name] = pairs
			delete(missing, names[i])
		}
		maps.DeleteFunc(missing, func(name string, _ map[string]string) bool { return slices.Contains(optional, name) })
		return unless(len(missing) == 0, "%v have not come back", missing.names())
	})
	return got
}

// checkDropped checks that each dropped table is gone. One whose shards went with it is named as
// unavailable instead, and is dropped again.
func (m *missedChanges) checkDropped() {
	c := m.client()
	for _, name := range m.dropped.names() {
		m.fail("scan", name, "--timeout", "300ms")
		m.eventually(func() error {
			for listed, err := range c.Tables(m.ctx) {
				m.must(err)
				if listed.Name == name && !strings.Contains(listed.Reason, "no whole copy") && !strings.Contains(listed.Reason, "probably deleted") {
					return fmt.Errorf("a dropped table is listed as %+v", listed)
				} else if listed.Name == name {
					m.start("table", "drop", name).status() // a later look shows whether it is gone
					return fmt.Errorf("%s is being dropped again", name)
				}
			}
			return nil
		})
	}
}

// The survivor has missed a whole restore, whose large tables have several shards.
func TestARestoreThatTheSurvivorNeverHeardOfComesBack(t *testing.T) {
	o := newOperator(t)
	s := o.generate("b", small)
	o.up(3)
	o.run("table", "create", "known")
	survivor := o.leadingCoordinator()
	o.kill(survivor)
	o.restore(s.url, "--shard-size", "1MiB")
	o.overwrite(s, "before")
	o.rebuildFrom(survivor)
	o.up(3)
	want := o.awaitRecovered(s.contents)
	name := want.names()[0]
	o.run("table", "rename", name, "mine")
	o.run("table", "drop", want.names()[1])
	delete(want, want.names()[1])
	want["mine"], want["known"] = want[name], map[string]string{}
	delete(want, name)
	o.kill()
	o.up(3)
	o.awaitWhole()
	o.checkData(want)
}

// The survivor knows the restore as partly reported. The rest has since been reported, written to and merged.
func TestARestoreThatTheSurvivorSawHalfOfEnds(t *testing.T) {
	o := newOperator(t)
	s := o.generate("b", medium)
	o.up(3)
	restore := o.startHeld(s)
	survivor := o.leadingCoordinator()
	o.kill(survivor)
	o.finishHeld()
	o.succeeds(restore)
	o.run("put", s.largest(), "written", "after the report")
	written := contents{}.add("", s.contents)
	written[s.largest()]["written"] = "after the report"
	o.rebuildFrom(survivor)
	o.up(3)
	o.wait("j")
	o.checkShape()
	others := slices.DeleteFunc(s.names(), func(name string) bool { return name == s.largest() })
	o.checkData(o.awaitRecovered(written, others...).add("", s.contents))
}

// Of three machines, each with a coordinator and a node, two lose their disks.
func TestTheCatalogAndItsShardsAreBothRebuilt(t *testing.T) {
	o := newOperator(t)
	s := o.restored(3, small)
	o.overwrite(s, "before")
	o.run("verify") // every replica has the writes
	o.rebuildFrom(o.leadingCoordinator())
	o.wipe("node-1")
	o.wipe("node-2")
	o.up(3)
	o.awaitLastCopies()
	o.run("recover", "--yes", "--shard", "all")
	o.overwrite(s, "after")
	o.awaitWhole()
	o.checkData(s.contents)
}

// A rebuild that follows another closely leaps ahead of the clock. One from an older copy then lands behind the nodes.
func TestARebuildThatLandsBehindTheNodesLeapsAgain(t *testing.T) {
	o := newOperator(t)
	o.up(3)
	o.run("table", "create", "orders")
	o.run("table", "create", "next")
	survivor := o.leadingCoordinator()
	o.kill()
	rollBack := o.copyDisk(survivor)
	for round := range 3 {
		if round == 2 {
			o.kill()
			rollBack()
		}
		o.rebuildFrom(survivor)
		o.up(3)
		o.run("put", "orders", "old", "v")
		o.awaitWhole()
	}
	o.run("table", "drop", "orders")
	o.run("table", "rename", "next", "orders")
	o.run("put", "orders", "new", "v")
	o.kill()
	o.up(3)
	o.checkData(contents{"orders": {"new": "v"}})
}
