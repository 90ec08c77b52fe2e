package e2e

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/lab/emulator"
)

const standingJob = "standing"

var standingSeed = flag.Uint64("standing-seed", 0, "the seed of the test of a standing backup")

// awaitStandingPoint waits until the standing job has added a point of the present data, and returns its id.
func (o *operator) awaitStandingPoint() string {
	o.Helper()
	type standing struct {
		Points int    `json:"points"`
		Point  string `json:"point"`
	}
	var first, now *standing
	o.eventually(func() error {
		if c := o.start("job", "show", standingJob, "--json"); c.status() == 0 {
			if now = new(decodeOne[standing](c)); first == nil {
				first = now
			}
		}
		// The next point's cut may have been taken already.
		return unless(now != nil && now.Points > first.Points+1, "the job is at %+v", now)
	})
	return now.Point
}

// awaitPoint is awaitStandingPoint, and remembers the model for that point.
func (h *history) awaitPoint() {
	h.Helper()
	point := h.awaitStandingPoint()
	h.points[point] = contents{}
	for name, pairs := range h.now {
		h.points[point][name] = maps.Clone(pairs)
	}
}

// Points are added all the time, so tables change and faults strike during every step of one. A change that some
// point has missed would be missing from all later ones.
func TestEveryKeptPointOfAStandingBackupRestoresExactly(t *testing.T) {
	const nodes = 4
	h := newHistory(newOperator(t), *standingSeed, nodes)
	h.useKey(nodes)
	h.run("backup", "--repo", h.repo.url, "--every", "1s", "--id", standingJob)
	node := func() string { return fmt.Sprint("node-", 1+h.IntN(nodes)) }
	restart := func(names ...string) { h.kill(names...); h.up(nodes) }
	// Each fault follows writes that no point has yet.
	unseen := func(fault func()) func() {
		return func() {
			h.run("job", "pause", standingJob)
			h.writeUnevenly()
			fault()
			h.run("job", "resume", standingJob)
		}
	}
	faults := []func(){
		func() { restart(node()) },
		func() { restart(h.leadingCoordinator()) },
		unseen(func() { restart("node-1", "node-2", "node-3", "node-4") }),
		func() { h.kill(node()); h.awaitPoint(); h.up(nodes) },
		func() { h.store.SetFaults(emulator.Faults{Errors: 0.03, Cuts: 0.03, Flips: 0.03}) },
		func() { h.run("backups", "prune", h.repo.url, "--keep-within", "1h") },
	}
	for round, fault := range h.Perm(len(faults)) {
		h.changeTables(round)
		h.writeUnevenly()
		faults[fault]()
		h.awaitPoint()
	}
	h.store.SetFaults(emulator.Faults{})
	h.run("job", "cancel", standingJob)

	// The model is known only for some points. Giving up the rest shows that each stands by itself.
	// Nothing was written after the last of them, so it is also known for the newest, whose loss a restore would report.
	all := h.list()
	h.points[all[len(all)-1].ID] = h.points[slices.Max(slices.Collect(maps.Keys(h.points)))]
	for _, p := range all {
		if h.points[p.ID] == nil {
			h.must(os.Remove(h.repo.path("points/" + p.ID + ".json")))
		}
	}
	h.run("backups", "prune", h.repo.url, "--keep-within", "1h")
	copied := filepath.Join(h.work, "copy")
	h.run("backups", "copy", h.repo.url, copied)
	kept := h.list()
	if len(kept) != len(h.points) {
		t.Errorf("%d of %d points are left", len(kept), len(h.points))
	}
	for i, p := range kept {
		h.run("inspect", copied, "--point", p.ID, "--check")
		h.checkRestore(p.ID, []string{h.repo.url, copied}[i%2], "--as-of", p.Time)
	}
}

// A full point is dated at its cut, so the standing backup has newer ones by the time that it is stored.
func TestAFullBackupKeepsDamageOutOfAStandingBackupsLaterPoints(t *testing.T) {
	simulate(t, func(o *operator) {
		h := newHistory(o, 1, 3)
		h.run("backup", "--repo", h.repo.url, "--every", "1s", "--id", standingJob)
		bundles, err := filepath.Glob(h.repo.path("data/*/*/*/*/*.bundle"))
		h.must(err)
		for _, name := range bundles {
			data, err := os.ReadFile(name)
			h.must(err)
			h.must(os.WriteFile(name, make([]byte, len(data)), 0o600))
		}
		if h.start("inspect", h.repo.url, "--check").status() == 0 {
			o.Fatal("the point is not damaged")
		}

		h.run("backup", "--repo", h.repo.url, "--full", "--id", "full", "--rate-limit", "100B/s", "--detach")
		h.eventually(func() error {
			job := decodeOne[struct {
				AsOf int64 `json:"as_of_unix_ms"`
			}](h.run("job", "show", "full", "--json"))
			return unless(job.AsOf != 0, "the full backup has no cut")
		})
		h.awaitPoint()
		h.run("job", "limit", "full", "0")
		h.run("job", "wait", "full")
		h.awaitPoint()
		h.run("inspect", h.repo.url, "--check")
		full := slices.DeleteFunc(h.list(), func(p recoveryPoint) bool { return p.AddedBytes < p.Bytes/2 })
		if len(full) != 2 {
			o.Errorf("these points were stored in full: %+v", full)
		}
	})
}

func TestAReplacedClusterAddsNoMorePoints(t *testing.T) {
	simulate(t, func(o *operator) {
		old := newHistory(o, 1, 3)
		standing := []string{"backup", "--repo", old.repo.url, "--every", "1s", "--id", standingJob}
		old.run(standing...)
		successor := *old
		successor.operator = old.with()
		successor.dir += "-new"
		o.Cleanup(successor.stopCluster)
		successor.up(3)
		successor.restore(old.repo.url)
		old.awaitPoint()
		successor.fail("backup", "--repo", old.repo.url).says("another cluster", "--take-over") // as in a rehearsal

		old.run("job", "pause", standingJob)
		successor.restore(old.repo.url, "--prefix", "again/")
		successor.fail("backup", "--repo", old.repo.url).says("--take-over")
		successor.run("backup", "--repo", old.repo.url, "--take-over")
		successor.run(standing...)
		successor.run("job", "pause", standingJob)
		old.fail("backup", "--repo", old.repo.url).says("taken the repository over", "--take-over")
		copied, stale, fresh := filepath.Join(old.work, "copy"), filepath.Join(old.work, "stale"), filepath.Join(old.work, "fresh")
		old.run("backups", "copy", old.repo.url, copied)
		old.fail("backup", "--repo", copied).says("has taken the repository over")
		successor.fail("backup", "--repo", copied).says("a copy has no owner")
		old.run("backup", "--repo", stale)
		successor.run("backup", "--repo", fresh)
		old.fail("backups", "copy", stale, fresh).says("--take-over")
		old.fail("backup", "--repo", fresh, "--tables", "*").says("--take-over")
		old.run("backups", "copy", stale, fresh, "--take-over")
		old.run("job", "resume", standingJob)
		old.awaitJob(standingJob, func(j job) bool { return strings.Contains(j.Reason, "taken the repository over") })
		old.run("job", "cancel", standingJob)
		old.run("backup", "--repo", old.repo.url, "--take-over")
		old.run("backup", "--repo", old.repo.url)
		// No restore gives the repository back to a cluster that has lost it.
		successor.restore(old.repo.url, "--prefix", "last/")
		successor.run("job", "resume", standingJob)
		successor.awaitJob(standingJob, func(j job) bool { return strings.Contains(j.Reason, "taken the repository over") })
	})
}
