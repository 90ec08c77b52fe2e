package coordinator

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/raftgroup"
	"github.com/longshore-db/longshore/internal/pb"
)

// Earlier releases rebuilt a lost catalog from one coordinator, and then corrected it from what the nodes held. This release
// cannot finish that, and orders from a catalog that is still wrong would delete data. So such a catalog is not upgraded.
// It is refused before any folder is marked with a format that the third release lacks.

var errUnfinishedRebuild = errors.New("an earlier release has not finished its `recover --catalog`; " + raftgroup.FinishRebuildAdvice)

// checkRebuilt fails if a catalog has yet to learn from the nodes. rebuild is the last that the coordinators know of, or zero.
func checkRebuilt(c *catalog.Catalog, rebuild uint64, hellos map[string]*pb.Hello) error {
	if c.AwaitsSurvey(rebuild) {
		return errUnfinishedRebuild
	}
	overlooked := slices.DeleteFunc(slices.Sorted(maps.Keys(hellos)), func(name string) bool {
		return hellos[name].Cluster != c.Cluster() || !c.Overlooks(hellos[name].Copies)
	})
	if len(overlooked) > 0 {
		return fmt.Errorf("the catalog lacks tables that nodes hold (%s); %s; if it still lacks them, first run that release's `recover --catalog`", units.Some(overlooked), raftgroup.FinishRebuildAdvice)
	}
	return nil
}
