package whole_test

import (
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/test/whole"
)

func TestARollbackDoesNotWaitForALeaderWhoseDiskIsStuck(t *testing.T) {
	whole.RunSeeds(t, 3, func(w *whole.World) {
		c, g := w.NewCluster("main", 3), grid{1, 200}
		url := g.damaged(c, plainValues(100<<10), plainValues(1))
		leader := c.Machine(listShards(c)[0].Leader)
		inSlowSwitch(c, url, 4<<20)
		thaw := leader.FreezeDisk()
		setRates(c.Nodes(), 0)
		if job := watchJob(c, "back", 15*time.Second, func(job *api.Job) bool { return job.TablesDone > 0 }); job.TablesDone == 0 {
			w.Errorf("the table is still closed: %v", describeJob(job))
		}
		thaw()
		c.Run("job", "wait", "back")
		expectNoDifference(c, url)
	})
}
