package load

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/pb"
)

// claimable adds a shard that is worth fingerprints. Its third replica is late.
func (w *world) claimable(id uint64) *pb.Shard {
	w.shard(id, 1, 12, worthFingerprints/11/1000)
	return w.change(id, func(s *pb.Shard) { s.Replicas[2].Late = true })
}

// loaded waits until a shard is loaded, and returns for how many of its files the node has computed the SHA-256.
func (n *node) loaded(s *pb.Shard) (hashed int) {
	n.w.t.Helper()
	eventually(n.w.t, n.Node+"'s load", func() bool { return n.last(s.Id).GetState() == pb.ReplicaReport_LOADED })
	n.locked(func() {
		d := n.replicas[s.Id].download
		for i := range d.files {
			if d.made.has(&d.files[i]) {
				hashed++
			}
		}
	})
	return hashed
}

func (n *node) awaitReadBack(s *pb.Shard) {
	n.w.t.Helper()
	eventually(n.w.t, n.Node+"'s read-back", func() bool { return n.last(s.Id).GetReadBack() != nil })
}

func (n *node) wouldReadBack(s *pb.Shard) (reads bool) {
	n.locked(func() { r := n.replicas[s.Id]; reads = r.readsBack() || r.record.ReadBack != nil })
	return reads
}

// hangingShard keeps a waiting leader from having nothing to do.
const hangingShard = 9

// waitingLeader returns a leader all of whose files wait for the fingerprints of a follower that came first. They come
// after release, unless that is told to fail the request.
func waitingLeader(w *world, s *pb.Shard, leadersFault fault) (leader, checker *node, release func(fail bool)) {
	leader, checker = w.nodeOnRealDisk(1), w.nodeOnRealDisk(2)
	fails := make(chan bool, 1)
	checker.mu.Lock()
	checker.serve = http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if r.URL.Path == fingerprintsPath {
			select {
			case fail := <-fails:
				if fail {
					panic(http.ErrAbortHandler)
				}
			case <-r.Context().Done():
			}
		}
		checker.ServeHTTP(out, r)
	})
	checker.mu.Unlock()
	leader.Want(s, leader.id)
	checker.load(s)
	checker.awaitReadBack(s)
	w.setFault(func(ctx context.Context, name string, nth int, body []byte) (io.Reader, error) {
		if name == fileName(100*hangingShard, 0) {
			return hang(ctx, body), nil
		} else if leadersFault == nil {
			return nil, nil
		}
		return leadersFault(ctx, name, nth, body)
	})
	leader.load(s, w.shard(hangingShard, 1, 1, 1))
	eventually(w.t, "the leader's download", func() (waits bool) {
		leader.locked(func() { d := leader.replicas[s.Id].download; waits = d != nil && d.waits() })
		return waits
	})
	return leader, checker, func(fail bool) { fails <- fail }
}

func TestTheReplicaThatComesFirstHashesAndReadsBackForAll(t *testing.T) {
	w := newWorld(t)
	s := w.claimable(1)
	leader, checker, release := waitingLeader(w, s, nil)
	if state := leader.last(s.Id).State; state != pb.ReplicaReport_LOADING {
		t.Fatalf("the leader is %v with files that nothing has checked", state)
	}
	release(false)
	if hashed := leader.loaded(s); hashed != 0 || leader.wouldReadBack(s) || checker.loaded(s) != 12 {
		t.Errorf("the leader has hashed %d files, and reads back: %v", hashed, leader.wouldReadBack(s))
	}
	late := w.nodeOnRealDisk(3)
	w.setFault(func(context.Context, string, int, []byte) (io.Reader, error) { return nil, io.ErrUnexpectedEOF })
	late.load(s)
	var d *download
	eventually(t, "the checker's fingerprints, passed on by the leader", func() (same bool) {
		var made fingerprints
		checker.locked(func() { made = checker.replicas[s.Id].download.made })
		late.locked(func() { d = late.replicas[s.Id].download; same = d != nil && bytes.Equal(d.given, made) })
		return same
	})
	late.locked(func() {
		for i := range d.files {
			if d.newHash(&d.files[i]).sha != nil {
				t.Errorf("the late replica computes the SHA-256 of file %d", i)
			}
		}
	})
	w.setFault(nil)
	late.seal(s)
}

