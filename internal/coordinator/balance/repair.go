package balance

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/schedule"
	"github.com/longshore-db/longshore/internal/pb"
)

// One pass of repair weighs at most maxWeighings targets for replicas. A look at a shard counts as weighingsPerShard.
const (
	maxWeighings      = 1 << 18
	weighingsPerShard = 64
)

// A sweep goes through the shards that may need repair. It takes one pass, unless those are thousands.
type sweep struct {
	shards []uint64 // the next ones, by id
	nodes  []string // those whose shards come after that
	// unplaced holds what View.Unplaced had from before the sweep, and has not been looked at since.
	unplaced map[uint64]string
}

// Repair replaces replicas that are unrecoverable, or whose nodes are draining, stay away or have no room for them.
func (b *Balancer) Repair(r *Round) {
	b.awaitZones(r.View)
	if len(r.Targets) < catalog.Copies {
		clear(r.View.Unplaced)
		return
	}
	b.replaceUnfit(r)
	b.relieve(r)
	b.spreadZonesWhileLoading(r)
}

// addSuspects adds the shards whose replicas on a node may have to be replaced.
func (b *Balancer) addSuspects(v *health.View, suspects map[uint64]struct{}, n *pb.NodeRecord) {
	away := max(v.Away(n.Name), v.FailingFor(n.Name))
	if n.State == pb.NodeRecord_DRAINING {
		maps.Copy(suspects, v.Holding(n.Name).Shards)
	} else if away > AbsenceTimeout && !b.awaited(v, n) || away > JobAbsenceTimeout && v.Waiting() {
		v.AddHeldUp(suspects, n.Name)
	}
}

// refillSweep finds the next shards of the sweep if it has none, and begins a new sweep if the last has ended.
func (b *Balancer) refillSweep(v *health.View, noRoom map[uint64]uint64) {
	s := &b.sweep
	if len(s.shards) > 0 {
		return
	}
	suspects := map[uint64]struct{}{}
	if len(s.nodes) == 0 {
		s.unplaced = maps.Clone(v.Unplaced)
		maps.Copy(suspects, b.needsRepair)
		for id := range noRoom {
			suspects[id] = struct{}{}
		}
		for _, n := range v.Nodes() {
			s.nodes = append(s.nodes, n.Name)
		}
	}
	for ; len(s.nodes) > 0 && len(suspects) < 8*health.PieceShards; s.nodes = s.nodes[1:] {
		b.addSuspects(v, suspects, v.Node(s.nodes[0]))
	}
	s.shards = slices.Sorted(maps.Keys(suspects))
}

func (b *Balancer) replaceUnfit(r *Round) {
	v, sweep := r.View, &b.sweep
	noRoom := b.joinersWithoutRoom(r)
	if b.refillSweep(v, noRoom); len(sweep.shards) > 0 {
		r.speeds = loadSpeeds(v)
		r.zoneEnds = r.secondsByZone()
	}
	grace, exempted := r.newGrace(), map[string]bool{}
	for ; len(sweep.shards) > 0 && r.weighings < maxWeighings && !r.Full(); sweep.shards = sweep.shards[1:] {
		id := sweep.shards[0]
		r.weighings += weighingsPerShard
		delete(sweep.unplaced, id)
		delete(v.Unplaced, id)
		s := v.Shard(id)
		if s == nil {
			delete(b.needsRepair, id)
			continue
		}
		i := slices.IndexFunc(s.Replicas, func(replica *pb.Replica) bool {
			return !s.Reshaping() && !r.Busy(s) && !b.stoppedByZone(v, s, grace) && (noRoom[id] == replica.Id || b.unfit(v, s, replica, grace)) && r.replace(s, replica)
		})
		if i < 0 {
			continue
		}
		delete(v.Unplaced, id)
		if node := s.Replicas[i].Node; !exempted[node] {
			exempted[node] = true
			r.Exempt(node)
		}
	}
	if len(sweep.shards)+len(sweep.nodes) == 0 {
		for id := range sweep.unplaced {
			delete(v.Unplaced, id)
		}
	}
}

