package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/process/local"
	"github.com/longshore-db/longshore/internal/version"
)

// TestARollingUpgrade follows docs/upgrade.md, beside clients and during a restore. The new release is this source tree built
// with the tag nextversion. Once the upgrade is finished, the ordinary build can read none of its log entries.
func TestARollingUpgrade(t *testing.T) {
	const from, to = version.Newest, version.Newest + 1
	o := newOperator(t)
	next := o.buildNextRelease()
	s := o.generate("b", medium)
	o.up(4)
	live := o.createTables(4)
	stop := o.failNoRequest(live)
	restore := o.startHeld(s)
	var all []string
	for _, p := range o.processes().Processes() {
		all = append(all, p.Name)
	}
	last := all[len(all)-1]

	o.roll(next, all[:len(all)-1]...)
	o.run("upgrade").shows("Any process can still go back. Once the new release works on " + last)
	o.fail("upgrade", "finish").says(fmt.Sprint("stays at version ", from), last)
	o.roll(next, last)
	o.checkStatusShowsUpgrade(true)
	o.checkVersions(to, from)

	o.roll(binary, all...)
	o.checkVersions(from, from)

	slices.Reverse(all) // nodes first, this time
	o.roll(next, all...)
	o.must(o.processes().Stop(o.ctx, "coordinator-2"))
	o.leadingCoordinator()
	o.fail("upgrade", "finish").says(fmt.Sprint("stays at version ", from), "coordinator-2")
	o.roll(next, "coordinator-2")
	for range 2 {
		o.run("upgrade", "finish").shows(fmt.Sprint("is at version ", to))
	}
	o.checkVersions(to, to)
	o.checkStatusShowsUpgrade(false)

	for _, name := range []string{"coordinator-1", "node-1"} {
		o.restartWith(binary, name)
		o.awaitLog(name, "a later release of Longshore wrote this data")
		o.restartWith(next, name)
		o.awaitRejoined(name)
	}
	o.finishHeld()
	o.succeeds(restore)
	stop()

	// An empty folder has no mark, so only the handshake keeps the old release out.
	for _, name := range []string{"coordinator-3", "node-2"} {
		o.kill(name)
		o.must(os.RemoveAll(o.processes().DataDir(name)))
		o.restartWith(binary, name)
		o.awaitLog(name, "incompatible releases")
		o.restartWith(next, name)
		o.awaitRejoined(name)
	}
	o.awaitWhole()
	o.checkData(live.add("", s.contents))
}

func TestRecoveringTheCatalogDoesNotFinishAnUpgrade(t *testing.T) {
	o := newOperator(t)
	next, s := o.buildNextRelease(), o.restored(6, small)
	coordinators, nodes := []string{"coordinator-1", "coordinator-2", "coordinator-3"}, []string{"node-1", "node-2", "node-3", "node-4", "node-5", "node-6"}
	o.roll(next, slices.Concat(coordinators, nodes)...)
	o.kill()
	for _, name := range coordinators {
		o.must(os.RemoveAll(o.processes().DataDir(name)))
		o.restartWith(next, name)
	}
	o.leadingCoordinator() // of a blank catalog
	for _, name := range nodes {
		o.restartWith(next, name)
	}
	o.eventually(func() error {
		tables := o.start("tables")
		return unless(tables.status() == 1 && strings.Contains(tables.stderr.String(), "recover --catalog"), "%s", tables)
	})
	o.run("recover", "--catalog")
	o.checkVersions(version.Newest+1, version.Newest)
	o.roll(binary, slices.Concat(coordinators, nodes)...)
	o.checkData(s.contents)
}

func TestANewClusterTakesTheNewestVersionThatAllSupport(t *testing.T) {
	o := newOperator(t)
	next := o.buildNextRelease()
	for oneNodeRuns, want := range map[string]uint32{binary: version.Newest, next: version.Newest + 1} {
		for _, name := range o.blankCluster(3) {
			if name == "node-1" {
				o.restartWith(oneNodeRuns, name)
			} else {
				o.restartWith(next, name)
			}
		}
		o.run("nodes", "--wait", "3")
		o.run("bootstrap")
		o.run("table", "create", "t")
		o.run("put", "t", "k", "v")
		o.run("upgrade").shows(fmt.Sprint("is at version ", want))
		o.stopCluster()
		o.must(os.RemoveAll(o.dir))
	}
}

func (o *operator) buildNextRelease() string {
	o.Helper()
	next := filepath.Join(o.work, "longshore-next")
	output, err := exec.CommandContext(o.ctx, "go", "build", "-buildvcs=false", "-tags", "nextversion", "-o", next, "../../cmd/longshore").CombinedOutput()
	o.must(unless(err == nil, "build the next release: %v\n%s", err, output))
	return next
}

// restartWith stops a process cleanly, if it runs, and starts it with another program.
func (o *operator) restartWith(program, name string) {
	o.Helper()
	cluster, err := local.Open(o.dir, local.Options{Binary: program})
	o.must(err)
	o.must(cluster.Stop(o.ctx, name))
	o.must(cluster.Start(name))
}

