package replication

import (
	"math"
	"testing"
)

func TestTheLogIsKeptForTheOnlyOtherMemberWithData(t *testing.T) {
	for what, third := range map[string]struct {
		heard []holder
		kept  bool
	}{
		"has no data":  {[]holder{{id: 2, notDataless: true}, {id: 3}}, true},
		"is not known": {nil, true},
		"has its data": {[]holder{{id: 3, index: math.MaxUint64, notDataless: true}}, false},
	} {
		t.Run("the third "+what, func(t *testing.T) {
			c := three(t, 3, realBeat)
			c.put(1, "all have this")
			c.awaitValue("b", 1, 1, "all have this")
			c.powerOff("b")
			c.put(2, "b misses this")
			c.awaitValue("a", 1, 2, "b misses this")
			g := c.replica("a", 1).handle
			var kept bool
			g.call(func() {
				r := g.replica
				r.holders = third.heard
				r.syncData()
				r.trim(r.log.applied, 0, 0, 0)
				kept = r.log.record.BaseIndex < r.log.applied
			})
			if kept != third.kept {
				t.Errorf("what b missed is kept: %t", kept)
			}
		})
	}
}

// A member that is left out is offered snapshots, and a crash as it installs one would leave the leader's copy alone.
func TestNoMemberWithDataIsLeftOutInFavourOfADatalessOne(t *testing.T) {
	c := three(t, 3, realBeat)
	c.powerOff("b")
	c.put(1, "b misses this")
	g := c.replica("a", 1).handle
	var goesOn bool
	c.eventually("a counts on c alone", func() (counts bool) {
		g.call(func() {
			r := g.replica
			if counts = r.leadership != nil && r.majorityHasRoom() && !r.hasRoom(r.seat(2)); counts {
				r.leadership.of(3).dataless = true
				goesOn = r.majorityHasRoom()
			}
		})
		return counts
	})
	if goesOn {
		t.Error("the group would go on without b")
	}
}
