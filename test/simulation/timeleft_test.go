package simulation

import (
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
)

// checkTimeLeft steps until the job has loaded, and judges each time left from a fifth of the way on.
func (w *world) checkTimeLeft(job *pb.JobRecord, step func(number int)) {
	w.t.Helper()
	var said []float64
	for w.view.Flow(job.Number).Loading > 0 {
		step(len(said))
		said = append(said, restore.Progress(w.view, job, restore.Notes{}).SecondsLeft)
	}
	whole := float64(len(said)) * stepTime.Seconds()
	for i := len(said) / 5; i < len(said)-1; i++ {
		if left := float64(len(said)-1-i) * stepTime.Seconds(); math.Abs(said[i]-left) > 0.15*max(left, whole/10) {
			w.t.Fatalf("with %.1f of %.1f s left, the job said %.1f", left, whole, said[i])
		}
	}
}

func TestTimeLeftOutlastsTheLeader(t *testing.T) {
	w := newWorld(t, 1, 6, 3)
	job := w.submit("a", []int64{1600 << 20})
	w.checkTimeLeft(job, func(number int) {
		if w.step(); number == 100 {
			w.elect() // and ask before any node has reported
		}
	})
}

func TestTimeLeftCountsFilesWhileTheStoreThrottles(t *testing.T) {
	const filesPerStep = 50
	w := newWorld(t, 1, 3, 3)
	job := w.submit("a", slices.Concat(slices.Repeat([]int64{40 << 10}, 5000), slices.Repeat([]int64{120 << 10}, 5000)))
	w.checkTimeLeft(job, func(number int) {
		w.now = w.now.Add(stepTime)
		w.view.Now, w.orders = w.now, restore.Orders(w.view)
		for _, n := range w.nodes {
			if n.speed = filesPerStep * 40 << 10; number >= 5000/filesPerStep {
				n.speed *= 3
			}
			report := w.work(n)
			traffic := report.Jobs[0].Traffic
			traffic.Throttled = int64(number+1) * filesPerStep / 10
			traffic.Retries, traffic.Requests = traffic.Throttled, 11*traffic.Throttled
			w.view.Take(n.record.Name, report)
		}
		w.commit(w.decide())
	})
}

// A node counts a refusal only once the store has served the same file.
func TestOldRefusalsAreNotTakenForThrottling(t *testing.T) {
	const refused = 100
	w := newWorld(t, 1, 3, 3)
	job := w.submit("a", []int64{1600 << 20})
	began := w.now
	for served := range int64(refused) {
		w.now = w.now.Add(stepTime)
		w.view.Now, w.orders = w.now, restore.Orders(w.view)
		for _, n := range w.nodes {
			report := w.work(n)
			report.Jobs[0].Traffic.Retries, report.Jobs[0].Traffic.Throttled = refused, served
			w.view.Take(n.record.Name, report)
		}
	}
	if at := w.view.Flow(job.Number).Throttled.Sub(began); at != stepTime {
		t.Errorf("refusals after %v are dated %v", stepTime, at)
	}
}

func TestTimeLeftIsTheStoresWhileNodesWaitForIt(t *testing.T) {
	w := newWorld(t, 1, 6, 3)
	job := w.submit("a", []int64{1600 << 20})
	names := slices.Sorted(maps.Keys(w.nodes))
	store := 6 * w.nodes[names[0]].speed
	w.checkTimeLeft(job, func(int) {
		shares, all := make([]int64, len(names)), int64(0) // half the nodes get far more of the store, until they end
		for i, name := range names {
			if w.view.Status(name).Left[job.Number] > 0 {
				shares[i] = int64(1 + 4*(2*i/len(names)))
				all += shares[i]
			}
		}
		for i, name := range names {
			w.nodes[name].speed, w.nodes[name].limit = store*max(shares[i], 1)/max(all, 1), pb.JobReport_STORE
		}
		w.step()
	})
}

func TestTimeLeftIsUnknownRatherThanFarOff(t *testing.T) {
	for name, stall := range map[string]struct {
		nodes, from int
		speed       int64
	}{
		"one node all but stops":      {1, 20, 100},
		"all nodes stop near the end": {3, 49, 0},
	} {
		t.Run(name, func(t *testing.T) {
			const steps, noticedAfter = 24, 8
			w := newWorld(t, 1, 3, 3)
			job, usual := w.submit("a", []int64{200 << 20}), w.nodes["node-1"].speed
			var said []float64
			for w.view.Flow(job.Number).Loading > 0 {
				for _, name := range w.names[:stall.nodes] {
					if w.nodes[name].speed = usual; stall.from <= len(said) && len(said) < stall.from+steps {
						w.nodes[name].speed = stall.speed
					}
				}
				w.step()
				said = append(said, w.progress(job).SecondsLeft)
			}
			for i := stall.from + noticedAfter; i < len(said)-1; i++ {
				if left := float64(len(said)-1-i) * stepTime.Seconds(); said[i] >= 0 && max(said[i], left) > 5*min(said[i], left)+2 {
					t.Fatalf("with %.1f s left, the job said %.1f", left, said[i])
				}
			}
		})
	}
}
