package load

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

func (n *node) share(shards ...*pb.Shard) {
	n.loadAs(&pb.JobOrder{Job: testJob, Source: api.Source_SOURCE_PEERS}, shards...)
}

func (n *node) serveWith(h http.HandlerFunc) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.serve = h
}

func TestReplicasShareOneDownload(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	w := newWorld(t)
	nodes := []*node{w.node(1), w.node(2), w.node(3)}
	var shards []*pb.Shard
	var stored int64
	for id := range uint64(3 * sharedShards) {
		w.shard(id+1, 3, 3, 1+int(id*id%150))
		shards = append(shards, w.change(id+1, func(s *pb.Shard) { s.Leader = 1 + id%3 }))
		stored += shards[id].StoredBytes
	}
	for _, n := range nodes {
		n.share(shards...)
	}
	for _, s := range shards {
		for _, n := range nodes {
			n.outcome(s)
		}
		for _, n := range nodes {
			n.seal(s)
		}
	}
	if w.served != stored {
		t.Errorf("the store sent %d bytes for one copy of %d", w.served, stored)
	}
}

func TestCopyingStartsBeforeTheLeaderHasFinished(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.shard(1, 1, 5, 20)
	var cured atomic.Bool
	// One file hangs until the leader asks again. Another would take minutes. That keeps moving, as a follower rightly reads for a leader whose store is silent.
	w.setFault(func(ctx context.Context, name string, nth int, body []byte) (io.Reader, error) {
		if name == fileName(100, 1) && nth == 1 {
			return hang(ctx, body), nil
		}
		if name == fileName(100, 0) {
			rest := bytes.NewReader(body)
			return readerFunc(func(p []byte) (int, error) {
				if !cured.Load() && parallel.Sleep(ctx, 10*time.Millisecond) {
					p = p[:1]
				} else if ctx.Err() != nil {
					return 0, ctx.Err()
				}
				return rest.Read(p)
			}), nil
		}
		return nil, nil
	})
	leader, follower := w.node(1), w.node(2)
	leader.share(s)
	follower.share(s)
	eventually(t, "the other files are copied", func() bool { return follower.last(1).Fetched > s.StoredBytes*3/4 })
	cured.Store(true)
	follower.seal(s)
	leader.seal(s)
	if got := follower.traffic(); got.Requests > 0 || got.PeerBytes != s.StoredBytes || leader.traffic().Hedged == 0 {
		t.Errorf("the follower's traffic is %v and the leader's %v", got, leader.traffic())
	}
}

func TestABadPeerOnlyCostsTime(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	event := func(e event) []byte { return binary.BigEndian.AppendUint32(nil, uint32(e)) }
	for name, c := range map[string]struct {
		path   string
		answer func(right []byte) []byte
	}{
		"flips":          {readPath, func(right []byte) []byte { return flipped(right, 500) }},
		"cuts":           {readPath, func(right []byte) []byte { return right[:len(right)/3] }},
		"both":           {readPath, func(right []byte) []byte { return flipped(right, 10)[:500] }},
		"repeats":        {readPath, func(right []byte) []byte { return append(right[:len(right)-20], right...) }},
		"sends nothing":  {readPath, func([]byte) []byte { return nil }},
		"silent reads":   {readPath, nil},
		"invents a file": {watchPath, func([]byte) []byte { return event(eventChecked + 99) }},
		"never finishes": {watchPath, func([]byte) []byte { return event(eventReading + 1) }},
		"cuts an event":  {watchPath, func(right []byte) []byte { return right[:len(right)-1] }},
		"repeats events": {watchPath, func(right []byte) []byte { return append(right, right...) }},
		"has none":       {watchPath, func([]byte) []byte { return nil }},
		"silent watches": {watchPath, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			w.grace = 500 * time.Millisecond
			s := w.shard(1, 2, 2, 2)
			leader, follower := w.node(1), w.node(2)
			leader.share(s)
			leader.outcome(s)
			leader.serveWith(func(out http.ResponseWriter, r *http.Request) {
				if r.URL.Path != c.path {
					leader.ServeHTTP(out, r)
					return
				}
				right := httptest.NewRecorder()
				leader.ServeHTTP(right, r)
				if c.answer == nil {
					<-r.Context().Done()
					return
				}
				_, _ = out.Write(c.answer(right.Body.Bytes()))
			})
			follower.share(s)
			follower.seal(s)
		})
	}
}

func TestFollowersOutliveTheirLeader(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, lose := range map[string]func(leader, follower *node){
		"stopped": func(leader, _ *node) { leader.stop() },
		"dropped": func(leader, _ *node) { leader.Drop(1) },
		"moved": func(_, follower *node) {
			follower.Want(follower.w.change(1, func(s *pb.Shard) { s.Leader = 2 }), 2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			s := w.shard(1, 1, 4, 2)
			leader, follower := w.node(1), w.node(2)
			w.setFault(func(ctx context.Context, name string, _ int, body []byte) (io.Reader, error) {
				// The leader may still be asking when the follower has closed and has no job to report.
				if jobs := follower.JobReports(); name == fileName(100, 3) && (len(jobs) == 0 || jobs[0].Traffic.Requests == 0) {
					return hang(ctx, body), nil
				}
				return nil, nil
			})
			follower.share(s)
			leader.share(s)
			eventually(t, "copying has begun", func() bool { return follower.last(1).Fetched > s.StoredBytes/2 })
			lose(leader, follower)
			follower.seal(s)
			if got := follower.traffic().Requests; got != 1 {
				t.Errorf("the follower fetched %d files, want only the last", got)
			}
		})
	}
}

