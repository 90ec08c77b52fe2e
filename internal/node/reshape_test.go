package node_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

func TestSplitsAndMergesUnderLoad(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	const pairs = 20
	c.fill("t1", pairs, "0")

	ctx, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	for i := 0; i < pairs; i += 3 {
		clients.Go(func() {
			key := fmt.Appendf(nil, "k%02d", i)
			for n := 1; ctx.Err() == nil; n++ {
				_, err := c.router.Put(ctx, &api.PutRequest{Table: "t1", Key: key, Value: []byte(strconv.Itoa(n))})
				if err != nil {
					return // the write may land later, so this key can no longer be checked
				}
				got, err := c.router.Get(ctx, &api.GetRequest{Table: "t1", Key: key})
				if ctx.Err() == nil && string(got.GetValue()) != strconv.Itoa(n) {
					t.Errorf("wrote %d to %s, and read %v, %v", n, key, got, err)
					return
				}
			}
		})
	}
	clients.Go(func() {
		for ctx.Err() == nil {
			if got, err := c.scan("t1"); len(got) != pairs {
				t.Errorf("a scan gave %q, %v", got, err)
				return
			}
		}
	})

	const limit = time.Minute // for the merges that must succeed, also on starved cores
	random := rand.New(rand.NewPCG(1, 2))
	for right := uint64(2); right < 12; right++ {
		c.split(1, keys.Encode(1, fmt.Appendf(nil, "k%02d", 1+random.IntN(pairs-1))), right)
		if right%5 == 0 {
			c.missMerge(1, right)
		}
		c.freezeWithLimit(1, right, limit)
		if right%3 == 0 {
			c.order(right, func(s *pb.Shard) { s.Freeze = nil })
			c.settle(right)
			c.agree(right, uint64(pairs-must(strconv.Atoi(string(c.shards[right].Start[keys.PrefixLen+1:])))))
			c.freezeWithLimit(1, right, limit)
		}
		c.absorb(1, right)
	}
	c.agree(1, pairs)
}

// missMerge orders a merge of two shards of table t1 only after they have called it off, and then gives it up as a catalog does.
func (c *cluster) missMerge(left, right uint64) {
	c.Helper()
	c.freeze(left, right)
	ctx, cancel := context.WithTimeout(c.Context(), testTimeout)
	defer cancel()
	if _, err := c.router.Get(ctx, &api.GetRequest{Table: "t1", Key: c.shards[right].Start[keys.PrefixLen:]}); err != nil {
		c.Fatalf("shard %d does not serve again: %v", right, err)
	}
	c.orderAbsorb(left, right)
	c.awaitRefusal(left)
	c.order(left, func(s *pb.Shard) { s.Absorb = nil })
	c.order(right, func(s *pb.Shard) { s.Freeze = nil })
	c.settle(left)
	c.settle(right)
}

func TestALeaderFindsTheMiddleAndReportsFreshSizes(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	c.change(func() { c.shards[1].SplitSize = 3 << 20 })
	noise := make([]byte, 1<<20)
	must(rand.NewChaCha8([32]byte{}).Read(noise))
	want := c.fill("t1", 4, string(noise))
	var middle []byte
	c.await("the leader reports a middle", func() bool {
		sizes := c.reports["a"][1].GetSizes()
		middle = sizes.GetMiddle()
		return sizes.GetLogical() > 4<<20 && middle != nil
	})
	const half = 2 * (3 + 1<<20)
	if done := c.split(1, middle, 2); done.Sizes.GetLogical() != half || done.Sizes.Middle != nil || done.Measuring {
		t.Fatalf("after the split: %v", done)
	}
	c.freeze(1, 2)
	if done := c.absorb(1, 2); done.Sizes.GetLogical() != 2*half {
		t.Fatalf("after the merge: %v", done)
	}
	c.expect("t1", want)
}

func TestALaggingReplicaSplitsLate(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	c.fill("t1", 10, "old")
	c.cut("c")
	c.split(1, keys.Encode(1, []byte("k04")), 2)
	want := c.fill("t1", 10, "new")
	c.start("c")
	c.awaitState(2, pb.ReplicaReport_RUNNING, "c")
	c.expect("t1", want)
	c.agree(1, 4)
	c.agree(2, 6)
}

