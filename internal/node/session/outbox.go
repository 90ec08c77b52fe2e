package session

import (
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/base/parallel"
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
	wake   parallel.Signal
}

// NewOutbox returns an empty outbox.
func NewOutbox() *Outbox {
	return &Outbox{latest: map[uint64]*pb.ReplicaReport{}, unsent: map[uint64]bool{}, wake: parallel.NewSignal()}
}

// Put replaces the report on a shard, and sends it if it differs: at once, unless it only says that
// a download has advanced. That waits for the next message, as a leader hears from every node.
// It keeps report.
func (o *Outbox) Put(report *pb.ReplicaReport) {
	o.mu.Lock()
	defer o.mu.Unlock()
	was := o.latest[report.Shard]
	if proto.Equal(was, report) {
		return
	}
	o.latest[report.Shard] = report
	if !o.unsent[report.Shard] {
		o.unsent[report.Shard] = true
		o.queue = append(o.queue, report.Shard)
	}
	if !downloading(was) || !downloading(report) || was.Replica != report.Replica || was.Epoch != report.Epoch {
		o.wake.Send()
	}
}

func downloading(r *pb.ReplicaReport) bool {
	return r != nil && r.State == pb.ReplicaReport_LOADING && len(r.Damage) == 0
}

// Forget drops the report on a shard, so that the next one is sent whatever it says.
func (o *Outbox) Forget(shard uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.latest, shard)
	delete(o.unsent, shard)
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
