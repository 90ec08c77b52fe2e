package whole_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/test/whole"
)

func TestAStandbyGoesOnThoughTheLeadingCoordinatorCannotReachTheStore(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		leader := leadingCoordinator(c)
		defer cutFromStore(w, leader)()
		s.put("a", "key", "later")
		s.addPoint()
		unlessFollowed := func() error {
			if job := jobNamed(c, "standby"); job.Point != s.newest {
				return fmt.Errorf("the standby is %s: %s", job.State, job.Reason)
			}
			return nil
		}
		w.Within(3*time.Minute, func() error {
			time.Sleep(2 * time.Second)
			if status := statusOf(c); unlessFollowed() != nil && !strings.Contains(status, "if only "+leader.Name+" is cut off, stop it") {
				return errors.New(status)
			}
			return nil
		})
		knownbug.Expect(w, "Jobs wait while only the leading coordinator cannot reach the store", "is paused", unlessFollowed())
		leader.Stop()
		w.Within(2*time.Minute, unlessFollowed)
	})
}
