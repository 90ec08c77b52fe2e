package whole_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/knownbug"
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
