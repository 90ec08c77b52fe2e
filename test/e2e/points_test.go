package e2e

import (
	"bytes"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/lab/emulator"
)

type recoveryPoint struct {
	ID         string `json:"id"`
	Time       string `json:"time"`
	Tables     int    `json:"tables"`
	Bytes      int64  `json:"bytes"`
	AddedBytes int64  `json:"added_bytes"`
	Encrypted  bool   `json:"encrypted"`
}

// history changes a cluster and a model of it alike, and remembers the model at each recovery point.
type history struct {
	*operator
	*rand.Rand
	client *client.Client
	repo   sample // only its url and dir are set
	now    contents
	points map[string]contents
	names  int
}

const historyKeys = 6000

func historyKey(n int) string { return fmt.Sprintf("key%07d", n) }

// newHistory restores a table that spans shards and some small ones.
func newHistory(o *operator, seed uint64, nodes int) *history {
	h := &history{operator: o, Rand: rand.New(rand.NewPCG(seed, 0)), now: contents{}, points: map[string]contents{}}
	for name, keys := range map[string]int{"large": historyKeys, "medium": 400, "small": 30, "one": 1, "none": 0} {
		h.now[name] = map[string]string{}
		for n := range keys {
			h.now[name][historyKey(n)] = noise(h.Uint64(), 600)
		}
	}
	first := o.importData("first", h.now, "--file-size", "256KiB")
	h.repo = sample{url: strings.Replace(first.url, "/first", "/repo", 1), dir: filepath.Join(filepath.Dir(first.dir), "repo")}
	o.up(nodes)
	o.restore(first.url, "--shard-size", "1MiB")
	h.client = o.client()
	return h
}

// write applies changes to a table. An empty value deletes its key.
func (h *history) write(table string, changes map[string]string) {
	var writes errgroup.Group
	writes.SetLimit(32)
	for key, value := range changes {
		if h.now[table][key] = value; value == "" {
			delete(h.now[table], key)
			writes.Go(func() error { return h.client.Delete(h.ctx, table, []byte(key)) })
		} else {
			writes.Go(func() error { return h.client.Put(h.ctx, table, []byte(key), []byte(value)) })
		}
	}
	h.must(writes.Wait())
}

// writeUnevenly puts and deletes in most tables, far more often at some keys than at others.
func (h *history) writeUnevenly() {
	busy := rand.NewZipf(h.Rand, 1.1, 1, historyKeys)
	for _, table := range h.now.names() {
		changes := map[string]string{}
		for range h.IntN(3 + len(h.now[table])/40) {
			key := historyKey(int(busy.Uint64())*7919%(len(h.now[table])+5)) + strings.Repeat("+", h.IntN(8)/7)
			changes[key] = noise(h.Uint64(), 600*min(h.IntN(5), 1))
		}
		h.write(table, changes)
	}
}

// changeTables makes, renames, drops, grows or empties part of a table. Shards split and merge as a result.
func (h *history) changeTables(kind int) {
	h.names++
	bySize := h.now.names()
	slices.SortStableFunc(bySize, func(a, b string) int { return len(h.now[b]) - len(h.now[a]) })
	largest, name, changes := bySize[0], fmt.Sprint("table", h.names), map[string]string{}
	switch from := h.IntN(historyKeys); kind % 5 {
	case 0:
		h.run("table", "create", name)
		h.now[name] = map[string]string{}
	case 1: // another table takes its old name
		h.run("table", "rename", largest, name)
		h.run("table", "rename", bySize[1], largest)
		h.now[name], h.now[largest] = h.now[largest], h.now[bySize[1]]
		delete(h.now, bySize[1])
	case 2:
		h.run("table", "drop", bySize[2], "--yes")
		delete(h.now, bySize[2])
	case 3:
		before, n := h.shards(), 0
		h.eventually(func() error {
			if clear(changes); n < 1500 {
				for ; len(changes) < 30; n++ {
					changes[fmt.Sprint(historyKey(from), "/", n)] = noise(uint64(from+n), 20_000)
				}
				h.write(largest, changes)
			}
			isNew := func(s shard) bool {
				return !slices.ContainsFunc(before, func(old shard) bool { return old.ID == s.ID })
			}
			return unless(slices.ContainsFunc(h.shards(), isNew), "no shard has split")
		})
	case 4:
		for n := range 900 {
			changes[historyKey(from+n)] = ""
		}
		h.write(largest, changes)
	}
}

