package whole_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/test/whole"
)

func TestARollbackKeepsItsProgressUnderANewLeader(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 3)
		url := grid{160, 1}.damaged(c, noisyValues(16<<10), plainValues(1)) // many more than a node compares at once
		read := w.Store.Stats().Bytes
		c.Run("restore", url, "--replace", "--id", "back", "--rate-limit", "300kB/s", "--detach")
		job := watchJob(c, "back", 5*time.Minute, func(job *api.Job) bool { return job.BytesDone > job.Bytes*2/3 })
		if job.Phase != "compare" {
			w.Fatalf("the job is %v", job)
		}
		leadingCoordinator(c).Stop()
		c.Run("job", "wait", "back")
		var err error
		if read = w.Store.Stats().Bytes - read; read > job.Bytes*3/2 {
			err = fmt.Errorf("it has read %d bytes of a backup of %d", read, job.Bytes)
		}
		w.Must(err)
		expectInPlace(c, "back", 160, 160)
		expectNoDifference(c, url)
	})
}

// lastTable returns the JSON lines of a table that is compared after a grid's, and takes much longer.
func lastTable() string {
	var lines strings.Builder
	for key := range 64 {
		fmt.Fprintf(&lines, `{"table":"z","key":"k%03d","value":"%s"}`+"\n", key, noisyValues(64<<10)())
	}
	return lines.String()
}

// A client overwrites keys that were found to equal the backup, so a table opens right only if every such write is undone. Leaders die while
// the rollback compares, and at some moment while it catches up.
func TestARollbackThatGoesOnUnderNewLeadersUndoesEveryWrite(t *testing.T) {
	for _, catchingUp := range []time.Duration{200 * time.Millisecond, 700 * time.Millisecond, 1500 * time.Millisecond} {
		t.Run(catchingUp.String(), func(t *testing.T) {
			whole.Run(t, func(w *whole.World) {
				c, g, url := w.NewCluster("main", 3), grid{8, 4}, w.Store.URL("good")
				c.Run("import", g.file(w, noisyValues(64<<10)), saved(w, lastTable()), "--to", url)
				c.Run("restore", url)
				c.Run("load", grid{8, 1}.file(w, plainValues(1)))
				c.Run("put", "z", "k000", "bad")
				c.Run("restore", url, "--replace", "--id", "back", "--rate-limit", "300kB/s", "--detach")
				replaceLeader := func() {
					leader := leadingCoordinator(c)
					leader.CutPower()
					leader.Start()
				}
				watchJob(c, "back", 5*time.Minute, func(job *api.Job) bool { return job.BytesDone > job.Bytes/8 })
				c.Run("job", "pause", "back")
				time.Sleep(time.Second)
				replaceLeader()
				c.Run("load", g.file(w, plainValues(2)))
				c.Run("job", "limit", "back", "0")
				setRates(c.Nodes(), 1<<20)
				c.Run("job", "resume", "back")
				if job := watchJob(c, "back", 5*time.Minute, func(job *api.Job) bool { return job.BytesDone >= job.Bytes*9/10 }); job.TablesDone > 0 {
					w.Fatalf("the job is %v", job)
				}
				time.Sleep(catchingUp)
				replaceLeader()
				setRates(c.Nodes(), 0)
				c.Run("job", "wait", "back")
				if job := jobNamed(c, "back"); job.InPlace.GetTables() != 9 {
					w.Errorf("the job is %v", job)
				}
				expectNoDifference(c, url)
			})
		})
	}
}
