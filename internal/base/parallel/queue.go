package parallel

import "sync"

// A QueueLock is a mutex for holders that wait for the network. It is granted in order of arrival, and
// unlike a sync.Mutex it lets a simulated clock go on while others wait for it. The zero value is unlocked.
type QueueLock struct {
	mu            sync.Mutex
	released      sync.Cond
	next, serving uint64
}

// Lock waits for the caller's turn.
func (q *QueueLock) Lock() {
	q.mu.Lock()
	defer q.mu.Unlock()
	ticket := q.next
	if q.next++; ticket == 0 {
		q.released.L = &q.mu
	}
	for q.serving != ticket {
		q.released.Wait()
	}
}

// Unlock ends the holder's turn.
func (q *QueueLock) Unlock() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.serving++
	q.released.Broadcast()
}