// addPoint runs a backup, and any fault while that is copying.
func (h *history) addPoint(fault func(), flags ...string) recoveryPoint {
	h.Helper()
	id := fmt.Sprint("point-", len(h.points))
	if fault != nil {
		flags = append(flags, "--rate-limit", "100B/s")
	}
	c := h.start(append([]string{"backup", "--repo", h.repo.url, "--id", id, "--json"}, flags...)...)
	defer func() {
		if h.Failed() {
			h.Log(c.stderr.String())
		}
	}()
	if fault != nil {
		h.awaitJob(id, func(j job) bool { return j.Bytes > 0 })
		fault()
		h.start("job", "limit", id, "0").status() // a small backup may have ended
	}
	h.succeeds(c)
	point := decodeOne[struct {
		Point string `json:"point"`
	}](c).Point
	h.points[point] = contents{}
	for name, pairs := range h.now {
		h.points[point][name] = maps.Clone(pairs)
	}
	listed := h.list()
	newest := listed[len(listed)-1]
	if newest.ID != point || newest.Tables != len(h.now) {
		h.Fatalf("the backup added %s with %d tables, and the newest point is %+v", point, len(h.now), newest)
	}
	return newest
}

func (h *history) list() []recoveryPoint {
	return decode[recoveryPoint](h.run("backups", "list", h.repo.url, "--json"))
}

// checkRestore restores a point under a new prefix, and compares it with the model.
func (h *history) checkRestore(id, url string, flags ...string) (prefix string) {
	h.Helper()
	h.names++
	prefix = fmt.Sprint("restored", h.names, "/")
	c := h.startRestore(url, append(flags, "--prefix", prefix)...)
	h.succeeds(c)
	c.says(id)
	h.checkExport(contents{}.add(prefix, h.points[id]), "--tables", prefix+"*")
	return prefix
}

func TestEveryKeptRecoveryPointRestoresExactly(t *testing.T) {
	t.Parallel()
	for seed, encrypted := range []bool{false, true} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			const nodes = 4
			h := newHistory(newOperator(t), uint64(seed), nodes)
			if encrypted {
				h.useKey(nodes)
			}
			restart := func(names ...string) { h.kill(names...); h.up(nodes) }
			faults := []func(){
				nil, nil,
				func() { restart(fmt.Sprint("node-", 1+h.IntN(nodes))) },
				func() { restart(h.leadingCoordinator()) },
				func() { restart() }, // the cut is lost
				func() { h.store.SetFaults(emulator.Faults{Errors: 0.03, Cuts: 0.03, Flips: 0.03}) },
				func() { h.run("backups", "prune", h.repo.url, "--keep-last", "6") },
			}
			h.addPoint(nil)
			for round, fault := range h.Perm(2 * len(faults)) {
				if round%2 == 0 {
					h.changeTables(round / 2)
				}
				h.writeUnevenly()
				h.addPoint(faults[fault%len(faults)])
			}
			h.run("backups", "prune", h.repo.url, "--keep-last", "8")
			copied := filepath.Join(h.work, "copy")
			h.run("backups", "copy", h.repo.url, copied)
			kept := h.list()
			for i, p := range kept {
				if p.Encrypted != encrypted || len(kept) < 6 {
					t.Errorf("of %d points, one is %+v", len(kept), p)
				}
				if h.run("inspect", copied, "--point", p.ID, "--check"); i%2 == 0 {
					h.checkRestore(p.ID, h.repo.url, "--point", p.ID, "--shard-size", "1MiB", "--ready-copies", fmt.Sprint(1+i%3))
				} else {
					h.checkRestore(p.ID, copied, "--as-of", p.Time, "--source", "peers")
				}
			}
			h.run("restore", h.repo.url, "--verify-only")
			h.restore(h.repo.url, "--point", kept[0].ID, "--replace")
			for name := range h.points[kept[0].ID] {
				h.checkExport(h.points[kept[0].ID].only(name), "--tables", name)
			}
			restart()
			h.run("verify")
		})
	}
}

// useKey restarts the cluster with a new backup key, gives that to every command, and returns its file.
func (h *history) useKey(nodes int) string {
	file := filepath.Join(h.work, fmt.Sprint("key", h.Uint64()))
	h.run("key", "new", "--to", file)
	h.operator = h.with("LONGSHORE_BACKUP_KEY=" + file)
	h.kill()
	h.up(nodes)
	return file
}

