package load

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/memdisk"
)

// crash is a disk as a power cut would leave it.
type crash struct {
	disk     *vfs.MemFS
	op       errorfs.Op
	promised bool // the first epoch was reported as loaded, and no later order had come
}

// TestPowerLossAtEveryStep cuts the power before each disk operation of a load, an epoch change and a drop.
func TestPowerLossAtEveryStep(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	w := newWorld(t)
	first := w.shard(1, 3, 2, 2)
	all := w.tables[1]

	var mu sync.Mutex
	var crashes []crash
	var recording, promised bool
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	cut := func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if recording && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			for _, kept := range []int{0, 50, 100} {
				crashes = append(crashes, crash{memdisk.Clone(disk, vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: random}), op, promised})
			}
		}
		return nil
	}
	set := func(flag *bool, to bool) {
		mu.Lock()
		defer mu.Unlock()
		*flag = to
	}
	n := w.nodeOn(1, errorfs.Wrap(memdisk.Live(disk), errorfs.InjectorFunc(cut)))
	set(&recording, true)
	n.load(first)
	n.outcome(first)
	set(&promised, true)
	_ = cut(errorfs.Op{Kind: errorfs.OpFileSync, Path: "after the report"})
	set(&promised, false)
	second := w.leaveOut(1, 101)
	rest := w.tables[1]
	n.Want(second, 1)
	n.outcome(second)
	n.Drop(1)
	eventually(t, "the pack is deleted", func() bool { return len(n.packs()) == 0 })
	n.stop()
	if len(crashes) < 60 {
		t.Fatalf("only %d crashes", len(crashes))
	}

	// Most of a recovery is waiting for the engine's janitor.
	var recoveries errgroup.Group
	recoveries.SetLimit(32)
	for i, c := range crashes {
		check := func(t *testing.T) {
			after := newWorld(t)
			after.objects, after.pairs = w.objects, w.pairs
			n := after.nodeOn(1, c.disk)
			// Whatever the node says that it holds must be whole.
			for epoch, s := range map[uint64]*pb.Shard{1: first, 2: second} {
				after.shards[1], after.tables[1] = s, map[uint64][]*pb.TableFiles{1: all, 2: rest}[epoch]
				if r := n.replicas[1]; r != nil && r.record.Epoch == epoch {
					n.Want(s, 1)
					n.seal(s)
					return
				}
			}
			if c.promised {
				t.Fatal("a reported replica was lost")
			}
			after.shards[1], after.tables[1] = second, rest
			n.load(second)
			n.seal(second)
			eventually(t, "the crashed load's pack is deleted", func() bool { return len(n.packs()) == 1 })
		}
		recoveries.Go(func() error { t.Run(fmt.Sprint(i, c.op.Path), check); return nil })
	}
	must(t, recoveries.Wait())
}

func TestRestart(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	taken, loaded, unread := w.shard(1, 1, 2, 2), w.shard(2, 1, 2, 2), w.shard(3, 1, 2, 2)
	unread = w.change(unread.Id, func(s *pb.Shard) { s.Leader = 2 })
	n := w.node(1)
	n.load(taken, loaded, unread)
	n.outcome(loaded)
	n.outcome(unread)
	must(t, n.seal(taken).Put(keys.Encode(100, []byte("client")), nil))
	n.stop() // after the group's record and before the Drop

	reads := w.totalReads()
	n = w.nodeOn(1, n.fs, taken.Span())
	if got := n.Shards(); !slices.Equal(got, []uint64{2, 3}) {
		t.Errorf("holds shards %v, want 2 and 3", got)
	}
	if _, err := n.Take(1, 1, 1); !errors.Is(err, ErrNotLoaded) {
		t.Errorf("taking a shard again: %v", err)
	}
	if _, err := n.Take(2, 1, 1); err != nil {
		t.Errorf("taking a shard that was sealed while the node was away: %v", err)
	}
	unread = w.change(unread.Id, func(s *pb.Shard) { s.Leader = 1 })
	n.load(unread)
	n.seal(unread)
	if again := w.totalReads() - reads; again > 0 {
		t.Errorf("read %d files again", again)
	}
}
