// Package balance keeps a cluster whole, compact and even. It replaces lost
// replicas, splits large shards, merges small ones, and spreads replicas,
// leaders, bytes and load. It is pure: it reads a health.View and returns catalog
// commands. It keeps no plans, so a new leader carries on where another stopped.
//
// Only repair touches the shards of a job that is still loading.
//
// Its tests are in package simulation.
package balance

import (
	"cmp"
	"maps"
	"time"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

const (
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

	freezeLimit time.Duration // of new merges; zero unless one has lately run out of time
	raisedUntil time.Time     // when that ends

	shedding     map[string]shedding  // by node
	shortSince   map[string]time.Time // by node: since when it has had less room than it was given
	awaitedZones map[string]time.Time // until when a zone's absent nodes keep their replicas
	nextZonePass time.Time            // when spreadZonesWhileLoading next looks
	zonePassFrom uint64               // and at which shard it goes on

	cutWanted  time.Time           // since when a backup has waited for its cut, or zero
	postponed  map[uint64]struct{} // shards whose splits wait for that, or for splitsFrom
	splitsFrom time.Time           // see JobEnded

	spreadLoadUntil time.Time            // see load.go
	copyLoadFrom    time.Time            // likewise
	overruled       map[uint64]time.Time // until when a shard is not to be moved for its load

	quietUntil time.Time // no spreading before then, unless a job needs it
	evenSince  time.Time // when a settling job first found the balance bound to hold
}

// New returns a balancer for a new leader.
func New() *Balancer {
	return &Balancer{
		Yield: func() {}, needsRepair: map[uint64]struct{}{}, postponed: map[uint64]struct{}{},
		frozen: map[uint64]time.Time{}, resting: map[uint64]time.Time{}, overruled: map[uint64]time.Time{},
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
	if v.MissedOnlyFences(s) {
		return &pb.Command{Kind: &pb.Command_FenceAgain{FenceAgain: catalog.At(s)}}
	}
	if s.Freeze != nil {
		return b.stepMerge(v, s)
	}
	delete(b.frozen, s.Id)
	_, report := v.Leader(s)
	if s.State != pb.Shard_SEALED {
		return nil
	}
	if report == nil {
		return replaceAppointedLeader(v, s)
	}
	if s.Absorb != nil && report.RefusedGen == s.Gen {
		b.raiseFreezeLimit(v, v.Shard(s.Absorb.Right).GetFreeze())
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
	if middle := report.Sizes.GetMiddle(); middle != nil && s.WantsSplit(stored) && s.Published && !s.KeepSmall && v.Availability(s) == health.Complete && !v.Lags(s) {
		if b.postpones(v, s) {
			b.postponed[s.Id] = struct{}{}
			return nil
		}
		split := &pb.BeginSplit{At: catalog.At(s), Key: middle, StoredBytes: stored, LogicalBytes: logical}
		return &pb.Command{Kind: &pb.Command_BeginSplit{BeginSplit: split}}
	}
	return nil
}

// Tick marks the shards whose time may be up, for Step to see again.
func (b *Balancer) Tick(v *health.View) {
	b.tickHold(v)
	maps.DeleteFunc(b.overruled, func(_ uint64, until time.Time) bool { return v.Now.After(until) })
	if v.Now.After(b.raisedUntil) {
		b.freezeLimit = 0
	}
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
