package session

import (
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/pb"
)

// A message ends at either limit, so that it crosses a slow link within a beat or two.
const (
	reportsPerMessage = 256
	messageBytes      = 256 << 10 // reports of damage and of split keys can be large
)

// An Outbox holds the latest report on each shard, and knows which of them the
// coordinator has yet to hear. It is safe for concurrent use, and never blocks.
type Outbox struct {
	mu     sync.Mutex
	latest map[uint64]*pb.ReplicaReport
	unsent map[uint64]bool // each is in latest
	queue  []uint64        // holds all of unsent, oldest first
	wake   chan struct{}
}

// NewOutbox returns an empty outbox.
func NewOutbox() *Outbox {
	return &Outbox{latest: map[uint64]*pb.ReplicaReport{}, unsent: map[uint64]bool{}, wake: make(chan struct{}, 1)}
}

// Put replaces the report on a shard, and sends it if it differs. It keeps report.
func (o *Outbox) Put(report *pb.ReplicaReport) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !proto.Equal(o.latest[report.Shard], report) {
		o.latest[report.Shard] = report
		o.enqueue(report.Shard)
	}
}

// Forget drops the report on a shard, so that the next one is sent whatever it says.
func (o *Outbox) Forget(shard uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.latest, shard)
	delete(o.unsent, shard)
}

func (o *Outbox) enqueue(shard uint64) {
	if !o.unsent[shard] {
		o.unsent[shard] = true
		o.queue = append(o.queue, shard)
	}
	o.signal()
}

func (o *Outbox) signal() {
	select {
	case o.wake <- struct{}{}:
	default:
	}
}

// take returns the next message's reports, and whether more are waiting.
func (o *Outbox) take() (reports []*pb.ReplicaReport, more bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for size := 0; len(o.queue) > 0 && len(reports) < reportsPerMessage && size < messageBytes; {
		shard := o.queue[0]
		o.queue = o.queue[1:]
		if o.unsent[shard] {
			delete(o.unsent, shard)
			reports = append(reports, o.latest[shard])
			size += proto.Size(o.latest[shard])
		}
	}
	return reports, len(o.queue) > 0
}
