package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/storage/repository"
)

func TestAMirrorOfAnotherRepositoryIsRefused(t *testing.T) {
	simulate(t, func(o *operator) {
		h := newHistory(o, 1, 3)
		h.run("backup", "--repo", h.repo.url)
		continued, unrelated := filepath.Join(h.work, "continued"), filepath.Join(h.work, "unrelated")
		h.run("backups", "copy", h.repo.url, continued)
		h.stopCluster()
		h.dir += "-new"
		h.up(3)
		h.run("restore", continued)
		h.run("backup", "--repo", continued, "--take-over")
		h.run("backup", "--repo", unrelated)
		h.fail("restore", h.repo.url, "--mirror", unrelated, "--prefix", "x/").says("is not a copy of")
		h.run("restore", h.repo.url, "--mirror", continued, "--prefix", "x/")
	})
}

func TestARestoreWithoutAHoldOpensNoTableEarlyAndTakesItLater(t *testing.T) {
	simulate(t, func(o *operator) {
		h := newHistory(o, 1, 3)
		repo := filepath.Join(h.work, "main")
		h.run("backup", "--repo", repo)
		holds := filepath.Join(repo, "holds")
		h.must(os.RemoveAll(holds))
		h.must(os.WriteFile(holds, nil, 0o600)) // no hold can be stored under a file
		h.fail("restore", repo, "--prefix", "x/", "--id", "back").says("a prune could delete it", "--without-hold")
		h.run("restore", repo, "--prefix", "x/", "--id", "back", "--rate-limit", "10kB/s", "--detach", "--without-hold").says("cannot hold", "only with three copies")
		h.run("restore", repo, "--prefix", "x/", "--id", "back", "--rate-limit", "10kB/s", "--detach") // it attaches
		h.run("job", "show", "back", "--json").shows(`"ready_copies":3`)
		h.must(os.Remove(holds))
		h.awaitJob("back", func(job) bool {
			found, _ := filepath.Glob(filepath.Join(holds, "restore-*"))
			return len(found) > 0
		})
	})
}

// backUpWithReadOnlyCopy returns a new repository, and a copy of it that takes no holds.
func (h *history) backUpWithReadOnlyCopy() (repo, readOnly string) {
	repo, readOnly = filepath.Join(h.work, "main"), filepath.Join(h.work, "read-only")
	h.run("backup", "--repo", repo)
	h.run("backups", "copy", repo, readOnly)
	holds := filepath.Join(readOnly, "holds")
	h.must(os.RemoveAll(holds))
	h.must(os.WriteFile(holds, nil, 0o600)) // no hold can be stored under a file
	return repo, readOnly
}

func TestAJobMovesToItsMirrorWithoutAHoldOnlyByConsent(t *testing.T) {
	simulate(t, func(o *operator) {
		h := newHistory(o, 1, 3)
		repo, readOnly := h.backUpWithReadOnlyCopy()
		h.run("restore", repo, "--mirror", readOnly, "--prefix", "x/", "--id", "back", "--rate-limit", "1kB/s", "--detach")
		h.run("job", "pause", "back")
		h.must(os.Rename(repo, repo+"-lost"))
		h.fail("restore", readOnly, "--prefix", "x/", "--id", "back", "--detach").says("--without-hold")
		h.run("restore", readOnly, "--prefix", "x/", "--id", "back", "--detach", "--without-hold").says("prune nothing")
		h.run("restore", readOnly, "--prefix", "x/", "--id", "back", "--detach") // it attaches, and moves nothing
		h.run("job", "limit", "back", "0")
		h.run("job", "resume", "back")
		h.run("job", "wait", "back")
	})
}

func TestAJobMovesToACopyWithoutAHoldOnlyByConsent(t *testing.T) {
	simulate(t, func(o *operator) {
		h := newHistory(o, 1, 3)
		repo, readOnly := h.backUpWithReadOnlyCopy()
		h.run("restore", repo, "--prefix", "x/", "--id", "back", "--rate-limit", "1kB/s", "--detach")
		h.run("job", "pause", "back")
		h.must(os.Rename(repo, repo+"-lost"))
		h.fail("restore", readOnly, "--prefix", "x/", "--id", "back", "--rate-limit", "1kB/s", "--detach").says("--without-hold")
		h.fail("job", "resume", "back", "--from", readOnly).says("--without-hold")
		h.run("job", "resume", "back", "--from", readOnly, "--without-hold").says("prune nothing", "three copies")
		h.run("job", "limit", "back", "0")
		h.run("job", "wait", "back")
	})
}

