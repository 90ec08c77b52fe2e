package balance

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/space"
)

const (
	// overheadShare is the part of a disk, below each limit, that is left for the logs and
	// bookkeeping that come with new replicas, and for errors in their sizes: one hundredth.
	overheadShare = 100
	// reclaimTime is how long a node is given to free the space of the replicas that have left it.
	reclaimTime = 15 * time.Second
	// reportLag is how long bytes may count twice, as used on a disk and as still to be loaded.
	reportLag = 2 * time.Second
)

// Room returns the stored bytes that a node can still be given before its disk reaches limit,
// counting what is already on its way to it, or promised to a patch.
func Room(v *health.View, node string, limit space.Limit) int64 { return max(0, room(v, node, limit)) }

// room is Room, but negative if the disk is past the limit or will be.
func room(v *health.View, node string, limit space.Limit) int64 {
	return RoomOn(v.Status(node).Disk, limit) - v.Arriving(node) - v.Claimed(node)
}

// RoomOn returns the stored bytes of replicas that a disk can take before it reaches limit. It is negative past the limit.
func RoomOn(disk space.Usage, limit space.Limit) int64 {
	return disk.Room(limit) - disk.Excess(limit) - disk.Total/overheadShare
}

// roomFor returns what t can still be given of a job, which may be nil.
func (r *Round) roomFor(job *pb.JobRecord, t *Target) int64 {
	return t.Room + r.View.Status(t.Name).Disk.Total*int64(health.DiskLimit(job)-space.Loads)/100
}

// hasRoom reports whether t's disk can take a replica of s.
func (r *Round) hasRoom(s *pb.Shard, t *Target) bool {
	stored, _ := r.View.Sizes(s)
	return r.roomFor(r.View.Job(s.Job), t) >= stored
}

// shedding is the state of one node that has passed space.Shed.
type shedding struct {
	owed int64     // bytes that have yet to be ordered off it
	next time.Time // when its disk's usage will show the moves so far
}

// relieve moves replicas away from the nodes whose disks cannot hold them.
func (b *Balancer) relieve(r *Round) {
	for _, t := range r.Targets {
		if t.Room >= 0 {
			delete(b.shedding, t.Name)
			delete(b.shortSince, t.Name)
			continue
		}
		b.shortSince[t.Name] = cmp.Or(b.shortSince[t.Name], r.View.Now)
		before := len(r.Commands)
		if r.View.Now.Sub(b.shortSince[t.Name]) >= reportLag && r.View.Status(t.Name).Reported() {
			r.moveUnloaded(t)
		}
		b.shed(r, t)
		if len(r.Commands) > before {
			r.Exempt(t.Name)
		}
	}
}

// moveUnloaded moves the replicas that a node has yet to load and has no room for, the least begun first.
func (r *Round) moveUnloaded(from *Target) {
	v := r.View
	status := v.Status(from.Name)
	backlog := status.Backlog()
	if backlog <= status.Disk.Room(space.Loads) {
		return
	}
	shards := r.shardsOn(from, func(s *pb.Shard, replica *pb.Replica) int64 {
		if s.State != pb.Shard_LOADING && (!replica.Late || !v.Availability(s).Serves()) || v.Left(s, replica) <= 1 { // with one byte left, it is only being attached
			return 0
		}
		return 1 + 100*v.Left(s, replica)/max(1, s.StoredBytes)
	})
	for _, s := range shards {
		replica := s.ReplicaOn(from.Name, v.Node(from.Name).Disk)
		if r.Full() || backlog <= status.Disk.Room(health.DiskLimit(v.Job(s.Job))) {
			continue
		}
		if to := r.Best(s, replica, func(t *Target) float64 { return float64(t.Replicas) }); to != nil {
			if s.State == pb.Shard_LOADING || s.Settled && to.Filling < maxFilling { // or else in a later round
				r.Move(s, replica, to, pb.Move_ROOM)
			}
			backlog -= v.Left(s, replica)
		} else if v.Left(s, replica) > status.Disk.Room(health.DiskLimit(v.Job(s.Job))) {
			v.Unplaced[s.Id] = from.Name
		}
	}
}

// shed moves serving replicas off a disk that has passed space.Shed, the largest first, until it
// is back at space.Loads. Zones and the balance bound give way only once it is past space.Emergency.
func (b *Balancer) shed(r *Round, from *Target) {
	v := r.View
	disk, state := v.Status(from.Name).Disk, b.shedding[from.Name]
	defer func() { b.shedding[from.Name] = state }()
	if leaving(v, from.Name) {
		state.next = v.Now.Add(reclaimTime)
	}
	if v.Now.After(state.next) && disk.Above(space.Shed) {
		state = shedding{owed: disk.Excess(space.Loads), next: v.Now.Add(reclaimTime)}
	}
	if state.owed = min(state.owed, disk.Excess(space.Loads)); state.owed <= 0 {
		return
	}
	shards := r.shardsOn(from, func(s *pb.Shard, _ *pb.Replica) int64 {
		if stored, _ := v.Sizes(s); s.Settled && v.Availability(s).Serves() {
			return stored
		}
		return 0
	})
	waiting := false
	for _, s := range shards {
		if r.Full() || state.owed <= 0 {
			return
		}
		replica := s.ReplicaOn(from.Name, v.Node(from.Name).Disk)
		to := r.Best(s, replica, func(t *Target) float64 {
			if !disk.Above(space.Emergency) && (r.Crowded(t) || r.Harm(s, replica, t) > 0) {
				return math.Inf(1)
			}
			return float64(t.Replicas)
		})
		if to == nil {
			continue
		}
		if waiting = true; to.Filling < maxFilling {
			r.Move(s, replica, to, pb.Move_ROOM)
			stored, _ := v.Sizes(s)
			state.owed -= stored
		}
	}
	if !waiting {
		state.owed = 0 // no node can take any, so look again only after a pause
	}
}

// leaving reports whether a node holds a replica that is being moved off it.
func leaving(v *health.View, node string) bool {
	h := v.Holding(node)
	return len(h.Shards) > h.Replicas
}

// shardsOn returns the shards that have a replica on t and no command yet, by falling weight.
// A weight of zero leaves a shard out.
func (r *Round) shardsOn(t *Target, weight func(*pb.Shard, *pb.Replica) int64) (shards []*pb.Shard) {
	weights := map[*pb.Shard]int64{}
	for id := range r.View.Holding(t.Name).Shards {
		s := r.View.Shard(id)
		if replica := s.ReplicaOn(t.Name, r.View.Node(t.Name).Disk); slices.Contains(s.Replicas, replica) && !r.Busy(s) {
			if weights[s] = weight(s, replica); weights[s] > 0 {
				shards = append(shards, s)
			}
		}
	}
	slices.SortFunc(shards, func(a, b *pb.Shard) int {
		return cmp.Or(cmp.Compare(weights[b], weights[a]), cmp.Compare(b.Id, a.Id))
	})
	return shards
}
