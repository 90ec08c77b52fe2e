package raftgroup

import (
	"errors"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/coordinator/raftgroup/quorumpb"
	"github.com/longshore-db/longshore/internal/process"
	"github.com/longshore-db/longshore/internal/replication"
	"github.com/longshore-db/longshore/internal/storage/engine"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

func TestALaterRebuildWinsOverOneThatWasRepeated(t *testing.T) {
	c := startedCluster(t)
	c.write(3, 10)
	c.settle()
	c.crash(c.all...)
	earlier, later := c.all[0], c.all[2]
	for _, co := range []*coordinator{earlier, earlier, later} {
		check(t, Rebuild(co.disk, dataDir, quiet))
		time.Sleep(2 * time.Millisecond) // rebuilds are ordered by the millisecond
	}
	c.start(c.all[1:]...)
	c.write(1, 10)
	want := later.LastRebuild()
	c.start(earlier)
	c.eventually("all know of one rebuild", func() bool { return earlier.LastRebuild() == later.LastRebuild() })
	if got := later.LastRebuild(); got != want {
		t.Fatalf("the rebuild of %d gave way to that of %d", want, got)
	}
	c.awaitOneGroup()
}

// A coordinator that led alone under its old roster would have the nodes delete every shard that it has missed.
func TestARebuildThatIsCutShortHasHappenedWhollyOrNotAtAll(t *testing.T) {
	survivor := stoppedCluster(t).all[0]
	var mu sync.Mutex
	var images []*vfs.MemFS
	check(t, Rebuild(errorfs.Wrap(survivor.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			mu.Lock()
			defer mu.Unlock()
			images = append(images, copyOf(survivor.disk))
		}
		return nil
	})), dataDir, quiet))
	for i, image := range append(images, copyOf(survivor.disk)) {
		disk, err := engine.OpenDisk(engine.Config{FS: image, Dir: dataDir, Log: quiet})
		check(t, err)
		store, err := openStore(disk.LogDB(), image, dataDir, func() {})
		check(t, err)
		displaced, err := store.displaced()
		check(t, err)
		unused := disk.LogDB().NewBatch()
		_, err = replication.ForceSoleMember(disk.LogDB(), unused, store.Roster().Group, rebuildLeap) // a rebuild's gen is higher
		alone, rebuilt := err != nil, store.Roster().Rebuilt != 0
		if alone != rebuilt || (displaced != nil) != rebuilt || i == len(images) && !rebuilt {
			t.Errorf("cut at sync %d of %d, alone: %t, rebuilt: %t, displaced: %v", i, len(images), alone, rebuilt, displaced)
		}
		check(t, errors.Join(unused.Close(), disk.Close()))
	}
}

var quiet = slog.New(slog.DiscardHandler)

// stoppedCluster has three members with the same commands, none of which runs.
func stoppedCluster(t *testing.T) *cluster {
	c := startedCluster(t)
	c.crash(c.all...)
	return c
}

// awaitOneGroup is settle for rival rebuilds, each of which may lead until it has met the others.
func (c *cluster) awaitOneGroup() {
	c.Helper()
	c.eventually("all are one group", func() bool {
		return !slices.ContainsFunc(c.all, func(co *coordinator) bool { return !co.Unanimous() })
	})
	c.settle()
}

func TestARebuildThatOutranksAnotherWinsWhateverTheirClocksSaid(t *testing.T) {
	c := stoppedCluster(t)
	earlier, later, ahead := c.all[0], c.all[2], time.Now().Add(time.Hour)
	check(t, rebuildAt(ahead, earlier.disk, dataDir, quiet))
	check(t, Rebuild(later.disk, dataDir, quiet))
	c.start(later)
	c.write(1, 10)
	c.eventually("it outranks the other", func() bool { return later.Outrank(t.Context(), uint64(ahead.UnixMilli())+rebuildLeap) == nil })
	c.start(earlier, c.all[1])
	c.awaitOneGroup()
}

func TestTwoRebuildsOfARosterThatIsAheadOfTheClockEndAsOneGroup(t *testing.T) {
	c := stoppedCluster(t)
	now := time.Now()
	check(t, rebuildAt(now.Add(time.Hour), c.all[0].disk, dataDir, quiet))
	c.start(c.all...)
	c.settle()
	c.crash(c.all...)
	for i, co := range c.all {
		check(t, rebuildAt(now.Add(time.Duration(i)*time.Second), co.disk, dataDir, quiet))
	}
	c.start(c.all...)
	c.awaitOneGroup()
}

