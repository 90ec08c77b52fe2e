package whole_test

import (
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/test/whole"
)

// No node loads before the plan exists. It needs the root, and then the revocations beside the root and all pages.
func TestAPlanTakesFewRoundTripsToTheStore(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c, store := w.NewCluster("main", 3), w.NewStore("distant", emulator.Config{Latency: time.Second})
		url, _ := store.Generate("b", gen.Config{Tables: 3, Files: 6, Bytes: 60_000, Seed: w.Seed})
		c.Run("restore", url, "--id", "job")
		job, err := c.Admin.GetJob(w.Context(), &api.GetJobRequest{Id: "job"})
		w.Must(err)
		if trips := job.Phases[0].Seconds; trips > 5.9 {
			w.Errorf("the plan took %.1f round trips", trips)
		}
	})
}