func TestAFlippedBitInAFileThatWaitsIsCaught(t *testing.T) {
	w := newWorld(t)
	s := w.claimable(1)
	var once sync.Once
	leader, _, release := waitingLeader(w, s, func(_ context.Context, _ string, _ int, body []byte) (r io.Reader, _ error) {
		once.Do(func() {
			body = bytes.Clone(body)
			body[len(body)/2] ^= 1
			r = bytes.NewReader(body)
		})
		return r, nil
	})
	release(false)
	if hashed := leader.loaded(s); hashed != 1 {
		t.Errorf("%d files were fetched again and hashed", hashed)
	}
	leader.seal(w.change(s.Id, func(s *pb.Shard) { s.Leader = 2 }))
}

func TestFilesStopWaitingForFingerprints(t *testing.T) {
	for name, cause := range map[string]func(w *world, s *pb.Shard, leader *node, release func(bool)){
		"when the request fails": func(_ *world, _ *pb.Shard, _ *node, release func(bool)) { release(true) },
		"when the checker is moved": func(w *world, s *pb.Shard, leader *node, _ func(bool)) {
			leader.Want(w.change(s.Id, func(s *pb.Shard) { s.Replicas[1] = &pb.Replica{Id: 4, Node: "n4"} }), leader.id)
		},
		"when a peer wants them": func(_ *world, s *pb.Shard, leader *node, _ func(bool)) {
			leader.locked(func() { leader.replicas[s.Id].download.watches.Add(1) })
		},
		"when the node has nothing else to do": func(_ *world, _ *pb.Shard, leader *node, _ func(bool)) { leader.Drop(hangingShard) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			s := w.claimable(1)
			leader, _, release := waitingLeader(w, s, nil)
			cause(w, s, leader, release)
			if hashed := leader.loaded(s); hashed != 12 || leader.traffic().Retries != 0 {
				t.Errorf("%d files were hashed, and %d fetched again", hashed, leader.traffic().Retries)
			}
		})
	}
}

func TestTheSecondPassDoesNotWaitForFingerprints(t *testing.T) {
	w := newWorld(t)
	shard := func(late bool) *replica {
		w.shard(1, 0, 0, 0)
		return &replica{id: 1, shard: w.change(1, func(s *pb.Shard) { s.Content.Priority, s.Replicas[0].Late = 1, late })}
	}
	first, second := shard(false), shard(true)
	first.download = &download{replica: first, left: 1}
	second.download = &download{replica: second, left: 1}
	j := &job{queue: []*replica{first, second}, fetching: []*download{first.download, second.download}}
	if slices.Contains(j.pressing(), second.download) {
		t.Error("it passes a download that has a file to fetch")
	}
	if first.download.waiting = make([]waitingFile, 1); !slices.Contains(j.pressing(), second.download) {
		t.Error("it waits")
	}
}

