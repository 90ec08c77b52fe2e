package simulation

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
)

// node is a model of one node: it follows the catalog's records at its own pace.
type node struct {
	stutter     time.Duration // only reported
	record      *pb.NodeRecord
	up          bool
	disk        disk
	flaw        flaw
	expired     bool   // its certificate
	trouble     string // with its store
	misreads    bool   // every file looks damaged to it
	limit       pb.JobReport_Limit
	rateLimited bool
	speed       int64 // bytes a step
	received    int64
	throttled   int64 // requests
	// A node with one core downloads until pileUp replicas are fetched, and then only reads those
	// back, each for as long as it took to fetch. Zero makes reading back free.
	pileUp     int
	freezeTime time.Duration // that it takes to freeze a replica
	draining   bool
	replicas   map[uint64]*replica // by shard
	sent       map[uint64]string   // the last report on each shard, in this session
}

type replica struct {
	id, epoch uint64
	fetched   int64
	read      int64
	state     pb.ReplicaReport_State
	frozenGen uint64
	freezing  time.Duration // for how long it has been ordered to freeze
	logOnly   bool
	damage    *pb.ReplicaReport // added to its reports
}

// work advances the node by one step, and returns what it has to report.
func (w *world) work(n *node) *pb.Report {
	held := w.catalog.Holding(n.record.Name).Shards
	maps.DeleteFunc(n.replicas, func(id uint64, _ *replica) bool { _, ok := held[id]; return !ok })
	report := &pb.Report{Connectivity: &pb.Connectivity{}}
	if n.expired {
		report.Connectivity.CertificateExpiresUnix = w.now.Unix() - 1
	}
	budget := n.speed
	if n.pileUp > 0 {
		budget -= w.readBack(n)
	}
	pass := func(id uint64) int {
		if member := w.catalog.Shard(id).ReplicaOn(n.record.Name, n.record.Disk); member.GetLate() {
			return 1 - 2*int(member.Urgency)
		}
		return 0
	}
	ids := slices.Sorted(maps.Keys(held))
	if w.readyCopies != 0 {
		slices.SortStableFunc(ids, func(a, b uint64) int { return pass(a) - pass(b) })
	}
	for _, id := range ids {
		s := w.catalog.Shard(id)
		member := s.ReplicaOn(n.record.Name, n.record.Disk)
		if member == nil || s.State == pb.Shard_DAMAGED {
			delete(n.replicas, id)
			continue
		}
		r := n.replicas[id]
		if r == nil || r.id != member.Id {
			r = w.newReplica(n, s, member)
			n.replicas[id] = r
		}
		var said *pb.ReplicaReport
		if s.State == pb.Shard_LOADING {
			said = w.load(n, s, r, &budget)
		} else {
			late := w.fill(n, s, member, r, &budget)
			said = w.replicate(n, s, r, &budget)
			proto.Merge(said, late)
		}
		proto.Merge(said, r.damage)
		said.Shard, said.Replica, said.State = id, r.id, r.state
		if text := said.String(); text != n.sent[id] && !slices.Contains(w.silent, id) {
			n.sent[id] = text
			report.Replicas = append(report.Replicas, said)
		}
	}
	for _, job := range w.catalog.Running() {
		report.Jobs = append(report.Jobs, &pb.JobReport{
			Job: job.Number, Traffic: &api.Traffic{StoreBytes: n.received, Throttled: n.throttled},
			Trouble: cmp.Or(n.trouble, w.diskTrouble(n, job)), Limit: n.limit, RateLimited: n.rateLimited,
		})
	}
	report.Disk, report.StutterMs = w.vitals(n).Disk, n.stutter.Milliseconds()
	report.Load = w.loadReport(n)
	return report
}

// readBack works off the pile of a node with one core, if it is time to, and returns the budget that this took.
func (w *world) readBack(n *node) (used int64) {
	var pile []*replica
	fetching := false
	for _, id := range slices.Sorted(maps.Keys(n.replicas)) {
		if r := n.replicas[id]; r.state == pb.ReplicaReport_LOADING && r.fetched == w.catalog.Shard(id).StoredBytes {
			pile = append(pile, r)
		} else if r.state == pb.ReplicaReport_LOADING {
			fetching = true
		}
	}
	if n.draining = len(pile) >= n.pileUp || len(pile) > 0 && (n.draining || !fetching); n.draining {
		for _, r := range pile {
			take := min(n.speed-used, r.fetched-r.read)
			r.read, used = r.read+take, used+take
		}
	}
	return used
}

func (w *world) newReplica(n *node, s *pb.Shard, member *pb.Replica) *replica {
	r := &replica{id: member.Id}
	switch {
	case s.State == pb.Shard_LOADING:
	case member.Joiner && member.Incarnation == n.record.Incarnation:
		r.state, r.logOnly = pb.ReplicaReport_JOINING, member.Late
	case member.Incarnation == 0: // the right half of a split
		r.state = pb.ReplicaReport_RUNNING
	default:
		r.state = pb.ReplicaReport_BROKEN
	}
	return r
}

