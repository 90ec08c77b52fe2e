package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestRepeatingAReplacementDiscardsNoWrite(t *testing.T) {
	simulate(t, func(o *operator) {
		data := contents{"a": {"k": "1"}, "b": {"k": "1"}}
		good, other := o.importData("good", data), o.importData("other", contents{"a": {"k": "2"}})
		o.must(os.CopyFS(filepath.Join(o.store.dir, "copy"), os.DirFS(good.dir)))
		o.up(3)
		o.restore(good.url)
		first := o.restore(good.url, "--replace", "--tables", "a")
		o.restore(good.url, "--replace", "--tables", "b")
		o.run("put", "a", "later", "write")
		for _, repeat := range [][]string{{good.url, "--tables", "a"}, {o.store.url("copy"), "--tables", "a"}, {good.url, "--exclude", "b"}} {
			o.fail(append([]string{"restore", "--replace"}, repeat...)...).says(first.ID, "pass a new --id")
		}
		o.checkData(contents{"a": {"k": "1", "later": "write"}, "b": {"k": "1"}})

		o.restore(other.url, "--replace")
		o.fail("restore", good.url, "--replace", "--tables", "a").says(first.ID)
		o.restore(good.url, "--replace", "--tables", "a", "--id", "again")
		o.checkData(data)
	})
}

func TestAJobThatVerifiesSpeaksOnlyForItsOwnCopy(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.generate("b", medium)
		o.must(os.CopyFS(filepath.Join(o.store.dir, "copy"), os.DirFS(s.dir)))
		mend := o.edit(filepath.Join(o.store.dir, "copy", s.lastFile()), flipABit)
		o.up(3)
		o.store.hold(s.key(s.lastFile()))
		o.run("restore", s.url, "--verify-only", "--id", "j", "--detach")
		o.awaitJob("j", func(j job) bool { return j.TablesDone > 0 })
		o.run("restore", s.url, "--verify-only", "--id", "j", "--detach").says("Attached to job j")
		own := decodeOne[job](o.run("restore", s.url, "--verify-only", "--detach", "--json"))
		o.must(unless(own.ID != "j", "a new check counts what an earlier one has read"))
		o.run("job", "cancel", own.ID)
		o.fail("restore", o.store.url("copy"), "--verify-only", "--id", "j").says("other copies")
		rotten := decodeOne[job](o.run("restore", o.store.url("copy"), "--verify-only", "--detach", "--json"))
		o.store.release()
		o.wait("j")
		o.fail("job", "wait", rotten.ID).says(s.lastFile())

		o.fail("restore", s.url, "--verify-only", "--id", "j").says("has ended")
		mend()
		o.restore(o.store.url("copy"), "--verify-only")
	})
}

func TestARepeatAttachesOnlyToAJobThatDoesWhatItAsks(t *testing.T) {
	simulate(t, func(o *operator) {
		o.restored(3, small)
		main, offsite := o.store.url("main"), o.store.url("offsite")
		o.run("backup", "--repo", main, "--id", "nightly")
		o.fail("backup", "--repo", main, "--id", "nightly").says("lacks later writes")

		restore := func(url string, flags ...string) []string {
			return append([]string{"restore", url, "--prefix", "back/", "--rate-limit", "1kB/s", "--detach"}, flags...)
		}
		o.run(restore(main, "--id", "j", "--mirror", o.store.url("misspelt"))...)
		o.fail(restore(main, "--ready-copies", "3")...).says("--ready-copies 2")
		o.fail(restore(main, "--shard-size", "77MiB")...).says("--shard-size")
		o.run("backup", "--repo", main, "--allow-partial")
		o.run("backups", "copy", main, offsite)
		o.run(restore(offsite)...).says("Attached to job j")
		o.run("job", "limit", "j", "0")
		o.run("job", "wait", "j").shows("when the job began: cannot read the backup at")
	})
}

func TestARepeatDoesNotPassAPausedStandingBackup(t *testing.T) {
	simulate(t, func(o *operator) {
		o.up(3)
		o.run("table", "create", "t")
		standing := []string{"backup", "--repo", o.store.url("main"), "--every", "1h", "--id", "standing"}
		o.run(standing...)
		o.fail(append(standing, "--take-over")...).says("does something else")
		o.run("job", "pause", "standing")
		o.fail(standing...).says("adds no points")
	})
}

func TestARepeatDoesNotPassForAnotherFullPoint(t *testing.T) {
	simulate(t, func(o *operator) {
		o.up(3)
		o.run("table", "create", "t")
		full := []string{"backup", "--repo", o.store.url("main"), "--full"}
		o.run(append(full, "--every", "1h")...)
		o.fail(append(full, "--every", "1h")...).says("has stored its full point", "leave out --every")
		o.run(full...)
	})
}

func TestWithTheRepositoryLostARepeatMustMeanTheJobsPoint(t *testing.T) {
	simulate(t, func(o *operator) {
		o.restored(3, small)
		repository := filepath.Join(o.work, "repository")
		o.run("backup", "--repo", repository)
		o.run("backup", "--repo", repository)
		points, err := os.ReadDir(filepath.Join(repository, "points"))
		o.must(err)
		restore := func(point int) []string {
			id, _, _ := strings.Cut(points[point].Name(), ".json")
			return []string{"restore", repository, "--replace", "--id", "rollback", "--point", id}
		}
		o.run("restore", repository, "--replace", "--id", "rollback")
		o.must(os.Rename(repository, repository+"-lost"))
		o.fail(restore(0)...).says("cannot tell whether job rollback")
		o.run(restore(1)...)
	})
}
