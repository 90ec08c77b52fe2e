package health

import (
	"cmp"
	"math/rand/v2"
	"testing"
	"time"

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

// A link of 0.2 MB/s is the limit. It delivers in lumps, and holds back up to four of them.
func TestLumpsOnASlowLinkWinNoTrial(t *testing.T) {
	const job, link, lump, tick = 1, 200e3, 8 << 10, 50 * time.Millisecond
	for seed := range uint64(50) {
		v, random := witnessedView(), rand.New(rand.NewPCG(seed, 0))
		n := v.Status("a")
		n.Left = map[uint64]int64{}
		v.flow(job).Loading = 1
		v.countPart(loadPart{node: n, job: job, left: 1 << 40}, 1)
		was, held, tried := &pb.Intake{Sharing: pb.Sharing_SHARING_OFF}, 0.0, false
		for at := tick; at < 90*time.Second; at += tick {
			now := &pb.Intake{StoreBytes: was.StoreBytes, PeerBytes: was.PeerBytes, Micros: at.Microseconds(), WaitingMicros: at.Microseconds()}
			now.Sharing = cmp.Or(v.Flow(job).Sharing(), pb.Sharing_SHARING_OFF)
			if tried = tried || now.Sharing.Copies(); now.Sharing.HasVerdict() {
				t.Fatalf("seed %d: the job shares after %v", seed, at)
			}
			for held += link * tick.Seconds(); held >= lump*float64(1+random.IntN(5)); held -= lump {
				if now.Sharing.Copies() && random.IntN(2) == 0 {
					now.PeerBytes += lump
				} else {
					now.StoreBytes += lump
				}
			}
			v.Now = v.Now.Add(tick)
			v.noteIntake(job, n, was, now)
			was = now
		}
		if !tried {
			t.Fatalf("seed %d: no trial was made", seed)
		}
	}
}
