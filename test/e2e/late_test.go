package e2e

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/lab/emulator"
)

// early is a paused restore, some of whose tables are open while their shards have late replicas.
type early struct {
	*operator
	sample
	open contents // the open tables, with what has been written to them
}

// betweenPasses opens some tables with so many copies, and then writes to every shard of them.
func betweenPasses(o *operator, nodes int, copies string, flags ...string) early {
	o.Helper()
	o.up(nodes, "--zones", "3")
	return openEarly(o, copies, flags...)
}

// openEarly is betweenPasses on a cluster that is up.
func openEarly(o *operator, copies string, flags ...string) early {
	o.Helper()
	e := early{operator: o, sample: o.generate("b", medium)}
	flags = append(flags, "--ready-copies", copies, "--first", e.largest(), "--source", "store", "--rate-limit", "6MB/s")
	o.run(append([]string{"restore", e.url, "--id", "j", "--detach"}, flags...)...)
	o.run("table", "wait", e.largest())
	o.run("job", "pause", "j")
	o.run("job", "limit", "j", "0")
	if j := o.job("j"); j.Late == 0 {
		o.Fatalf("no replica is late: %+v", j)
	}
	e.open = e.only(o.tablesIn("ready")...)
	e.write("before")
	return e
}

// write overwrites some keys and deletes others, all over the open tables.
func (e early) write(value string) {
	e.Helper()
	c := e.client()
	for name, pairs := range e.open {
		for some := range slices.Chunk(slices.Sorted(maps.Keys(pairs)), max(200, len(pairs)/20)) {
			first, last := some[0], some[len(some)-1]
			e.eventually(func() error {
				return errors.Join(c.Put(e.ctx, name, []byte(first), []byte(value)), c.Delete(e.ctx, name, []byte(last)))
			})
			pairs[first] = value
			delete(pairs, last)
		}
	}
}

// lateShard returns a shard that has a late replica.
func (e early) lateShard() shard {
	shards := e.shards()
	return shards[slices.IndexFunc(shards, func(s shard) bool { return s.Leader != "" && strings.Contains(s.Note, "yet to load") })]
}

func (e early) checkOpen() {
	e.Helper()
	var flags []string
	for name := range e.open {
		flags = append(flags, "--tables", name)
	}
	e.checkExport(e.open, flags...)
}

// finish lets the job end, and checks every replica of every table.
func (e early) finish() {
	e.Helper()
	e.run("job", "resume", "j")
	if j := e.wait("j"); j.Late != 0 {
		e.Fatalf("the job has succeeded with late replicas: %+v", j)
	}
	e.checkData(e.contents)
}

// awaitFilled waits until the open tables have three copies, and compares those.
func (e early) awaitFilled() {
	e.Helper()
	e.eventually(func() error { return unless(e.job("j").Late == 0, "some replicas are still late") })
	e.checkOpen()
	e.run("verify").says("on every replica;")
	if listed := e.run("tables").stdout.String(); strings.Contains(listed, "copies") {
		e.Fatal(listed)
	}
}

func withEachSetting(t *testing.T, nodes int, test func(e early, copies string)) {
	t.Parallel()
	for _, copies := range []string{"1", "2"} {
		t.Run(copies, func(t *testing.T) {
			simulate(t, func(o *operator) { test(betweenPasses(o, nodes, copies), copies) })
		})
	}
}

func TestOpenTablesOutliveANodeAndItsDisk(t *testing.T) {
	withEachSetting(t, 6, func(e early, copies string) {
		e.run("verify").says("fewer than three")
		if listed := e.run("tables", "--tables", e.largest()).stdout.String(); !strings.Contains(listed, "has "+copies+" of 3 copies") {
			e.Fatal(listed)
		}
		e.loseDisks(e.lateShard().Leader)
		e.write("after") // with one copy, the paused job loads what was lost
		e.checkOpen()
		e.finish()
	})
}

func TestOpenTablesOutliveAZone(t *testing.T) {
	simulate(t, func(o *operator) {
		e := betweenPasses(o, 6, "2")
		e.store.SetFaults(emulator.Faults{Down: true})
		for _, m := range e.members() {
			if m.Zone == "zone-1" {
				e.kill(m.Name)
			}
		}
		e.write("after")
		e.checkOpen()
		e.store.SetFaults(emulator.Faults{})
		e.up(6)
		e.finish()
	})
}

func TestOpenTablesGetTheirCopiesWithoutTheBackup(t *testing.T) {
	withEachSetting(t, 3, func(e early, copies string) {
		if copies == "1" {
			e.must(os.RemoveAll(e.sample.dir))
			e.kill(e.leadingCoordinator()) // the next has no manifest either
		} else {
			e.store.SetFaults(emulator.Faults{Down: true})
		}
		e.run("job", "resume", "j")
		e.awaitFilled()
		e.eventually(func() error {
			shown := e.run("job", "show", "j").stdout.String()
			return unless(!strings.Contains(shown, " 0 B between nodes"), "the copies are not counted: %s", shown)
		})
	})
}

