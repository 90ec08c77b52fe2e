package whole_test

import (
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/test/whole"
)

func TestRepairDuringALongRestoreBlamesNoSoundNode(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		const nodes = 12
		c := w.NewCluster("main", nodes)
		url, _ := w.Store.Generate("b", gen.Config{Tables: 4 * nodes, Files: 16 * nodes, Bytes: nodes << 23, Seed: w.Seed})
		c.Nodes().Each(func(m *whole.Machine) { m.SetRate(200 << 10) })
		c.Run("restore", url, "--id", "job", "--shard-size", "1MiB", "--detach")
		time.Sleep(50 * time.Second)
		c.Nodes()[nodes-2:].Each((*whole.Machine).Kill)
		for job := new(api.Job); job.State != api.JobSucceeded; time.Sleep(time.Second) {
			var err error
			job, err = c.Admin.GetJob(w.Context(), &api.GetJobRequest{Id: "job"})
			w.Must(err)
			if strings.Contains(job.Bottleneck, "of its peers") || strings.Contains(job.Bottleneck, "no progress on") {
				w.Fatalf("the job says: %s", job.Bottleneck)
			}
		}
	})
}
