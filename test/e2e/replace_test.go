package e2e

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/client"
)

// generation returns the tenants' tables, each with a key that says which backup it is from.
func generation(n int) contents {
	data := tenants()
	for _, pairs := range data {
		pairs["generation"] = strconv.Itoa(n)
	}
	return data
}

// A sighting is a request that some generation of a table answered.
type sighting struct {
	table, key   string // key is set for a put
	began, ended time.Time
	generation   int
}

// recordRequests has two clients for each table read its generation and put new keys, until stop is called.
// No request may fail, but a put's outcome may be unknown.
func (o *operator) recordRequests(tables []string) (stop func() []sighting) {
	var (
		stopped atomic.Bool
		clients errgroup.Group
		mu      sync.Mutex
		record  []sighting
	)
	for n, c := range []*client.Client{o.client(), o.client()} {
		for _, table := range tables {
			clients.Go(func() error {
				for i := 0; !stopped.Load(); i++ {
					var err error
					s := sighting{table: table, began: time.Now()}
					if i%2 == 0 {
						s.key = fmt.Sprintf("%d+%d+%d", i%60, n, i) // all over the table's shards
						err = c.Put(o.ctx, table, []byte(s.key), []byte("written"))
					} else {
						var value []byte
						if value, err = c.Get(o.ctx, table, []byte("generation")); err == nil {
							s.generation, err = strconv.Atoi(string(value))
						}
					}
					if s.ended = time.Now(); err == nil {
						mu.Lock()
						record = append(record, s)
						mu.Unlock()
					} else if !errors.Is(err, client.ErrOutcomeUnknown) {
						return fmt.Errorf("%s: %w", table, err)
					}
					time.Sleep(5 * time.Millisecond)
				}
				return nil
			})
		}
	}
	o.Cleanup(func() { stopped.Store(true) })
	return func() []sighting {
		o.Helper()
		stopped.Store(true)
		o.must(clients.Wait())
		return record
	}
}

// placePuts finds the one generation that holds each acknowledged put. prefixes are those of the generations' names.
func (o *operator) placePuts(record []sighting, tables, prefixes []string) {
	c, holders := o.client(), map[[2]string][]int{}
	for n, prefix := range prefixes {
		for _, table := range tables {
			restored := map[string]string{}
			for pair, err := range c.Scan(o.ctx, prefix+table, client.Range{}) {
				o.must(err)
				if at := [2]string{table, string(pair.Key)}; strings.Contains(at[1], "+") {
					holders[at] = append(holders[at], n)
				} else {
					restored[at[1]] = string(pair.Value)
				}
			}
			o.must(compare(prefix+table, restored, generation(n)[table]))
		}
	}
	for i, s := range record {
		if found := holders[[2]string{s.table, s.key}]; len(found) == 1 {
			record[i].generation = found[0]
		} else if s.key != "" {
			o.Fatalf("the acknowledged put of %q into %s is in the generations %v", s.key, s.table, found)
		}
	}
}

// checkOneMoment fails if a group answered from an older generation after it had answered from a newer one.
func (o *operator) checkOneMoment(record []sighting) {
	first := map[string]map[int]sighting{} // by group and generation
	for _, s := range record {
		group, _, _ := strings.Cut(s.table, "/")
		if first[group] == nil {
			first[group] = map[int]sighting{}
		}
		if f, seen := first[group][s.generation]; !seen || s.ended.Before(f.ended) {
			first[group][s.generation] = s
		}
	}
	for _, s := range record {
		group, _, _ := strings.Cut(s.table, "/")
		for n, f := range first[group] {
			if n > s.generation && f.ended.Before(s.began) {
				o.Fatalf("%+v came after %+v", s, f)
			}
		}
	}
}

func TestGroupsAreReplacedAtOneMomentUnderFaults(t *testing.T) {
	o := newOperator(t)
	o.up(4)
	o.replaceUnderFaults(func(...string) { o.up(4) })
}

// Every other process runs the new program, so leaders and followers of both releases meet.
func TestGroupsAreReplacedUnderFaultsInAHalfDoneUpgrade(t *testing.T) {
	t.Parallel()
	for name, release := range map[string]string{"fifth": fifthRelease, "sixth": sixthRelease} {
		t.Run(name, func(t *testing.T) {
			o := newOperator(t)
			old, programs := o.withRelease(release), map[string]string{}
			old.up(4)
			for i, p := range o.processes().Processes() {
				if programs[p.Name] = old.program; i%2 == 0 {
					programs[p.Name] = binary
					old.roll(binary, p.Name)
				}
			}
			o.replaceUnderFaults(func(names ...string) {
				for name, program := range programs {
					if len(names) == 0 || slices.Contains(names, name) {
						o.restartWith(program, name)
					}
				}
			})
		})
	}
}

