package whole_test

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/test/whole"
)

// slowerThan returns an error if work takes longer than limit.
func slowerThan(limit time.Duration, work func()) error {
	began := time.Now()
	if work(); time.Since(began) > limit {
		return fmt.Errorf("it took %v", time.Since(began))
	}
	return nil
}

func TestTheCatalogAnswersWhileSomeNodesAreBusy(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 6)
		time.Sleep(10 * time.Second)
		end := starve(c, c.Nodes()[:3])
		defer end()
		time.Sleep(2 * time.Second)
		err := slowerThan(100*time.Millisecond, func() { c.Run("tables") })
		knownbug.Expect(w, "The catalog has no reserved share of the nodes that keep it", "it took", err)
	})
}

func TestStatusAnswersAsSoonAsANewLeaderDoes(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 12)
		time.Sleep(10 * time.Second)
		// In a large cluster the last node needs seconds for its turn.
		time.AfterFunc(time.Minute, c.Network.Cut(c.Nodes()[11:].Hosts(), c.Coordinators().Hosts()))
		c.Leader().Stop()
		_, _ = c.Admin.GetJob(w.Context(), &api.GetJobRequest{Id: "none"}) // any answer shows that a leader serves
		err := slowerThan(200*time.Millisecond, func() {
			_, err := c.Admin.Status(w.Context(), &api.StatusRequest{})
			w.Must(err)
		})
		knownbug.Expect(w, "Under a new leader, `status` waits to hear from every node", "it took", err)
	})
}

// This has been seen only on 150 real machines. LONGSHORE_REPAIR_NODES says how many nodes to simulate; 12 do not show it.
func TestRepairDuringALongRestoreBlamesNoSoundNode(t *testing.T) {
	nodes, _ := strconv.Atoi(os.Getenv("LONGSHORE_REPAIR_NODES"))
	if nodes == 0 {
		t.Skip("needs LONGSHORE_REPAIR_NODES")
	}
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", nodes)
		size := int64(nodes)
		url, _ := w.Store.Generate("b", gen.Config{Tables: 4 * nodes, Files: 16 * size, Bytes: size << 23, Seed: w.Seed})
		c.Nodes().Each(func(m *whole.Machine) { m.SetRate(200 << 10) })
		c.Run("restore", url, "--id", "job", "--shard-size", "1MiB", "--detach")
		time.Sleep(50 * time.Second)
		c.Nodes()[size-2:].Each((*whole.Machine).Kill)
		var blame error
		for job := new(api.Job); job.State != api.JobSucceeded; time.Sleep(time.Second) {
			var err error
			job, err = c.Admin.GetJob(w.Context(), &api.GetJobRequest{Id: "job"})
			w.Must(err)
			if strings.Contains(job.Bottleneck, "of its peers") || strings.Contains(job.Bottleneck, "no progress on") {
				blame = fmt.Errorf("the job says: %s", job.Bottleneck)
			}
		}
		knownbug.Expect(w, "Repair during a long restore can get sound nodes named as behind", "the job says", blame)
	})
}
