package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/problems"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// A flaw keeps a node that is up from carrying out one kind of order. The node does not report it.
type flaw string

const (
	neverLoads    flaw = "never loads"
	neverStarts   flaw = "never starts a replica"
	neverReceives flaw = "never receives a copy"
	neverFreezes  flaw = "never freezes"
	neverLeads    flaw = "never takes the lead"
	neverCommits  flaw = "never commits an order"
	crashLoops    flaw = "crashes after each start"
)

func (n *node) willLead() bool {
	return !n.expired && n.disk.state != pb.DiskReport_FULL && n.flaw != neverLeads
}

// stepWithFlaws is step, but each node that crashes does so before it has done any work.
func (w *world) stepWithFlaws() {
	for _, name := range w.names {
		if n := w.nodes[name]; n.flaw == crashLoops && w.now.UnixMilli()%1500 == 0 {
			w.start(n)
			w.stop(n)
		}
	}
	w.step()
}

func (w *world) subjectsOf(kind string) []string {
	list := problems.List(problems.Facts{View: w.view})
	return list[slices.IndexFunc(list, func(p *api.Problem) bool { return p.Kind == kind })].Subjects
}

func (w *world) failing() []string { return w.subjectsOf("node_failing") }

// named returns the nodes that status calls failing or slow.
func (w *world) named() []string {
	return slices.Sorted(slices.Values(append(w.failing(), w.subjectsOf("node_slow")...)))
}

// submitBesideFlaw gives a node a flaw, and submits a job that needs the node to do what it cannot.
func (w *world) submitBesideFlaw(f flaw) (*node, *pb.JobRecord) {
	w.finish(w.submit("a", []int64{600 << 20}))
	w.rest()
	bad := w.nodes["node-2"]
	switch f {
	case neverReceives:
		bad = w.addNode("zone-0")
		bad.flaw = f
		return bad, w.submit("b", []int64{2 << 20})
	case neverFreezes:
		w.shrink(slices.DeleteFunc(slices.Collect(w.catalog.ShardsFrom(nil)), func(s *pb.Shard) bool {
			return s.ReplicaOn(bad.record.Name, bad.record.Disk) == nil || s.Id%3 != 0
		})...)
	default:
	}
	bad.flaw = f
	return bad, w.submit("b", w.heavyTail(100, 60<<20))
}

func TestAJobEndsBesideAFailingNodeAndNamesIt(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, f := range []flaw{neverLoads, neverStarts, neverReceives, neverFreezes, neverLeads, neverCommits, crashLoops} {
		for _, size := range []struct{ nodes, zones int }{{4, 1}, {6, 3}} {
			t.Run(fmt.Sprint(f, " of ", size.nodes), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, 1, size.nodes, size.zones)
				bad, job := w.submitBesideFlaw(f)
				name := bad.record.Name
				changed, position := w.now, ""
				for began := w.now; job.State == pb.JobRecord_RUNNING; w.stepWithFlaws() {
					if w.now.Sub(began) > 5*time.Minute {
						t.Fatalf("the job has not ended: %v", w.settling(job))
					}
					failing, p := w.failing(), restore.Progress(w.view, job, restore.Notes{})
					if len(failing) > 0 && (!slices.Equal(failing, []string{name}) || !strings.Contains(p.Reason+p.Bottleneck, name+" is failing")) {
						t.Fatalf("%s is at fault; status names %v, and the job says %q", name, failing, p.Reason+p.Bottleneck)
					}
					if now := fmt.Sprint(p.BytesDone, p.TablesDone, w.catalog.ShardCount()); now != position || len(failing) > 0 {
						changed, position = w.now, now
					} else if w.now.Sub(changed) > 30*time.Second {
						t.Fatalf("the job has stood still for 30 s, and no node is named: %v", w.settling(job))
					}
				}
				if job.State != pb.JobRecord_SUCCEEDED {
					t.Fatalf("the job ended as %v", job.State)
				}

				bad.flaw = ""
				w.start(bad)
				w.until("the repaired node trusted again", func() bool { return !w.view.NodeVerdict(name).Is(health.NodeFailing) })
				w.rest()
				w.checkEven()
			})
		}
	}
}

func TestEachChangeOfAVerdictIsReportedOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 6, 3)
	w.finish(w.submit("a", []int64{200 << 20}))
	var verdicts []health.NodeVerdict
	w.view.OnBlame = func(node string, verdict health.NodeVerdict, symptom string) {
		if verdicts = append(verdicts, verdict&(health.NodeWritesLate|health.NodeFailing)); node != "node-2" || !strings.Contains(symptom, "disk") {
			t.Errorf("a verdict on %s, because %s", node, symptom)
		}
	}
	w.nodes["node-2"].disk.syncDelay = time.Second
	w.until("the node is failing", func() bool { return w.view.NodeVerdict("node-2").Is(health.NodeFailing) })
	w.nodes["node-2"].disk.syncDelay = 0
	w.until("it is trusted again", func() bool { return !w.view.NodeVerdict("node-2").Is(health.NodeFailing) })
	if want := []health.NodeVerdict{health.NodeWritesLate, health.NodeFailing, 0}; !slices.Equal(verdicts, want) {
		t.Errorf("the verdicts were %v, want %v", verdicts, want)
	}
}

func TestNodesThatStutterLeadNothingAndAreNamed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 9, 3)
	w.finish(w.submit("a", []int64{400 << 20}))
	stuttering := []string{"node-2", "node-5", "node-7"} // not all three of any shard
	for _, name := range stuttering {
		w.nodes[name].stutter = 300 * time.Millisecond
	}
	run := func(span time.Duration) {
		for range span / stepTime {
			w.step()
		}
	}
	run(4 * time.Second)
	for _, name := range stuttering {
		if leads := w.catalog.Holding(name).Leaders; leads > 0 || w.view.NodeVerdict(name).Fit(health.ToStandIn) {
			t.Errorf("%s is to lead %d shards, or is counted on", name, leads)
		}
	}
	if run(10 * time.Second); !slices.Equal(w.failing(), stuttering) || !strings.Contains(w.view.Symptom("node-2"), "pausing") {
		t.Errorf("the notes are %v", w.view.FailingNotes())
	}
}

func TestASlowDiskStaysFailingUntilItIsMended(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 6, 3)
	w.finish(w.submit("a", []int64{200 << 20}))
	w.nodes["node-2"].disk.syncDelay = time.Second
	w.pass(30*time.Second, space.Loads)
	for range 3 * time.Minute / stepTime {
		heldUp := map[uint64]struct{}{}
		w.view.AddHeldUp(heldUp, "node-2")
		if w.step(); !slices.Equal(w.failing(), []string{"node-2"}) || w.catalog.Holding("node-2").Leaders > 0 || len(heldUp) > 0 {
			t.Fatalf("%v are failing; it is to lead %d shards, and repair looks at %d", w.failing(), w.catalog.Holding("node-2").Leaders, len(heldUp))
		}
	}
	w.nodes["node-2"].disk.syncDelay = 0
	if w.pass(15*time.Second, space.Loads); len(w.failing()) > 0 {
		t.Fatalf("%v are still failing", w.failing())
	}
	w.rest()
	w.checkEven()
}

func TestASharedCauseThatHasEndedHidesNoFailingNode(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 6, 3)
	for range 3 {
		for _, name := range w.names {
			w.stop(w.nodes[name])
			w.start(w.nodes[name])
		}
		w.step()
	}
	w.nodes["node-2"].flaw = crashLoops
	for range 12 * time.Second / stepTime {
		w.stepWithFlaws()
	}
	if !slices.Equal(w.failing(), []string{"node-2"}) {
		t.Errorf("%v are failing", w.failing())
	}
}

func TestLeadersLeaveASlowDiskBeforeItIsNamed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 6, 3)
	w.finish(w.submit("a", []int64{200 << 20}))
	w.nodes["node-2"].disk.syncDelay = time.Second
	for range 4 * time.Second / stepTime {
		w.step()
	}
	if planned := w.catalog.Holding("node-2").Leaders; planned > 0 || len(w.failing()) > 0 {
		t.Errorf("after 4 s it is to lead %d shards, and %v are failing", planned, w.failing())
	}
}