// replaceUnderFaults replaces groups of tables beside clients, and kills processes meanwhile. restart starts
// the named processes again, or all if none is named.
func (o *operator) replaceUnderFaults(restart func(names ...string)) {
	tables := generation(0).names()
	o.restore(o.importData("b0", generation(0), "--file-size", "256KiB").url, "--shard-size", "1MiB")
	stop := o.recordRequests(tables)
	var prefixes []string
	for n, victims := range []func() []string{
		nil,
		func() []string { return []string{o.leadingCoordinator()} },
		func() []string { return o.shards()[0].Replicas[:1] },
		func() []string { return nil }, // every process
	} {
		id := fmt.Sprint("b", n+1)
		prefixes = append(prefixes, fmt.Sprintf("old%d/", n))
		o.run("restore", o.importData(id, generation(n+1), "--file-size", "256KiB").url, "--id", id, "--detach", "--shard-size", "1MiB",
			"--group-by", "/", "--replace", "--keep-old", prefixes[n], "--ready-copies", strconv.Itoa(1+n%3))
		if victims != nil {
			names := victims()
			o.awaitJob(id, func(j job) bool { return j.BytesDone > 0 })
			o.kill(names...)
			restart(names...)
		}
		o.wait(id)
	}
	record := stop()
	o.placePuts(record, tables, append(prefixes, ""))
	o.checkOneMoment(record)
	for n := range prefixes {
		if !slices.ContainsFunc(record, func(s sighting) bool { return s.key != "" && s.generation == n }) {
			o.Errorf("none of %d requests wrote to generation %d", len(record), n)
		}
	}
	o.run("verify")
}

func TestAReplacementThatFailsOrIsCancelledLeavesTheOldTables(t *testing.T) {
	simulate(t, func(o *operator) {
		old, fresh := generation(0), o.importData("b1", generation(1), "--file-size", "256KiB")
		delete(old, "tenant0/settings")
		o.up(3)
		o.restore(o.importData("b0", old).url)
		o.start("restore", fresh.url, "--keep-old", "old/").exits(2).says("--replace")
		o.run("table", "create", "taken/tenant1/orders")
		o.fail("restore", fresh.url, "--replace", "--keep-old", "taken/").says("taken/tenant1/orders", "--keep-old")
		o.run("table", "drop", "taken/tenant1/orders")

		repair := o.edit(fresh.path(fresh.files["tenant1/orders"][0]), flipABit)
		o.fail("restore", fresh.url, "--id", "j", "--group-by", "/", "--replace", "--keep-old", "old/")
		failed := old.only("tenant1/orders", "tenant1/settings")
		kept := old.only("tenant0/orders", "tenant2/orders", "tenant2/settings", "tenant3/orders", "tenant3/settings")
		want := generation(1).add("", failed).add("old/", kept)
		o.checkData(want)
		o.fail("table", "create", "old/tenant1/orders").says("job j")
		o.fail("restore", fresh.url, "--id", "other", "--replace").says("job j")
		repo := strings.Replace(fresh.url, "/b1", "/repo", 1)
		o.run("backup", "--repo", repo) // of the tables that serve

		o.run("job", "cancel", "j")
		o.checkData(want)
		repair()
		o.restore(fresh.url, "--replace", "--id", "again")
		o.checkData(generation(1).add("old/", kept))
		o.restore(repo, "--replace")
		o.checkData(want)
		o.awaitShape()
	})
}

func TestAnEncryptedPointIsVerifiedAndPutBackFromAMirror(t *testing.T) {
	h := newHistory(newOperator(t), 1, 3)
	h.useKey(3)
	h.run("backup", "--repo", h.repo.url)
	h.write("large", map[string]string{historyKey(1): "good", historyKey(2): ""})
	h.run("backup", "--repo", h.repo.url)
	mirror := h.store.url("mirror")
	h.run("backups", "copy", h.repo.url, mirror)
	good := contents{}
	for name, pairs := range h.now {
		good[name] = maps.Clone(pairs)
	}
	h.write("large", map[string]string{historyKey(1): "bad"})
	h.must(filepath.Walk(h.repo.dir, func(path string, file fs.FileInfo, err error) error {
		if err == nil && file.Size() > 200_000 {
			h.edit(path, flipABit)
		}
		return err
	}))

	h.fail("restore", h.repo.url, "--verify-only", "--id", "alone").says("large")
	h.restore(h.repo.url, "--verify-only", "--id", "both", "--mirror", mirror)
	h.restore(h.repo.url, "--replace", "--keep-old", "bad/", "--mirror", mirror)
	h.run("job", "cancel", "alone")
	h.checkExport(good.add("bad/", h.now))
	h.awaitShape()
}