// outrun writes to t1's first shard until its leader, a, has dropped the log that c needs.
func (c *cluster) outrun() {
	c.Helper()
	const writes, size = 20, 1 << 20
	for range writes {
		c.put("t1", "a", strings.Repeat("x", size))
	}
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(3 * time.Second) {
		must(c.router.Delete(c.Context(), &api.DeleteRequest{Table: "t1", Key: []byte("a")}))
		if logBytes(c.image("a")) < (writes-1)*size {
			return
		}
		if time.Now().After(deadline) {
			c.Fatal("the leader keeps its whole log")
		}
	}
}

func logBytes(image vfs.FS) (total int) {
	disk := must(engine.Open(engine.Config{FS: image, Dir: "/data", Log: slog.New(slog.DiscardHandler)}))
	defer disk.Close()
	iter := must(disk.LogDB().NewIter(nil))
	defer iter.Close()
	for iter.First(); iter.Valid(); iter.Next() {
		total += len(iter.Value())
	}
	return total
}

func TestASnapshotSkipsASplit(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	want := c.fill("t1", 10, "v")
	c.cut("c")
	c.split(1, keys.Encode(1, []byte("k04")), 2)
	c.outrun()
	c.start("c")
	c.awaitState(2, pb.ReplicaReport_RUNNING, "c")
	c.expect("t1", want)
	c.agree(1, 4)
	c.agree(2, 6)
}

// wipe restarts a node with an empty disk.
func (c *cluster) wipe(name string) {
	c.cut(name)
	c.machines[name].disk = vfs.NewCrashableMem()
	c.start(name)
}

// Only one disk is lost here, so the replica that skips the split must not count as a second.
func TestAHalfThatWasSkippedStillVotes(t *testing.T) {
	c := newCluster(t, "a", "b", "c", "d")
	c.serve(1, 1, 1)
	c.cut("c")
	c.split(1, keys.Encode(1, []byte("k04")), 2)
	c.move(1, "b", "d") // d's log begins after the split
	want := c.fill("t1", 10, "v")
	c.wipe("a")
	c.start("c")
	c.expect("t1", want)
	c.move(1, "a", "a")
	c.move(2, "a", "a")
	c.agree(1, 4)
	c.agree(2, 6)
}

func TestAFounderThatWasOvertakenStillVotes(t *testing.T) {
	c := newCluster(t, "a", "b", "c", "d")
	c.load(1, keys.TableSpan(1))
	c.cut("c")
	c.seal(1)
	c.change(func() { c.tables["t1"] = &api.LocateResponse{TableId: 1} })
	c.move(1, "b", "d")
	want := c.fill("t1", 5, "v")
	c.wipe("a")
	c.start("c")
	c.expect("t1", want)
	c.move(1, "a", "a")
	c.agree(1, 5)
}

// It looks like a replica that missed the split, but it has acknowledged writes.
func TestAHalfThatItsDiskHasForgottenWaitsForEveryone(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	old := c.image("c")
	c.serve(1, 1, 1)
	c.split(1, keys.Encode(1, []byte("k04")), 2)
	want := c.fill("t1", 10, "v")
	c.awaitState(2, pb.ReplicaReport_RUNNING, "a", "b", "c")
	c.cut("a", "c")
	c.machines["c"].disk = old
	c.start("c")
	c.await("b's campaign makes c wait for a", func() bool { return slices.Equal(c.reports["c"][2].GetWaitingFor(), []string{"a"}) })
	c.start("a")
	c.expect("t1", want)
}

func TestALateSplitTakesThePlaceOfAnEmptyHalf(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.load(1, keys.TableSpan(1))
	c.cut("c")
	unsealed := proto.CloneOf(c.shards[1])
	c.seal(1)
	c.change(func() { c.tables["t1"] = &api.LocateResponse{TableId: 1} })
	want := c.fill("t1", 10, "v")
	c.split(1, keys.Encode(1, []byte("k04")), 2)

	// Node c acts on the half's record first, while its loader still has the keys.
	sealed := c.shards[1]
	c.cut("a", "b")
	c.change(func() { c.shards[1] = unsealed })
	c.start("c")
	c.awaitState(2, pb.ReplicaReport_JOINING, "c")
	c.change(func() { c.shards[1] = sealed })
	c.start("a")
	c.start("b")
	c.awaitState(2, pb.ReplicaReport_RUNNING, "c")
	c.expect("t1", want)
	c.agree(1, 4)
	c.agree(2, 6)
}