// The job is too small for speeds to be measured, so no node takes the work for being quicker.
func TestASmallJobLeavesANodeWhoseDiskRefusesFiles(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 6, 3)
	w.finish(w.submit("a", []int64{20 << 20}))
	w.pass(time.Minute, space.Loads)
	job := w.submit("b", []int64{100 << 10})
	shards := slices.Collect(w.catalog.ShardsFrom(nil))
	bad := w.nodes[shards[len(shards)-1].Replicas[0].Node]
	bad.speed, bad.trouble, bad.limit = 0, "too many open files", pb.JobReport_DISK
	w.finish(job)
}

func TestAJobEndsOnThreeNodesOfWhichOneIsFailing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 3)
	w.finish(w.submit("a", []int64{600 << 20}))
	w.nodes["node-2"].disk.syncDelay = time.Second
	w.until("the node failing", func() bool { return w.view.NodeVerdict("node-2").Is(health.NodeFailing) })
	w.shrink(slices.Collect(w.catalog.ShardsFrom(nil))[:4]...)
	w.finish(w.submit("b", w.heavyTail(100, 60<<20)))
}

// Its zone has no other node, so its replicas must double up before the small shards can merge.
func TestAJobDoesNotAwaitAFailingNodesZone(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 5, 3)
	w.finish(w.submit("a", []int64{600 << 20}))
	w.nodes["node-3"].disk.syncDelay = time.Second
	w.until("the node failing", func() bool { return w.view.NodeVerdict("node-3").Is(health.NodeFailing) })
	w.shrink(slices.Collect(w.catalog.ShardsFrom(nil))[:4]...)
	w.finish(w.submit("b", []int64{20 << 20}))
}

func TestHandoversToAFailingNodeBecomeRare(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	w := newWorld(t, 1, 6, 3)
	w.finish(w.submit("a", []int64{200 << 20}))
	w.rest()
	w.nodes["node-2"].flaw = neverLeads
	var ordered time.Duration
	for range 10 * time.Minute / stepTime {
		if w.step(); w.catalog.Holding("node-2").Leaders > 0 {
			ordered += stepTime
		}
	}
	if ordered > time.Minute {
		t.Errorf("leaders were to hand over to it for %v of 10 minutes", ordered)
	}
}

func TestAFullNodeIsNotAskedToLead(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 6, 3)
	w.finish(w.submit("a", []int64{400 << 20}))
	w.nodes["node-2"].disk.state = pb.DiskReport_FULL
	w.rest()
	if planned := w.catalog.Holding("node-2").Leaders; planned > 0 || len(w.failing()) > 0 {
		t.Errorf("it is to lead %d shards, and %v are failing", planned, w.failing())
	}
}

func TestNoNodeIsBlamedForASharedOrPassingCause(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	everyNode := func(change func(*node)) func(*world, int) {
		return func(w *world, _ int) {
			for _, n := range w.nodes {
				change(n)
			}
		}
	}
	// Each is called before every step.
	for name, disturb := range map[string]func(w *world, step int){
		"every node is slow":              everyNode(func(n *node) { n.speed = 64 << 10 }),
		"every node is too slow to merge": everyNode(func(n *node) { n.flaw = neverFreezes }),
		"every node crashes":              everyNode(func(n *node) { n.flaw = crashLoops }),
		"every disk is slow":              everyNode(func(n *node) { n.disk.syncDelay = time.Second }),
		"every process stutters":          everyNode(func(n *node) { n.stutter = time.Second }),
		"one sync is slow now and then": func(w *world, step int) {
			if w.nodes["node-2"].disk.syncDelay = 0; step%20 == 0 {
				w.nodes["node-2"].disk.syncDelay = 5 * time.Second
			}
		},
		"the store holds one node up": func(w *world, _ int) {
			w.nodes["node-2"].speed, w.nodes["node-2"].limit = 0, pb.JobReport_STORE
		},
		"the coordinator keeps pausing": func(w *world, _ int) { w.now = w.now.Add(20 * time.Second) },
		"the nodes restart in turn": func(w *world, step int) {
			if n := w.nodes[fmt.Sprint("node-", 1+step/4)]; n != nil && step%4 == 0 {
				w.stop(n)
			} else if n != nil {
				w.start(n)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1, 4, 1)
			bad, _ := w.submitBesideFlaw(neverFreezes)
			bad.flaw = ""
			for step := range 300 {
				disturb(w, step)
				if w.stepWithFlaws(); len(w.view.FailingNotes()) > 0 {
					t.Fatalf("at step %d, %v", step, w.view.FailingNotes())
				}
			}
		})
	}
}

