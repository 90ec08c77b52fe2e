// Package schedule shares work among nodes whose speeds differ and change. It is pure.
//
// One rule moves work. Each worker goes through its queue in the same order. A worker that has got
// ahead of another takes the earliest of that one's tasks that it would finish sooner, and the worker
// that will finish last is helped first. A worker with nothing left to begin is ahead of all others, so
// near the end this is ordinary work stealing. Before the end, it keeps a slow worker from
// delaying every result by a little.
//
// No worker is ever judged to be slow, and nothing is moved on a forecast: a task moves only once
// the taker has passed it.
package schedule

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/longshore-db/longshore/internal/pb"
)

// Delay is how many seconds may pass between a worker's report and its acting on an order that follows from
// it. A task that is due within that time counts as begun, and a move must gain at least as much.
const Delay = 0.5

// Window is how many of a worker's next tasks its Queue should hold. It bounds the cost of a round.
const Window = 64

// SpeedError is the share by which the measured speeds of equal workers may differ.
const SpeedError = 0.1

// lagShare is the share of its time left by which a worker may be behind a busy one before it gives that one work. Speeds
// wander, so a worker that is a little behind often catches up, and would then be given the same amount back.
const lagShare = 0.05

// Task is one unit of work, in bytes. A task that moves starts again from nothing.
type Task struct {
	Order      pb.LoadOrder
	Size, Left float64
}

// Worker is one node's part of a job.
type Worker struct {
	Name string
	// Speed is its bytes a second now, and says when its next tasks will be done. Usual is the same
	// over a longer time, and says when all of them will be.
	Speed, Usual float64
	// Queue holds its unfinished tasks in order. The later ones may be left out.
	Queue []Task
	// Backlog is the bytes left in all its tasks.
	Backlog float64
	// Stalled means that it has made no progress for too long. It may lose any task that others have passed.
	Stalled bool
	// Takes means that it may be given tasks.
	Takes bool
	// MayGiveTo, if set, is false for a taker to which no move of any task would be allowed. It changes
	// no result, but spares a round from trying every task of every worker on every other.
	MayGiveTo func(*Worker) bool
	// Lag is by how many seconds the caller is behind with reports and orders, beyond Delay.
	Lag float64
	// Index is for the caller's use.
	Index int

	busy   float64   // bytes left in the tasks that it has begun
	begun  []bool    // by position in Queue
	finish []float64 // by position in Queue: the seconds until that task is done
	next   *Task     // the first task that it has not begun; nil if there is none
}

// Finish returns the seconds that the worker needs for all its tasks.
func (w *Worker) Finish() float64 { return seconds(w.Backlog, w.Speed) }

func (w *Worker) delay() float64 { return Delay + w.Lag }

// Idle reports whether the worker has begun all its tasks. It is valid while Moves runs.
func (w *Worker) Idle() bool { return w.next == nil }

// Next returns the first task that the worker has not begun, or nil if it is idle. It is valid once Moves has run.
func (w *Worker) Next() *Task { return w.next }

func seconds(bytes, speed float64) float64 {
	if bytes <= 0 {
		return 0
	}
	return bytes / max(speed, 0) // infinite for a worker that stands still
}

// Move gives one task to another worker.
type Move struct {
	Task     Task
	From, To *Worker
}

// Moves yields the moves that the rule calls for, and updates the workers after each. allowed says
// whether the caller's own constraints permit a move.
func Moves(workers []*Worker, allowed func(Move) bool) iter.Seq[Move] {
	return func(yield func(Move) bool) {
		var givers, takers []*Worker
		for _, w := range workers {
			if w.project(); w.mayTake() {
				takers = append(takers, w)
			}
			if len(w.Queue) > 0 {
				givers = append(givers, w)
			}
		}
		slices.SortStableFunc(givers, lastToFinish)
		slices.SortStableFunc(takers, furthestAhead)
		for len(givers) > 0 {
			from := givers[0]
			givers = givers[1:]
			m, found := from.findTaker(takers, allowed)
			if !found {
				continue
			}
			if !yield(m) {
				return
			}
			takers = slices.DeleteFunc(takers, func(w *Worker) bool { return w == from || w == m.To })
			m.apply()
			if len(from.Queue) > 0 {
				givers = insert(givers, from, lastToFinish)
			}
			if m.To.mayTake() {
				takers = insert(takers, m.To, furthestAhead)
			}
		}
	}
}

func insert(list []*Worker, w *Worker, compare func(a, b *Worker) int) []*Worker {
	i, _ := slices.BinarySearchFunc(list, w, compare)
	return slices.Insert(list, i, w)
}

func lastToFinish(a, b *Worker) int { return cmp.Compare(b.Finish(), a.Finish()) }

// furthestAhead sorts idle workers first, by when they are free and then by speed, and the others by their next tasks.
func furthestAhead(a, b *Worker) int {
	switch {
	case a.Idle() && b.Idle():
		return cmp.Or(cmp.Compare(a.Finish(), b.Finish()), cmp.Compare(b.Speed, a.Speed))
	case a.Idle():
		return -1
	case b.Idle():
		return 1
	}
	return b.next.Order.Compare(a.next.Order)
}

func (w *Worker) mayTake() bool { return w.Takes && !w.Stalled && w.Speed > 0 }