// loadSpeeds returns how fast each node loads the running jobs. A node that stands still gets a speed
// of one, so that it is chosen last. All get zero if none has been measured.
func loadSpeeds(v *health.View) map[string]float64 {
	total := map[string]float64{}
	for _, job := range v.Running() {
		if speeds, median := v.Speeds(job.Number, schedule.Recent); median > 0 && v.Active(job) {
			for name, speed := range speeds {
				total[name] += max(speed, 1)
			}
		}
	}
	return total
}

// secondsByZone returns how long each zone's nodes need for their backlogs together.
func (r *Round) secondsByZone() map[string]float64 {
	seconds, speed := map[string]float64{}, map[string]float64{}
	for _, t := range r.Targets {
		speed[t.Zone] += r.speeds[t.Name]
	}
	for _, t := range r.Targets {
		seconds[t.Zone] += float64(r.View.Status(t.Name).Backlog()) / max(1, speed[t.Zone])
	}
	return seconds
}

// joinersWithoutRoom returns, by shard, the joiners whose nodes have long had too little room for their snapshots.
func (b *Balancer) joinersWithoutRoom(r *Round) map[uint64]uint64 {
	// A snapshot that fits takes up room as it arrives, so for a while it may seem not to.
	const grace = 30 * time.Second
	v := r.View
	noRoom, since := map[uint64]uint64{}, map[uint64]time.Time{}
	for _, t := range r.Targets {
		for id := range v.Holding(t.Name).Moving {
			s := v.Shard(id)
			replica := s.ReplicaOn(t.Name, v.Node(t.Name).Disk)
			if stored, _ := v.Sizes(s); replica == nil || v.Status(t.Name).Disk.Room(health.DiskLimit(v.Job(s.Job))) > stored ||
				v.Report(s, replica).GetState() != pb.ReplicaReport_JOINING || slices.Contains(s.Leaving, replica) {
				continue
			}
			if since[replica.Id] = cmp.Or(b.noRoom[replica.Id], v.Now); v.Now.Sub(since[replica.Id]) > grace {
				noRoom[id] = replica.Id
			}
		}
	}
	b.noRoom = since
	return noRoom
}

// Exempt frees a node from the minimum share in every running job.
func (r *Round) Exempt(node string) {
	for _, job := range r.View.Running() {
		if !slices.Contains(job.ExemptNodes, node) {
			r.Add(&pb.Command{Kind: &pb.Command_Exempt{Exempt: &pb.Exempt{Job: job.Number, Node: node}}})
		}
	}
}

func (b *Balancer) unfit(v *health.View, s *pb.Shard, replica *pb.Replica, p grace) bool {
	if mayReplaceUnreadable(v, s, replica) || !s.Published && v.AllUnreadable(s) {
		return true
	}
	n := v.Node(replica.Node)
	if v.Unrecoverable(s, replica) || replica.Abandoned || n.State == pb.NodeRecord_DRAINING {
		return true
	}
	if s.Published {
		return v.HeldUp(s, replica) > p.with(s) && !b.awaited(v, n)
	}
	return v.HeldUp(s, replica) > p.with(s) && (v.Away(n.Name) <= 0 || !b.keptForZone(v, s, replica, p))
}

