package coordinator

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/pb"
)

func TestADrainNeedsThreeOtherNodesThatArePresent(t *testing.T) {
	l := newTestLeader(t)
	l.join("node-3", 1)
	if err := l.checkRoomToDrain("node-0"); err != nil {
		t.Errorf("with four nodes present: %v", err)
	}
	l.view.Disconnect("node-1")
	if err := l.checkRoomToDrain("node-0"); err == nil || !strings.Contains(err.Error(), "node-1") {
		t.Errorf("beside a dead node: %v", err)
	}
	for _, name := range []string{"node-1", "node-3"} { // one is dead, and the other empty
		if err := l.checkRoomToDrain(name); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAWitnessThatHasJustLostItsSessionIsStillNeeded(t *testing.T) {
	l := newTestLeader(t)
	l.join("node-3", 1)
	l.view.Take("node-0", &pb.Report{Witnesses: []string{"node-3"}})
	l.view.Disconnect("node-3")
	l.view.Now = l.view.Now.Add(silence)
	if got := l.stillRelyingOn("node-3", nil); !slices.Equal(got, []string{"node-0"}) {
		t.Errorf("%v rely on it", got)
	}
	l.view.Now = l.view.Now.Add(time.Minute)
	if got := l.stillRelyingOn("node-3", nil); got != nil {
		t.Errorf("%v are waited for, although it has stopped", got)
	}
}
