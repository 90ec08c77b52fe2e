package load

import (
	"testing"

	"github.com/longshore-db/longshore/internal/pb"
)

func TestANodeThatHasAskedForAllOfItsLateReplicasWaitsForTheStore(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*Loader, *request)
		waits  bool
	}{
		"every file is in flight":     {func(*Loader, *request) {}, true},
		"the disk holds the read up":  {func(_ *Loader, q *request) { q.since.Store(0) }, false},
		"it yields to a snapshot":     {func(l *Loader, _ *request) { l.snapshots++ }, false},
		"a replica is not listed yet": {func(l *Loader, _ *request) { l.replicas[2].download = nil }, false},
		"a shard is not sealed yet":   {func(l *Loader, _ *request) { l.replicas[2].shard.State = pb.Shard_LOADING }, false},
	} {
		t.Run(name, func(t *testing.T) {
			l, j := lateLoader(2)
			for _, r := range j.queue {
				r.download = &download{job: j, replica: r}
			}
			q := &request{download: j.queue[0].download}
			q.touch()
			l.Config, l.requests, l.longReadBack = newWorld(t).node(1).Config, map[*request]struct{}{q: {}}, 1
			c.change(l, q)
			if l.tickJob(j, tickEvery); j.intake().WaitingMicros > 0 != c.waits {
				t.Errorf("the node reports %v", j.intake())
			}
		})
	}
}