func TestARestoreThatEndsWhileItsFolderIsAwayReleasesItsHoldLater(t *testing.T) {
	simulate(t, func(o *operator) {
		h := newHistory(o, 1, 3)
		repo, mirror := filepath.Join(h.work, "main"), filepath.Join(h.work, "mirror")
		h.run("backup", "--repo", repo)
		h.run("backups", "copy", repo, mirror)
		h.run("restore", repo, "--mirror", mirror, "--prefix", "x/", "--id", "back", "--rate-limit", "1kB/s", "--detach")
		awaitRelease := func(dir string) {
			h.eventually(func() error {
				found, _ := filepath.Glob(filepath.Join(dir, "holds", "restore-*"))
				return unless(len(found) == 0, "%v stand", found)
			})
		}
		h.must(os.Rename(repo, repo+"-away"))
		h.run("job", "cancel", "back")
		awaitRelease(mirror)
		h.must(os.Rename(repo+"-away", repo))
		awaitRelease(repo)
	})
}

func TestAnEmptyClusterWithOtherPatternsAddsNoPoint(t *testing.T) {
	simulate(t, func(o *operator) {
		h := newHistory(o, 1, 3)
		h.run("backup", "--repo", h.repo.url)
		h.stopCluster()
		h.dir += "-new"
		h.up(3)
		h.run("table", "create", "heartbeat")
		h.fail("backup", "--repo", h.repo.url, "--exclude", "scratch/*").says("another cluster")
	})
}

func TestAPartialPointIsRestoredOnlyByItsID(t *testing.T) {
	simulate(t, func(o *operator) {
		h := newHistory(o, 1, 3)
		h.run("backup", "--repo", h.repo.url)
		h.run("table", "drop", "large", "--yes")
		h.run("backup", "--repo", h.repo.url)
		h.run("restore", h.repo.url, "--point", h.list()[0].ID, "--tables", "large", "--rate-limit", "1kB/s", "--detach")
		h.run("backup", "--repo", h.repo.url, "--allow-partial")
		h.fail("restore", h.repo.url, "--prefix", "x/").says("lacks the tables", "large", "partial")
		h.run("restore", h.repo.url, "--prefix", "x/", "--tables", "small", "--dry-run")
		h.run("restore", h.repo.url, "--prefix", "x/", "--point", h.list()[2].ID, "--dry-run")
		h.must(os.Remove(h.repo.path("points/" + h.list()[1].ID + ".json")))
		h.fail("restore", h.repo.url, "--prefix", "x/").says("large", "the earlier point "+h.list()[0].ID)
	})
}

func TestNoTimeChoosesARehearsalsPointOnceTheOwnerIsBack(t *testing.T) {
	simulate(t, func(o *operator) {
		h := newHistory(o, 1, 3)
		h.run("backup", "--repo", h.repo.url)
		rehearsal, lagging := h.with(), filepath.Join(h.work, "lagging")
		rehearsal.dir += "-rehearsal"
		o.Cleanup(rehearsal.stopCluster)
		rehearsal.up(3)
		rehearsal.run("restore", h.repo.url).shows("needs --take-over")
		rehearsal.fail("backup", "--repo", h.repo.url).says("no restore changes that", "--take-over")
		rehearsal.run("backup", "--repo", h.repo.url, "--take-over")
		h.run("backups", "copy", h.repo.url, lagging)
		h.fail("backup", "--repo", h.repo.url).says("--take-over")
		h.run("restore", h.repo.url, "--prefix", "look/")
		standing := []string{"backup", "--repo", h.repo.url, "--take-over", "--every", "8760h", "--id", "standing"}
		h.run(standing...)
		h.run(standing...)
		h.run("backups", "list", h.repo.url).shows("disputed")
		all := h.list()
		then := repository.TimeOf(all[1].ID).Format(time.RFC3339Nano)
		for _, urls := range [][]string{{h.repo.url}, {lagging, "--mirror", h.repo.url}} {
			h.fail(append([]string{"restore", "--prefix", "x/", "--as-of", then}, urls...)...).says("disputed", "--point "+all[1].ID, "--point "+all[0].ID)
		}
		h.run("restore", h.repo.url, "--prefix", "x/", "--point", all[1].ID)

		rehearsal.run("backup", "--repo", h.repo.url, "--take-over")
		h.fail(standing...).says("has used its --take-over", "without --every")
		h.run(standing[:4]...)
		h.run(standing...)
		h.run("backups", "prune", h.repo.url, "--keep-last", "1").shows("Left " + all[1].ID + ", which is a former owner's last point")
		h.run("backups", "prune", h.repo.url, "--delete", all[1].ID).shows("Deleted "+all[1].ID, "Deleted 1 point")
		rehearsal.fail("backup", "--repo", h.repo.url).says("taken the repository over")
	})
}