func TestAPointStoresLittleAfterARenameOrARestore(t *testing.T) {
	simulate(t, func(o *operator) {
		h := newHistory(o, 1, 3)
		full := h.addPoint(nil)
		checkSmall := func(what string, flags ...string) recoveryPoint {
			o.Helper()
			h.writeUnevenly()
			p := h.addPoint(nil, flags...)
			if p.AddedBytes > full.AddedBytes/20 {
				o.Errorf("after %s, a point added %d bytes to %d", what, p.AddedBytes, full.AddedBytes)
			}
			return p
		}
		checkSmall("a few writes")
		h.changeTables(1)
		last := checkSmall("renames")

		other := filepath.Join(h.work, "other")
		h.run("backups", "copy", h.repo.url, other)
		h.run("table", "create", "spare")
		h.run("backup", "--repo", other, "--tables", "spare", "--take-over")

		h.stopCluster()
		h.dir += "-new"
		h.up(3)
		h.client = h.operator.client()
		for name := range h.now { // as applications might
			h.run("table", "create", name)
		}
		h.run("restore", h.repo.url, "--verify-only")
		h.fail("backup", "--repo", h.repo.url).says("another cluster", "--take-over")
		h.fail("backup", "--repo", h.repo.url, "--full").says("another cluster")
		h.fail("restore", other).says("lacks the tables", "--point")
		h.run("restore", other, "--tables", "spare") // its newest point has only the spare table
		h.fail("backup", "--repo", other).says("another cluster")
		h.run("backup", "--repo", other, "--take-over")
		h.run("backup", "--repo", other)
		h.run("table", "drop", "--tables", "*", "--yes")
		h.now = contents{}.add(h.checkRestore(last.ID, h.repo.url), h.now)
		last = checkSmall("a restore into a new cluster, under a prefix", "--take-over")
		if again := h.addPoint(nil, "--full"); again.AddedBytes < again.Bytes {
			o.Errorf("--full added only %+v", again)
		}
		beside := h.checkRestore(last.ID, h.repo.url, "--point", last.ID)
		for name, pairs := range h.points[last.ID] {
			h.now[beside+name] = maps.Clone(pairs)
		}
		h.checkRestore(checkSmall("a restore beside the live tables").ID, h.repo.url)
		h.run("backup", "--repo", h.repo.url, "--tables", beside+"*")
		h.run("inspect", h.repo.url).says("only the tables that match " + beside)
		h.fail("restore", h.repo.url, "--prefix", "some/").says("lacks the tables")
		h.fail("plan", h.repo.url, "--nodes", "3").says("lacks the tables")
		all := h.list()
		h.run("restore", h.repo.url, "--prefix", "some/", "--point", all[len(all)-1].ID).says("only the tables that match " + beside)

		h.run("plan", h.repo.url, "--nodes", "3", "--as-of", last.Time).shows(last.ID)
		h.run("restore", h.repo.url, "--point", last.ID, "--prefix", "x/", "--dry-run").shows(last.ID)
		h.fail("restore", h.repo.url, "--as-of", "2001-01-01T00:00Z").says("its oldest is of " + full.Time)
		h.start("restore", h.repo.url, "--as-of", "2027-01-01 00:00").exits(2).says("zone")
		h.start("backups", "prune", h.repo.url).exits(2).says("--keep-last")
		h.fail("backup", "--to", h.repo.url).says("never overwritten")
		single := strings.Replace(h.repo.url, "/repo", "/first", 1)
		h.fail("backup", "--repo", single).says("single backup")
		h.fail("restore", single, "--point", last.ID).says("single backup")
	})
}

func TestPointsOfTheLargestKeysAndValuesInAFolder(t *testing.T) {
	simulate(t, func(o *operator) {
		h := newHistory(o, 1, 3)
		h.repo.url = filepath.Join(h.work, "a folder")
		long := func(n int) string { return historyKey(n) + strings.Repeat("\xff", backup.MaxKey-len(historyKey(n))) }
		h.addPoint(nil)
		for _, changes := range []map[string]string{
			{long(5): strings.Repeat("v", backup.MaxValue), long(historyKeys): "last", "\x00": "first"},
			{long(6): strings.Repeat("w", backup.MaxValue), long(historyKeys): ""}, // too much for one file's lists
		} {
			h.write("large", changes)
			prefix := h.checkRestore(h.addPoint(nil).ID, h.repo.url)
			for name := range h.now {
				h.run("table", "drop", prefix+name, "--yes")
			}
		}
	})
}

