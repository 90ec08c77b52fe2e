package balance

import (
	"cmp"
	"math"
	"slices"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// maxFilling bounds the snapshots on their way to one node.
const maxFilling = 8

// MaxSkew is the factor over the mean that no node's count of replicas or leaders passes when a job succeeds.
const MaxSkew = 1.25

// Most returns the largest count that is within a factor of the mean. The mean rounded up is always allowed.
func Most(mean, factor float64) int { return int(max(mean*factor+1e-9, math.Ceil(mean-1e-9))) }

// Target is a node that can take replicas, with what it holds and has been given in this round.
type Target struct {
	Name, Zone string
	Replicas   int
	Bytes      int64
	Filling    int
	// Room is what its disk can still be given. It is negative if the disk is past its limit, or will be.
	Room int64
}

// Round gathers the commands of one pass, and keeps them from clashing: a
// shard gets one command at most, and no node is promised more than it can take.
type Round struct {
	View     *health.View
	Targets  []*Target
	Commands []*pb.Command

	mean      float64 // replicas of a node
	most      int     // replicas that MaxSkew allows one node, once the targets have all of them
	mostAtEnd int     // the same, by the mean that a job will probably end with
	weighings int     // of targets, so far
	busy      map[uint64]bool
	putOff    map[string]int      // by zone: absent replicas whose best target was busy
	gained    map[string][]string // by node: the partners that the round's moves give it
	speeds    map[string]float64  // how fast nodes load; Repair sets it while a job runs
	zoneEnds  map[string]float64  // the seconds that each zone needs at those speeds
}

// NewRound starts a pass over the cluster as v has it.
func NewRound(v *health.View) *Round {
	r := &Round{View: v, busy: map[uint64]bool{}, putOff: map[string]int{}, gained: map[string][]string{}}
	for _, n := range v.Usable() {
		h := v.Holding(n.Name)
		r.Targets = append(r.Targets, &Target{
			Name: n.Name, Zone: n.Zone, Replicas: h.Replicas, Bytes: h.Bytes, Filling: Filling(v, n), Room: room(v, n.Name, space.Loads),
		})
	}
	r.boundFor(v.ShardCount())
	return r
}

// Follow counts the splits and merges that will have ended by the time the round's commands are applied,
// given those that come before them in their batch. It also leaves the shards alone that those seal, since a move would be stale.
func (r *Round) Follow(earlier []*pb.Command) {
	shards, gained := r.View.ShardCount(), map[string]int{}
	for _, command := range earlier {
		if seal := command.GetSeal(); seal != nil {
			r.busy[seal.Shard] = true
		}
		s, more := r.View.Shard(command.GetSettle().GetAt().GetShard()), 1
		if s.GetSplit() == nil {
			s, more = r.View.Shard(s.GetAbsorb().GetRight()), -1
		}
		if s != nil {
			shards += more
			for _, replica := range s.Replicas {
				gained[replica.Node] += more
			}
		}
	}
	for _, t := range r.Targets {
		t.Replicas += gained[t.Name]
	}
	r.boundFor(shards)
}

func (r *Round) boundFor(shards int) {
	r.mean = meanReplicas(shards, len(r.Targets))
	r.most = Most(r.mean, MaxSkew)
	r.mostAtEnd = max(Most(r.meanAtEnd(shards), MaxSkew), min(r.most, r.shareWithoutOne()))
}

// shareWithoutOne is what each target would hold if the others took all the replicas of one. With less, a slow node would keep its work.
func (r *Round) shareWithoutOne() int {
	held, others := 0, max(1, len(r.Targets)-1)
	for _, t := range r.Targets {
		held += t.Replicas
	}
	return (held + others - 1) / others
}

// meanAtEnd is the mean if the absent nodes that still have a share return, and the others keep what is left on them.
func (r *Round) meanAtEnd(shards int) float64 {
	absent := r.View.Absent()
	replicas, nodes := float64(catalog.Copies*shards), len(r.Targets)
	least := meanReplicas(shards, nodes+len(absent)) / 2
	for _, name := range absent {
		if held := float64(r.View.Holding(name).Replicas); held >= least {
			nodes++
		} else {
			replicas -= held
		}
	}
	// The merges that a job waits for lower the mean. If they are many, they lower each node's count too.
	return replicas/float64(max(1, nodes)) - min(meanReplicas(r.View.Count(health.IsMergeDue), nodes), 0.5)
}

func meanReplicas(shards, nodes int) float64 {
	return float64(catalog.Copies*shards) / float64(max(1, nodes))
}

// MostReplicas returns how many replicas MaxSkew allows one node.
func MostReplicas(v *health.View) int {
	return Most(meanReplicas(v.ShardCount(), len(v.Usable())), MaxSkew)
}

// exempt reports whether none of the jobs owes a node the minimum share.
func exempt(jobs []*pb.JobRecord, node string) bool {
	return !slices.ContainsFunc(jobs, func(job *pb.JobRecord) bool { return !slices.Contains(job.ExemptNodes, node) })
}

// Filling counts the snapshots that are on their way to a node. One that cannot
// arrive does not count, or it would block the move that replaces it, or the moves that it waits for.
func Filling(v *health.View, n *pb.NodeRecord) (count int) {
	for id := range v.Holding(n.Name).Moving {
		s := v.Shard(id)
		if r := s.ReplicaOn(n.Name, n.Disk); v.Unfilled(s, r) && v.Availability(s).Serves() && !v.Report(s, r).GetAwaitsNeighbours() {
			count++
		}
	}
	return count
}

// Add adds a command that concerns the given shards.
func (r *Round) Add(command *pb.Command, shards ...*pb.Shard) {
	r.Commands = append(r.Commands, command)
	for _, s := range shards {
		r.busy[s.Id] = true
	}
}

// Busy reports whether a shard already has its command.
func (r *Round) Busy(s *pb.Shard) bool { return r.busy[s.Id] }

// Full reports whether the round has as many commands as one batch should carry.
func (r *Round) Full() bool { return len(r.Commands) >= 2048 }

// mayCopyTo reports whether a copy that can wait should be sent to t now, if up to most may be on their way there.
// One to a node that is overdue would tie its shard up until that counts as failing, and then be made again.
func (r *Round) mayCopyTo(t *Target, most int) bool {
	return t.Filling < most && !r.View.NodeVerdict(t.Name).Is(health.NodeOverdue)
}

// Crowded reports whether one more replica would put t past the balance bound.
func (r *Round) Crowded(t *Target) bool { return t.Replicas >= r.most }

// MayGain reports whether t could keep one more replica when a job ends. While nodes are absent, that allows less than Crowded.
func (r *Round) MayGain(t *Target) bool { return t.Replicas < r.mostAtEnd }

// AtMinimum reports whether t has no replica to spare above what a healthy node must hold when a job succeeds.
func (r *Round) AtMinimum(t *Target) bool { return t.Replicas <= int(r.mean/2) }

// Move orders one of s's replicas to t.
func (r *Round) Move(s *pb.Shard, from *pb.Replica, t *Target, cause pb.Move_Cause) {
	// Such a load goes ahead of the first pass, and no census is taken meanwhile. Once a shard has had all its copies, only repair is worth that,
	// and only if the store is known to keep up, since an open table is short of a copy meanwhile.
	repairs := cause == pb.Move_REPAIR && r.View.StoreKeepsUp(t.Name, s)
	loads := s.State == pb.Shard_SEALED && r.View.MayLoad(t.Name, s) && (repairs || s.HasLate() || !s.Published)
	move := &pb.Move{
		At: catalog.At(s), Replica: from.Id, To: t.Name, FromBackup: loads,
		Cause: cause, Loaded: max(0, s.StoredBytes-r.View.Left(s, from)),
	}
	r.Add(&pb.Command{Kind: &pb.Command_Move{Move: move}}, s)
	if t.Name != from.Node {
		r.notePartners(s, from, t)
		t.Replicas++
		t.Bytes += s.StoredBytes
	}
	stored, _ := r.View.Sizes(s)
	t.Room -= stored
	if s.State == pb.Shard_SEALED {
		t.Filling++
	}
}

// Fits reports whether t can take the place of one of s's replicas.
func (r *Round) Fits(s *pb.Shard, from *pb.Replica, t *Target) bool {
	return r.hasRoom(s, t) && r.vacant(s, from, t)
}

// vacant reports whether t may replace from, room aside: neither another replica of s nor its maintenance is in the way.
func (r *Round) vacant(s *pb.Shard, from *pb.Replica, t *Target) bool {
	for _, o := range s.Replicas {
		if o != from && o.Node == t.Name {
			return false
		}
	}
	if !r.canSpare(s, from, t) {
		return false
	}
	// A node deletes what it has of the shard to make way, and the group may need its vote.
	// A list of voters alone cannot rule that out, as a change of members may be on its way through the log.
	return !slices.ContainsFunc(s.Members(), func(o *pb.Replica) bool {
		return o.Node == t.Name && !r.View.Unrecoverable(s, o) && !r.View.Released(s, o)
	})
}

// Clashes counts the replicas of s, other than from, that are in a zone.
func (r *Round) Clashes(s *pb.Shard, from *pb.Replica, zone string) (count int) {
	for _, o := range s.Replicas {
		if o != from && zone != "" && r.View.Node(o.Node).Zone == zone {
			count++
		}
	}
	return count
}

// Harm returns by how much moving a replica to t would raise the number of replicas that share a
// zone with it. A move with a positive harm doubles the shard up.
func (r *Round) Harm(s *pb.Shard, from *pb.Replica, t *Target) int {
	return r.Clashes(s, from, t.Zone) - r.Clashes(s, from, r.View.Node(from.Node).Zone)
}

// Best returns the target that should replace a replica, or nil if none fits.
// It keeps the balance bound first, then zones apart, then MayGain, then the limit on partners, then cost low.
// An infinite cost rules a target out.
func (r *Round) Best(s *pb.Shard, from *pb.Replica, cost func(*Target) float64) *Target {
	return r.BestOf(r.Targets, s, from, cost)
}

// BestOf is Best among some of the round's targets.
func (r *Round) BestOf(targets []*Target, s *pb.Shard, from *pb.Replica, cost func(*Target) float64) (best *Target) {
	var bestRank int
	var bestCost float64
	r.weighings += len(targets)
	zones := make([]string, 0, catalog.Copies) // of the other replicas
	for _, o := range s.Replicas {
		if zone := r.View.Node(o.Node).Zone; o != from && zone != "" {
			zones = append(zones, zone)
		}
	}
	for _, t := range targets {
		rank := 0
		for _, zone := range zones {
			if zone == t.Zone {
				rank++
			}
		}
		if rank == catalog.Copies-1 {
			rank = 10 // one zone for all is worse than a crowded node
		}
		if r.Crowded(t) && t.Name != from.Node {
			rank += 5
		}
		if rank *= 2; !r.MayGain(t) && t.Name != from.Node {
			rank++
		}
		if rank *= catalog.Copies; best != nil && rank > bestRank {
			continue
		}
		if rank += r.excessPartners(s, from, t); best != nil && rank > bestRank {
			continue
		}
		if c := cost(t); !math.IsInf(c, 1) && (best == nil || rank < bestRank || c < bestCost) && r.Fits(s, from, t) {
			best, bestRank, bestCost = t, rank, c
		}
	}
	return best
}

// Team picks the nodes for one new shard, leader first: the emptiest, in
// different zones where it can. It returns nil if too few have room.
func (r *Round) Team(stored int64) []string { return r.TeamFor(nil, stored) }

// TeamFor is Team for a shard that a job will load.
func (r *Round) TeamFor(job *pb.JobRecord, stored int64) (names []string) {
	var team []*Target
	for range catalog.CopiesOf(job) {
		free := slices.DeleteFunc(slices.Clone(r.Targets), func(t *Target) bool {
			return max(0, r.roomFor(job, t)) < stored || slices.Contains(team, t) || r.secondUnderMaintenance(team, t)
		})
		if len(free) == 0 {
			return nil
		}
		clash := func(t *Target) (count int) {
			for _, o := range team {
				if o.Zone == t.Zone && t.Zone != "" {
					count++
				}
			}
			return count
		}
		team = append(team, slices.MinFunc(free, func(a, b *Target) int {
			return cmp.Or(clash(a)-clash(b), a.Replicas-b.Replicas)
		}))
	}
	for _, t := range team {
		t.Replicas++
		t.Room -= stored
		names = append(names, t.Name)
	}
	return names
}
