package health

import (
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/pb"
)

// Report returns what a replica last said, or nil if it has not or its node is away. The report
// may be shared with other replicas, so it must not be changed, and need not have their ids.
func (v *View) Report(s *pb.Shard, r *pb.Replica) *pb.ReplicaReport {
	if held := v.index.shards.get(s.Id).reportOf(r.Id); held.node != nil && held.node.present() {
		return held.report
	}
	return nil
}

func (v *View) lastReport(s *pb.Shard, r *pb.Replica) *pb.ReplicaReport {
	return v.index.shards.get(s.Id).reportOf(r.Id).report
}

// setReport replaces a node's report on a shard.
func (v *View) setReport(s *pb.Shard, node string, replica uint64, report *pb.ReplicaReport) {
	t, n, was := v.index.shards.get(s.Id), v.Status(node), v.loadPartOn(s, node)
	t.forgetReport(n)
	n.hasReports = true
	t.reports = append(t.reports, heldReport{n, replica, report, true})
	v.replacePart(was, v.loadPartOn(s, node))
}

// forgetReports drops all that a node has said of its shards.
func (v *View) forgetReports(node string) {
	for id := range v.Holding(node).Shards {
		s := v.Shard(id)
		was := v.loadPartOn(s, node)
		v.index.shards.get(id).forgetReport(v.Status(node))
		v.replacePart(was, v.loadPartOn(s, node))
	}
}

func (t *tracked) forgetReport(n *Status) {
	if t != nil { // as it may be in the view of a deposed leader
		t.reports = slices.DeleteFunc(t.reports, func(held heldReport) bool { return held.node == n })
	}
}

const (
	// A report of more than pooledBytes, without its ids, has a digest, sizes or a note that no other is likely to have.
	pooledBytes = 24
	// The pool starts afresh once it has maxPooled reports.
	maxPooled = 1 << 14
)

// A reportPool lets reports that differ only in their ids share one copy. Nearly all do, and they would take half the leader's memory.
type reportPool struct {
	mu      sync.Mutex
	reports map[string]*pb.ReplicaReport
	encoded []byte
}

// A Received is a node's report, made ready for [View.TakeReceived].
type Received struct {
	*pb.Report                           // without its Replicas
	shards, replicas []uint64            // of each of Replicas
	shared           []*pb.ReplicaReport // likewise: see reportPool
}

// Receive does the part of Take that does not need the view, and keeps the report. It may run at any time, also while the view changes.
func (v *View) Receive(report *pb.Report) Received {
	count := len(report.Replicas)
	received := Received{report, make([]uint64, count), make([]uint64, count), make([]*pb.ReplicaReport, count)}
	v.pool.mu.Lock()
	defer v.pool.mu.Unlock()
	for i, r := range report.Replicas {
		received.shards[i], received.replicas[i], received.shared[i] = r.Shard, r.Replica, v.pool.share(r)
	}
	report.Replicas = nil // a million may wait
	return received
}

// Count returns the number of replicas that were reported on.
func (r Received) Count() int { return len(r.shards) }

// share returns a report that says the same as r, apart from its ids.
func (p *reportPool) share(r *pb.ReplicaReport) *pb.ReplicaReport {
	if len(r.Digest) > pooledBytes {
		return r
	}
	var err error
	if p.encoded, err = (proto.MarshalOptions{}).MarshalAppend(p.encoded[:0], r); err != nil {
		return r
	}
	const lastIDField = 2
	key := p.encoded
	for field, _, size := protowire.ConsumeField(key); size > 0 && field <= lastIDField; field, _, size = protowire.ConsumeField(key) {
		key = key[size:]
	}
	if len(key) > pooledBytes {
		return r
	}
	shared := p.reports[string(key)]
	if shared == nil {
		if p.reports == nil || len(p.reports) == maxPooled {
			p.reports = map[string]*pb.ReplicaReport{}
		}
		shared = proto.CloneOf(r)
		shared.Shard, shared.Replica = 0, 0
		p.reports[string(key)] = shared
	}
	return shared
}
