package upload

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

const testShard, otherShard, testCut = 1, 2, 9

// fakeReplica applies at once whatever the test has it propose.
type fakeReplica struct {
	now           Pairs
	term          uint64 // 0 unless it leads
	refuses       bool   // marks
	marks         int
	markTakes     time.Duration // until it is known to be applied
	unapplied     uint64        // committed changes, which Confirm waits for
	early, marked *Pairs
	watch         chan *Pairs
	stop          func()
}

func (r *fakeReplica) pin() *Pairs {
	pairs := r.now
	pairs.View = new(engine.View)
	return &pairs
}

func (r *fakeReplica) Pin() (*Pairs, uint64) {
	r.early = r.pin()
	return r.early, 1
}

func (r *fakeReplica) Watch(uint64) (<-chan *Pairs, func()) {
	r.watch = make(chan *Pairs, 1)
	r.stop = sync.OnceFunc(func() { close(r.watch) })
	return r.watch, r.stop
}

func (r *fakeReplica) Progress() (change, term uint64) { return r.now.Change, r.term }

func (r *fakeReplica) Confirm(context.Context) error {
	if r.term == 0 {
		return errors.New("it does not lead")
	}
	r.now.Change, r.unapplied = r.now.Change+r.unapplied, 0
	return nil
}

func (*fakeReplica) Origin() *Origin { return nil }

func (r *fakeReplica) Mark(uint64) func(context.Context) error {
	if r.term == 0 || r.refuses {
		return func(context.Context) error { return errors.New("refused") }
	}
	if r.marks++; r.marks == 1 {
		r.marked = r.pin()
		r.watch <- r.marked
	}
	return func(ctx context.Context) error {
		time.Sleep(r.markTakes)
		return ctx.Err()
	}
}

// testNode has replicas of two shards, and a Cut call that the test drives.
type testNode struct {
	grpc.ServerStream
	*Server
	*fakeReplica
	other    *fakeReplica
	requests chan *pb.CutRequest
	answers  chan *pb.CutResponse // closed when the call has ended with err
	err      error
	hangUp   func()
}

func (*testNode) Context() context.Context { return context.Background() }

func (n *testNode) Send(answer *pb.CutResponse) error {
	n.answers <- answer
	return nil
}

func (n *testNode) Recv() (*pb.CutRequest, error) {
	if request, open := <-n.requests; open {
		return request, nil
	}
	return nil, io.EOF
}

// newPinnedNode returns a node that has answered PIN.
func newPinnedNode(t *testing.T) *testNode {
	span := keys.TableSpan(1)
	n := &testNode{fakeReplica: &fakeReplica{now: Pairs{Span: span}, term: 1}, requests: make(chan *pb.CutRequest, 1), answers: make(chan *pb.CutResponse)}
	n.other = &fakeReplica{now: Pairs{Span: keys.TableSpan(2)}, term: 1}
	replicas := map[uint64]*fakeReplica{testShard: n.fakeReplica, otherShard: n.other}
	n.Server = New(Config{Replica: func(shard uint64) Replica { return replicas[shard] }, Gate: new(Gate)})
	n.hangUp = sync.OnceFunc(func() {
		close(n.requests)
		<-n.answers
	})
	go func() {
		defer close(n.answers)
		n.err = n.Cut(n)
	}()
	t.Cleanup(n.Close)
	t.Cleanup(n.hangUp)
	for number, shard := range []uint64{testShard, otherShard} {
		span := replicas[shard].now.Span
		n.requests <- &pb.CutRequest{Cut: testCut, Revision: 5, Piece: &pb.Piece{Number: int64(number), Shard: shard, Start: span.Start, End: span.End}}
	}
	n.take(pb.CutRequest_PIN, false)
	return n
}

func (n *testNode) take(step pb.CutRequest_Step, marked bool) *pb.CutResponse {
	n.requests <- &pb.CutRequest{Step: step, Marked: map[uint64]bool{testShard: marked}}
	return <-n.answers
}