// roll restarts one process after another with a program, as the manual says.
func (o *operator) roll(program string, names ...string) {
	o.Helper()
	for _, name := range names {
		node := strings.HasPrefix(name, "node")
		if node {
			o.run("node", "maintain", name)
		}
		o.restartWith(program, name)
		if node {
			o.run("node", "maintain", name, "--end")
		}
		o.awaitRejoined(name)
	}
}

// awaitRejoined waits until a process's present run has joined the cluster, and no shard is short of a copy.
// `status` may still list the lasting kinds of problem.
func (o *operator) awaitRejoined(name string, lasting ...string) {
	o.Helper()
	o.eventually(func() error {
		for _, p := range decodeOne[struct {
			Processes []struct{ Name, Error string } `json:"processes"`
		}](o.run("upgrade", "--json")).Processes {
			if p.Name == name && p.Error != "" {
				return fmt.Errorf("%s: %s", name, p.Error)
			}
		}
		status := o.start("status", "--json")
		status.status()
		for _, p := range decodeOne[struct {
			Problems []struct{ Kind, Summary string } `json:"problems"`
		}](status).Problems {
			if slices.Contains(lasting, p.Kind) || p.Kind == "node_hot" || p.Kind == "backups_stopped" { // the tests cause those, whoever is present
				continue
			}
			// The tests hold one of the job's files back, which stalls and then pauses it.
			silent := strings.Contains(p.Summary, "the store sends nothing") || strings.Contains(p.Summary, "the store has stopped sending")
			if held := p.Kind == "job_stalled" || silent && (p.Kind == "job_paused" || p.Kind == "node_stalled"); !held || !o.store.holding() {
				return fmt.Errorf("%s", status)
			}
		}
		return nil
	})
}

func (o *operator) awaitLog(name, text string) {
	o.Helper()
	o.eventually(func() error { return unless(o.hasLogged(name, text), "the log of %s lacks %q", name, text) })
}

func (o *operator) hasLogged(name, text string) bool {
	log, _ := os.ReadFile(o.processes().LogFile(name)) // it may not exist yet
	return strings.Contains(string(log), text)
}

// checkVersions checks what `nodes` and each process's metrics show.
func (o *operator) checkVersions(program, cluster uint32) {
	o.Helper()
	o.eventually(func() error {
		for _, m := range decode[struct {
			Name     string                  `json:"name"`
			Versions struct{ Newest uint32 } `json:"versions"`
		}](o.run("nodes", "--json")) {
			if m.Versions.Newest != program {
				return fmt.Errorf("`nodes` shows %s at version %d, want %d", m.Name, m.Versions.Newest, program)
			}
			metrics := o.metricsOf(func(other member) bool { return other.Name == m.Name })
			for name, want := range map[string]uint32{`process_version{release="(devel)"}`: program, "version_in_use": cluster, "data_format": cluster} {
				if line := fmt.Sprintf("\nlongshore_%s %d\n", name, want); !strings.Contains(metrics, line) {
					return fmt.Errorf("the metrics of %s lack %q", m.Name, line)
				}
			}
		}
		return nil
	})
}

func (o *operator) createTables(n int) contents {
	o.Helper()
	created := contents{}
	for i := range n {
		name := fmt.Sprint("live-", i)
		o.run("table", "create", name)
		created[name] = map[string]string{}
	}
	return created
}

// failNoRequest writes new keys into each table and reads them back, until stop is called, and adds them to want.
// Unlike keepBusy it repeats nothing and keeps the client's default timeout, so any error fails the test.
func (o *operator) failNoRequest(want contents) (stop func()) {
	c, err := client.Open(o.dir, client.WithDialer(o.dial))
	o.must(err)
	var stopped atomic.Bool
	var clients sync.WaitGroup
	for table, pairs := range want {
		clients.Go(func() {
			var longest time.Duration
			for ; len(pairs) == 0 || !stopped.Load(); time.Sleep(5 * time.Millisecond) {
				key, value, began := fmt.Sprint(len(pairs)), noise(uint64(len(pairs)), 100), time.Now()
				pairs[key] = value
				err := c.Put(o.ctx, table, []byte(key), []byte(value))
				if got, readErr := c.Get(o.ctx, table, []byte(key)); err != nil || readErr != nil || string(got) != value {
					o.Errorf("%s, key %s, at %s: the put gave %v, and the get %.20q and %v", table, key, began.Format(time.StampMilli), err, got, readErr)
					return
				}
				longest = max(longest, time.Since(began))
			}
			o.Logf("%s: %d puts and gets; the longest pair took %s", table, len(pairs), longest)
		})
	}
	stop = sync.OnceFunc(func() {
		stopped.Store(true)
		clients.Wait()
		o.must(c.Close())
	})
	o.Cleanup(stop)
	return stop
}

func (o *operator) checkStatusShowsUpgrade(want bool) {
	o.Helper()
	o.eventually(func() error {
		status := o.start("status")
		status.status() // which may be 1, for a job that the test holds up
		said := status.stdout.String()
		return unless(strings.Contains(said, "Coordinators") && strings.Contains(said, "not finished") == want, "it says %s", said)
	})
}
