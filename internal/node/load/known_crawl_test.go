package load

import (
	"errors"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/knownbug"
)

// The node knows only its own best rate, and not that its peers could send a snapshot far sooner.
func TestALateReplicaLeavesAPathToTheStoreThatWasAlwaysSlow(t *testing.T) {
	l, j := lateLoader(1)
	var err error
	if got := askers(l, 120, func() {
		j.storeBytes.Add(2 * leastRate)
		j.crawl.tick(time.Second, 2*leastRate, true)
	}); len(got) == 0 {
		err = errors.New("it asks for no snapshot")
	}
	knownbug.Expect(t, "One node's slow path to the store can hold up a restore's end", "no snapshot", err)
}