func (n *testNode) write() {
	n.config.Gate.Pass(testShard, keys.Span{}, func() {})()
	n.now.Change++
}

func TestALeaderKeepsOnlyPairsThatItCanShowToBeRight(t *testing.T) {
	for story, want := range map[string]string{
		"hold release":                             "early",
		"depose hold release unled elect":          "early",
		"hold wait release":                        "early",
		"hold release differ":                      "marked",
		"write hold release write write":           "marked",
		"hold apply release write":                 "marked",
		"write depose hold release elect write":    "marked",
		"write hold wait release write":            "marked",
		"commit hold release":                      "marked",
		"hold wait write release":                  "too early",
		"hold depose release apply elect":          "leader changed",
		"depose hold release apply elect":          "leader changed",
		"hold release refuse write accept unled":   "too early",
		"hold release freeze apply":                "merging",
		"hold release shrink apply":                "split",
		"hold release split-and-merge-again apply": "split",
	} {
		synctest.Test(t, func(t *testing.T) {
			n, differ := newPinnedNode(t), false
			events := map[string]func(){
				"hold":                  func() { n.take(pb.CutRequest_HOLD, false) },
				"release":               func() { n.take(pb.CutRequest_RELEASE, false) },
				"wait":                  func() { time.Sleep(2 * longestHold) },
				"write":                 n.write,
				"apply":                 func() { n.now.Change++ }, // a change that was admitted earlier, or elsewhere
				"commit":                func() { n.unapplied++ },
				"shrink":                func() { n.now.Span.End = keys.Encode(1, []byte("m")) },
				"depose":                func() { n.term = 0 },
				"elect":                 func() { n.term = 3 },
				"refuse":                func() { n.refuses = true },
				"accept":                func() { n.refuses = false },
				"differ":                func() { differ = true },
				"freeze":                func() { n.now.Frozen = true },
				"split-and-merge-again": func() { n.now.Splits++ },
				"unled": func() {
					if answer := n.take(pb.CutRequest_CHECK, false); len(answer.Marked) > 0 || answer.Failure != "" {
						t.Errorf("%s: the first check gave %v", story, answer)
					}
				},
			}
			for event := range strings.FieldsSeq(story) {
				events[event]()
			}
			answer := n.take(pb.CutRequest_CHECK, differ)
			got := answer.Failure
			if marked, checked := answer.Marked[testShard]; checked {
				n.take(pb.CutRequest_KEEP, marked)
				kept := n.cuts[testCut].pieces[0].pin
				if <-kept.settled; n.marks == 0 && kept.view == n.early.View {
					got = "early"
				} else if n.marks == 1 && kept.view == n.marked.View && (n.marked.Change < n.now.Change) == strings.HasSuffix(story, "write") {
					got = "marked"
				}
			}
			if !strings.Contains(got, want) || (want == "early") != (got == "early") {
				t.Errorf("%s: got %q after %d marks; want %q", story, got, n.marks, want)
			}
		})
	}
}

func TestAWriteWaitsUntilTheReleaseOrTheEndOfTheCallOrOfTheLongestHold(t *testing.T) {
	for want, end := range map[time.Duration]func(*testNode){
		longestHold / 3: func(n *testNode) { n.take(pb.CutRequest_RELEASE, false) },
		longestHold / 2: func(n *testNode) { n.hangUp() },
		longestHold:     func(*testNode) {},
	} {
		synctest.Test(t, func(t *testing.T) {
			n, began := newPinnedNode(t), time.Now()
			n.take(pb.CutRequest_HOLD, false)
			time.AfterFunc(want, func() { end(n) })
			if n.write(); time.Since(began) != want {
				t.Errorf("a write waited for %v; want %v", time.Since(began), want)
			}
			synctest.Wait()
		})
	}
}

