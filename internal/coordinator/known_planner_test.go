package coordinator

import (
	"fmt"
	"testing"

	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
)

// The sixth release cancels every unfinished plan of an earlier planner than its own.
func TestALeaderOfTheSixthReleaseCanFinishAPlanOfAClusterAtVersion5(t *testing.T) {
	const sixthReleasesPlanner = 5
	var err error
	if planner := restore.Planner(5, func() []uint32 { return []uint32{7, 7, 7} }); planner < sixthReleasesPlanner {
		err = fmt.Errorf("it cancels the plans of planner %d", planner)
	}
	knownbug.Expect(t, "At version 5, going back to the sixth release cancels a restore whose plan is being written", "it cancels", err)
}
