package load

import (
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/pb"
)

func TestALeaderThatHasNotDecidedLeavesAVerdictAndEndsATrial(t *testing.T) {
	for was, want := range map[pb.Sharing]pb.Sharing{
		pb.Sharing_SHARING_UNDECIDED: pb.Sharing_SHARING_OFF, pb.Sharing_SHARING_TRIAL: pb.Sharing_SHARING_OFF,
		pb.Sharing_SHARING_PAUSED: pb.Sharing_SHARING_ON, pb.Sharing_SHARING_FULLY: pb.Sharing_SHARING_ON,
	} {
		l, j := idleLoader(&pb.JobOrder{Sharing: was})
		if l.SetJob(&pb.JobOrder{Job: 1}); j.mode() != want || j.intake().Sharing != want {
			t.Errorf("after %v the node has %v, want %v", was, j.mode(), want)
		}
	}
}

func TestANodeSharesByItselfOnlyWhileTheStoreRefusesIt(t *testing.T) {
	for _, refusal := range []sample{{Throttled: true}, {Failing: true}} {
		_, j := idleLoader(&pb.JobOrder{Sharing: pb.Sharing_SHARING_OFF})
		if j.sharing.tick(refusal, pb.JobReport_STORE); !j.copiesFromPeers() || j.intake() != nil {
			t.Errorf("after %+v the node has %v, and reports %v", refusal, j.mode(), j.intake())
		}
		if j.sharing.tick(sample{Time: time.Hour, Hungry: true, Reading: true}, pb.JobReport_LINK); j.shares() {
			t.Error("the node shares although the store serves it")
		}
	}
}

func TestOnlyAPlainVerdictGivesLateReplicasUp(t *testing.T) {
	for order, want := range map[pb.Sharing]bool{pb.Sharing_SHARING_ON: false, pb.Sharing_SHARING_PAUSED: false, pb.Sharing_SHARING_FULLY: true} {
		l, j := idleLoader(&pb.JobOrder{Sharing: order})
		wantLate(l, pb.Urgency_URGENCY_LATER)
		if got := askers(l, 20, func() { j.storeBytes.Add(1) }); len(got) > 0 != want {
			t.Errorf("under %v, the replicas %v ask for snapshots", order, got)
		}
	}
}

func TestANodeWithNothingToReadKeepsTheStoreBusyWhenToldTo(t *testing.T) {
	for order, want := range map[pb.Sharing]bool{pb.Sharing_SHARING_ON: false, pb.Sharing_SHARING_PAUSED: true, pb.Sharing_SHARING_LOOSELY: true} {
		l, j := idleLoader(&pb.JobOrder{Sharing: order})
		if j.sharing.tick(sample{}, pb.JobReport_PEERS); j.shares() == want || j.copiesFromPeers() != order.Copies() {
			t.Errorf("under %v, leaving files to peers is %t and copying %t", order, j.shares(), j.copiesFromPeers())
		}
		if l.SetJob(&pb.JobOrder{Job: 1, Sharing: pb.Sharing_SHARING_FULLY}); !j.shares() {
			t.Errorf("after %v, the node still reads every file", order)
		}
	}
}

// The leader makes a trial only for nodes that say that they wait.
func TestANodeThatHoldsItselfUpReportsNoWaitForBytes(t *testing.T) {
	for limit, waits := range map[pb.JobReport_Limit]bool{
		pb.JobReport_LINK: true, pb.JobReport_STORE: true,
		pb.JobReport_DISK: false, pb.JobReport_PROCESSOR: false, pb.JobReport_CLIENTS: false,
	} {
		_, j := idleLoader(&pb.JobOrder{Sharing: pb.Sharing_SHARING_OFF})
		if j.sharing.tick(sample{Time: time.Second, Hungry: true, Reading: true}, limit); j.intake().WaitingMicros > 0 != waits {
			t.Errorf("with the limit %v, the node reports %v", limit, j.intake())
		}
	}
}