func TestAJobEndsOrNamesANodeWhenHalfOfThemNeverFreeze(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 4, 1)
	_, job := w.submitBesideFlaw(neverFreezes)
	w.nodes["node-3"].flaw = neverFreezes
	for began := w.now; job.State == pb.JobRecord_RUNNING && len(w.named()) == 0; w.stepWithFlaws() {
		if w.now.Sub(began) > 2*time.Minute {
			t.Fatalf("the job has not ended, and no node is named: %v", w.settling(job))
		}
	}
	for _, name := range w.named() {
		if w.nodes[name].flaw == "" {
			t.Errorf("%s is named", name)
		}
	}
}

func TestAJobEndsHoweverManyNodesAreSlowAndNamesThem(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, c := range []struct{ nodes, slow int }{{3, 1}, {3, 3}, {4, 2}, {4, 3}, {4, 4}, {6, 3}, {6, 6}} {
		for _, delay := range []time.Duration{time.Second, 10 * time.Second} {
			t.Run(fmt.Sprint(c.slow, " of ", c.nodes, " by ", delay), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, 1, c.nodes, 1)
				w.finish(w.submit("a", []int64{200 << 20}))
				slow := w.names[:c.slow]
				for _, name := range slow {
					n := w.nodes[name]
					n.disk.syncDelay, n.disk.unresponsive, n.freezeTime = delay, delay > time.Second, 4*delay
				}
				w.shrink(slices.Collect(w.catalog.ShardsFrom(nil))[:4]...)
				job := w.submit("b", []int64{100 << 10})
				w.steps(int(15 * time.Second / stepTime))
				if !slices.Equal(w.named(), slow) {
					t.Errorf("status names %v", w.named())
				}
				if p := restore.Progress(w.view, job, restore.Notes{}); !p.Ended() && !strings.Contains(p.Reason+p.Bottleneck, "node-1") {
					t.Errorf("the job says %q", p.Reason+p.Bottleneck)
				}
				if w.finish(job); job.State != pb.JobRecord_SUCCEEDED {
					t.Fatalf("the job ended as %v", job.State)
				}

				for _, n := range w.nodes {
					n.disk.syncDelay, n.disk.unresponsive, n.freezeTime = 0, false, 0
				}
				w.steps(int(11 * time.Minute / stepTime))
				w.shrink(slices.Collect(w.catalog.ShardsFrom(nil))[1])
				var freeze *pb.Freeze
				w.until("another merge", func() bool {
					for s := range w.catalog.ShardsFrom(nil) {
						freeze = cmp.Or(freeze, s.Freeze)
					}
					return freeze != nil
				})
				if freeze.Limit() != 3*time.Second || len(w.named()) > 0 {
					t.Errorf("long after the cure, a merge may take %v, and status names %v", freeze.Limit(), w.named())
				}
			})
		}
	}
}

func TestTheBalanceBoundHoldsForAFailingNodeToo(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 3)
	w.finish(w.submit("a", []int64{600 << 20}))
	w.nodes["node-2"].disk.syncDelay = time.Second
	w.until("the node failing", func() bool { return w.view.NodeVerdict("node-2").Is(health.NodeFailing) })
	for i := range 6 {
		w.addNode(fmt.Sprint("zone-", i%3))
	}
	w.step()
	job := w.submit("b", []int64{20 << 20})
	w.finish(job)
	held, mean := len(w.catalog.Holding("node-2").Shards), float64(catalog.Copies*w.catalog.ShardCount())/9
	if held > balance.Most(mean, balance.MaxSkew) {
		t.Errorf("it holds %d replicas, and the mean is %.1f; the job reports %v", held, mean, job.Outcome.Balance)
	}
}

func TestASummaryNamesANodeThatBeganToFail(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 3)
	job := w.submit("a", []int64{2 << 30})
	w.nodes["node-2"].disk.syncDelay = time.Second
	if w.finish(job); !w.view.NodeVerdict("node-2").Is(health.NodeFailing) || !slices.Equal(job.ExemptNodes, []string{"node-2"}) {
		t.Errorf("the job names %v, and reports %v", job.ExemptNodes, job.Outcome.Balance)
	}
}