func TestDamageToAPointFailsItsRestoreUntilItIsMended(t *testing.T) {
	h := newHistory(newOperator(t), 1, 3)
	h.useKey(3)
	bundles := func() []string {
		paths, err := filepath.Glob(h.repo.path("data/*/*/*/*/*.bundle"))
		h.must(err)
		return paths
	}
	h.addPoint(nil)
	files := bundles()
	h.write("large", map[string]string{historyKey(9): "", historyKey(10): "changed"})
	p := h.addPoint(nil)
	changes := slices.DeleteFunc(bundles(), func(path string) bool { return slices.Contains(files, path) })
	for i, damage := range []func([]byte) []byte{remove, cutInHalf, flipABit} {
		id, path := fmt.Sprint("j", i), [][]string{changes, files}[i%2][0]
		mend := h.edit(path, damage)
		h.fail("inspect", h.repo.url, "--check").says(filepath.Base(path))
		h.fail("restore", h.repo.url, "--prefix", id+"/", "--id", id).says("tables failed", filepath.Base(path))
		mend()
		h.run("job", "resume", id)
		h.wait(id)
		h.checkExport(contents{}.add(id+"/", h.points[p.ID]), "--tables", id+"/*")
	}
}

func TestJobsHoldTheirPointsAgainstPruningUntilTheyEnd(t *testing.T) {
	simulate(t, func(o *operator) {
		h := newHistory(o, 1, 3)
		h.addPoint(nil)
		h.writeUnevenly()
		wanted := h.addPoint(nil)
		newest, copied := h.addPoint(nil, "--full"), filepath.Join(h.work, "copy")
		h.run("backups", "copy", h.repo.url, copied)
		for _, url := range []string{h.repo.url, copied} {
			h.run("restore", url, "--point", wanted.ID, "--prefix", "old/", "--id", "j", "--rate-limit", "1kB/s", "--detach")
			h.run("backups", "prune", url, "--keep-last", "1").shows("leaving 2 points", "restore-")
		}
		repeated := []string{"restore", h.repo.url, "--prefix", "new/", "--id", "k", "--rate-limit", "1kB/s", "--detach"}
		h.run(repeated...)
		h.addPoint(nil, "--allow-partial")
		h.kill(h.leadingCoordinator())
		h.up(3)
		h.run(repeated...).says("Attached", newest.ID)
		h.run("job", "cancel", "k")
		h.run("job", "limit", "j", "0")
		h.wait("j")
		h.checkExport(contents{}.add("old/", h.points[wanted.ID]), "--tables", "old/*")

		h.fail("restore", h.repo.url, "--point", wanted.ID).says("already taken")
		h.run("backup", "--repo", h.repo.url, "--full", "--id", "b", "--rate-limit", "100kB/s", "--detach")
		h.awaitJob("b", func(j job) bool { return j.Bytes > 0 })
		h.fail("backup", "--repo", h.repo.url, "--full").says("job wait b") // its point would lack the latest writes
		h.run("job", "cancel", "b")
		h.eventually(func() error {
			holds, _ := os.ReadDir(h.repo.path("holds"))
			return unless(len(holds) == 0, "the holds %v are left", holds)
		})

		h.store.SetFaults(emulator.Faults{ReadOnly: true})
		h.fail("restore", h.repo.url, "--point", wanted.ID, "--prefix", "read-only/").says("--without-hold")
		h.run("restore", h.repo.url, "--point", wanted.ID, "--verify-only").says("prune nothing")
		h.run("restore", h.repo.url, "--point", wanted.ID, "--prefix", "read-only/", "--without-hold").says("prune nothing")
		h.store.SetFaults(emulator.Faults{})
		h.run("backups", "prune", h.repo.url, "--keep-last", "1").shows("leaving 2 points") // the partial one, and the last whole one
	})
}

func TestAClusterThatReturnsLeavesTheFilesThatLaterPointsShare(t *testing.T) {
	simulate(t, func(o *operator) {
		h := newHistory(o, 1, 3)
		h.store.SetFaults(emulator.Faults{Match: "/points/2", Flips: 1}) // the root arrives, but cannot be read back
		h.run("backup", "--repo", h.repo.url, "--id", "j", "--detach")
		h.eventually(func() error {
			roots, _ := filepath.Glob(h.repo.path("points/*.json"))
			return unless(len(roots) == 1, "there is no root")
		})
		h.kill()
		h.store.SetFaults(emulator.Faults{})

		first, second := h.operator, h.with()
		second.dir += "-new"
		o.Cleanup(second.stopCluster)
		h.operator = second
		h.up(3)
		h.restore(h.repo.url)
		child := h.addPoint(nil, "--take-over")
		holds := decodeOne[struct {
			Holds []string `json:"holds"`
		}](h.run("backups", "prune", h.repo.url, "--keep-last", "1", "--json")).Holds
		h.run("backups", "prune", h.repo.url, "--keep-last", "1", "--release", holds[0], "--delete", h.list()[0].ID).shows("leaving 1 point")

		first.up(3)
		first.fail("job", "wait", "j")
		resume := func() {
			first.eventually(func() error {
				return unless(!strings.Contains(first.job("j").Reason, "being deleted"), "the job is deleting")
			})
			first.run("job", "resume", "j")
		}
		resume()
		first.fail("job", "wait", "j").says("taken the repository over")
		first.run("backup", "--repo", h.repo.url, "--take-over")
		resume()
		first.wait("j") // a job that succeeds also deletes what its earlier attempts left
		h.run("inspect", h.repo.url, "--point", child.ID, "--check")
	})
}

