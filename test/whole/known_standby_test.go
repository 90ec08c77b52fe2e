package whole_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/test/whole"
)

// promoteWithin promotes a standby, and says what its job is doing if that takes longer than limit.
func promoteWithin(c *whole.Cluster, limit time.Duration, id string, flags ...string) error {
	if err := runWithin(c, limit, append([]string{"job", "promote", id}, flags...)...); err != nil {
		return fmt.Errorf("%w; %w", err, describeJob(jobNamed(c, id)))
	}
	return nil
}

func TestAStandbyWithoutRoomForAPointOpensTheOneBefore(t *testing.T) {
	if !whole.SlowDisks {
		t.Skip("needs the flags of slowdisks.sh")
	}
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		shrinkDisks(c, 100<<20, 83)
		s.putMany("a", 100, 100<<10, true) // there is room to download these, and not to write them too
		s.addPoint()
		s.Machines().Each((*whole.Machine).Kill)
		watchJob(c, "standby", time.Minute, func(job *api.Job) bool { return job.State == api.JobPaused || job.Phase == "patch" })
		fullest := watchDisks(c)
		err := promoteWithin(c, 10*time.Second, "standby", "--now")
		if percent := fullest(); err != nil {
			err = fmt.Errorf("%w; a disk was at %d%%", err, percent)
		}
		knownbug.Expect(w, "A standby can fill its disks with half a point, and then cannot be promoted", `has not ended.* in phase patch: .*a disk was at (9\d|100)%`, err)
		c.Run("get", "b", "key")
	})
}