func TestALaggingReplicaMergesLate(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"by the log", "by a snapshot"} {
		t.Run(how, func(t *testing.T) {
			c := newCluster(t, "a", "b", "c")
			c.serve(1, 1, 1)
			c.serve(2, 2, 1)
			c.serve(3, 3, 1)
			left, right := c.fill("t1", 5, "left"), c.fill("t3", 5, "right")
			c.put("t2", "k", "dropped")
			c.freeze(1, 3)

			// Node c sleeps through the end of shard 2, and the merge across its gap.
			c.cut("c")
			c.change(func() { delete(c.shards, 2); delete(c.tables, "t2") })
			c.absorb(1, 3)
			c.refused(second(c.get("a", "t2", "k")), api.Reason_REASON_NO_SUCH_TABLE, "no such table")
			c.put("t3", "later", "write")
			if how == "by a snapshot" {
				c.outrun()
			}
			c.start("c")
			c.agree(1, 11)
			c.cut("a", "b", "c")
			for name := range c.machines {
				c.start(name)
			}
			c.expect("t1", left)
			c.expect("t3", slices.Concat(right, []string{"later=write"}))
			c.agree(1, 11)
		})
	}
}

func TestAMergeWithoutTheRightReplicaBreaksTheLeft(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	c.serve(2, 2, 1)
	want := c.fill("t2", 5, "v")
	c.agree(1, 0)
	unfrozen := c.image("c")
	c.freeze(1, 2)
	c.cut("c")
	c.absorb(1, 2)
	c.machines["c"].disk = unfrozen
	c.start("c")
	c.awaitState(1, pb.ReplicaReport_BROKEN, "c")
	c.move(1, "c", "c")
	c.expect("t2", want)
	c.agree(1, 5)
}

// Broken replicas would make the catalog call the shard lost, and advise dropping its tables.
func TestAShardThatWasAbsorbedBeforeARestartIsNotLost(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	c.serve(2, 2, 1)
	c.move(2, "c", "c") // founders and joiners start in different ways
	want := c.fill("t2", 5, "v")
	c.freeze(1, 2)
	c.orderAbsorb(1, 2)
	c.await("the merge is done", func() bool {
		return slices.ContainsFunc(c.shards[1].Replicas, func(r *pb.Replica) bool { return c.reports[r.Node][1].GetDoneGen() == c.shards[1].Gen })
	})
	c.agree(1, 0)

	c.cut("a", "b", "c")
	for _, name := range []string{"a", "b", "c"} {
		c.start(name)
		c.await(name+" reports on the absorbed shard", func() bool { return c.reports[name][2] != nil })
		c.change(func() {
			if report := c.reports[name][2]; report.State == pb.ReplicaReport_BROKEN {
				t.Errorf("%s reports %v", name, report)
			}
		})
		if name == "b" {
			c.await("it waits for whom its keys wait for", func() bool { return slices.Equal(c.reports["b"][2].WaitingFor, []string{"c"}) })
		}
	}
	c.expect("t2", want)
	c.settle(1)
	c.agree(1, 5)
}

func TestPowerCutsDuringSplitsAndMerges(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	// Nodes hear of an order within 10 ms, so the cuts fall before, in and after their work.
	random := rand.New(rand.NewPCG(1, 3))
	blackout := func() {
		time.Sleep(time.Duration(random.IntN(15_000)) * time.Microsecond)
		c.cut("a", "b", "c")
		for name := range c.machines {
			c.start(name)
		}
	}
	for right := uint64(2); right < 6; right++ {
		want := c.fill("t1", 10, fmt.Sprint(right))
		c.order(1, func(s *pb.Shard) { s.Split = &pb.Split{Key: keys.Encode(1, []byte("k04")), Right: right} })
		blackout()
		c.settle(1)
		c.expect("t1", want)

		want = c.fill("t1", 10, fmt.Sprint("split", right))
		c.freeze(1, right)
		c.orderAbsorb(1, right)
		blackout()
		c.settle(1)
		c.expect("t1", want)
		c.agree(1, 10)
	}
}

func TestALeaderThatIsToldToHalveLooksForAMiddleOnceMore(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	c.serve(2, 2, 1)
	noise := make([]byte, 1<<20)
	must(rand.NewChaCha8([32]byte{}).Read(noise))
	c.fill("t1", 4, string(noise))
	c.fill("t2", 1, string(noise))
	c.await("the leader has measured both", func() bool {
		return c.reports["a"][1].GetSizes().GetLogical() > 4<<20 && c.reports["a"][2].GetSizes().GetLogical() > 1<<20
	})
	c.change(func() { c.shards[1].Halve, c.shards[2].Halve = true, true })
	c.await("one has a middle, and the other none", func() bool {
		return c.reports["a"][1].GetSizes().GetMiddle() != nil && c.reports["a"][2].GetSizes().GetIndivisible()
	})
}
