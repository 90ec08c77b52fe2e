package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/lab/emulator"
)

// copyToFolder copies a backup out of the store, so that the store's faults do not affect the copy.
func (o *operator) copyToFolder(s sample) sample {
	dir := filepath.Join(o.work, "replicas", s.prefix)
	o.must(os.CopyFS(dir, os.DirFS(s.dir)))
	s.dir, s.url = dir, "file://"+dir
	return s
}

func TestAJobGoesOnFromAnotherCopyOfALostBackup(t *testing.T) {
	t.Parallel()
	for name, move := range map[string]func(url string) []string{
		"job resume":       func(url string) []string { return []string{"job", "resume", "j", "--from", url} },
		"repeated restore": func(url string) []string { return []string{"restore", url, "--detach"} },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(o *operator) {
				s, other := o.generate("b", medium), o.copyToFolder(o.importData("other", tiny))
				replica := o.copyToFolder(s)
				o.up(3)
				restore := o.startHeld(s)
				waiter := o.start("table", "wait", "*")
				o.store.SetFaults(emulator.Faults{Down: true})
				o.kill(o.leadingCoordinator())
				o.up(3)

				o.fail("job", "resume", "j", "--from", other.url).says("different backup", "unchanged")
				o.fail("job", "resume", "j", "--from", replica.url+"-typo").says("found no backup", "unchanged")
				o.fail("restore", replica.url+"-typo", "--id", "j").says("cannot tell")
				if j := o.run("job", "show", "j"); strings.Contains(j.stdout.String(), "Location") {
					o.Fatalf("refused commands have changed the job: %v", j)
				}

				o.run("job", "limit", "j", "1kB/s")
				o.run(move(replica.url)...)
				o.kill(o.leadingCoordinator())
				o.run("job", "limit", "j", "0")
				o.succeeds(restore)
				waiter.exits(0)
				o.run("job", "show", "j").shows(s.url, replica.url)
				if jobs := o.jobs(); len(jobs) != 1 {
					o.Errorf("the jobs are %v", jobs)
				}
				o.checkData(s.contents)
			})
		})
	}
}

func TestResumingAJobThatTheStoreHoldsUpSaysThatItGoesOn(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.generate("b", medium)
		o.up(3)
		o.startHeld(s)
		o.store.SetFaults(emulator.Faults{Denied: true})
		o.run("job", "limit", "j", "0")
		o.awaitJob("j", pausedFor("denied"))
		o.run("job", "resume", "j").says("goes on by itself", "denied")
	})
}

func TestMirrorsMakeUpForEachOther(t *testing.T) {
	simulate(t, func(o *operator) {
		s, other := o.generate("b", medium), o.importData("other", tiny)
		copies := []sample{s, o.copyToFolder(s)}
		o.up(3)
		o.fail("restore", s.url, "--mirror", other.url).says("different backup")
		o.checkUntouched()

		damages := []func([]byte) []byte{remove, flipABit, cutInHalf, addAByte, leaveEmpty}
		for i, table := range s.names() {
			o.edit(copies[i%2].path(s.files[table][0]), damages[i%len(damages)])
		}
		for i, kind := range []string{"tables", "files"} {
			pages, err := filepath.Glob(copies[i].path("pages/*/" + kind + "-*"))
			o.must(err)
			o.edit(pages[0], damages[i])
		}
		o.run("restore", s.url, "--mirror", copies[1].url, "--dry-run")

		// Only a file that is damaged in every copy fails its table.
		lost := s.files[s.names()[0]][0]
		repair := o.edit(copies[1].path(lost), flipABit)
		o.fail("restore", s.url, "--mirror", copies[1].url, "--id", "j").says("1 of 40 tables failed", lost)
		repair()
		o.run("job", "resume", "j")
		o.wait("j")
		o.checkData(s.contents)
	})
}

func TestARestoreStartsFromAMirrorOfALostBackup(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.generate("b", medium)
		o.up(3)
		// The lost copy may come back, so a file that the mirror lacks only keeps its table waiting.
		repair := o.edit(s.path(s.lastFile()), remove)
		restore := o.startRestore(o.store.url("lost"), "--mirror", s.url, "--id", "j")
		o.awaitJob("j", func(j job) bool { return j.TablesDone == j.Tables-1 && pausedFor(s.lastFile()+" is missing")(j) })
		repair()
		o.succeeds(restore.exits(0).says("Warning: cannot read the backup at " + o.store.url("lost")))
		o.checkData(s.contents)
	})
}
