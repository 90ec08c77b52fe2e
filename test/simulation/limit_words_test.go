package simulation

import (
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/pb"
)

func TestFullCoresAreNamedAlthoughNodesBlameTheirLinks(t *testing.T) {
	for _, c := range []struct {
		limit   pb.JobReport_Limit
		yielded float64
		short   bool
		want    string
	}{
		{pb.JobReport_LINK, 0, true, "processors are the limit"},
		{pb.JobReport_CLIENTS, 0.03, true, "processors are the limit"},
		{pb.JobReport_CLIENTS, 0.4, true, "yielding 40%"},
		{pb.JobReport_DISK, 0, true, "disks are the limit"},
		{pb.JobReport_LINK, 0, false, "links are the limit"},
	} {
		w := newWorld(t, 1, 3, 3)
		job := w.submit("a", []int64{400 << 20})
		w.step()
		for _, name := range w.names {
			w.view.Take(name, &pb.Report{Jobs: []*pb.JobReport{{Job: job.Number, Limit: c.limit, Yielded: c.yielded, ShortOfCores: c.short}}})
		}
		if said := w.progress(job).Bottleneck; !strings.Contains(said, c.want) {
			t.Errorf("with %+v, the job says %q", c, said)
		}
	}
}
