package whole_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/test/whole"
)

// zeroData overwrites the data files among some of the repository's objects.
func (m *mirrored) zeroData(paths []string) {
	for _, path := range paths {
		if strings.HasPrefix(path, filepath.Join(m.dir, "data")) {
			data, err := os.ReadFile(path)
			m.Must(err)
			m.Must(os.WriteFile(path, make([]byte, len(data)), 0o600))
		}
	}
}

func TestTheDamageThatFailsADiffCountsAgainstTheBackup(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		m := newMirrored(w)
		m.zeroData(m.added)
		if err := m.Start("diff", m.url, "--tables", "new").Err(); err == nil || !strings.Contains(err.Error(), "damaged") {
			w.Fatalf("the diff has ended with %v", err)
		}
		var err error
		if _, point, damaged := lastGood(m.Cluster); !damaged {
			err = fmt.Errorf("the status calls point %q good", point)
		}
		knownbug.Expect(w, "`status` calls a backup good after a `diff` has failed on its damaged data", "calls point", err)
	})
}

func TestAStandbyReportsTheDamageThatItsMirrorMakesUpFor(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		m, c := newMirrored(w), w.NewCluster("new", 3)
		c.Run("restore", m.url, "--mirror", m.offsite, "--follow", "--tables", "new", "--id", "standby")
		awaitJob(c, at(m.point))
		c.Run("job", "pause", "standby")
		before := m.paths()
		point := jobOf(w, m.Run("backup", "--repo", m.url, "--json")).Point
		m.Run("backups", "copy", m.url, m.offsite)
		m.zeroData(slices.DeleteFunc(m.paths(), func(path string) bool { return slices.Contains(before, path) }))
		w.Store.SetFaults(emulator.Faults{Match: "data/", Stalls: 1, StallFor: time.Millisecond}) // to count those reads
		c.Run("job", "resume", "standby")
		awaitJob(c, at(point))
		time.Sleep(10 * time.Second)
		var err error
		if w.Store.Stats().Faults > 0 && !strings.Contains(c.Run("job", "show", "standby"), rotWarning+m.url) {
			err = errors.New("the standby has read damaged data, and says nothing of it")
		}
		knownbug.Expect(w, "A standby does not report damage in later points that its mirror makes up for", "says nothing", err)
	})
}

func TestAForcedPromotionOutlastsItsCoordinator(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		setRates(c.Nodes(), 4<<20)
		s.putMany("a", 200, 100<<10, true)
		s.addPoint()
		s.Machines().Each((*whole.Machine).Kill)
		watchJob(c, "standby", time.Minute, func(job *api.Job) bool { return job.Phase == "patch" })
		c.Nodes().Each(func(m *whole.Machine) { m.FillDisk(97) })
		forced := c.Start("job", "promote", "standby", "--now", "--force")
		time.Sleep(time.Second)
		leadingCoordinator(c).Kill()
		time.Sleep(time.Minute)
		read := func() error { return c.Start("get", "b", "key", "--timeout", "2s").Err() }
		closed := read()
		knownbug.Expect(w, "A promotion that waits forgets `--force` when the leading coordinator changes", "is being restored", closed)
		if closed != nil {
			w.Within(time.Minute, func() error {
				if job := jobNamed(c, "standby"); !job.Ended() && !strings.Contains(job.Reason, "job promote standby --now --force") {
					return describeJob(job)
				}
				return nil
			})
			_ = runWithin(c, time.Minute, "job", "promote", "standby", "--now", "--force") // the tables differ from their point
			w.Within(time.Minute, read)
		}
		forced.Interrupt()
		_ = forced.Err()
	})
}

func TestADrainNamesTheAbsentNodeThatItWaitsFor(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 6)
		config := twoTables
		config.Bytes, config.Files = 6<<20, 12
		url, _ := w.Store.Generate("b", config)
		c.Run("restore", url, "--shard-size", "1MiB")
		drained, absent := c.Nodes()[0], c.Nodes()[3] // the two of one zone
		absent.Kill()
		time.Sleep(10 * time.Second)
		drain := c.Start("node", "drain", drained.Name)
		timer := time.AfterFunc(40*time.Second, drain.Interrupt)
		defer timer.Stop()
		var err error
		if status, _, said := drain.Wait(); status != 0 && !strings.Contains(said, absent.Name) {
			err = errors.New(said)
		}
		knownbug.Expect(w, "`node drain` does not name the absent node that it waits for", "stopped waiting", err)
	})
}
