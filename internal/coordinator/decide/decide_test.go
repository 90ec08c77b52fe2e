package decide

import (
	"testing"
	"time"
)

func TestOneSlowChoreDoesNotPutTheNextOffForLong(t *testing.T) {
	for took, want := range map[time.Duration]time.Duration{10 * time.Millisecond: 90 * time.Millisecond, 27 * time.Second: idleCensus} {
		if got := restAfter(took); got != want {
			t.Errorf("after %v of work, the rest is %v, want %v", took, got, want)
		}
	}
}
