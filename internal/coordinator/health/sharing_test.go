package health

import (
	"testing"

	"github.com/longshore-db/longshore/internal/pb"
)

func TestBytesThatNoPeerHasPayForNoTrial(t *testing.T) {
	const job, second = 1, 1e6
	for sealed, want := range map[bool]pb.Sharing{false: pb.Sharing_SHARING_TRIAL, true: pb.Sharing_SHARING_OFF} {
		v := witnessedView()
		n := v.Status("a")
		n.Left = map[uint64]int64{}
		v.flow(job).Loading = 1
		v.countPart(loadPart{node: n, job: job, left: 1 << 20}, 1)
		v.countPart(loadPart{node: n, job: job, left: 1 << 30, sealed: sealed}, 1)
		waitedFor := func(seconds int64) *pb.Intake {
			return &pb.Intake{Sharing: pb.Sharing_SHARING_OFF, StoreBytes: seconds * sampleBytes, Micros: seconds * second, WaitingMicros: seconds * second}
		}
		for i := range int64(5) {
			v.noteIntake(job, n, waitedFor(i), waitedFor(i+1))
		}
		if got := v.Flow(job).Sharing(); got != want {
			t.Errorf("most of the bytes are in sealed shards: %t; got %v, want %v", sealed, got, want)
		}
	}
}
