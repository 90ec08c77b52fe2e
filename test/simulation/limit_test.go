package simulation

import (
	"testing"

	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
)

func TestRateLimitGoesToNodesThatReadTheStore(t *testing.T) {
	w := newWorld(t, 12, 4, 1)
	job := w.submit("a", []int64{200 << 20})
	w.step()
	copying := &pb.JobReport{Job: job.Number, CopyLeft: job.Bytes}
	w.view.Take("node-1", &pb.Report{Jobs: []*pb.JobReport{copying}})
	order, sum := &pb.JobOrder{Job: job.Number, RateLimit: 1e6}, int64(0)
	for _, node := range w.names[1:] {
		sum += restore.Share(w.view, order, node)
	}
	if idle := restore.Share(w.view, order, "node-1"); idle != 1 || sum < 1e6-10 || sum > 1e6 {
		t.Errorf("the node that copies gets %d, and the others %d of 1000000", idle, sum)
	}
}
