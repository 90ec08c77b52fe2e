package simulation

import (
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
)

// Its shards could not be freed before then, and a new leader would find no room to place the rest.
func TestAJobThatOnlyVerifiesTakesNoRoomUntilItIsPlanned(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 3)
	job, entries := w.slowPlan(overlapSizes(w), &api.RestoreRequest{Id: "a", VerifyOnly: true})
	last := len(entries) - 1
	w.write(entries[:last], func() {
		if fetched := w.view.Flow(job.Number).Fetched; fetched > 0 || len(w.failing()) > 0 {
			t.Fatalf("with %d of %d shards written, the nodes hold %d bytes, and %v are failing", job.ShardsWritten, job.Shards, fetched, w.failing())
		}
	})
	w.write(entries[last:], w.elect)
	if w.finish(job); job.State != pb.JobRecord_SUCCEEDED {
		t.Errorf("the job ended as %v", job)
	}
}
