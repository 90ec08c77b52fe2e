package schedule

import (
	"fmt"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/knownbug"
)

// The thin zone gains at once, and the others would only a moment later.
func TestAllZonesShareIfOneIsThinAndTheOthersAreLimitedToo(t *testing.T) {
	s := newSite(100e6, 10e6)
	s.thinPath = 1.5e6
	s.run(2 * sampleTime)
	limited := Intake{Store: 10e6, Time: time.Second, Waiting: time.Second}
	copying := Intake{Store: 1.5e6, Peers: 8.5e6, Time: time.Second, Waiting: time.Second}
	for range 2 {
		s.Tick(Sample{Time: time.Second, Zones: map[string]Intake{"a": limited, "b": limited, "c": copying}, Left: 1e15})
	}
	var err error
	if s.run(20 * time.Second); !s.OrderIn("a").Copies() {
		err = fmt.Errorf("zone c has %v, but zone a has %v", s.OrderIn("c"), s.OrderIn("a"))
	}
	knownbug.Expect(t, "With one thin path to a store that is slow for all zones, only that zone shares downloads at first", "zone a has SHARING_OFF", err)
}
