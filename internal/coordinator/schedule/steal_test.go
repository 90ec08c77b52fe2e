package schedule

import (
	"slices"
	"testing"
)

// Of many idle workers one always seems a little faster. A long task that went to that one would go on and on, and never be done.
func TestALongTaskMovesOnlyToAWorkerThatIsClearlyFaster(t *testing.T) {
	for _, c := range []struct {
		speed, usual float64
		moves        int
	}{{108, 108, 0}, {130, 100, 0}, {130, 130, 1}} {
		workers := []*Worker{
			{Speed: 100, Usual: 100, Queue: []Task{{Size: 2000, Left: 2000}}, Backlog: 2000},
			{Speed: c.speed, Usual: c.usual, Takes: true},
		}
		if got := slices.Collect(Moves(workers, func(Move) bool { return true })); len(got) != c.moves {
			t.Errorf("%+v: %d moves", c, len(got))
		}
	}
}

// Behind a long task that may not move, it seems to be due later than a taker could finish it.
func TestATaskThatIsNearlyDoneStaysOnlyIfItsWorkerWillSoonFinishIt(t *testing.T) {
	for speed, moves := range map[float64]int{100: 0, 1: 1} {
		workers := []*Worker{
			{Speed: speed, Usual: 100, Queue: []Task{{Size: 4000, Left: 2000}, {Size: 400, Left: 20}}, Backlog: 2020},
			{Speed: 100, Usual: 100, Takes: true},
		}
		if got := slices.Collect(Moves(workers, func(m Move) bool { return m.Task.Size == 400 })); len(got) != moves {
			t.Errorf("at %v bytes a second: %d moves", speed, len(got))
		}
	}
}
