package links

import (
	"io"
	"slices"
	"time"
)

// maxQueued bounds the chunks that one direction of a connection has in the links' queues.
const maxQueued = 1024

// UseQueues makes every capped link hold up to Burst of bytes in a first-in, first-out queue, as real
// links do. Senders that exceed the cap fill the queue, and then small messages wait behind bulk. Call it
// before Serve. It applies only to proxied hosts, not to those that accept from Listen.
func (n *Network) UseQueues() { n.state.queues = true }

// queueDelay returns how long a chunk that has just been paid for stays in the path's queues.
//
// A bucket lets senders run up to Burst ahead of its rate. A queue of that depth admits the same bytes
// at the same times, and its backlog is the part of the burst that has been used.
func (p Path) queueDelay() (delay time.Duration) {
	t := now()
	for _, b := range p {
		if b.rate.Load() > 0 {
			delay += min(Burst, max(0, Burst+time.Duration(b.wire.Load()-t)))
		}
	}
	return delay
}

type queuedChunk struct {
	data []byte
	due  time.Time
}

// queueWriter charges what is written to one direction of a connection, and queues it for delivery.
type queueWriter struct {
	conn      *conn
	direction direction
	chunks    chan queuedChunk
}

func (q queueWriter) Write(p []byte) (int, error) {
	if err := q.conn.await(q.direction, len(p)); err != nil {
		return 0, err
	}
	q.direction.path.Carry(len(p))
	q.chunks <- queuedChunk{slices.Clone(p), time.Now().Add(q.direction.path.queueDelay())}
	return len(p), nil
}

// pumpThroughQueue is pump for bare sockets, with each chunk delivered only once it has left the queues.
// After a failed write, the caller must close src to end the reading.
func (c *conn) pumpThroughQueue(dst io.Writer, src io.Reader, d direction) error {
	q := queueWriter{c, d, make(chan queuedChunk, maxQueued)}
	var readErr error
	go func() {
		defer close(q.chunks)
		readErr = pump(q, src, d.path)
	}()
	for chunk := range q.chunks {
		time.Sleep(time.Until(chunk.due))
		if _, err := dst.Write(chunk.data); err != nil {
			go func() {
				for range q.chunks { //nolint:revive // The reader must not block on a full queue.
				}
			}()
			return err
		}
	}
	return readErr
}