func TestAJobThatHasYetToAddAPointTakesNothingFromTheNextOwner(t *testing.T) {
	h := newHistory(newOperator(t), 1, 3)
	h.run("backup", "--repo", h.repo.url)
	// While a point is dated after its clock, the job takes no cut.
	misdated := h.repo.path("points/29990101-000000.000-00000000.json")
	h.must(os.WriteFile(misdated, []byte("{}"), 0o600))
	h.run("backup", "--repo", h.repo.url, "--take-over", "--id", "late", "--detach")
	h.awaitJob("late", func(j job) bool { return strings.Contains(j.Reason, "dated after") })
	h.kill()
	h.must(os.Remove(misdated))
	next := h.with()
	next.dir += "-new"
	t.Cleanup(next.stopCluster)
	next.up(3)
	next.run("restore", h.repo.url, "--point", h.list()[0].ID)
	next.run("backup", "--repo", h.repo.url, "--take-over")
	h.up(3)
	h.fail("job", "wait", "late").says("taken the repository over")
	next.run("backup", "--repo", h.repo.url)
}

// A full point is dated at its cut, and stored after later ones.
func TestNoTimePassesOverALostPointThatWasSlowToStore(t *testing.T) {
	h := newHistory(newOperator(t), 1, 3)
	h.run("backup", "--repo", h.repo.url, "--every", "1s", "--id", standingJob)
	h.run("backup", "--repo", h.repo.url, "--full", "--id", "slow", "--rate-limit", "100B/s", "--detach")
	var cut time.Time
	h.eventually(func() error {
		job := decodeOne[struct {
			AsOf int64 `json:"as_of_unix_ms"`
		}](h.run("job", "show", "slow", "--json"))
		cut = time.UnixMilli(job.AsOf)
		return unless(job.AsOf != 0, "the full backup has no cut")
	})
	h.awaitPoint()
	h.run("job", "limit", "slow", "0")
	h.run("job", "wait", "slow")
	h.awaitPoint()
	h.run("job", "cancel", standingJob)
	all := h.list()
	for i, p := range all[1:] {
		h.run("inspect", h.repo.url, "--as-of", repository.TimeOf(p.ID).Add(-time.Millisecond).Format(time.RFC3339Nano)).shows(all[i].ID)
	}
	slow := slices.IndexFunc(all, func(p recoveryPoint) bool { return repository.TimeOf(p.ID).Equal(cut) })
	h.must(os.Remove(h.repo.path("points/" + all[slow].ID + ".json")))
	h.fail("restore", h.repo.url, "--prefix", "x/", "--as-of", all[slow].Time).says("--point " + all[slow-1].ID)
	h.fail("restore", h.repo.url, "--replace", "--as-of", time.Now().Add(time.Hour).Format(time.RFC3339)).says("yet to come")
}

// A copy of a coordinator's folder has another lock, as the folder has after a reboot.
func TestAClusterKeepsItsRepositoryUnlessAllItsCoordinatorsRebootAtOnce(t *testing.T) {
	h := newHistory(newOperator(t), 1, 3)
	h.run("backup", "--repo", h.repo.url, "--every", "8760h", "--id", standingJob)
	reboot := func(names ...string) {
		h.kill(names...)
		for _, name := range names {
			h.rollBack(name, h.snapshot(name))
		}
		h.up(3)
	}
	h.kill()
	h.up(3)
	h.run("backup", "--repo", h.repo.url)
	for _, names := range [][]string{allCoordinators[:2], allCoordinators[2:], allCoordinators[:1]} {
		reboot(names...)
		h.awaitProblems()
		h.run("backup", "--repo", h.repo.url)
	}

	reboot(allCoordinators...)
	h.awaitStatusWords(true, "cannot be told from a copy of its disks", "--take-over")
	h.fail("backup", "--repo", h.repo.url).says("cannot be told from a copy of its disks")
	h.run("backup", "--repo", filepath.Join(h.work, "another"))
	h.fail("backup", "--repo", h.repo.url).says("--take-over")
	h.run("backup", "--repo", h.repo.url, "--take-over")
	h.awaitProblems()
}
