package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
)

// judgeForecasts compares what a job said at each step with the steps that it then took. A forecast may be unknown, or
// precede a fault at the step faultAt by up to the time that it takes to notice one. It returns the share that were known.
func judgeForecasts(t *testing.T, what string, said []float64, faultAt int) (known float64) {
	t.Helper()
	from := max(len(said)/5, faultAt+int(6*time.Second/stepTime))
	for i := from; i < len(said); i++ {
		left := float64(len(said)-i) * stepTime.Seconds()
		if said[i] < 0 {
			continue
		}
		if known++; said[i] < 0.7*left-2 || said[i] > 1.5*left+4 { // these nodes read back in no time
			t.Errorf("%.1f s before %s, the job said %.1f", left, what, said[i])
			break
		}
	}
	return known / float64(max(1, len(said)-from))
}

func TestForecastsCountAllThatTablesWaitFor(t *testing.T) {
	for name, c := range map[string]struct {
		before, fault func(*world, *pb.JobRecord)
		leastKnown    float64
	}{
		"equal nodes": {leastKnown: 0.9},
		"unequal nodes": {leastKnown: 0.9, before: func(w *world, _ *pb.JobRecord) {
			for i, name := range w.names {
				w.nodes[name].speed = w.nodes[name].speed * int64(6+i) / 10
			}
		}},
		"a slow node that keeps its work": {leastKnown: 0.9, before: func(w *world, job *pb.JobRecord) {
			w.nodes["node-1"].speed /= 2
			job.Request.Policy.StayPut = true
		}},
		"snapshots for late replicas": {leastKnown: 0.9, before: func(w *world, job *pb.JobRecord) { w.backupGone = job.Number }},
		"a node dies":                 {fault: func(w *world, _ *pb.JobRecord) { w.stop(w.nodes["node-1"]) }},
		"a node stops loading":        {fault: func(w *world, _ *pb.JobRecord) { w.nodes["node-1"].speed = 0 }},
	} {
		for _, percent := range []int64{40, 90} {
			if c.fault == nil && percent > 40 {
				continue
			}
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, 1, 12, 3)
				w.readyCopies, w.slowCopies = 2, true
				job := w.submitRequest("a", slices.Repeat([]int64{1600 << 20}, 3), &api.RestoreRequest{Id: "a", Policy: &api.Policy{}})
				if c.before != nil {
					c.before(w, job)
				}
				var ready, end []float64
				faultAt := 0
				w.until("the job's end", func() bool {
					if c.fault != nil && faultAt == 0 && 100*job.ShardsSealed >= percent*job.Shards {
						faultAt = len(end)
						c.fault(w, job)
					}
					p := w.progress(job)
					if p.TablesDone < p.Tables {
						ready = append(ready, p.ReadySecondsLeft)
					}
					end = append(end, p.SecondsLeft)
					return job.State != pb.JobRecord_RUNNING
				})
				opening, ending := judgeForecasts(t, "the last table opened", ready, faultAt), judgeForecasts(t, "it ended", end, faultAt)
				if min(opening, ending) < c.leastKnown {
					t.Errorf("it gave a time for its tables in %.0f%% of the steps, and for its end in %.0f%%", 100*opening, 100*ending)
				}
			})
		}
	}
}

func TestATableThatWaitsForAMoveIsGivenNoTime(t *testing.T) {
	w := newWorld(t, 1, 9, 3)
	w.readyCopies, w.slowCopies = 2, true
	job := w.submit("a", []int64{3000 << 20})
	w.until("most shards sealed", func() bool { return 10*job.ShardsSealed > 9*job.Shards })
	w.drain("node-1")
	checked, moved := 0, false
	w.until("the table open", func() bool {
		moves := !w.every(func(s *pb.Shard) bool { return s.State != pb.Shard_SEALED || len(s.Leaving) == 0 })
		if forecast := restore.NewForecast(w.view, job); moved && moves && forecast != nil && job.TablesDone == 0 {
			checked++
			if said, openings := w.progress(job).ReadySecondsLeft, forecast.Openings(); said >= 0 || len(openings) > 0 {
				t.Fatalf("the job says %.1f s, and gives times for %d shards", said, len(openings))
			}
		}
		moved = moves // the leader looks at a changed shard in its next round
		return job.TablesDone > 0
	})
	if checked == 0 {
		t.Error("the table never waited")
	}
}
