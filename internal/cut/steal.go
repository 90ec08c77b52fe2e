package cut

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/schedule"
)

// stealInterval is how often pieces are moved.
const stealInterval = 100 * time.Millisecond

// steal gives pieces to the nodes that will finish them sooner. A node that has just failed counts as stalled.
func (b *Board) steal(now time.Time, limited bool) {
	var workers []*schedule.Worker
	var usual float64 // the best speed stands in for those that are not yet known
	for _, name := range b.names {
		w := b.workers[name]
		if w.running > 0 || w.wrote > 0 {
			w.speed.Add(min(now.Sub(b.stolen), schedule.Recent), w.wrote)
			w.wrote = 0
		}
		// Progress comes a whole file at a time, so only a long span gives a speed.
		speed, known := w.speed.Rate(schedule.Memory)
		if usual = max(usual, speed); !known {
			speed = -1
		}
		workers = append(workers, &schedule.Worker{
			Name: name, Speed: speed, Queue: w.queue(), Backlog: float64(w.backlog), Stalled: now.Before(w.resting), Takes: true,
		})
	}
	for _, w := range workers {
		if w.Speed < 0 {
			w.Speed = max(usual, 1)
		}
		w.Usual = w.Speed
	}
	b.stolen = now
	allowed := func(m schedule.Move) bool {
		t := b.tasks[m.Task.Order.Shard]
		mayRestart := !limited && !t.restarted && usual > 0 && b.workers[m.To.Name].running == 0
		return slices.Contains(t.holders, b.workers[m.To.Name]) && (t.copy == nil || mayRestart) && (t.size > 0 || m.From.Stalled)
	}
	for m := range schedule.Moves(workers, allowed) {
		t := b.tasks[m.Task.Order.Shard]
		if t.copy != nil {
			t.restarted = true
			t.stop()
		}
		t.give(b.workers[m.To.Name])
	}
}

// queue returns the start of the tasks that w owns.
func (w *worker) queue() (queue []schedule.Task) {
	for _, t := range w.tasks {
		if t.owner != w {
			continue
		}
		// Longer tasks come first.
		task := schedule.Task{Order: pb.LoadOrder{Table: uint64(math.MaxInt64 - t.length()), Shard: uint64(t.Number)}, Size: float64(t.size), Left: float64(t.size)}
		if t.copy != nil {
			task.Left -= float64(cmp.Or(t.copy.sent, 1))
		}
		if queue = append(queue, task); len(queue) == schedule.Window {
			break
		}
	}
	return queue
}