func TestEncryptedBackupsNeedTheirKeyAndNeverStoreIt(t *testing.T) {
	h := newHistory(newOperator(t), 1, 3)
	keyless := h.operator
	at := func(name string) string { return strings.Replace(h.repo.url, "/repo", "/"+name, 1) }
	file := h.useKey(3)
	text, err := os.ReadFile(file)
	h.must(err)
	key, err := backup.ParseKey(text)
	h.must(err)
	h.fail("key", "new", "--to", file).says("never overwritten")
	h.kill()
	keyless.up(3) // it remembers the key

	h.run("import", h.writeLines(h.now), "--to", at("imported"))
	h.run("backup", "--to", at("single"))
	h.addPoint(nil)
	for _, name := range []string{"imported", "single", "repo"} {
		keyless.fail("inspect", at(name)).says(key.ID(), "--backup-key")
		h.run("inspect", at(name), "--check")
		keyless.restore(at(name), "--prefix", name+"/")
		h.checkExport(contents{}.add(name+"/", h.now), "--tables", name+"/*")
		h.checkNowhere(filepath.Join(h.repo.dir, "..", name), []byte("medium"), []byte(h.now["large"][historyKey(7)][:20]))
	}
	h.fail("restore", at("first"), "--prefix", "plain/").says("not encrypted", "--plaintext")
	h.restore(at("first"), "--prefix", "plain/", "--plaintext")

	files, err := filepath.Glob(filepath.Join(h.repo.dir, "../imported/data/*/*/*.sst"))
	h.must(err)
	h.edit(files[0], flipABit)
	h.fail("restore", at("imported"), "--prefix", "altered/").says("1 of 5 tables failed", "SHA-256")

	h.kill("coordinator-1")
	h.must(h.processes().Start("coordinator-1")) // with no key
	h.eventually(func() error {
		c := h.start("backup", "--to", at("single")) // which is taken, so that it cannot succeed
		return unless(c.status() == 1 && strings.Contains(c.stderr.String(), "the same --backup-key"), "%v", c)
	})
	h.eventually(func() error {
		c := h.start("status")
		return unless(c.status() == 1 && strings.Contains(c.String(), "its key is missing"), "%v", c)
	})
	h.kill("coordinator-1")
	h.up(3)

	// Coordinators with another key refuse new jobs, and pause those that run.
	h.run("restore", at("single"), "--prefix", "slow/", "--id", "slow", "--rate-limit", "1kB/s", "--detach")
	h.run("backup", "--to", at("slow"), "--tables", "large", "--id", "slow-backup", "--rate-limit", "1kB/s", "--detach")
	h.useKey(3)
	h.fail("restore", h.repo.url, "--prefix", "other/").says(key.ID())
	h.fail("backup", "--repo", h.repo.url, "--tables", "large").says(key.ID())
	for _, id := range []string{"slow", "slow-backup"} {
		h.run("job", "limit", id, "0")
		h.awaitJob(id, pausedFor(key.ID()))
	}
	h.kill()
	h.up(3, "--backup-key", file)
	h.wait("slow")
	h.wait("slow-backup")
	h.run("inspect", at("slow"), "--check", "--backup-key", file)
	h.kill()
	h.checkNowhere(h.dir, text[len(text)-40:len(text)-1], key.ObjectKey(), fmt.Appendf(nil, "%x", key.ObjectKey()))
}

// checkNowhere fails the test if a file under dir holds any of the secrets.
func (o *operator) checkNowhere(dir string, secrets ...[]byte) {
	o.Helper()
	o.must(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		data, err := os.ReadFile(path)
		if i := slices.IndexFunc(secrets, func(secret []byte) bool { return bytes.Contains(data, secret) }); i >= 0 {
			o.Errorf("%s holds secret %d", path, i)
		}
		return err
	}))
}
