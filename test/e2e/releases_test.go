package e2e

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
	"github.com/longshore-db/longshore/internal/version"
)

// The commits of earlier releases.
const (
	thirdRelease  = "dc4270b3fae3bd468f7f0e934ba66fa9281604e0"
	fourthRelease = "c3ae9b1d18e1ca254cf04c725e9d4682f16f3a7b"
	fifthRelease  = "47955238719c2f24aec3f38dc0e65b2ce1aac99e"
	sixthRelease  = "f33ba29bd2c1c1c86a7626cdc6bff13b74b37992"
)

// withRelease builds a release from the repository's history, and returns an operator whose commands run that program.
func (o *operator) withRelease(commit string) *operator {
	o.Helper()
	if shallow, _ := exec.CommandContext(o.ctx, "git", "rev-parse", "--is-shallow-repository").Output(); string(shallow) != "false\n" {
		o.Skip("needs a git clone with the whole history")
	}
	inner := o.with()
	inner.program = filepath.Join(o.work, "longshore-"+commit[:8])
	source := inner.program + "-source"
	o.must(os.Mkdir(source, 0o700))
	runIn := func(dir, program string, args ...string) {
		cmd := exec.CommandContext(o.ctx, program, args...)
		cmd.Dir = dir
		output, err := cmd.CombinedOutput()
		o.must(unless(err == nil, "build the release: %s: %v\n%s", cmd, err, output))
	}
	runIn("../..", "git", "archive", "--output", filepath.Join(source, "all.tar"), commit)
	runIn(source, "tar", "-xf", "all.tar")
	runIn(source, "go", "build", "-trimpath", "-race=false", "-buildvcs=false", "-o", inner.program, "./cmd/longshore")
	o.must(os.RemoveAll(source))
	return inner
}

// CI runs this early, so that the compiler does not compete with the tests of clusters.
func TestEarlierReleasesBuild(t *testing.T) {
	o := newOperator(t)
	for _, commit := range []string{thirdRelease, fourthRelease, fifthRelease, sixthRelease} {
		o.withRelease(commit).run("--help").shows("restore")
	}
}

func TestUpgradeFromTheFifthRelease(t *testing.T) { newOperator(t).upgradeFrom(fifthRelease, 5) }

func TestUpgradeFromTheSixthRelease(t *testing.T) { newOperator(t).upgradeFrom(sixthRelease, 6) }

// upgradeFrom follows docs/upgrade.md beside clients, and goes back once on the way. The old program
// has begun a standing backup, a restore, a replacing restore and a backup, and the new one must carry them all on.
func (o *operator) upgradeFrom(release string, from uint32) {
	old, repo, slowCopy, lastCopy := o.withRelease(release), o.store.url("repo"), o.store.url("slow"), o.store.url("last")
	settled, loading := o.generate("settled", small), o.generate("loading", medium)
	replacement := old.importData("replacement", contents{"replaced": {"key": "new"}})
	old.up(4)
	old.run("restore", settled.url, "--prefix", "settled/")
	want := contents{}.add("settled/", settled.contents)
	old.createWithValue(want, "replaced")
	old.createWithValue(want, "steps")
	live := old.createTables(4)
	old.run("backup", "--repo", repo, "--every", "1s", "--id", standingJob, "--tables", "settled/*", "--tables", "live-*", "--tables", "steps")
	stop := o.failNoRequest(live)
	o.store.hold(loading.key(loading.lastFile()))
	o.store.hold(replacement.key(replacement.lastFile()))
	old.run("restore", loading.url, "--id", "loading", "--detach")
	old.awaitJob("loading", partlyDone)
	old.run("restore", replacement.url, "--replace", "--id", "replacing", "--detach")

	var all []string
	for _, p := range o.processes().Processes() {
		all = append(all, p.Name)
	}
	roll := func(by *operator, program string, names ...string) {
		for _, name := range names {
			by.roll(program, name)
			key := fmt.Sprint(len(want["steps"]))
			old.run("put", "steps", key, name)
			want["steps"][key] = name
		}
	}
	slices.Reverse(all)
	roll(old, binary, all[:len(all)-1]...)
	o.fail("upgrade", "finish").says(fmt.Sprint("stays at version ", from), all[len(all)-1])
	roll(o, binary, all[len(all)-1])
	o.checkVersions(version.Newest, from)
	o.awaitStandingPoint()

	// The old program reads the folders that the new one has written, and builds on its points.
	roll(o, old.program, all...)
	old.awaitStandingPoint()
	old.run("restore", repo, "--tables", "steps", "--prefix", "back/")
	want["back/steps"] = maps.Clone(want["steps"])

	old.run("backup", "--to", slowCopy, "--tables", "settled/*", "--id", "slow", "--rate-limit", "100B/s", "--detach")
	slices.Reverse(all) // coordinators first, this time
	first := len(allCoordinators) + 1
	roll(o, binary, all[:first]...)
	o.run("job", "limit", "slow", "0") // `node maintain` would not let the last copy of its snapshot go
	o.run("job", "wait", "slow")
	roll(o, binary, all[first:]...)
	old.run("backup", "--to", lastCopy, "--tables", "settled/*", "--id", "last", "--rate-limit", "100B/s", "--detach")
	o.run("upgrade", "finish")
	o.checkVersions(version.Newest, version.Newest)
	for _, name := range []string{"coordinator-1", "node-1"} {
		o.restartWith(old.program, name)
		o.awaitLog(name, "a later release of Longshore wrote this data")
		o.restartWith(binary, name)
		o.awaitRejoined(name)
	}

	o.finishHeld()
	o.run("job", "limit", "last", "0")
	o.wait("loading")
	o.wait("replacing")
	o.run("job", "wait", "last")
	stop()
	want.add("", live).add("", loading.contents).add("", replacement.contents)

	// Once a shard has been in a point of the new version, the next are made from its written keys, also after a restart.
	for _, name := range []string{"node-2", "node-3"} {
		roll(o, binary, name)
		o.awaitStandingPoint()
	}
	o.checkHasHadSlices(filepath.Join(o.store.dir, "repo"), o.awaitStandingPoint(), "steps")

	// The last point builds on those of both programs, so it lacks any change that one of them missed.
	o.restore(repo, "--point", o.awaitStandingPoint(), "--prefix", "point/")
	want.add("point/", live).add("point/", want.only("steps")).add("point/settled/", settled.contents)
	o.restore(slowCopy, "--prefix", "slow/")
	o.restore(lastCopy, "--prefix", "last/")
	o.awaitWhole()
	o.checkData(want.add("slow/settled/", settled.contents).add("last/settled/", settled.contents))
}

func (o *operator) checkHasHadSlices(dir, point, table string) {
	o.Helper()
	store, err := objstore.Open(o.ctx, dir, objstore.Options{})
	o.must(err)
	defer store.Close()
	b, err := repository.Open(o.ctx, objstore.Retrying(store), nil, point)
	o.must(err)
	tables, err := b.Tables(o.ctx, backup.Selection{Include: []string{table}})
	o.must(err)
	o.must(unless(tables[0].ChangedIn != "", "no point has stored table %s from its keys", table))
}
