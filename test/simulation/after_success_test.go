package simulation

import (
	"fmt"
	"testing"

	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/pb"
)

// churn restarts, adds and drains a few nodes while a job runs.
func (w *world) churn(job *pb.JobRecord, zones int) {
	for range 4 {
		n := w.nodes[w.names[w.rng.IntN(len(w.names))]]
		switch k := w.rng.IntN(6); {
		case job.State != pb.JobRecord_RUNNING:
			return
		case k == 0:
			w.addNode(fmt.Sprint("zone-", w.rng.IntN(zones)))
		case k == 1 && len(w.view.Usable()) > 4 && w.catalog.Node(n.record.Name).State == pb.NodeRecord_ACTIVE:
			w.drain(n.record.Name)
		default:
			w.stop(n)
		}
		for steps := w.rng.IntN(30); steps > 0 && job.State == pb.JobRecord_RUNNING; steps-- {
			w.step()
		}
		w.start(n)
	}
}

// A job does not wait for every move, such as those of a drain, so some go on after it ends.
func TestLeadersStayWithinTheBoundJustAfterAJob(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, seed := range []uint64{47, 52, 61, 112, 155, 157, 193, 200, 260, 305, 356, 380} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			const zones = 3
			w := newWorld(t, seed, 4+int(seed%5), zones)
			w.slowCopies = seed%2 == 0
			for i := range 3 {
				job := w.submit(fmt.Sprint(i), w.heavyTail(1+w.rng.IntN(20), int64(4<<20)<<w.rng.IntN(6)))
				if w.churn(job, zones); job.State != pb.JobRecord_RUNNING {
					w.rest() // it may have ended while a node was away, and over fewer nodes the bound is higher
					continue
				}
				w.finish(job)
				for step := range 19 {
					leaders := w.leaderCounts()
					usable := w.view.Usable()
					most := balance.Most(float64(w.catalog.ShardCount())/float64(len(usable)), balance.MaxSkew)
					for _, n := range usable {
						if leaders[n.Name] > most {
							t.Fatalf("%d steps after job %d the leaders are %v, and the bound is %d", step, i, leaders, most)
						}
					}
					w.step()
				}
			}
		})
	}
}

// The lead of a replica that is moved falls to another member, whose node may be at the bound already.
func TestEveningOutPutsNoNodePastTheBoundOnLeaders(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, seed := range append(firstSeeds(*seeds), 15, 58, 85, 105, 156, 161) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			zones := 1 + 2*int(seed%2)
			w := newWorld(t, seed, 4+int(seed%5), zones)
			w.finish(w.submit("a", w.heavyTail(1+w.rng.IntN(20), int64(4<<20)<<w.rng.IntN(6))))
			w.addNode(fmt.Sprint("zone-", w.rng.IntN(zones)))
			most := balance.Most(float64(w.catalog.ShardCount())/float64(len(w.names)), balance.MaxSkew)
			before := w.leaderCounts()
			for step := range 80 {
				w.step()
				now := w.leaderCounts()
				for node, count := range now {
					if count > max(most, before[node]) {
						t.Fatalf("in step %d the leaders went from %v to %v, and the bound is %d", step, before, now, most)
					}
				}
				before = now
			}
		})
	}
}

func (w *world) leaderCounts() map[string]int {
	leaders := map[string]int{}
	for s := range w.catalog.ShardsFrom(nil) {
		if leader, _ := w.view.Leader(s); leader != nil {
			leaders[leader.Node]++
		}
	}
	return leaders
}