func TestALeaderThatSendsSlowlyIsLeft(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	w := newWorld(t)
	w.grace = 500 * time.Millisecond
	followed := w.shard(1, 1, 2, 200)
	w.shard(2, 1, 30, 20)
	led := w.change(2, func(s *pb.Shard) { s.Leader = 2 })
	leader, follower := w.node(1), w.node(2)
	leader.share(followed)
	leader.outcome(followed)
	leader.serveWith(func(out http.ResponseWriter, r *http.Request) {
		if r.URL.Path == watchPath {
			leader.ServeHTTP(out, r)
			return
		}
		right := httptest.NewRecorder()
		leader.ServeHTTP(right, r)
		for parallel.Sleep(r.Context(), tickEvery) {
			_, _ = out.Write(right.Body.Next(2))
			_ = http.NewResponseController(out).Flush()
		}
	})
	w.setFault(func(ctx context.Context, _ string, _ int, _ []byte) (io.Reader, error) {
		parallel.Sleep(ctx, 2*tickEvery) // long enough to be measured
		return nil, nil
	})
	follower.share(followed, led)
	follower.seal(followed)
}

func TestFollowersFindDamageForThemselves(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	w := newWorld(t)
	s := w.shard(1, 3, 2, 2)
	delete(w.objects, fileName(101, 0))
	leader, follower := w.node(1), w.node(2)
	leader.share(s)
	follower.share(s)
	if got := follower.outcome(s).Damage; len(got) != 1 || got[0].Table != 101 {
		t.Errorf("the follower reports %v", got)
	}
	s = w.leaveOut(1, 101)
	for _, n := range []*node{follower, leader} {
		n.Want(s, n.id)
		n.seal(s)
	}
	if reads := w.reads[fileName(102, 1)]; reads != 1 {
		t.Errorf("a good file was read %d times", reads)
	}
}

func TestAThrottlingStoreIsShared(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.shard(1, 10, 10, 1)
	leader, follower := w.node(1), w.node(2)
	leader.load(s)
	leader.outcome(s)
	w.setFault(func(context.Context, string, int, []byte) (io.Reader, error) { return nil, objstore.ErrThrottled })
	follower.loadAs(&pb.JobOrder{Job: testJob}, s)
	eventually(t, "files come from the leader", func() bool { return follower.traffic().PeerBytes > 0 })
	w.setFault(nil)
	follower.seal(s)
}

func TestALargeFileIsReadInRanges(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.shard(1, 1, 1, 3000)
	w.setFault(func(_ context.Context, _ string, nth int, body []byte) (io.Reader, error) {
		switch nth {
		case 1:
			return bytes.NewReader(body[:len(body)/2]), nil
		case 3:
			return bytes.NewReader(flipped(body, 7)), nil
		}
		return nil, nil
	})
	n := w.node(1)
	n.load(s)
	n.seal(s)
	if got := n.traffic(); got.Requests < 8 || got.StoreBytes != 2*s.StoredBytes {
		t.Errorf("traffic is %v, want %d bytes twice, in ranges", got, s.StoredBytes)
	}
}

func TestRateLimitHoldsRequestsBackUntilLifted(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.shard(1, 1, 3, 100)
	n := w.node(1)
	n.loadAs(&pb.JobOrder{Job: testJob, RateLimit: 1}, s)
	eventually(t, "progress is reported", func() bool { return n.last(1).Fetched > 0 })
	if got := n.traffic(); got.Requests != 1 || got.StoreBytes > 2*minLimitedPiece {
		t.Errorf("traffic is %v at a byte a second", got)
	}
	eventually(t, "the limit is reported", func() bool { return n.JobReports()[0].RateLimited })
	n.load(s)
	n.seal(s)
}

func TestMalformedCopyRequestsAreRefused(t *testing.T) {
	t.Parallel()
	n := newWorld(t).node(1)
	out := httptest.NewRecorder()
	n.ServeHTTP(out, httptest.NewRequest(http.MethodPost, watchPath+"?shard=one", nil))
	if out.Code != http.StatusBadRequest {
		t.Errorf("answered %d", out.Code)
	}
}

func TestAPeerThatFallsSilentAfterItsLastFileIsLeft(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.grace = 500 * time.Millisecond
	s := w.shard(1, 2, 2, 2)
	leader, follower := w.node(1), w.node(2)
	leader.share(s)
	leader.outcome(s)
	leader.serveWith(func(out http.ResponseWriter, r *http.Request) {
		leader.ServeHTTP(out, r)
		_ = http.NewResponseController(out).Flush()
		<-r.Context().Done()
	})
	follower.share(s)
	follower.seal(s)
}