func TestALeaderReadsBackIfItsCheckerNoLongerWill(t *testing.T) {
	for name, cause := range map[string]func(w *world, s *pb.Shard, leader, checker *node){
		"it is gone": func(_ *world, _ *pb.Shard, _, checker *node) { checker.stop() },
		"it has restarted with nothing": func(w *world, s *pb.Shard, _, checker *node) {
			w.node(2).Want(s, 2)
			checker.stop()
		},
		"it is moved": func(w *world, s *pb.Shard, leader, _ *node) {
			leader.Want(w.change(s.Id, func(s *pb.Shard) { s.Replicas[1] = &pb.Replica{Id: 4, Node: "n4"} }), leader.id)
		},
		"it has become late": func(w *world, s *pb.Shard, leader, _ *node) {
			leader.Want(w.change(s.Id, func(s *pb.Shard) { s.Replicas[1].Late, s.Replicas[2].Late = true, false }), leader.id)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.grace = 5 * time.Millisecond
			s := w.claimable(1)
			leader, checker := w.nodeOnRealDisk(1), w.nodeOnRealDisk(2)
			checker.load(s)
			checker.awaitReadBack(s)
			leader.load(s)
			leader.loaded(s)
			var known *claim
			eventually(t, "the answer to the leader's claim", func() bool {
				leader.locked(func() { known = leader.replicas[s.Id].claim })
				return !known.pending
			})
			if leader.settleClaim(leader.replicas[s.Id], known); leader.wouldReadBack(s) {
				t.Fatal("the leader reads back beside a checker that stands by its claim")
			}
			cause(w, s, leader, checker)
			leader.awaitReadBack(s)
		})
	}
}

func TestOfClaimsThatCrossOneWins(t *testing.T) {
	w := newWorld(t)
	nodes := []*node{w.node(1), w.node(2), w.node(3)}
	for id := range uint64(20) {
		s := w.shard(id+1, 0, 0, 0)
		for _, n := range nodes {
			n.Want(s, n.id)
		}
		var claiming sync.WaitGroup
		for _, n := range nodes {
			claiming.Go(func() {
				n.locked(func() {
					if r := n.replicas[s.Id]; r.mayClaim() {
						n.claim(r)
					}
				})
			})
		}
		claiming.Wait()
		checkers := 0
		for _, n := range nodes {
			eventually(t, "the answers", func() (settled bool) {
				n.locked(func() { settled = !n.replicas[s.Id].claim.pending })
				return settled
			})
			n.locked(func() {
				if n.replicas[s.Id].checks() {
					checkers++
				}
			})
		}
		if checkers != 1 {
			t.Errorf("shard %d has %d checkers", s.Id, checkers)
		}
	}
}

func TestALeaderOfAnEarlierReleaseKeepsItsShards(t *testing.T) {
	for _, older := range []uint64{1, 2} {
		w := newWorld(t)
		s := w.claimable(1)
		old, n := w.node(older), w.nodeOnRealDisk(3-older)
		old.mu.Lock()
		old.serve = http.NotFoundHandler()
		old.mu.Unlock()
		n.load(s)
		n.loaded(s)
		eventually(t, "the answer to the claim", func() (settled bool) {
			n.locked(func() { settled = !n.replicas[s.Id].claim.pending })
			return settled
		})
		if n.wouldReadBack(s) != (n.id == s.Leader) {
			t.Errorf("beside an older n%d, %s reads back: %v", older, n.Node, n.wouldReadBack(s))
		}
	}
}

func TestANodeWithTimeToSpareClaimsFurtherAhead(t *testing.T) {
	const size, inflow = 200e6, 50e6
	for spare, want := range map[float64]int{0: 1, 0.05: 1, 0.1: 2, 0.3: 4, 1: 4} {
		w := newWorld(t)
		n := w.node(2)
		j := &job{}
		for id := range uint64(8) {
			r := &replica{id: n.id, shard: w.shard(id+1, 0, 0, 0)}
			j.fetching = append(j.fetching, &download{content: &content{size: size}, replica: r, job: j, proofs: proofs{made: emptyFingerprints(0)}})
		}
		n.locked(func() {
			n.inflow, n.spare.share, n.spare.read = inflow, spare, time.Now()
			n.shareChecks(j, n.spare.read)
			for i, d := range j.fetching {
				if d.replica.claims() != (i < want) {
					t.Errorf("with %v to spare, it claims shard %d: %v", spare, i, d.replica.claims())
				}
			}
		})
	}
}
