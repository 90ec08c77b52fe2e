package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/lab/emulator"
)

func TestADenialWithoutTheRightToListPausesTheJob(t *testing.T) {
	o := newOperator(t)
	s := o.generate("b", medium)
	from := o.withoutListing(s)
	o.up(3)
	o.store.SetFaults(emulator.Faults{Match: ".sst", Denied: true})
	restore := o.startRestore(from, "--id", "j")
	j := o.awaitJob("j", func(j job) bool { return j.State == "failed" || j.Seconds > 30 })
	if !pausedFor("denied")(j) {
		t.Fatalf("the job is %+v", j)
	}
	o.store.SetFaults(emulator.Faults{})
	o.succeeds(restore)
	o.checkData(s.contents)
}

func TestManyArchivedFilesHoldUpNoOtherTable(t *testing.T) {
	o := newOperator(t)
	s := o.generate("b", medium)
	o.up(3)
	const archived = "1.sst" // a tenth of the files
	sound := slices.DeleteFunc(s.names(), func(name string) bool {
		return slices.ContainsFunc(s.files[name], func(file string) bool { return strings.Contains(file, archived) })
	})
	o.store.SetFaults(emulator.Faults{Match: archived, Archived: true})
	restore := o.startRestore(s.url, "--id", "j")
	waits := func(j job) bool {
		return j.TablesDone == len(sound) && pausedFor("archived")(j) && pausedFor(archived)(j)
	}
	if j := o.awaitJob("j", func(j job) bool { return j.TablesDone == len(sound) || j.Seconds > 20 }); j.TablesDone != len(sound) {
		t.Fatalf("%d tables have no archived file, but the job is %+v", len(sound), j)
	}
	o.awaitJob("j", waits)
	if failed := o.tablesIn("failed"); len(failed) > 0 {
		t.Fatalf("%v have failed", failed)
	}
	waiter := o.start("table", "wait", "*")
	o.run("tables").shows("archived")
	o.kill(o.leadingCoordinator())
	o.awaitJob("j", waits)
	o.store.SetFaults(emulator.Faults{})
	o.succeeds(restore)
	waiter.exits(0)
	o.checkData(s.contents)
}

func TestAJobThatWaitsForAThawNamesLaterTrouble(t *testing.T) {
	o := newOperator(t)
	s := o.generate("b", medium)
	o.up(3)
	o.store.SetFaults(emulator.Faults{Match: "1.sst", Archived: true})
	restore := o.startRestore(s.url, "--id", "j")
	o.awaitJob("j", pausedFor("wait until the store serves"))
	o.store.SetFaults(emulator.Faults{Expired: true})
	o.awaitJob("j", pausedFor("credentials have expired"))
	o.store.SetFaults(emulator.Faults{})
	o.succeeds(restore)
}
