package load

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/backup/backuptest"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan"
)

func TestReplicasAgreeAndOnlyTheLeaderReadsBack(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.shard(1, 5, 3, 4)
	leader, follower := w.node(1), w.node(2)
	leader.load(s)
	follower.load(s)
	led, followed := leader.outcome(s), follower.outcome(s)
	if !bytes.Equal(led.Digest, followed.Digest) || led.Fetched != s.StoredBytes {
		t.Errorf("reports differ: %v and %v", led, followed)
	}
	if led.ReadBack.GetKeys() != 60 || followed.ReadBack != nil {
		t.Errorf("read back %v on the leader and %v on the follower", led.ReadBack, followed.ReadBack)
	}
	if got := leader.traffic(); got.StoreBytes != s.StoredBytes || got.Requests != 15 {
		t.Errorf("traffic is %v for %d bytes in 15 files", got, s.StoredBytes)
	}

	s = w.change(1, func(s *pb.Shard) { s.Leader = 2 })
	follower.Want(s, 2)
	if got := follower.outcome(s).ReadBack; got.Checksum != led.ReadBack.Checksum {
		t.Errorf("the new leader read back %v, want %v", got, led.ReadBack)
	}
	follower.seal(s)
	if reads := w.totalReads(); reads != 30 {
		t.Errorf("%d reads, want one for each file and replica", reads)
	}
}

func TestShardsWithoutFiles(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	n := w.node(1)
	span := keys.TableSpan(5)
	created := &pb.Shard{Id: 9, Start: span.Start, End: span.End, Leader: 1}
	n.Want(created, 1)
	n.seal(created)

	emptyTables := w.shard(1, 3, 0, 0)
	n.load(emptyTables)
	n.seal(emptyTables)
}

func TestLateOrdersNeverTouchATakenLease(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.shard(1, 1, 2, 2)
	n := w.node(1)
	n.load(s)
	n.outcome(s)
	for _, wrong := range [][3]uint64{{2, 1, 1}, {1, 2, 1}, {1, 1, 2}} {
		if _, err := n.Take(wrong[0], wrong[1], wrong[2]); !errors.Is(err, ErrNotLoaded) {
			t.Errorf("Take%v: %v", wrong, err)
		}
	}
	lease, key := n.seal(s), keys.Encode(100, []byte("client"))
	must(t, lease.Put(key, []byte("write")))
	n.Want(w.leaveOut(1, 100), 1)
	n.Corrupt(s.Span())
	n.Drop(1)
	n.Want(s, 1)
	n.Drop(1)
	n.EndJob(testJob)
	n.Close()
	if value, _, err := lease.Get(key); err != nil || string(value) != "write" {
		t.Errorf("the client's write is now %q, %v", value, err)
	}
}

func TestANewReplicaReplacesTheOldOne(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.shard(1, 2, 2, 2)
	n := w.node(1)
	n.load(s)
	n.outcome(s)
	n.id = 4
	n.Want(s, 4)
	n.seal(s)
	eventually(t, "the old pack is deleted", func() bool { return len(n.packs()) == 1 })
}

func TestStoppingLeavesNoPartialDownload(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*node){
		"pause": func(n *node) { n.SetJob(&pb.JobOrder{Job: testJob, Paused: true}) },
		"end":   func(n *node) { n.EndJob(testJob) },
		"drop":  func(n *node) { n.Drop(2) },
		"damaged": func(n *node) {
			n.Want(n.w.change(2, func(s *pb.Shard) { s.State = pb.Shard_DAMAGED }), 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			done, stuck := w.shard(1, 1, 2, 2), w.shard(2, 1, 4, 2)
			w.setFault(func(ctx context.Context, name string, _ int, body []byte) (io.Reader, error) {
				if name == fileName(200, 3) {
					return hang(ctx, body), nil
				}
				return nil, nil
			})
			n := w.node(1)
			n.load(done, stuck)
			n.outcome(done)
			eventually(t, "progress is reported", func() bool { return n.last(2).Fetched > 0 })
			stop(n)
			eventually(t, "only the loaded shard's pack is left", func() bool { return len(n.packs()) == 1 })
			n.seal(done)

			w.setFault(nil)
			n.load(stuck)
			n.seal(stuck)
		})
	}
}

func TestShardsLoadByPriorityThenID(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	var order []string
	begun, release := make(chan struct{}), make(chan struct{})
	w.setFault(func(_ context.Context, name string, _ int, _ []byte) (io.Reader, error) {
		if name == fileName(900, 0) {
			close(begun)
			<-release
		}
		w.do(func() { order = append(order, name[:4]) })
		return nil, nil
	})
	n := w.node(1)
	n.loadAs(&pb.JobOrder{Job: testJob, Source: api.Source_SOURCE_STORE, Policy: &api.Policy{FixedTokens: 1}}, w.shard(9, 1, 1, 1))
	<-begun
	var shards []*pb.Shard
	for id, priority := range map[uint64]uint32{1: 2, 2: 1, 3: 2, 4: 1, 5: 2} {
		w.shard(id, 1, 1, 1)
		shards = append(shards, w.change(id, func(s *pb.Shard) { s.Content.Priority = priority }))
		n.Want(shards[len(shards)-1], 1)
	}
	n.awaitFetching(6)
	n.Want(w.change(5, func(s *pb.Shard) { s.Content.Priority = 0 }), 1)
	close(release)
	for _, s := range shards {
		n.seal(s)
	}
	if want := []string{"t900", "t500", "t200", "t400", "t100", "t300"}; !slices.Equal(order, want) {
		t.Errorf("read %v, want %v", order, want)
	}
}