func TestNoShardIsCheckedBeforeTheRelease(t *testing.T) {
	n := newPinnedNode(t)
	n.take(pb.CutRequest_HOLD, false)
	if n.take(pb.CutRequest_CHECK, true) != nil || !strings.Contains(n.err.Error(), "out of turn") || n.marks > 0 {
		t.Errorf("it made %d marks and gave %v", n.marks, n.err)
	}
}

func TestAStepOutOfTurnEndsTheCallAndNoStepRepeatsAMark(t *testing.T) {
	for steps, marks := range map[string]int{
		"PIN":                          0,
		"RELEASE":                      0,
		"HOLD HOLD PIN":                0,
		"HOLD RELEASE RELEASE":         0,
		"HOLD RELEASE HOLD":            0,
		"HOLD RELEASE ADD":             0,
		"HOLD RELEASE KEEP":            0,
		"HOLD RELEASE CHECK CHECK PIN": 1,
		"HOLD RELEASE CHECK KEEP KEEP": 1,
	} {
		n, names := newPinnedNode(t), strings.Fields(steps)
		for i, name := range names {
			if answer := n.take(pb.CutRequest_Step(pb.CutRequest_Step_value[name]), true); (answer == nil) != (i == len(names)-1) {
				t.Fatalf("%s: only the last step should be refused, but step %d gave %v", steps, i+1, answer)
			}
		}
		if !strings.Contains(n.err.Error(), "out of turn") || n.marks != marks {
			t.Errorf("%s: it made %d marks and gave %v", steps, n.marks, n.err)
		}
	}
}

func TestASlowMarkHoldsNoWriteAndOutlastsTheHold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, began := newPinnedNode(t), time.Now()
		n.markTakes = 10 * longestHold
		n.take(pb.CutRequest_HOLD, false)
		n.take(pb.CutRequest_RELEASE, false)
		n.write()
		n.requests <- &pb.CutRequest{Step: pb.CutRequest_CHECK, Marked: map[uint64]bool{testShard: true, otherShard: true}}
		if synctest.Wait(); n.other.marks != 1 {
			t.Error("the other shard's check waits for the slow mark")
		}
		n.config.Gate.Pass(testShard, keys.Span{}, func() {})()
		n.config.Gate.Pass(otherShard, keys.Span{}, func() {})()
		if waited := time.Since(began); waited > 0 {
			t.Errorf("writes waited for %v", waited)
		}
		if answer := <-n.answers; !answer.Marked[testShard] || !answer.Marked[otherShard] || answer.Failure != "" {
			t.Errorf("the check gave %v", answer)
		}
	})
}

func TestAHangUpLeavesNoHoldOrWatch(t *testing.T) {
	steps := []pb.CutRequest_Step{pb.CutRequest_HOLD, pb.CutRequest_RELEASE, pb.CutRequest_CHECK}
	for taken := range len(steps) + 1 {
		synctest.Test(t, func(t *testing.T) {
			n, began := newPinnedNode(t), time.Now()
			for _, step := range steps[:taken] {
				n.take(step, false)
			}
			n.hangUp()
			if n.write(); n.err != nil || n.marks > 0 || time.Since(began) > 0 {
				t.Errorf("after %v, the call gave %v, and a write made %d marks and waited for %v", steps[:taken], n.err, n.marks, time.Since(began))
			}
			<-n.watch
			<-n.other.watch
		})
	}
}

func TestACutLastsUntilNewerOrdersLeaveItOut(t *testing.T) {
	n := newPinnedNode(t)
	for _, step := range []pb.CutRequest_Step{pb.CutRequest_HOLD, pb.CutRequest_RELEASE, pb.CutRequest_CHECK, pb.CutRequest_KEEP} {
		n.take(step, step == pb.CutRequest_KEEP) // so it waits for a mark
	}
	c := n.cuts[testCut]
	n.Keep(4, nil)
	n.Keep(6, []uint64{testCut})
	if c.ctx.Err() != nil {
		t.Fatal("a cut that is needed was dropped")
	}
	n.Keep(7, []uint64{8})
	<-c.closed
	<-n.watch
}