func TestOpenTablesGetTheirCopiesAfterACancel(t *testing.T) {
	withEachSetting(t, 3, func(e early, _ string) {
		e.run("job", "cancel", "j")
		e.write("after")
		e.awaitFilled()
	})
}

func TestOpenTablesOutliveACrashOfEverything(t *testing.T) {
	withEachSetting(t, 3, func(e early, _ string) {
		e.kill(slices.Concat(allCoordinators, nodeNames(3))...)
		e.up(3)
		e.write("after")
		e.checkOpen()
		e.finish()
	})
}

func TestALateReplicaAndTheBackupOutliveTwoDisks(t *testing.T) {
	simulate(t, func(o *operator) {
		e := betweenPasses(o, 3, "2")
		late, _, _ := strings.Cut(e.lateShard().Note, " ")
		others := slices.DeleteFunc(nodeNames(3), func(name string) bool { return name == late })
		e.run("verify") // by now every member has the writes
		e.loseDisks(others...)
		e.launch(others...)
		e.retry("recover", "--shard", "all", "--yes") // it is refused until both nodes have shown their empty disks
		lost := e.tablesIn("unavailable")
		e.must(unless(len(lost) == 0, "these tables are still unavailable: %v", lost))
		e.checkOpen()
		e.finish()
	})
}

func TestALongLogFillsItsLateReplica(t *testing.T) {
	simulate(t, func(o *operator) {
		e := betweenPasses(o, 3, "2")
		var before []shard
		e.eventually(func() error { // for seals that were under way at the pause
			now := slices.DeleteFunc(e.shards(), func(s shard) bool { return s.State != "serving" || s.Note != "" })
			defer func() { before = now }()
			return unless(before != nil && len(now) == len(before), "shards are still changing")
		})
		c, value := e.client(), noise(1, 256<<10)
		for range 70 {
			e.must(c.Put(e.ctx, e.largest(), []byte("hot"), []byte(value)))
		}
		e.open[e.largest()]["hot"] = value
		e.eventually(func() error {
			full := slices.DeleteFunc(e.shards(), func(s shard) bool { return s.State != "serving" || s.Note != "" })
			return unless(len(full) > len(before), "no further shard has three copies")
		})
		e.finish()
	})
}

func TestAnOverlongLogIsEndedWhateverTheLimits(t *testing.T) {
	simulate(t, func(o *operator) {
		e := betweenPasses(o, 3, "2")
		o.run("repair", "limit", "1kB/s")
		c, value := e.client(), noise(1, 256<<10)
		for range 120 {
			e.must(c.Put(e.ctx, e.largest(), []byte("hot"), []byte(value)))
		}
		e.open[e.largest()]["hot"] = value
		for _, node := range nodeNames(3) {
			e.awaitLateLogs(node, 8*mib)
		}
		o.run("repair", "limit", "0")
		e.finish()
	})
}

var lateLogMetric = regexp.MustCompile(`(?m)^longshore_node_late_log_bytes (\S+)$`)

func (o *operator) awaitLateLogs(node string, most float64) {
	o.Helper()
	o.eventually(func() error {
		bytes, err := strconv.ParseFloat(lateLogMetric.FindStringSubmatch(o.metricsOf(func(m member) bool { return m.Name == node }))[1], 64)
		return errors.Join(err, unless(bytes <= most, "%s keeps %.0f bytes of log for late replicas", node, bytes))
	})
}

func TestANodesLateReplicasKeepToTheirShareOfItsDisk(t *testing.T) {
	const disk, share = 512 * mib, 8 * mib
	o := newOperator(t)
	o.upOnSmallDisks(disk, nodeNames(3)...)
	e := openEarly(o, "1")
	c, value, pairs := e.client(), noise(1, 256<<10), e.open[e.largest()]
	for some := range slices.Chunk(slices.Sorted(maps.Keys(pairs)), len(pairs)/8+1) {
		for range 10 { // 20 MiB in all, of which no shard gets enough to pass its own limit
			e.eventually(func() error { return c.Put(e.ctx, e.largest(), []byte(some[0]), []byte(value)) })
		}
		pairs[some[0]] = value
	}
	for _, node := range nodeNames(3) {
		e.awaitLateLogs(node, share)
	}
	e.finish()
}

func TestAShardWithALateReplicaStillSplits(t *testing.T) {
	simulate(t, func(o *operator) {
		e := betweenPasses(o, 3, "2", "--shard-size", "2MiB")
		c, before := e.client(), len(e.shards())
		for i := range 32 {
			key, value := fmt.Sprint("hot", i), noise(uint64(i), 128<<10)
			e.eventually(func() error { return c.Put(e.ctx, e.largest(), []byte(key), []byte(value)) })
			e.open[e.largest()][key] = value
		}
		e.eventually(func() error { return unless(len(e.shards()) > before, "no shard has split") })
		e.finish()
	})
}