// project works out when the worker will finish each task.
func (w *Worker) project() {
	w.busy, w.next = 0, nil
	w.begun, w.finish = make([]bool, len(w.Queue)), make([]float64, len(w.Queue))
	ahead := 0.0
	for i, t := range w.Queue {
		if w.begun[i] = t.Left < t.Size || ahead < w.delay()*w.Speed; w.begun[i] {
			w.busy += t.Left
		} else if w.next == nil {
			w.next = &w.Queue[i]
		}
		ahead += t.Left
		w.finish[i] = seconds(ahead, w.Speed)
	}
	if w.next == nil && len(w.Queue) > 0 && ahead+0.5 < w.Backlog {
		w.next = &w.Queue[len(w.Queue)-1] // its next task is beyond those listed
	}
}

// findTaker returns a move of one of w's tasks to the first of the takers that gains by it.
func (w *Worker) findTaker(takers []*Worker, allowed func(Move) bool) (Move, bool) {
	for _, to := range takers {
		if !to.hasPassed(w.Queue[0]) {
			break // nor have the takers after it
		}
		if !w.mayGain(to) || w.MayGiveTo != nil && !w.MayGiveTo(to) {
			continue
		}
		// Tasks that are begun come last, since moving one wastes what is done of it.
		for _, begun := range []bool{false, true} {
			for i, t := range w.Queue {
				if to == w || !to.hasPassed(t) {
					break
				}
				if m := (Move{t, w, to}); w.begun[i] == begun && w.gains(i, to) && allowed(m) {
					return m, true
				}
			}
		}
	}
	return Move{}, false
}

func (w *Worker) hasPassed(t Task) bool { return w.Idle() || t.Order.Compare(w.next.Order) < 0 }

// mayGain is false if gains is for every task. It spares a round among equal workers from trying each.
func (w *Worker) mayGain(to *Worker) bool {
	return w.Stalled || seconds(to.busy, to.Speed)+w.delay() < w.finish[len(w.Queue)-1] && (to.freeFor(w.Queue[0]) || w.farBehind(to))
}

// freeFor reports whether a worker has nothing left to begin of a task's rank.
func (w *Worker) freeFor(t Task) bool { return w.Idle() || t.Order.Rank > w.next.Order.Rank }

// gains reports whether the task at position i of w's queue should go to a taker that has passed it.
func (w *Worker) gains(i int, to *Worker) bool {
	if w.Stalled {
		return true
	}
	t := w.Queue[i]
	// A taker's time is free if it has nothing left of the same rank. Only then is it worth repeating work.
	if !to.freeFor(t) {
		// Equal workers pass each other by chance, so work goes only to one that will also end clearly sooner.
		sooner := (1+SpeedError)*seconds(to.Backlog+t.Size, to.Usual) < seconds(w.Backlog-t.Size, w.Usual)
		done := seconds(to.busy+t.Size, to.Speed) + w.delay()
		return !w.begun[i] && done < w.finish[i] && sooner && w.farBehind(to)
	}
	// Of many free takers one always seems a little faster, and a long task would go from each to the next without end.
	done := (1+SpeedError)*seconds(to.busy+t.Size, min(to.Speed, to.Usual)) + w.delay()
	// The little that is left of a task may be only its check, and is not worth starting again.
	return done < w.finish[i] && (t.Left == t.Size || seconds(t.Left, w.Speed) > w.delay() && t.Left > 1)
}

// farBehind reports whether w needs more than lagShare of a busy taker's time left to get to where that is now.
func (w *Worker) farBehind(to *Worker) bool {
	allowed := lagShare * seconds(to.Backlog, to.Usual)
	i, _ := slices.BinarySearch(w.finish, allowed)
	if i < len(w.Queue) {
		return to.hasPassed(w.Queue[i])
	}
	// Its later tasks are not known. From the same place on, two workers have about the same left.
	return to.hasPassed(w.Queue[i-1]) && seconds(w.Backlog-to.Backlog, w.Speed) > allowed
}

func (m Move) apply() {
	from, to, t := m.From, m.To, m.Task
	from.Queue = slices.DeleteFunc(from.Queue, func(o Task) bool { return o.Order == t.Order })
	from.Backlog -= t.Left
	if len(from.Queue) == 0 {
		from.Backlog = 0 // nothing more of it is known
	}
	i, _ := slices.BinarySearchFunc(to.Queue, t, func(a, b Task) int { return a.Order.Compare(b.Order) })
	to.Queue = slices.Insert(to.Queue, i, Task{t.Order, t.Size, t.Size})
	to.Backlog += t.Size
	from.project()
	to.project()
}

// Pool returns the seconds until workers that share their tasks have done them all. extra gives the
// most bytes that each can be given. orphaned is the work of absent nodes, which they must also do.
func Pool(workers []*Worker, orphaned float64, extra func(*Worker) float64) float64 {
	type limit struct{ speed, bytes float64 }
	limits, left, speed := make([]limit, 0, len(workers)), orphaned, 0.0
	for _, w := range workers {
		if left += w.Backlog; w.Speed > 0 {
			limits, speed = append(limits, limit{w.Speed, w.Backlog + extra(w)}), speed+w.Speed
		}
	}
	// Take out the workers that reach their limits before the others end.
	slices.SortFunc(limits, func(a, b limit) int { return cmp.Compare(a.bytes/a.speed, b.bytes/b.speed) })
	for i, l := range limits {
		if l.bytes/l.speed >= left/speed || i == len(limits)-1 {
			return left / speed
		}
		left, speed = left-l.bytes, speed-l.speed
	}
	return math.Inf(1)
}
