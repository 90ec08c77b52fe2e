package backupjob

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/coordinator/schedule"
	"github.com/longshore-db/longshore/internal/pb"
)

// stealInterval is how often pieces are moved.
const stealInterval = 100 * time.Millisecond

// steal gives pieces to the nodes that will finish them sooner. A node counts as stalled if it has just
// failed, or if all its copies have stalled.
func (b *Board) steal(now time.Time, limit int64) {
	b.allow(float64(limit) * min(now.Sub(b.stolen), schedule.Recent).Seconds())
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
			Name: name, Speed: speed, Queue: w.queue(), Backlog: float64(w.backlog), Stalled: now.Before(w.resting) || w.stalled(), Takes: true,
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
		t := b.byPiece[int64(m.Task.Order.Shard)]
		mayRestart := (limit == 0 || b.lags(t)) && !slices.Contains(t.tooSlow, b.workers[m.To.Name]) && usual > 0 && b.workers[m.To.Name].running == 0
		return slices.Contains(t.holders, b.workers[m.To.Name]) && (t.copy == nil || t.copy.stalled || mayRestart) && (t.size > 0 || m.From.Stalled)
	}
	for m := range schedule.Moves(workers, allowed) {
		t := b.byPiece[int64(m.Task.Order.Shard)]
		if t.copy != nil {
			t.tooSlow = append(t.tooSlow, t.owner)
			t.stop()
		}
		t.give(b.workers[m.To.Name])
	}
}

// stalled reports whether w has copies under way, and all of them have stalled.
func (w *worker) stalled() bool {
	return w.running > 0 && !slices.ContainsFunc(w.tasks, func(t *task) bool { return t.owner == w && t.copy != nil && !t.copy.stalled })
}

// allow divides the bytes that the rate limit has let through among the copies under way.
func (b *Board) allow(bytes float64) {
	if bytes == 0 {
		return
	}
	var copies []*Copy
	for _, t := range b.tasks {
		if t.copy != nil {
			copies = append(copies, t.copy)
		}
	}
	for _, c := range copies {
		c.allowed += bytes / float64(len(copies))
	}
}

// lags reports whether a task's copy has written less than half of what the rate limit allowed it,
// even with the file that it is working on. Something other than the limit then holds it back.
func (b *Board) lags(t *task) bool {
	return t.copy != nil && t.copy.allowed > 2*float64(t.copy.sent+FileSize(b.bytes, t.Bytes))
}

// Limited reports whether a rate limit, if there is one, sets the pace of any copy.
func (b *Board) Limited() bool {
	return slices.ContainsFunc(b.tasks, func(t *task) bool { return t.copy != nil && !b.lags(t) })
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