func TestTablesChangeAndAreBackedUpBetweenThePasses(t *testing.T) {
	simulate(t, func(o *operator) {
		e := early{operator: o, sample: o.generate("b", medium)}
		small := slices.SortedFunc(maps.Keys(e.contents), func(a, b string) int { return len(e.contents[a]) - len(e.contents[b]) })[5:8]
		o.up(3)
		o.run("restore", e.url, "--id", "j", "--detach", "--ready-copies", "2", "--source", "store", "--rate-limit", "3MB/s")
		o.run(append([]string{"table", "wait"}, small...)...)
		o.run("job", "pause", "j")
		o.run("job", "limit", "j", "0")
		o.run("put", small[0], "k", "dropped with its table")
		o.run("table", "drop", small[0], "--yes")
		o.run("table", "rename", small[1], "renamed")
		o.run("put", "renamed", "k", "v")
		e.contents["renamed"] = e.contents[small[1]]
		e.contents["renamed"]["k"] = "v"
		delete(e.contents, small[0])
		delete(e.contents, small[1])
		o.run("verify", "--tables", "renamed").says("fewer than three")
		o.run("backup", "--to", o.store.url("copy"), "--tables", "renamed")
		o.run("restore", o.store.url("copy"), "--id", "copy", "--prefix", "copy/", "--detach")
		o.run("table", "wait", "copy/renamed")
		e.add("copy/", e.only("renamed"))
		e.finish()
	})
}

func TestACancelledJobStillLoadsShardsThatHaveLostTheirOnlyCopy(t *testing.T) {
	simulate(t, func(o *operator) {
		e := betweenPasses(o, 6, "1")
		e.loseDisks(e.lateShard().Leader)
		e.up(6)
		e.run("job", "cancel", "j")
		e.kill(e.leadingCoordinator())
		e.awaitFilled()
	})
}

func TestATableWithNeitherACopyNorItsBackupCanBeDropped(t *testing.T) {
	simulate(t, func(o *operator) {
		e := betweenPasses(o, 3, "1")
		e.must(os.RemoveAll(e.sample.dir))
		e.loseDisks("node-1")
		e.up(3)
		e.run("job", "cancel", "j")
		e.retry("table", "drop", e.largest(), "--yes")
	})
}

func TestExportFromDisksReadsALateReplicasLog(t *testing.T) {
	simulate(t, func(o *operator) {
		e := betweenPasses(o, 3, "2")
		e.run("repair", "limit", "1kB/s")
		e.kill("node-2")
		e.write("without node-2")
		e.kill(slices.Concat(allCoordinators, []string{"node-1", "node-3"})...)
		flags := []string{"--tables", e.largest()}
		for _, name := range append([]string{"node-2", "node-3"}, allCoordinators...) {
			flags = append(flags, "--from-disk", e.processes().DataDir(name))
		}
		e.checkExport(e.open.only(e.largest()), flags...)
	})
}

func TestDamageThatKeepsAShardFromLoadingAgainIsNamed(t *testing.T) {
	simulate(t, func(o *operator) {
		e := betweenPasses(o, 3, "1")
		var undo []func()
		for _, file := range e.sample.files[e.largest()] {
			undo = append(undo, e.edit(e.path(file), flipABit))
		}
		e.loseDisks("node-1")
		e.up(3)
		e.run("job", "resume", "j")
		e.awaitJob("j", pausedFor("has the SHA-256"))
		for _, putBack := range undo {
			putBack()
		}
		e.finish()
	})
}

func TestACancelledJobTakesAnotherCopyForShardsThatNeedIt(t *testing.T) {
	simulate(t, func(o *operator) {
		e := betweenPasses(o, 3, "1")
		e.must(os.Rename(e.sample.dir, filepath.Join(e.store.dir, "copy")))
		e.loseDisks("node-1")
		e.up(3)
		e.run("job", "cancel", "j")
		e.run("job", "resume", "j", "--from", e.store.url("copy"))
		e.awaitFilled()
		e.fail("job", "resume", "j", "--from", e.store.url("copy")).says("cancelled")
	})
}

// Sealed shards move while the job runs: first from the backup, and after writes, which shorten their logs, perhaps by snapshots.
func TestReplicasThatMoveInARunningJobAreWhole(t *testing.T) {
	simulate(t, func(o *operator) {
		b := o.generate("b", medium)
		o.up(6, "--zones", "3")
		o.run("restore", b.url, "--id", "j", "--detach", "--first", b.largest(), "--source", "store", "--rate-limit", "6MB/s")
		o.run("table", "wait", b.largest())
		e := early{operator: o, sample: b, open: b.only(b.largest())}
		o.store.SetFaults(emulator.Faults{Match: ".sst", Stalls: 1, StallFor: 2 * time.Second})
		o.run("job", "limit", "j", "0")
		o.run("node", "drain", "node-1")
		e.write("meanwhile")
		o.run("node", "drain", "node-2")
		o.store.SetFaults(emulator.Faults{})
		e.finish()
	})
}
