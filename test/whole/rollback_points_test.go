package whole_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/test/whole"
)

func TestAStandingBackupAddsPointsBesideARollbackOfManyTables(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 3)
		url := grid{30, 1}.damaged(c, plainValues(100<<10), plainValues(1))
		c.Run("table", "create", "other")
		c.Run("backup", "--repo", w.Store.URL("repo"), "--every", "1s", "--id", "standing")
		ctx, stop := context.WithCancel(w.Context())
		db := c.Client()
		defer db.Close()
		var writer sync.WaitGroup
		defer writer.Wait()
		defer stop()
		writer.Go(func() {
			for i := 0; parallel.Sleep(ctx, 500*time.Millisecond); i++ {
				_ = db.Put(ctx, "other", []byte("key"), fmt.Append(nil, i)) // any that succeed will do
			}
		})

		c.Run("restore", url, "--replace", "--id", "back", "--max-pause", "525ms", "--detach") // one table at a time
		watchJob(c, "back", time.Minute, func(job *api.Job) bool { return job.Phase != "plan" && job.Phase != "compare" })
		setRates(c.Nodes(), 300<<10)
		var err error
		points, added := int64(0), time.Now()
		job := watchJob(c, "back", 5*time.Minute, func(job *api.Job) bool {
			if standing := jobNamed(c, "standing"); standing.Points > points || job.TablesDone == 0 {
				points, added = standing.Points, time.Now()
			} else if time.Since(added) > 6*time.Second {
				err = fmt.Errorf("no point has come for 6 s; %w", describeJob(standing))
			}
			return err != nil
		})
		w.Must(err)
		expectInPlace(c, job.Id, 30, 30)
	})
}
