package simulation

import (
	"slices"
	"testing"
)

// The zone holds just over half of its final share, so the present nodes are at the bound of the mean that includes it.
func TestASlowNodesWorkMovesWhileAZoneIsOff(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 9, 3)
	w.finish(w.submit("a", slices.Repeat([]int64{8 << 20}, 36)))
	w.stopZone("zone-0")
	w.steps(20)
	slow := w.nodes["node-2"]
	for _, n := range w.nodes {
		n.speed = 8 << 20
	}
	slow.speed = 1 << 18
	job := w.submit("b", slices.Repeat([]int64{8 << 20}, 40))
	const alone = 20 * 8 * 4 // the steps that the slow node needs for its share
	if steps := w.until("the tables", func() bool { return job.TablesDone == job.Tables }); steps > alone/8 {
		t.Errorf("the tables opened after %d steps and %d moves", steps, job.Moved)
	}
}
