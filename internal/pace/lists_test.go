package pace

import (
	"testing"
	"time"
)

func TestListsGoToManyOnlyWhileTheLeaderIsPrompt(t *testing.T) {
	var l Lists
	// round asks for all that it may, and returns how many that was.
	round := func(took time.Duration) (asked int) {
		for ; l.Open(); asked++ {
			l.Take()
		}
		for range asked {
			l.Give(took)
		}
		return asked
	}
	const prompt, late = time.Millisecond, time.Second
	for i, step := range []struct {
		took time.Duration
		want int
	}{{late, 2}, {prompt, 2}, {prompt, 4}, {prompt, 8}, {late, 8}, {late, 2}} {
		if got := round(step.took); got != step.want {
			t.Errorf("round %d asked for %d, want %d", i, got, step.want)
		}
	}
}
