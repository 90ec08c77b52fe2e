package load

import (
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/pb"
)

func TestOnlyTimeSpentWaitingForTheStoreCountsAgainstIt(t *testing.T) {
	const enough = int(troubleAfter / tickEvery)
	for name, c := range map[string]struct {
		ticks           int
		dt              time.Duration
		local, otherJob bool
		blamed          bool
	}{
		"the store is silent":         {ticks: enough, dt: tickEvery, blamed: true},
		"not for long yet":            {ticks: enough - 1, dt: tickEvery},
		"the disk holds the read up":  {ticks: enough, dt: tickEvery, local: true},
		"only another job is asking":  {ticks: enough, dt: tickEvery, otherJob: true},
		"the node itself was held up": {ticks: 1, dt: time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			j := &job{order: &pb.JobOrder{}}
			q := &request{download: &download{job: j}}
			if c.otherJob {
				q.download.job = &job{}
			}
			if !c.local {
				q.touch()
			}
			l := &Loader{Config: newWorld(t).node(1).Config, requests: map[*request]struct{}{q: {}}, longReadBack: 1}
			var now time.Time
			j.failures.add(now, errStalled)
			j.failures.add(now, errStalled)
			for range c.ticks {
				l.tickJob(j, c.dt)
			}
			j.fetching = []*download{q.download}
			if got := j.trouble(now.Add(time.Minute)); (got != "") != c.blamed {
				t.Errorf("the trouble is %q", got)
			}
		})
	}
}
