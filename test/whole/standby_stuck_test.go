package whole_test

import (
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/test/whole"
)

func TestAForcedPromotionGivesUpAPointThatFullDisksCannotTake(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		setRates(c.Nodes(), 4<<20)
		s.putMany("a", 200, 100<<10, true)
		s.addPoint()
		s.Machines().Each((*whole.Machine).Kill)
		watchJob(c, "standby", time.Minute, func(job *api.Job) bool { return job.Phase == "patch" })
		c.Nodes().Each(func(m *whole.Machine) { m.FillDisk(97) })
		time.Sleep(time.Minute)
		if job := jobNamed(c, "standby"); job.State != api.JobPaused || !strings.Contains(job.Reason, "disk") || !strings.Contains(job.Reason, "--force") {
			w.Errorf("%v", describeJob(job))
		}
		forced := c.Start("job", "promote", "standby", "--now", "--force")
		w.Within(30*time.Second, func() error { return c.Start("get", "b", "key", "--timeout", "2s").Err() })
		_ = forced.Err() // the tables differ from their point
		summary := c.Run("job", "show", "standby")
		if !strings.Contains(summary, "was given up before it had ended") || strings.Contains(summary, "lost") || strings.Contains(summary, "Last read") {
			w.Errorf("the summary is %s", summary)
		}
	})
}

func TestAPromotionThatIsForcedBeforeAPointIsStuckOpensItsTables(t *testing.T) {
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
		c.Run("job", "pause", "standby")
		time.Sleep(time.Minute)
		if c.Start("get", "b", "key", "--timeout", "2s").Err() == nil {
			w.Fatal("the paused job has opened its tables")
		}
		c.Run("job", "resume", "standby")
		w.Within(time.Minute, func() error { return c.Start("get", "b", "key", "--timeout", "2s").Err() })
		_ = forced.Err() // the tables differ from their point
	})
}

func TestAStandbyKeepsItsOnlyTableWhileTheSourceHasRenamedIt(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := newSource(w, "old"), w.NewCluster("new", 3)
		s.addPoint()
		c.Run("restore", s.url, "--follow", "--tables", "a", "--id", "standby")
		s.rename("a", "spare")
		s.addPoint()
		awaitJob(c, pausedFor("as after a rename"))
		s.rename("spare", "a")
		s.put("a", "key", "later")
		s.addPoint()
		awaitJob(c, at(s.newest))
		s.rename("a", "spare")
		s.addPoint()
		awaitJob(c, pausedFor("--now"))
		c.Run("job", "promote", "standby", "--now")
		if value := c.Run("get", "a", "key"); strings.TrimSpace(value) != "later" {
			w.Errorf("the key has %q", value)
		}
	})
}
