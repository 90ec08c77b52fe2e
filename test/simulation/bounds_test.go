package simulation

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// checkBounds checks the bounds that hold at every success, whichever nodes are away.
func (w *world) checkBounds() {
	w.t.Helper()
	replicas, leaders, small := map[string]int{}, map[string]int{}, 0
	for s := range w.catalog.ShardsFrom(nil) {
		if !s.Published {
			return // a failed job is unfinished
		}
		if plan.Small(w.view.Sizes(s)) && !s.KeepSmall {
			small++
		}
		leader, _ := w.view.Leader(s)
		leaders[leader.GetNode()]++
		for _, r := range s.Replicas {
			replicas[r.Node]++
		}
	}
	if small > max(1, w.catalog.TableCount()/50) {
		w.t.Fatalf("%d shards are small", small)
	}
	for _, counts := range []map[string]int{replicas, leaders} {
		usable := slices.DeleteFunc(w.view.Usable(), func(n *pb.NodeRecord) bool { return w.view.NodeVerdict(n.Name).Is(health.NodeFailing) })
		var live []int
		var mean float64
		for _, n := range usable {
			live, mean = append(live, counts[n.Name]), mean+float64(counts[n.Name])/float64(len(usable))
		}
		if len(live) > 0 && float64(slices.Max(live)) > max(1.25*mean+1e-9, math.Ceil(mean-1e-9)) {
			w.t.Fatalf("the live nodes have %v", live)
		}
	}
}

// settling describes a job with what the census says that it waits for.
func (w *world) settling(job *pb.JobRecord) *api.Job {
	_, waits := restore.Census(w.view, w.balancer)
	return restore.Progress(w.view, job, restore.Notes{WaitsFor: waits[job.Number]})
}

func TestAJobEndsWithinTheBoundsBesideAnAbsentNode(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 3, 1)
	w.finish(w.submit("old", []int64{200 << 20}))
	w.stop(w.nodes["node-1"])
	w.addNode("zone-0")
	w.addNode("zone-0")
	w.step()
	began := w.now
	if w.finish(w.submit("new", []int64{2 << 20})); w.now.Sub(began) > balance.AbsenceTimeout/2 {
		t.Errorf("the job took %v", w.now.Sub(began))
	}
}

func TestAJobWaitsForAZoneThatKeepsShardsFromMerging(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 9, 3)
	w.finish(w.submit("a", []int64{100 << 10}))
	stopped := w.stopZone("zone-0")
	w.step()
	job := w.submit("b", []int64{100 << 10})
	w.pass(time.Minute, space.Loads)
	if p := w.settling(job); p.State != api.JobPaused || !strings.Contains(p.Reason, "2 shards are under 1 MiB") || !strings.Contains(p.Reason, "node-") {
		t.Fatalf("with a zone away: %v", p)
	}
	for _, n := range stopped {
		w.start(n)
	}
	w.finish(job)
}

func TestOnlyAnEmergencyEndsPastTheBoundOnSmallDisks(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 6, 1)
	for _, name := range w.names[:3] {
		w.nodes[name].disk = disk{size: 20 << 20}
	}
	w.step()
	job := w.submit("a", []int64{200 << 20})
	w.pass(2*time.Minute, space.Loads)
	if p := w.settling(job); p.State != api.JobPaused || !strings.Contains(p.Reason, "the bounds are") || !strings.Contains(p.Reason, "--emergency") {
		t.Fatalf("with half the disks small: %v", p)
	}
	w.must(&pb.Command{Kind: &pb.Command_AllowEmergency{AllowEmergency: job.Number}})
	if w.finish(job); !strings.Contains(w.progress(job).PastBounds, "replicas") {
		t.Errorf("the summary is %v", w.progress(job))
	}
}

// The check at every success is the assertion; that each job ends at all is the other.
func TestEveryJobEndsWithinTheBoundsOnRandomShapes(t *testing.T) {
	slowtest.SkipIfShort(t)
	seeds := []uint64{671} // in which a merge makes room in a zone just after a repair has found none
	for seed := range uint64(60) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed, 3, 1+int(seed%3))
			add := func() { w.addNode(fmt.Sprint("zone-", w.rng.IntN(1+int(seed%3)))); w.step() }
			for range w.rng.IntN(7) {
				add()
			}
			for i := range 6 {
				switch w.rng.IntN(3) {
				case 0:
					add()
				case 1:
					if len(w.view.Usable()) > 3 && len(w.view.Absent()) == 0 {
						w.stop(w.nodes[w.names[w.rng.IntN(len(w.names))]])
						w.step()
					}
				}
				w.finish(w.submit(fmt.Sprint(i), w.heavyTail(1+w.rng.IntN(5), int64(100<<10)<<w.rng.IntN(10))))
			}
		})
	}
}

// Four of five nodes can hold and lead all within the bounds only if the count of shards is a multiple of four.
func TestAJobSplitsOrMergesShardsIfOnlyRoundingBreaksTheBounds(t *testing.T) {
	for name, hinder := range map[string]func(*node){
		"a full disk":            func(n *node) { n.disk = disk{size: 1 << 30, foreign: 1 << 30} },
		"an expired certificate": func(n *node) { n.expired = true },
	} {
		for size, want := range map[int64]int{4 << 20: 20, 3 << 19: 16} {
			for count := 17; count < 20; count++ {
				t.Run(fmt.Sprintf("%s and %d shards of %d", name, count, size), func(t *testing.T) {
					t.Parallel()
					w := newWorld(t, 1, 5, 1)
					w.fileSize = size
					job := w.submit("a", slices.Repeat([]int64{size}, count))
					planned := w.catalog.ShardCount()
					hinder(w.nodes[w.names[0]])
					w.finish(job)
					if w.rest(); planned != count || w.catalog.ShardCount() != want {
						t.Errorf("%d shards became %d, want %d", planned, w.catalog.ShardCount(), want)
					}
				})
			}
		}
	}
}

func TestAJobOfFewShardsMergesAsManyAsRoundingNeeds(t *testing.T) {
	const size = 3 << 19 // too small to split
	for count, want := range map[int]int{6: 4, 7: 4, 11: 8} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1, 5, 1)
			w.fileSize = size
			// Two jobs, since one plan would round these counts to a multiple of the nodes.
			first := w.submit("a", slices.Repeat([]int64{size}, count-count%5))
			second := w.submit("b", slices.Repeat([]int64{size}, count%5))
			planned := w.catalog.ShardCount()
			w.nodes[w.names[0]].disk = disk{size: 1 << 30, foreign: 1 << 30}
			w.finish(first)
			w.finish(second)
			if w.rest(); planned != count || w.catalog.ShardCount() != want {
				t.Errorf("%d shards became %d, want %d", planned, w.catalog.ShardCount(), want)
			}
		})
	}
}
