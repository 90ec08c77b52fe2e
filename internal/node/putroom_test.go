package node

import (
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/replication"
	"github.com/longshore-db/longshore/internal/storage/engine"
	"github.com/longshore-db/longshore/internal/storage/space"
)

const megabyte = 1_000_000

func volumeOf(megabytes, percent int64) space.Usage {
	return space.Usage{Total: megabytes * megabyte, Used: megabytes * megabyte * percent / 100}
}

func TestBacklogsThatArriveTogetherShareTheRoom(t *testing.T) {
	disk := func(percent int64) space.Usage { return volumeOf(1000, percent) }
	var p putRoom
	taken := int64(0)
	for taken < 1000 && p.take(megabyte, space.CatchUp, disk(18)) {
		taken++
	}
	if want := int64(800 / putCopies); taken != want {
		t.Errorf("a disk with room for 800 MB took %d MB at once, want %d", taken, want)
	}
	if p.give(taken * megabyte); p.take(8*megabyte, space.CatchUp, disk(96)) || !p.take(15*megabyte, space.CatchUp, disk(94)) || p.take(megabyte, space.CatchUp, disk(94)) {
		t.Error("a part that is too large must be taken alone, and only by a disk that is not full")
	}
}

func TestALargePutNeedsRoomOnEachVolumeBesideThoseInFlight(t *testing.T) {
	large := volumeOf(100_000, 50)
	for name, c := range map[string]struct {
		volume          space.Usage
		inFlight, value int64 // in MB
		held            int64
		want            error
	}{
		"an ordinary disk":                   {large, 1000, 16, 16, nil},
		"alone on a small volume":            {volumeOf(128, 0), 0, 16, 16, nil},
		"beside another on a small volume":   {volumeOf(128, 0), 16, 16, 0, errRoomTaken},
		"too large for what is free":         {volumeOf(128, 92), 0, 16, 0, errNoRoom},
		"too large until another is flushed": {volumeOf(128, 60), 16, 16, 0, errRoomTaken},
		"too large for a full volume":        {volumeOf(128, 96), 1, 16, 0, errNoRoom},
		"a full volume is left to its group": {volumeOf(100_000, 99), 1, 16, 0, nil},
	} {
		for _, volumes := range [][]space.Usage{{c.volume}, {c.volume, large}, {large, c.volume}} {
			p := putRoom{bytes: c.inFlight * megabyte}
			held, err := p.admit(c.value*megabyte, volumes...)
			if !errors.Is(err, c.want) || held != c.held*megabyte || p.bytes != c.inFlight*megabyte+held {
				t.Errorf("%s, on %v: holds %d of %d bytes, with error %v", name, volumes, held, p.bytes, err)
			}
		}
	}
}

// halfFull is a disk of 1000 MB.
type halfFull struct{ vfs.FS }

func (halfFull) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1000 * megabyte, UsedBytes: 500 * megabyte, AvailBytes: 500 * megabyte}, nil
}

// roomForPuts is the bytes of pairs that a halfFull disk takes at once.
const roomForPuts = 480 * megabyte / putCopies

// withFrozenReplica runs a test in fake time, on a halfFull disk. A write that has found room fails with shard.ErrFrozen.
func withFrozenReplica(t *testing.T, test func(t *testing.T, r *replica, write func(bytes int) error)) {
	e, err := engine.Open(engine.Config{FS: halfFull{vfs.NewMem()}, Dir: "/node", Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = e.Close() })
	synctest.Test(t, func(t *testing.T) {
		r := &replica{n: &node{engine: e, host: new(replication.Host)}}
		r.state.Store(&shard.State{Span: keys.TableSpan(1), Gen: 1, FrozenFor: 2})
		test(t, r, func(bytes int) error {
			key := keys.Encode(1, []byte("k"))
			return target{replica: r, key: key}.write(t.Context(), shard.Batch{Writes: []keys.Write{{Key: key, Value: make([]byte, bytes-len(key))}}}, nil)
		})
	})
}

// takeAllRoom writes until a put has to wait, and checks that it was the first that did not fit.
func takeAllRoom(t *testing.T, write func(bytes int) error) {
	t.Helper()
	const size = roomForPuts / 10
	for i := range 10 {
		if err := write(size); !errors.Is(err, shard.ErrFrozen) {
			t.Fatalf("put %d found no room: %v", i, err)
		}
	}
	if err := write(smallValue + keys.PrefixLen + 2); !errors.Is(err, errRoomTaken) {
		t.Fatalf("a put beside those that have all the room: %v", err)
	}
}

func TestALeaderHoldsRoomForAPutUntilItIsFlushed(t *testing.T) {
	withFrozenReplica(t, func(t *testing.T, _ *replica, write func(int) error) {
		takeAllRoom(t, write)
		if err := write(smallValue); !errors.Is(err, shard.ErrFrozen) {
			t.Errorf("a small put does not wait for large ones, but: %v", err)
		}
		time.Sleep(flushTime)
		synctest.Wait()
		takeAllRoom(t, write)
	})
}

func TestSmallPutsHaveTheirOwnRoomAndNoMore(t *testing.T) {
	withFrozenReplica(t, func(t *testing.T, _ *replica, write func(int) error) {
		for i := range roomForPuts / smallValue {
			if err := write(smallValue); !errors.Is(err, shard.ErrFrozen) {
				t.Fatalf("put %d found no room: %v", i, err)
			}
		}
		if err := write(smallValue); !errors.Is(err, errRoomTaken) {
			t.Errorf("a small put beside those that have all the room: %v", err)
		}
		takeAllRoom(t, write)
	})
}

func TestANodesPutsAndThoseOfItsLeadersShareTheRoom(t *testing.T) {
	withFrozenReplica(t, func(t *testing.T, r *replica, write func(int) error) {
		for _, needed := range []bool{false, true} {
			takeAllRoom(t, write)
			if r.TakeRoom(roomForPuts, needed) {
				t.Fatal("the same room was promised twice")
			}
			time.Sleep(flushTime)
			synctest.Wait()
			if !r.TakeRoom(roomForPuts, needed) || r.TakeRoom(1, false) {
				t.Fatal("once the node's own puts are flushed, a follower must have all the room and no more")
			}
			if r.ReturnRoom(roomForPuts); r.TakeRoom(1, false) || !errors.Is(write(16*megabyte), errRoomTaken) {
				t.Fatal("a follower's room was free before it could be flushed")
			}
			time.Sleep(flushTime)
			synctest.Wait()
		}
	})
}

// Otherwise three leaders could each hold the room that they need as the others' followers.
func TestPutsThatWaitToCommitLeaveAFollowerItsRoom(t *testing.T) {
	withFrozenReplica(t, func(t *testing.T, r *replica, _ func(int) error) {
		if _, err := r.n.holdRoom([]keys.Write{{Value: make([]byte, roomForPuts)}}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(flushTime)
		synctest.Wait()
		if !r.TakeRoom(roomForPuts, true) {
			t.Error("a follower has no room")
		}
	})
}

func TestAFollowerTakesNoValueThatOverflowsItsVolume(t *testing.T) {
	for _, limit := range []space.Limit{space.CatchUp, space.All} {
		if new(putRoom).take(16*megabyte, limit, volumeOf(128, 92)) {
			t.Errorf("under a limit of %d%%, a volume with 10 MB free took a value of 16 MB", limit)
		}
	}
}
