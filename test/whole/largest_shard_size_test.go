package whole_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/test/whole"
)

func TestARestoreWithTheLargestShardSizeEnds(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		url, _ := w.Store.Generate("b", gen.Config{Tables: 2, Files: 2, Bytes: 2 << 20, Seed: w.Seed})
		c := w.NewCluster("main", 3)
		restore := []string{"restore", url, "--id", "j", "--shard-size", fmt.Sprint(int64(math.MaxInt64))}
		c.Run(append(restore, "--detach")...)
		w.Within(time.Minute, func() error {
			if job := jobOf(w, c.Run("job", "show", "j", "--json")); job.State != "succeeded" {
				return fmt.Errorf("the job is %s", job.State)
			}
			return nil
		})
		c.Run(restore...) // attaches
	})
}
