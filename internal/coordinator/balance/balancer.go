// Package balance keeps a cluster whole, compact and even. It replaces lost
// replicas, splits large shards, merges small ones, and spreads replicas,
// leaders and bytes. It is pure: it reads a health.View and returns catalog
// commands. It keeps no plans, so a new leader carries on where another stopped.
//
// Only repair touches the shards of a job that is still loading.
//
// Its tests are in package simulation.
package balance

import (
	"cmp"
	"time"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

const (
	// freezeLimit is how long a merge may keep a shard from serving before it is called off.
	freezeLimit = 3 * time.Second
	// mergeRest is how long a shard is left alone after that.
	mergeRest = 15 * time.Second
	// afterJob is how long the cluster is left as a job has left it.
	afterJob = 10 * time.Second
	// handover is how long a job waits for changes of leader that the balance bound does not need, so that it ends on a still cluster.
	handover = 2 * time.Second
)

// Balancer remembers the little that the view does not.
type Balancer struct {
	// Yield is called between the pieces of a long task. The view may change during
	// the call: the catalog checks each command when it is applied, as it must anyway.
	Yield func()

	sweep       sweep
	needsRepair map[uint64]struct{}  // shards with a ruined or unreadable replica
	noRoom      map[uint64]time.Time // since when a joiner's node has had no room for it, by replica
	frozen      map[uint64]time.Time // since when, by shard
	resting     map[uint64]time.Time // until when a shard is not to be frozen again

	shedding     map[string]shedding  // by node
	shortSince   map[string]time.Time // by node: since when it has had less room than it was given
	awaitedZones map[string]time.Time // until when a zone's absent nodes keep their replicas
	nextZonePass time.Time            // when spreadZonesWhileLoading next looks
	zonePassFrom uint64               // and at which shard it goes on

	cutWanted time.Time           // since when a backup has waited for its cut, or zero
	postponed map[uint64]struct{} // shards whose splits wait for that

	quietUntil time.Time // no spreading before then, unless a job needs it
	evenSince  time.Time // when a settling job first found the balance bound to hold
}

// New returns a balancer for a new leader.
func New() *Balancer {
	return &Balancer{
		Yield: func() {}, needsRepair: map[uint64]struct{}{}, postponed: map[uint64]struct{}{},
		frozen: map[uint64]time.Time{}, resting: map[uint64]time.Time{},
		shedding: map[string]shedding{}, shortSince: map[string]time.Time{}, awaitedZones: map[string]time.Time{},
	}
}

// Step returns what should follow a change to s or to its reports, or nil.
func (b *Balancer) Step(v *health.View, s *pb.Shard) *pb.Command {
	delete(b.needsRepair, s.Id)
	for _, r := range s.Replicas {
		if v.Unrecoverable(s, r) || r.Abandoned || v.Unreadable(s, r) {
			b.needsRepair[s.Id] = struct{}{}
		}
	}
	if s.Freeze != nil {
		return b.stepMerge(v, s)
	}
	delete(b.frozen, s.Id)
	_, report := v.Leader(s)
	if s.State != pb.Shard_SEALED || report == nil {
		return nil
	}
	if s.Absorb != nil && report.RefusedGen == s.Gen {
		return &pb.Command{Kind: &pb.Command_RevokeMerge{RevokeMerge: catalog.At(s)}}
	}
	if s.Survivor != nil && s.Survivor.Surplus == 0 && !s.Merging() && string(report.End) > string(s.End) {
		return fitSurvivor(v, s, report.End)
	}
	if command := cmp.Or(leadFromSoundReplica(v, s), replaceLeader(v, s)); command != nil {
		return command
	}
	stored, logical := v.Sizes(s)
	if !s.Settled && report.DoneGen == s.Gen {
		return &pb.Command{Kind: &pb.Command_Settle{Settle: &pb.Settle{At: catalog.At(s), StoredBytes: stored, LogicalBytes: logical}}}
	}
	if report.FencedGen == s.Gen && len(s.Fences) > 0 && len(s.Leaving) > 0 && !s.Lost && !s.Reshaping() {
		return &pb.Command{Kind: &pb.Command_SettleFences{SettleFences: catalog.At(s)}}
	}
	// A member that lags would have no replica of the right half, and so no vote there.
	if middle := report.Sizes.GetMiddle(); middle != nil && s.WantsSplit(stored) && s.Published && !s.KeepSmall && v.Full(s) && !v.Lags(s) {
		if b.holds(v, s) {
			b.postponed[s.Id] = struct{}{}
			return nil
		}
		split := &pb.BeginSplit{At: catalog.At(s), Key: middle, StoredBytes: stored, LogicalBytes: logical}
		return &pb.Command{Kind: &pb.Command_BeginSplit{BeginSplit: split}}
	}
	return nil
}

// stepMerge commits a merge once every replica of its right shard is frozen,
// and calls it off if anything is amiss before then.
func (b *Balancer) stepMerge(v *health.View, right *pb.Shard) *pb.Command {
	if v.Absorbing(right) {
		delete(b.frozen, right.Id)
		return nil
	}
	if _, ok := b.frozen[right.Id]; !ok {
		b.frozen[right.Id] = v.Now
	}
	abort := &pb.Command{Kind: &pb.Command_AbortMerge{AbortMerge: catalog.At(right)}}
	if v.Now.Sub(b.frozen[right.Id]) > freezeLimit {
		b.resting[right.Id] = v.Now.Add(mergeRest)
		return abort
	}
	if !v.CanAbsorb(right) || v.OtherEnd(right) != nil || v.OtherEnd(v.Shard(right.Freeze.Left)) != nil {
		return abort
	}
	ready := v.Healthy(v.Shard(right.Freeze.Left))
	for _, r := range right.Replicas {
		if v.Away(r.Node) > 0 || v.Unrecoverable(right, r) {
			return abort
		}
		ready = ready && v.Report(right, r).GetFrozenGen() == right.Gen
	}
	if !ready {
		return nil
	}
	return &pb.Command{Kind: &pb.Command_CommitMerge{CommitMerge: catalog.At(right)}}
}

// Tick marks the shards whose time may be up, for Step to see again.
func (b *Balancer) Tick(v *health.View) {
	b.tickHold(v)
	for id := range b.frozen {
		if v.Shard(id) == nil {
			delete(b.frozen, id)
		}
		v.Touch(id)
	}
	for id, until := range b.resting {
		if v.Now.After(until) {
			delete(b.resting, id)
			v.Touch(id)
		}
	}
}
