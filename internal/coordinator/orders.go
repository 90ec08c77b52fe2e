package coordinator

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
)

// messageBytes is the size at which a stream's message is ended and the next begun.
const messageBytes = 256 << 10

// session is what one node has been told, and what it has yet to be. Its
// fields change under the write lock, or in its own sender under the read lock.
type session struct {
	node string
	disk uint64
	end  func()
	wake parallel.Signal

	queued atomic.Int64 // the work of its reports that wait for the lock

	hello        *pb.Hello
	began        time.Time
	connectivity *pb.Connectivity // as the node last reported it
	cluster      uint64           // likewise

	shards shardChanges            // since the last orders
	lost   map[uint64]struct{}     // the shards that list a replica on an earlier disk of its name
	peers  map[string]bool         // those it needs, and whether it has their present record
	stale  bool                    // some peer's record has changed
	jobs   map[uint64]*pb.JobOrder // as last sent
	probes []*pb.Probe

	revocations, terms int // how many of the catalog's have been sent

	witnesses        *pb.Witnesses // as last sent
	witnessesCurrent bool          // none of those has changed since
	othersChanged    bool          // another node has
	ranked           time.Time     // when they were last chosen
}

func newSession(v *health.View, h *pb.Hello, end func()) *session {
	s := &session{
		node: h.Name, disk: h.Disk, end: end, wake: parallel.NewSignal(), hello: h, began: v.Now,
		lost: map[uint64]struct{}{}, peers: map[string]bool{}, jobs: map[uint64]*pb.JobOrder{},
	}
	held := v.Holding(h.Name).Shards
	s.shards = make(shardChanges, 0, len(held))
	for id := range held {
		s.shards = append(s.shards, shardChange{id: id})
	}
	return s
}

// A shardChange has a shard's new record if that has the same members as before. Collecting it then takes no look at the catalog.
type shardChange struct {
	id     uint64
	record *pb.Shard
}

// shardChanges is a list and not a set, since changes for a thousand nodes come mixed, and each would find its set gone from the cache.
type shardChanges []shardChange

// merged returns one change for each shard, by id. It reuses c.
func (c shardChanges) merged() shardChanges {
	slices.SortStableFunc(c, func(a, b shardChange) int { return cmp.Compare(a.id, b.id) })
	merged := c[:0]
	for _, change := range c {
		if last := len(merged) - 1; last < 0 || merged[last].id != change.id {
			merged = append(merged, change)
		} else if merged[last].record != nil {
			merged[last] = change
		}
	}
	clear(c[len(merged):])
	return merged
}

// changed notes a change to a shard of which the node is or was a member.
func (s *session) changed(change shardChange) {
	const mergedFrom = 1024
	if len(s.shards) == 0 {
		s.wake.Send()
	} else if len(s.shards) == cap(s.shards) && len(s.shards) >= mergedFrom { // its node takes no orders, perhaps for long
		merged := s.shards.merged()
		s.shards = slices.Grow(merged, len(merged))
	}
	s.shards = append(s.shards, change)
}

func (s *session) peerChanged(name string) {
	if s.othersChanged = true; slices.ContainsFunc(s.witnesses.GetCandidates(), func(p *pb.Peer) bool { return p.Name == name }) {
		s.witnessesCurrent = false
	}
	if s.peers[name] {
		s.peers[name], s.stale = false, true
		s.wake.Send()
	}
}

// collect returns all that has changed for the node, and counts it as sent.
func (s *session) collect(v *health.View, jobs []*pb.JobOrder) *pb.Orders {
	orders := &pb.Orders{Revision: v.Revision(), Cluster: v.Cluster(), Probes: s.probes, Cuts: v.Cuts(), Baselines: append(v.BaselineCuts(), v.ComparedCuts...), RepairLimit: v.RepairLimitFor(s.node)}
	orders.IdFloor, orders.Lineage, orders.Forks = v.IDFloor(), v.Lineage(), v.Forks()
	orders.Term, orders.Freezes, orders.Patches = v.Term(), v.Freezes(), v.Patches()
	orders.Terms, s.terms = v.Terms()[s.terms:], len(v.Terms())
	orders.TableMark, orders.RecoveredGen = v.TableMark(), v.RecoveredGen()
	orders.DoneGensFrom, orders.ExactEnds = v.DoneGensFrom(), !v.RebuiltByEarlierRelease()
	orders.DiskMayBeOld = len(v.Node(s.node).GetEpochs()) > 1
	orders.Version, orders.RequiredVersion = v.Version(), v.RequiredVersion()
	orders.Revocations, s.revocations = v.Revocations()[s.revocations:], len(v.Revocations())
	tell := func(name string) {
		if !s.peers[name] {
			s.peers[name] = true
			n := v.Node(name)
			orders.Peers = append(orders.Peers, &pb.Peer{
				Name: name, Address: n.Address, Zone: n.Zone, Gone: n.State == pb.NodeRecord_GONE, Disk: n.Disk, Epochs: n.Epochs,
			})
		}
	}
	orders.Shards = make([]*pb.Shard, 0, len(s.shards))
	for _, change := range s.shards.merged() {
		if change.record != nil {
			orders.Shards = append(orders.Shards, change.record)
			continue
		}
		id, shard := change.id, v.Shard(change.id)
		if delete(s.lost, id); slices.ContainsFunc(shard.Members(), func(r *pb.Replica) bool { return r.Node == s.node && r.Disk != s.disk }) {
			s.lost[id] = struct{}{}
		}
		if shard.ReplicaOn(s.node, s.disk) == nil {
			orders.Removed = append(orders.Removed, id)
			continue
		}
		orders.Shards = append(orders.Shards, shard)
		for _, r := range shard.Members() {
			tell(r.Node)
		}
	}
	orders.LacksReplicas = len(s.lost) > 0
	if s.stale {
		for name := range s.peers {
			tell(name)
		}
	}
	s.shards, s.stale, s.probes = nil, false, nil
	s.collectJobs(v, jobs, orders)
	return orders
}

func (s *session) collectJobs(v *health.View, jobs []*pb.JobOrder, orders *pb.Orders) {
	ordered := make(map[uint64]bool, len(jobs))
	for _, job := range jobs {
		ordered[job.Job] = true
	}
	for id := range s.jobs {
		if !ordered[id] {
			delete(s.jobs, id)
			orders.EndedJobs = append(orders.EndedJobs, id)
		}
	}
	for _, job := range jobs {
		if sharing := v.SharingOn(job.Job, s.node); job.RateLimit != 0 || sharing != job.Sharing {
			job = proto.CloneOf(job)
			job.RateLimit, job.Sharing = restore.Share(v, job, s.node), sharing
		}
		if sent := s.jobs[job.Job]; sent != job && !proto.Equal(sent, job) {
			orders.Jobs = append(orders.Jobs, job)
		}
		s.jobs[job.Job] = job
	}
}

// divide spreads a batch of orders over messages of bounded size. Peers go in the
// first, and all else but shards in the last.
func divide(orders *pb.Orders) (parts []*pb.Orders) {
	for size, i := 0, 0; i < len(orders.Shards); i++ {
		if size += proto.Size(orders.Shards[i]); size > messageBytes {
			parts = append(parts, &pb.Orders{Cluster: orders.Cluster, Peers: orders.Peers, Shards: orders.Shards[:i+1]})
			orders.Peers, orders.Shards = nil, orders.Shards[i+1:]
			size, i = 0, -1
		}
	}
	return append(parts, orders)
}