func TestRebuildsWhoseRostersReachOneGenEndAsOneGroup(t *testing.T) {
	c := stoppedCluster(t)
	check(t, Rebuild(c.all[0].disk, dataDir, quiet))
	c.start(c.all[0])
	c.leader()
	c.start(c.all[1])
	c.eventually("the second has joined", func() bool { return len(c.all[0].store.Roster().Members) == 2 })
	check(t, rebuildAt(time.UnixMilli(int64(c.all[0].store.Roster().Gen)), c.all[2].disk, dataDir, quiet))
	c.start(c.all[2])
	c.awaitOneGroup()
}

// The others go on without the survivor, as they do if they are started first and their disks are proven.
func TestARebuildGivesWayToAGroupThatIsAtWork(t *testing.T) {
	c := startedCluster(t)
	survivor := c.all[0]
	c.crash(survivor)
	for range 2 {
		check(t, Rebuild(survivor.disk, dataDir, quiet))
	}
	c.write(1, 10)
	pool := rpc.NewPool(c.folder, c.dial)
	defer pool.Close()
	config := process.Config{Name: survivor.name, Data: dataDir, Advertise: survivor.address, Folder: c.folder, FS: survivor.disk, Log: quiet}
	if q, err := Open(config, rpc.NewServer(c.folder, quiet), pool, &history{}); !errors.Is(err, process.ErrDismissed) {
		t.Fatalf("it starts with %v", errors.Join(err, q.Close()))
	}
	c.start(survivor)
	c.settle()
	if rebuild := survivor.LastRebuild(); rebuild != 0 {
		t.Errorf("the group has been rebuilt, as %d", rebuild)
	}
}

func TestARebuildWaitsForTheLeaderOfAGroupThatRuns(t *testing.T) {
	displaced := &quorumpb.Roster{Group: 1}
	for name, c := range map[string]struct {
		follower *quorumpb.Greeting
		silence  time.Duration // of the leader
		atWork   bool
		wait     time.Duration
	}{
		"a paused leader":           {&quorumpb.Greeting{Roster: displaced, Running: true}, 3 * time.Second, true, 3 * time.Second},
		"a lost leader":             {&quorumpb.Greeting{Roster: displaced, Running: true}, time.Hour, false, rivalTimeout},
		"a silent follower":         {nil, time.Hour, false, 0},
		"a follower with no copy":   {&quorumpb.Greeting{Roster: displaced}, time.Hour, false, 0},
		"another rebuild's replica": {&quorumpb.Greeting{Roster: &quorumpb.Roster{Group: 1, Rebuilt: 2}, Running: true}, time.Hour, false, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			got := atWork(displaced, func() []*quorumpb.Greeting {
				if time.Since(began) < c.silence {
					return []*quorumpb.Greeting{nil, c.follower}
				}
				return []*quorumpb.Greeting{{Roster: displaced, Running: true, Leading: true}, c.follower}
			})
			if waited := time.Since(began); got != c.atWork || waited < c.wait || waited > c.wait+beat {
				t.Errorf("%s: at work: %t, after %v", name, got, waited)
			}
		})
	}
}

func TestOnlyAWholeGroupIsUnanimous(t *testing.T) {
	c := startedCluster(t)
	stays := c.all[0]
	c.eventually("all three agree", stays.Unanimous)
	c.crash(c.all[2])
	c.eventually("one is missed", func() bool { return !stays.Unanimous() })
	c.crash(c.running()...)
	check(t, Rebuild(stays.disk, dataDir, quiet))
	c.start(stays, c.all[1])
	if c.settle(); stays.Unanimous() {
		t.Error("a rebuilt group is unanimous without a coordinator that it has given up")
	}
	c.start(c.all[2])
	c.eventually("all three agree again", stays.Unanimous)
}

// The others go on without the survivor, and have stopped again when it first starts.
func TestARebuildUndoesNothingThatWasAcceptedAfterIt(t *testing.T) {
	knownbug.Open(t, "Coordinators that `recover --catalog` gave up can accept changes before the rebuilt one first starts, and those can be undone")
	c := startedCluster(t)
	survivor := c.all[0]
	c.crash(survivor)
	check(t, Rebuild(survivor.disk, dataDir, quiet))
	c.write(1, 10)
	c.crash(c.running()...)
	c.start(c.all...)
	c.awaitOneGroup()
}
