package replication

import "github.com/longshore-db/longshore/internal/replication/wire"

// A peer's queue may hold seconds of one group's entries. Small envelopes that need not follow those pass them, in the next frame:
// the confirmations of reads, which depend on no entry, and those of a group that has nothing in the queue.
// So each group's other envelopes stay in order.

// passingLane is guarded by its peer's lock.
type passingLane struct {
	taken     bool   // the peer is of a release that reads wire.Frame.Passing
	envelopes []byte // for the next frame

	// The queue is sent in batches. lastBatch has the number of the one with each group's last envelope, if that may be unsent.
	lastBatch       map[uint64]uint64
	filling, unsent uint64 // the batch that envelopes join, and the first that has not been sent in full
}

// pass takes an encoded envelope if it may pass a queue of so many bytes. Otherwise it notes that the envelope joins that queue.
func (l *passingLane) pass(e *wire.Envelope, data []byte, rest parts, queued int) bool {
	if queued == 0 {
		clear(l.lastBatch)
	}
	confirms := e.Kind == wire.Envelope_CONFIRM || e.Kind == wire.Envelope_CONFIRMED
	batch, known := l.lastBatch[e.Group]
	if free := confirms || !known || batch < l.unsent; free && l.taken && queued > frameBytes && len(data)+rest.size() <= bulkSize && len(l.envelopes) < frameBytes {
		l.envelopes = append(l.envelopes, data...)
		for _, part := range rest {
			l.envelopes = append(l.envelopes, part...)
		}
		return true
	}
	if !confirms {
		if l.lastBatch == nil {
			l.lastBatch = map[uint64]uint64{}
		}
		l.lastBatch[e.Group] = l.filling
	}
	return false
}
