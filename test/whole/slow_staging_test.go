package whole_test

import (
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/test/whole"
)

func TestARollbackStagesItsChangesOverVerySlowLinks(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c, g := w.NewCluster("main", 3), grid{1, 100}
		url := g.damaged(c, noisyValues(100<<10), plainValues(1))
		setRates(c.Nodes(), 100<<10)
		c.Run("restore", url, "--replace", "--key-prefix", "k", "--id", "back", "--detach")
		job := watchJob(c, "back", 15*time.Minute, func(job *api.Job) bool { return job.State == api.JobPaused || job.Phase == "switch" })
		if job.Phase != "switch" {
			w.Fatalf("after %.0f s, %v", job.Seconds, describeJob(job))
		}
		setRates(c.Nodes(), 0)
		c.Must(unlessSucceeds(c, "back", 5*time.Minute))
		g.expectValues(c, 100<<10)
	})
}
