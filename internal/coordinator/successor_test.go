package coordinator

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/longshore-db/longshore/internal/pb"
)

func TestNoAdviceToEmptyAFolderNamesASuccessor(t *testing.T) {
	l := newTestLeader(t)
	removed := &pb.Hello{Name: "n", Address: "old:1", Disk: 7, Incarnation: 1, Epoch: 1}
	foreign := &pb.Hello{Name: "n", Address: "foreign:1", Disk: 9, Incarnation: 3, Epoch: 3, Cluster: l.view.Cluster() + 1}
	successor := &pb.Hello{Name: "n", Address: "new:1", Disk: 8, Incarnation: 2, Epoch: 2}
	advice := func() (causes string) {
		for _, r := range l.network.refusedNodes() {
			causes += r.cause
		}
		return causes
	}
	l.register(removed)
	l.apply(nodeStateCommand("n", pb.NodeRecord_GONE))
	if l.admit(t.Context(), removed) == nil || !strings.Contains(advice(), "empty its data folder") || !strings.Contains(advice(), "export --from-disk") {
		t.Fatalf("with no successor: %q", advice())
	}
	l.register(successor)
	if err := l.admit(t.Context(), successor); err != nil || advice() != "" {
		t.Errorf("once the successor has joined: %q, %v", advice(), err)
	}
	for _, h := range []*pb.Hello{removed, foreign} {
		if err := l.admit(t.Context(), h); err == nil || strings.Contains(err.Error(), "empty") || !strings.Contains(err.Error(), h.Address) {
			t.Errorf("a process that still asks from %s: %v", h.Address, err)
		}
	}
}

func TestADismissedRunIsListedOnlyWhileItAsks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var n network
		n.noteHello(&pb.Hello{Name: "n"}, &dismissal{error: nameTaken(&pb.Hello{Name: "n"}, "there")})
		if time.Sleep(time.Second); len(n.refusedNodes()) != 1 {
			t.Error("it is not listed between two hellos")
		}
		if time.Sleep(5 * time.Second); len(n.refusedNodes()) != 0 {
			t.Error("it is listed after it has stopped")
		}
	})
}
