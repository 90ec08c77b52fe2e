package health

import (
	"github.com/google/btree"

	"github.com/longshore-db/longshore/internal/coordinator/schedule"
)

// maxEdits is how many changes a taskQueue gathers before it makes them.
const maxEdits = 64

// A taskQueue holds one node's unfinished replicas of a job, in load order. Changes to a thousand queues come mixed, and each
// would find its tree gone from the processor's cache. So they wait until there are many, or the queue is read.
type taskQueue struct {
	tasks *btree.BTreeG[schedule.Task]
	edits []queueEdit
}

type queueEdit struct {
	task    schedule.Task
	deleted bool
}

func newTaskQueue() taskQueue {
	return taskQueue{tasks: btree.NewG(16, func(a, b schedule.Task) bool { return a.Order.Compare(b.Order) < 0 })}
}

func (q *taskQueue) put(task schedule.Task) { q.edit(queueEdit{task, false}) }

func (q *taskQueue) delete(task schedule.Task) { q.edit(queueEdit{task, true}) }

func (q *taskQueue) edit(e queueEdit) {
	if q.edits = append(q.edits, e); len(q.edits) == maxEdits {
		q.current()
	}
}

// current returns the tasks. It counts as a change.
func (q *taskQueue) current() *btree.BTreeG[schedule.Task] {
	for _, e := range q.edits {
		if e.deleted {
			q.tasks.Delete(e.task)
		} else {
			q.tasks.ReplaceOrInsert(e.task)
		}
	}
	q.edits = q.edits[:0]
	return q.tasks
}
