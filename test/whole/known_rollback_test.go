package whole_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/test/whole"
)

// The nodes compare all of these tables at once, so the job's own count stays low until the end. The store's shows how far it is.
func TestARollbackOfFewRangesKeepsItsProgressUnderANewLeader(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		c := w.NewCluster("main", 3)
		url := grid{12, 4}.damaged(c, noisyValues(64<<10), plainValues(1))
		before := w.Store.Stats().Bytes
		read := func() int64 { return w.Store.Stats().Bytes - before }
		c.Run("restore", url, "--replace", "--id", "back", "--rate-limit", "300kB/s", "--detach")
		job := watchJob(c, "back", 5*time.Minute, func(job *api.Job) bool { return job.Bytes > 0 && read() > job.Bytes*2/3 })
		if job.Phase != "compare" {
			w.Fatalf("the job is %v", job)
		}
		leadingCoordinator(c).Stop()
		c.Run("job", "wait", "back")
		var err error
		if read() > job.Bytes*3/2 {
			err = fmt.Errorf("it has read %d bytes of a backup of %d", read(), job.Bytes)
		}
		expectInPlace(c, "back", 12, 12*4)
		expectNoDifference(c, url)
		knownbug.Expect(w, "A rollback of few ranges compares them all again when the leading coordinator changes", "it has read", err)
	})
}
