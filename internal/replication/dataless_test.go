package replication

import (
	"encoding/hex"
	"errors"
	"math"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/replication/wire"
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

func TestTheStoredHolderIsReadFromItsFormat(t *testing.T) {
	stored, _ := hex.DecodeString("0000000000000002" + "0000000000000001" + "0000000000000009" + "0000000000000003" + "0000000000000008")
	for length, want := range map[int]holder{24: {}, 40: {id: 3, index: 8}} {
		var l raftLog
		if err := l.load(kindHard, nil, stored[:length]); err != nil || l.hard != (hardState{2, 1, 9}) || l.ahead != want {
			t.Errorf("%d bytes read as %v and %v: %v", length, l.hard, l.ahead, err)
		}
	}
}

func TestNoHolderIsStoredInAnEarlierFormat(t *testing.T) {
	for format, want := range map[uint32]holder{aheadFormat - 1: {}, aheadFormat: {id: 2, index: 9}} {
		r := &replica{id: 1, machine: crampedMachine{}, holders: []holder{{id: 3, index: 4}, {id: 2, index: 9}, {id: 4, index: 10}}, matchedByAll: 4}
		r.host = &Host{config: Config{Format: func() uint32 { return format }}}
		r.log = &raftLog{record: &wire.Record{Roster: &wire.Roster{Seats: []*wire.Seat{{Id: 1, Promoted: 1}, {Id: 2, Promoted: 1}, {Id: 3, Promoted: 1}, {Id: 4}}}}}
		if r.noteAhead(10); r.log.ahead != want {
			t.Errorf("format %d stores %v", format, r.log.ahead)
		}
	}
}

func TestALeaderKeepsNoMoreLogForTheOnlyOtherCopyThanItHasRoomFor(t *testing.T) {
	c := three(t, 3, realBeat)
	c.put(1, "all have this")
	c.awaitValue("b", 1, 1, "all have this")
	c.powerOff("b")
	value := strings.Repeat("x", smallBacklog)
	c.put(2, value)
	c.put(2, value)
	g := c.replica("a", 1).handle
	refuses := func(room int64, dataless bool) (refused bool) {
		c.process("a").lacks.Store(ampleRoom - room)
		c.eventually("the room is measured", func() bool { return c.process("a").host.room() == room })
		g.call(func() {
			r := g.replica
			r.leadership.of(3).dataless, r.holder(3).notDataless = dataless, !dataless
			r.noteHolder(3, r.log.applied, dataless)
			_, refused = errors.AsType[*DiskFullError](r.checkFit(putCommand(3, "frees room")))
		})
		return refused
	}
	if refuses(smallBacklog, false) || refuses(4*smallBacklog, true) {
		t.Error("a command is refused, although the log may be cut or has room")
	}
	if !refuses(smallBacklog, true) {
		t.Error("the log grows past the room")
	}
}