func (n *node) awaitFetching(downloads int) {
	eventually(n.w.t, "the shards are listed", func() bool {
		n.Loader.mu.Lock()
		defer n.Loader.mu.Unlock()
		count := 0
		for _, j := range n.jobs {
			count += len(j.fetching)
		}
		return count == downloads
	})
}

func TestJobsShareTheBudget(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	large, _ := w.shard(1, 1, 60, 1), w.shard(2, 1, 10, 1)
	small := w.change(2, func(s *pb.Shard) { s.Job++ })
	var order []string
	release := make(chan struct{})
	w.setFault(func(_ context.Context, name string, _ int, _ []byte) (io.Reader, error) {
		<-release
		w.do(func() { order = append(order, name) })
		return nil, nil
	})
	n := w.node(1)
	for _, s := range []*pb.Shard{large, small} {
		n.loadAs(&pb.JobOrder{Job: s.Job, Source: api.Source_SOURCE_STORE, Policy: &api.Policy{FixedTokens: 1}}, s)
	}
	n.awaitFetching(2)
	close(release)
	n.seal(large)
	n.seal(small)
	if last := slices.Index(order, fileName(200, 9)); last < 17 || last > 22 {
		t.Errorf("the small job's tenth file was read at position %d, want about 20", last)
	}
}

func TestListedShardsLoadWithoutTheCoordinator(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	release := make(chan struct{})
	w.setFault(func(ctx context.Context, _ string, _ int, _ []byte) (io.Reader, error) {
		select {
		case <-release:
			return nil, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	})
	var shards []*pb.Shard
	for id := range uint64(aheadShards + 10) {
		shards = append(shards, w.shard(id+1, 1, 1, 1))
	}
	n := w.node(1)
	n.load(shards...)
	n.awaitFetching(aheadShards)
	w.do(func() {
		if w.leaderOff = true; w.lists != aheadShards {
			t.Errorf("listed %d shards ahead, want %d", w.lists, aheadShards)
		}
		if w.listCalls != aheadShards/listShards {
			t.Errorf("listed them in %d calls, want %d", w.listCalls, aheadShards/listShards)
		}
	})
	close(release)
	for i, s := range shards {
		w.do(func() { w.leaderOff = i < aheadShards })
		n.seal(s)
	}
}

func TestPolicies(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.shard(1, 3, 3, 3)

	late, order := w.node(1), &pb.JobOrder{Job: testJob, Policy: &api.Policy{VerifyAtEnd: true}}
	late.loadAs(order, s)
	eventually(t, "the shard is loaded", func() bool { return late.last(1).State == pb.ReplicaReport_LOADED })
	if got := late.last(1).ReadBack; got != nil {
		t.Errorf("read back %v before the end", got)
	}
	late.SetJob(&pb.JobOrder{Job: testJob, Policy: order.Policy, ReadBack: true})
	late.seal(s)

	follower := w.node(2)
	follower.loadAs(&pb.JobOrder{Job: testJob, Policy: &api.Policy{VerifyEveryReplica: true, RewriteSmallFiles: true}}, s)
	if got := follower.outcome(s).ReadBack; got.GetKeys() != 27 {
		t.Errorf("a follower read back %v", got)
	}
	lease := follower.seal(s)
	eventually(t, "the rewritten pack is deleted", func() bool { return len(follower.packs()) == 0 })
	if _, found, err := lease.Get(keys.Encode(101, []byte("0001-000001"))); !found {
		t.Errorf("a key went with the pack: %v", err)
	}
}

func TestManyTinyFilesAreRewrittenAndReadBackEverywhere(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.shard(1, 4, plan.ManyFiles/4, 3)

	attaching := w.node(2)
	attaching.loadAs(&pb.JobOrder{Job: testJob, Policy: &api.Policy{AttachTinyFiles: true}}, s)
	if got := attaching.outcome(s).ReadBack; got != nil {
		t.Errorf("a follower read back %v from files that it had hashed", got)
	}

	follower := w.node(3)
	follower.loadAs(&pb.JobOrder{Job: testJob}, s)
	if got := follower.outcome(s).ReadBack; got.GetKeys() != 3*plan.ManyFiles {
		t.Errorf("a follower read back %v", got)
	}
	follower.seal(s)
	eventually(t, "the rewritten pack is deleted", func() bool { return len(follower.packs()) == 0 })
}

func TestProbe(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	var store backuptest.Memory
	b := backuptest.Write(t, &store, map[string]map[string]string{"t": {"k": "v"}}, 1)
	w.objects = store.Objects()
	n := w.node(1)
	probe := func(digest []byte) string { return n.Probe(t.Context(), &pb.Probe{Digest: digest}).Error }
	if got := probe(b.Digest[:]); got != "" {
		t.Error(got)
	}
	if got := probe([]byte("other")); !strings.Contains(got, "different backup") {
		t.Errorf("another digest gives %q", got)
	}
	delete(w.objects, backup.RootName)
	if got := probe(b.Digest[:]); !strings.Contains(got, "no backup") {
		t.Errorf("no root gives %q", got)
	}
}