// replace moves a replica if the shard can fill a new one. If it cannot and
// holds no client data yet, it starts again from the backup.
func (r *Round) replace(s *pb.Shard, from *pb.Replica) bool {
	v := r.View
	if s.State == pb.Shard_SEALED && (!v.Availability(s).Serves() || v.AllUnreadable(s)) {
		return r.rebuild(s)
	}
	// Weighing every target for every absent replica is slow, and finds nothing while those of its zone are all busy.
	const maxPutOff = 64
	zone, queues := v.Node(from.Node).Zone, s.State == pb.Shard_SEALED && v.Away(from.Node) > 0
	if queues && r.putOff[zone] >= maxPutOff {
		return false
	}
	t := r.Best(s, from, func(t *Target) float64 {
		if t.Name == from.Node {
			return 0 // staying put keeps the balance as it was
		}
		// A job waits for the last copy, and the nodes with the fewest replicas may be the slowest.
		if speed := r.speeds[t.Name]; speed > 0 {
			given := t.Bytes - v.Holding(t.Name).Bytes // in this round
			backlog, copies := float64(v.Status(t.Name).Backlog()+given), float64(int64(t.Filling+1)*s.StoredBytes)
			// Any node that will end before its zone does is as good as the first. Copies would otherwise all queue for that one.
			return max(backlog/speed, r.zoneEnds[t.Zone]) + copies/speed
		}
		// Each node is given more as it finishes copies, so a slow one holds up no other.
		if s.State == pb.Shard_SEALED && t.Filling >= maxFilling {
			return math.MaxFloat64
		}
		return float64(t.Replicas)
	})
	if (t == nil || r.Harm(s, from, t) > 0) && mayReplaceUnreadable(v, s, from) {
		// The other members are a majority without it, so its own node may delete it to make way.
		switch i := slices.IndexFunc(r.Targets, func(t *Target) bool { return t.Name == from.Node }); {
		case i < 0:
		case !r.fitsInPlace(s, r.Targets[i]):
			v.Unplaced[s.Id] = from.Node
		case !leaderProvenWhole(v, s, from) || !othersSuffice(v, s, from) || r.otherGoesFirst(s, from):
			return false
		default:
			t = r.Targets[i]
		}
	}
	if t == nil {
		if slices.ContainsFunc(r.Targets, func(t *Target) bool { return r.vacant(s, from, t) }) {
			v.Unplaced[s.Id] = from.Node
		}
		return r.abandon(s, from) || r.takeBack(s, from)
	}
	if queues && t.Filling >= maxFilling {
		r.putOff[zone]++
	}
	if s.State == pb.Shard_SEALED && t.Filling >= maxFilling || r.Harm(s, from, t) > 0 && r.mayWaitForZone(s, from) {
		return false
	}
	r.Move(s, from, t, pb.Move_REPAIR)
	return true
}

// abandon gives up a replica whose only other place is the node of a leaving one, which would wait
// for it forever. The group then removes both through its own log, and that node is free.
func (r *Round) abandon(s *pb.Shard, lost *pb.Replica) bool {
	v := r.View
	inTheWay := slices.ContainsFunc(r.Targets, func(t *Target) bool {
		return r.hasRoom(s, t) && slices.ContainsFunc(s.Leaving, func(o *pb.Replica) bool { return o.Node == t.Name })
	})
	if !inTheWay || slices.ContainsFunc(s.Replicas, func(o *pb.Replica) bool { return o.Abandoned || o != lost && !v.Runs(s, o) }) {
		return false
	}
	r.Add(&pb.Command{Kind: &pb.Command_Abandon{Abandon: &pb.Abandon{At: catalog.At(s), Replica: lost.Id}}}, s)
	return true
}

// takeBack returns a joiner's place to the leaving replica of its node, which is back on that one's disk. It waits until
// every replica that does not vote has lost its disk. None can then be promoted, so the group is removing no voter.
func (r *Round) takeBack(s *pb.Shard, lost *pb.Replica) bool {
	v := r.View
	_, leading := v.Leader(s)
	votes := func(o *pb.Replica) bool { return slices.Contains(leading.GetVoters(), o.GetId()) }
	old := s.ReplicaOn(lost.Node, v.Node(lost.Node).Disk)
	if leading.GetMembersGen() != s.Gen || len(leading.GetOutgoingVoters()) > 0 || votes(lost) || !votes(old) || !v.Sound(s, old) ||
		slices.ContainsFunc(s.Replicas, func(o *pb.Replica) bool { return o.Abandoned || !votes(o) && !v.DiskGone(o) }) {
		return false
	}
	r.Add(&pb.Command{Kind: &pb.Command_Abandon{Abandon: &pb.Abandon{At: catalog.At(s), Replica: lost.Id, TakeBack: old.Id}}}, s)
	return true
}

func (r *Round) rebuild(s *pb.Shard) bool {
	v := r.View
	// An election takes a moment; only a shard that cannot hold one is given up.
	stuck := v.Lost(s) || v.AllUnreadable(s) || slices.ContainsFunc(s.Members(), func(m *pb.Replica) bool { return v.Away(m.Node) > 2*JobAbsenceTimeout })
	if s.Published || !stuck || v.Job(s.Job).GetState() != pb.JobRecord_RUNNING {
		return false
	}
	team := r.TeamFor(v.Job(s.Job), s.StoredBytes)
	if team != nil {
		r.Add(&pb.Command{Kind: &pb.Command_Rebuild{Rebuild: &pb.Rebuild{At: catalog.At(s), Nodes: team}}}, s)
	}
	return team != nil
}