func (w *world) load(n *node, s *pb.Shard, r *replica, budget *int64) *pb.ReplicaReport {
	if r.epoch != s.Content.Epoch {
		r.epoch, r.state = s.Content.Epoch, pb.ReplicaReport_LOADING
	}
	said := &pb.ReplicaReport{Epoch: r.epoch}
	if s.Job != 0 && !w.ordered(s.Job) || n.flaw == neverLoads {
		return said
	}
	take := max(0, min(*budget, s.StoredBytes-r.fetched, w.roomOn(n, s)))
	r.fetched, *budget, n.received = r.fetched+take, *budget-take, n.received+take
	if said.Fetched = r.fetched; r.fetched < s.StoredBytes || n.pileUp > 0 && r.read < r.fetched {
		return said
	}
	sum := &pb.Totals{}
	for _, t := range w.catalog.Pending(s) {
		first, count := t.FirstFile, t.Files
		if s.Content.Piece {
			first, count = s.Content.FirstFile, s.Content.Files
		}
		for file := first; file < first+count; file++ {
			sum.Add(w.files[file])
			if (w.damaged[file] || n.misreads) && r.state != pb.ReplicaReport_LOADED {
				said.Damage = append(said.Damage, &pb.Damage{Table: t.Id, Reason: "a file is missing"})
			}
		}
	}
	if said.Damage == nil {
		r.state = pb.ReplicaReport_LOADED
		if s.Leader == r.id {
			said.ReadBack = sum
		}
	}
	return said
}

// running returns the members of s that hold its data on a node that is up.
func (w *world) running(s *pb.Shard) (members []*pb.Replica) {
	for _, m := range s.Members() {
		n := w.nodes[m.Node]
		if m.Abandoned && s.Settled {
			continue
		}
		if r := n.replicas[s.Id]; n.up && !n.disk.stuck() && r != nil && r.id == m.Id && r.state == pb.ReplicaReport_RUNNING {
			members = append(members, m)
		}
	}
	return members
}

func (w *world) replicate(n *node, s *pb.Shard, r *replica, budget *int64) *pb.ReplicaReport {
	running := w.running(s)
	full := w.withData(s, running)
	quorum := len(running) >= 2 && len(full) > 0
	if n.flaw == neverStarts && r.state != pb.ReplicaReport_RUNNING || (n.flaw == neverReceives || r.logOnly) && r.state == pb.ReplicaReport_JOINING {
		return &pb.ReplicaReport{}
	}
	if r.state == pb.ReplicaReport_JOINING && quorum && w.slowCopies {
		take := min(*budget, s.StoredBytes-r.fetched)
		if r.fetched, *budget = r.fetched+take, *budget-take; r.fetched < s.StoredBytes {
			return &pb.ReplicaReport{}
		}
	}
	switch {
	case r.state == pb.ReplicaReport_LOADING:
		w.t.Fatalf("shard %d was sealed before %s had loaded it", s.Id, n.record.Name)
	case r.state == pb.ReplicaReport_LOADED, r.state == pb.ReplicaReport_JOINING && quorum && w.roomOn(n, s) >= s.StoredBytes && w.rng.IntN(2) == 0:
		r.state = pb.ReplicaReport_RUNNING
	}
	if quorum {
		if r.frozenGen, r.freezing = 0, r.freezing+stepTime; s.Freeze == nil {
			r.freezing = 0
		} else if n.flaw != neverFreezes && r.freezing >= n.freezeTime {
			r.frozenGen = s.Gen
		}
	}
	said := &pb.ReplicaReport{FrozenGen: r.frozenGen}
	leader := slices.IndexFunc(full, func(m *pb.Replica) bool { return m.Id == s.Leader })
	if willing := func(m *pb.Replica) bool { return w.nodes[m.Node].willLead() }; leader < 0 || !willing(full[leader]) {
		leader = slices.IndexFunc(full, willing)
	}
	if said.Term = 1; !quorum || full[max(leader, 0)].Id != r.id {
		return said
	}
	said.Leading, said.End = true, w.ends[s.Id]
	for _, m := range s.Replicas {
		if w.nodes[m.Node].flaw == neverReceives && !slices.Contains(running, m) || w.lateCopiesFail && !slices.Contains(full, m) {
			said.StuckCopies = map[string]string{m.Node: "connection reset"}
		}
	}
	if s.Id == w.deaf || n.flaw == neverCommits {
		return said
	}
	if len(s.Fences) > 0 {
		said.FencedGen = s.Gen
	}
	filled := !slices.ContainsFunc(s.Replicas, func(m *pb.Replica) bool { return !m.Abandoned && !slices.Contains(running, m) })
	if filled || len(s.Leaving) == 0 {
		said.DoneGen, said.Sizes = s.Gen, w.sizes(s)
		if w.weigh != nil {
			if said.Sizes = w.weigh(s); said.Sizes == nil && s.Split != nil {
				said.DoneGen = 0
			}
			said.Measuring = said.Sizes == nil && s.Member(r.id).Incarnation == 0
		}
	}
	return said
}

// sizes returns what s holds once its order is carried out.
func (w *world) sizes(s *pb.Shard) *pb.Sizes {
	sizes := &pb.Sizes{Stored: s.StoredBytes, Logical: s.LogicalBytes}
	if right := w.catalog.Shard(s.Absorb.GetRight()); right != nil {
		sizes.Stored += right.StoredBytes
		sizes.Logical += right.LogicalBytes
	}
	for _, f := range s.Fences {
		if t := w.catalog.Table(f.Table); f.Version == pb.Tombstone && t != nil {
			sizes.Stored, sizes.Logical = max(0, sizes.Stored-t.StoredBytes), max(0, sizes.Logical-int64(t.Bytes))
		}
	}
	if s.Split != nil {
		sizes.Stored, sizes.Logical = sizes.Stored/2, sizes.Logical/2
	}
	if s.Halve {
		middle := append(slices.Clip(s.Start), 0)
		if sizes.Indivisible = !s.Span().Contains(middle); !sizes.Indivisible {
			sizes.Middle = middle
		}
	}
	return sizes
}
