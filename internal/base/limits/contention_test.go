package limits

import (
	"testing"
	"time"
)

func TestAProcessIsShortOfCoresWhileItsThreadsWait(t *testing.T) {
	var c Contention
	now, waited := time.Unix(1e9, 0), time.Hour
	for i, step := range []struct {
		passed, waited time.Duration
		short          bool
	}{
		{0, 0, false}, // what it waited before the first look is of unknown age
		{4 * time.Second, 5 * time.Second, true},
		{time.Second, 0, true},
		{3 * time.Second, 3 * time.Second, false},
	} {
		now, waited = now.Add(step.passed), waited+step.waited
		if short := c.measure(now, 2, func() time.Duration { return waited }); short != step.short {
			t.Errorf("step %d: short is %t", i, short)
		}
	}
}
