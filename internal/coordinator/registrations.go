package coordinator

import (
	"sync"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/pb"
)

// registrationsPerEntry bounds the time for which one entry holds the lock, since each marks all the shards of its node.
const registrationsPerEntry = 128

// registrations gathers the runs of nodes that start together. Each entry of the log waits for a turn at the lock, and
// no read is confirmed until it is applied. So an entry for each of a thousand nodes would stop the catalog for many seconds.
type registrations struct {
	writing parallel.QueueLock

	mu      sync.Mutex
	waiting []*queuedRun
}

// The outcome of a queuedRun is guarded by registrations.writing.
type queuedRun struct {
	command *pb.Command
	done    bool
	err     error
}

// register commits a node's record with propose, together with those of other calls.
func (q *registrations) register(record *pb.NodeRecord, propose func([]*pb.Command) []error) error {
	own := &queuedRun{command: &pb.Command{Kind: &pb.Command_Register{Register: record}}}
	parallel.Locked(&q.mu, func() { q.waiting = append(q.waiting, own) })
	q.writing.Lock()
	defer q.writing.Unlock()
	for !own.done {
		var batch []*queuedRun
		parallel.Locked(&q.mu, func() {
			batch = q.waiting[:min(len(q.waiting), registrationsPerEntry)]
			q.waiting = q.waiting[len(batch):]
		})
		var commands []*pb.Command
		for _, r := range batch {
			commands = append(commands, r.command)
			r.done, r.err = true, errDeposed // if propose panics
		}
		for i, err := range propose(commands) {
			batch[i].err = err
		}
	}
	return own.err
}
