package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// The node's syncs are late often enough for it to lose its leads, and too seldom for it to count as failing.
func TestASummaryNamesANodeThatIsTooLateToLead(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 6, 3)
	w.finish(w.submit("a", []int64{200 << 20}))
	disk := &w.nodes["node-2"].disk
	is := func(verdict health.NodeVerdict) bool { return w.view.NodeVerdict("node-2").Is(verdict) }
	disk.syncDelay = time.Second
	w.until("the node is late", func() bool { return is(health.NodeWritesLate) })
	job := w.submit("b", []int64{2 << 20})
	for step := 0; step < 1000 && job.State == pb.JobRecord_RUNNING; step++ {
		if disk.syncDelay = 0; !is(health.NodeWritesLate) || step%4 == 0 {
			disk.syncDelay = time.Second
		}
		w.step()
	}
	disk.syncDelay = 0
	if job.State != pb.JobRecord_SUCCEEDED || !is(health.NodeWritesLate) || is(health.NodeFailing) {
		t.Fatalf("the job is %v, and the node's verdict %v", job.State, w.view.NodeVerdict("node-2"))
	}
	if !slices.Equal(job.ExemptNodes, []string{"node-2"}) {
		t.Errorf("the summary names %v", job.ExemptNodes)
	}
}
