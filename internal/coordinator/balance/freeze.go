package balance

import (
	"time"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// A merge keeps its right shard from serving, so it has a time limit. Slow nodes would miss any fixed one for ever, and a
// job waits for its merges. So a merge that runs out of time doubles the limit of those that follow.

const (
	// maxFreezeLimit is enough for a few writes in a row to disks that are too slow to count as working.
	maxFreezeLimit = 96 * time.Second
	// restRatio is how many times its limit a shard is left alone after its merge has run out of time.
	restRatio = 5
	// raisedFor is how long a raised limit lasts. It is longer than any rest.
	raisedFor = 10 * time.Minute
)

// raiseFreezeLimit notes that a merge has run out of time.
func (b *Balancer) raiseFreezeLimit(v *health.View, missed *pb.Freeze) {
	b.freezeLimit, b.raisedUntil = max(b.freezeLimit, min(2*missed.Limit(), maxFreezeLimit)), v.Now.Add(raisedFor)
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
	if limit := right.Freeze.Limit(); v.Now.Sub(b.frozen[right.Id]) > limit {
		b.resting[right.Id] = v.Now.Add(restRatio * limit)
		b.raiseFreezeLimit(v, right.Freeze)
		v.MissedFreeze(right)
		return abort
	}
	if !v.CanAbsorb(right) || v.OtherEnd(right) != nil || v.OtherEnd(v.Shard(right.Freeze.Left)) != nil {
		return abort
	}
	ready := v.Availability(v.Shard(right.Freeze.Left)).Healthy()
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