func TestAWindowWidensOnAQuickLinkAndNarrowsOnASlowOne(t *testing.T) {
	w := newWindow(1000, 1)
	round := func(size int64, took time.Duration) (count int) {
		for w.admit(size) {
			count++
		}
		for range count {
			w.leave(size, took)
		}
		return count
	}
	for i, step := range []struct {
		size int64
		took time.Duration
		want int
	}{{10, 0, 1}, {10, 0, 2}, {10, 0, 8}, {10, 0, smallUploads}, {1000, 0, fullUploads}, {1 << 20, 0, 1}, {10, time.Minute, smallUploads}, {10, 0, 1}} {
		if got := round(step.size, step.took); got != step.want {
			t.Errorf("round %d had %d uploads; want %d", i, got, step.want)
		}
	}
}

type emptyRequests struct{ testNode }

func (*emptyRequests) Recv() (*pb.CutRequest, error) { return &pb.CutRequest{}, nil }

func TestARequestWithoutAPieceIsRefused(t *testing.T) {
	s := New(Config{Replica: func(uint64) Replica { return nil }})
	t.Cleanup(s.Close)
	if err := s.Cut(&emptyRequests{}); err == nil {
		t.Error("it was accepted")
	}
}

func TestAReadWaitsForAWriteThatWasUnderWayAtTheHoldOrFailsTheCut(t *testing.T) {
	written, other := keys.Around([]byte("a")), keys.Around([]byte("b"))
	for _, commitTakes := range []time.Duration{longestReadWait / 2, 2 * longestReadWait} {
		synctest.Test(t, func(t *testing.T) {
			n, began := newPinnedNode(t), time.Now()
			gate := n.config.Gate
			time.AfterFunc(commitTakes, gate.Pass(testShard, written, func() {}))
			n.take(pb.CutRequest_HOLD, false)
			n.take(pb.CutRequest_RELEASE, false)
			defer gate.Pass(testShard, other, func() {})()
			if err := errors.Join(gate.PassRead(t.Context(), testShard, other), gate.PassRead(t.Context(), otherShard, written)); err != nil || time.Since(began) > 0 {
				t.Errorf("reads of other keys waited for %v: %v", time.Since(began), err)
			}
			if err := gate.PassRead(t.Context(), testShard, written); err != nil || time.Since(began) != min(commitTakes, longestReadWait) {
				t.Errorf("the read waited %v for a commit of %v: %v", time.Since(began), commitTakes, err)
			}
			time.Sleep(commitTakes)
			n.marked.Change++
			if failure := n.take(pb.CutRequest_CHECK, true).Failure; (failure != "") != (commitTakes > longestReadWait) {
				t.Errorf("after a commit of %v, the check's failure is %q", commitTakes, failure)
			}
		})
	}
}

// A stuckReplica's pins wait, as behind a drop on a frozen disk.
type stuckReplica struct {
	*fakeReplica
	pins atomic.Int32
}

func (r *stuckReplica) Pin() (*Pairs, uint64) {
	if r.pins.Add(1) == 1 {
		time.Sleep(time.Hour)
	}
	return r.fakeReplica.Pin()
}

func TestACutGoesOnWithoutAReplicaWhosePinWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &stuckReplica{fakeReplica: new(fakeReplica)}
		s := New(Config{Replica: func(uint64) Replica { return r }})
		pins := func() bool {
			p, _ := (&steps{Server: s, pinTimeout: pinTimeout, pins: map[uint64]*pinning{}}).pin(&pb.Piece{}, testCut)
			return p != nil
		}
		for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(time.Second) {
			if pins() || r.pins.Load() != 1 {
				t.Fatalf("after %v and %d calls, the cut has waited or asked again", time.Since(began), r.pins.Load())
			}
		}
		if time.Sleep(time.Hour); !pins() {
			t.Error("the replica stays left out")
		}
	})
}
