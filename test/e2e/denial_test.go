package e2e

import (
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/longshore-db/longshore/internal/lab/emulator"
)

// These tests measure in refusals, which a busy machine makes no faster than an idle one.

func TestADenialWithoutTheRightToListPausesTheJob(t *testing.T) {
	// The cluster is denied 55 requests a second at most, so these take 30 s or more.
	const denials = 1700
	simulate(t, func(o *operator) {
		s := o.generate("b", medium)
		from := o.withoutListing(s)
		o.up(3)
		o.store.SetFaults(emulator.Faults{Match: ".sst", Denied: true})
		restore := o.startRestore(from, "--id", "j")
		j := o.awaitJob("j", func(j job) bool { return j.State == "failed" || o.store.Stats().Faults >= denials && j.Seconds > 30 })
		if o.Logf("%d denials took %.0f s", denials, j.Seconds); !pausedFor("denied")(j) {
			o.Fatalf("the job is %+v", j)
		}
		o.store.SetFaults(emulator.Faults{})
		o.succeeds(restore)
		o.checkData(s.contents)
	})
}

// countingTries returns a URL for a backup, and a function that gives the most downloads and the most
// one-byte probes that the store has refused of any one file through that URL.
func (o *operator) countingTries(s sample) (string, func() (downloads, probes int)) {
	var mu sync.Mutex
	tries, most := map[bool]map[string]int{false: {}, true: {}}, map[bool]int{}
	from := o.behindProxy(s, func(r *http.Response) error {
		if file, probe := r.Request.URL.Path, r.Request.Header.Get("Range") == "bytes=0-0"; r.StatusCode == http.StatusForbidden {
			mu.Lock()
			defer mu.Unlock()
			tries[probe][file]++
			most[probe] = max(most[probe], tries[probe][file])
		}
		return nil
	})
	return from, func() (int, int) {
		mu.Lock()
		defer mu.Unlock()
		return most[false], most[true]
	}
}

func TestManyArchivedFilesHoldUpNoOtherTable(t *testing.T) {
	// The nodes try a file 15 times in the first 1.5 s, and then 1.5 times a second. Once its table is deferred,
	// the leader probes it once a second instead. So an idle machine passes this many tries within 20 s.
	const mostTries, triesPerProbe = 40, 1.5
	simulate(t, func(o *operator) {
		s := o.generate("b", medium)
		o.up(3)
		const archived = "1.sst" // a tenth of the files
		sound := slices.DeleteFunc(s.names(), func(name string) bool {
			return slices.ContainsFunc(s.files[name], func(file string) bool { return strings.Contains(file, archived) })
		})
		o.store.SetFaults(emulator.Faults{Match: archived, Archived: true})
		from, refused := o.countingTries(s)
		restore := o.startRestore(from, "--id", "j")
		waits := func(j job) bool {
			return j.TablesDone == len(sound) && pausedFor("archived")(j) && pausedFor(archived)(j)
		}
		var downloads, probes int // from before the job was last read
		o.awaitJob("j", func(j job) bool {
			if j.TablesDone != len(sound) && float64(downloads)+triesPerProbe*float64(probes) > mostTries {
				o.Fatalf("%d tables have no archived file, but after %d downloads and %d probes of one the job is %+v", len(sound), downloads, probes, j)
			}
			downloads, probes = refused()
			return j.TablesDone == len(sound)
		})
		o.Logf("the other tables opened within %d downloads and %d probes of an archived file", downloads, probes)
		o.awaitJob("j", waits)
		if failed := o.tablesIn("failed"); len(failed) > 0 {
			o.Fatalf("%v have failed", failed)
		}
		waiter := o.start("table", "wait", "*")
		o.run("tables").shows("archived")
		o.kill(o.leadingCoordinator())
		o.awaitJob("j", waits)
		o.store.SetFaults(emulator.Faults{})
		o.succeeds(restore)
		waiter.exits(0)
		o.checkData(s.contents)
	})
}

func TestAJobThatWaitsForAThawNamesLaterTrouble(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.generate("b", medium)
		o.up(3)
		o.store.SetFaults(emulator.Faults{Match: "1.sst", Archived: true})
		restore := o.startRestore(s.url, "--id", "j")
		o.awaitJob("j", pausedFor("wait until the store serves"))
		o.store.SetFaults(emulator.Faults{Expired: true})
		o.awaitJob("j", pausedFor("credentials have expired"))
		o.store.SetFaults(emulator.Faults{})
		o.succeeds(restore)
	})
}
