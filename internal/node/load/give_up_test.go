package load

import (
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
)

func lateLoader(replicas int) (*Loader, *job) {
	l, j := idleLoader(&pb.JobOrder{})
	wantLate(l, slices.Repeat([]pb.Urgency{pb.Urgency_URGENCY_LATER}, replicas)...)
	return l, j
}

func TestALateReplicaThatComesToAnIdleNodeIsLoadedFromTheBackup(t *testing.T) {
	l, _ := lateLoader(1)
	askers(l, 1, func() {})
	l.Drop(1)
	l.reviewLate(time.Now())
	wantLate(l, pb.Urgency_URGENCY_LATER)
	if l.reviewLate(time.Now().Add(time.Minute)); l.replicas[1].givenUp {
		t.Error("the replica was given up before its files were listed")
	}
}

func TestANodeThatHoldsItsOwnDownloadsUpGivesNoReplicaUp(t *testing.T) {
	l, j := lateLoader(20)
	d := &download{replica: l.replicas[1]}
	l.replicas[1].download, j.fetching = d, []*download{d}
	d.noteStuck(piece{file: new(file)}, time.Now()) // and the disk has had no room for the next try
	if got := askers(l, 60, func() {}); len(got) > 0 {
		t.Errorf("the replicas %v ask for snapshots", got)
	}
}

func TestAShortOutageOfTheStoreCostsFewSnapshots(t *testing.T) {
	for seconds, want := range map[int]int{3: 0, 12: snapshotsBeside, 18: snapshotsAhead} {
		l, j := lateLoader(20)
		j.silence = troubleAfter
		if got := askers(l, seconds, func() {}); len(got) != want {
			t.Errorf("after %d s, %d replicas ask for snapshots, want %d", seconds, len(got), want)
		}
	}
}

func TestANodeThatHasLongBeenCutOffGivesNewLateReplicasUpAtOnce(t *testing.T) {
	l, j := lateLoader(3)
	j.silence = time.Minute
	if got := askers(l, 1, func() {}); len(got) != 3 {
		t.Errorf("only the replicas %v ask for snapshots", got)
	}
}

// The replicas that are not given up have downloads, which ask the store for nothing.
func TestUrgentReplicasThatCannotBeFilledHoldUpNoOthersWhileTheStoreIsSpared(t *testing.T) {
	l, j := idleLoader(&pb.JobOrder{Source: api.Source_SOURCE_PEERS})
	wantLate(l, slices.Repeat([]pb.Urgency{pb.Urgency_URGENCY_SOON}, 40)...)
	last := l.replicas[40]
	j.fetching = []*download{{job: j, replica: last, content: new(content)}}
	if got := askers(l, 40, func() {}); len(got) < 40 {
		t.Errorf("only the replicas %v ask for snapshots", got)
	}
}
