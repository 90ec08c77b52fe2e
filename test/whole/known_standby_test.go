package whole_test

import (
	"fmt"
	"testing"
	"time"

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

func TestAStandbyOfThreeNodesTakesANewTableWhileOneIsAway(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		s, c := follow(w)
		c.Nodes()[0].Kill()
		time.Sleep(20 * time.Second)
		s.put("d", "key", "in a new table")
		s.Run("freeze")
		s.addPoint()
		err := promoteWithin(c, time.Minute, "standby")
		knownbug.Expect(w, "A standby of three nodes, with one away, applies no point that has a new table", "too few nodes: 2 are live", err)
	})
}
