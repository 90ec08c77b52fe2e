package restores

import (
	"context"
	"fmt"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// A standby leaves its point only for one whose patch fits. Until then it stays whole, and can be promoted.

// A followerRoom is what a follower knows of its patches' room.
type followerRoom struct {
	claim claim
	// stepwise says that the next round is to go only one point further, which may fit where the whole way has not.
	stepwise bool
	// unfit has, by stepwise, what the comparisons had found when such a round last lacked room. So they are not repeated in vain.
	unfit map[bool]unfitPatch
}

type unfitPatch struct {
	point string
	found []restore.SpanWrites
}

// diskLimit implements [patcher]. Tables that are in doubt are at no point, so mending them may take what clients' writes may.
func (f *follower) diskLimit(*health.View) space.Limit {
	if f.record.Following.Doubt != "" {
		return space.Writes
	}
	return health.DiskLimit(f.record)
}

// releaseUnlessPatching gives the follower's room back, unless a committed patch still needs it.
func (f *follower) releaseUnlessPatching() {
	if !jobs.Get(f, func(*health.View) bool { return catalog.Patching(f.record) }) {
		f.releaseRoom(&f.room.claim)
	}
}

// foundBefore returns what is known of the writes that the round's comparisons will find.
func (r *round) foundBefore() []restore.SpanWrites {
	if last := r.room.unfit[r.room.stepwise]; last.point == r.at.point {
		return last.found
	}
	return nil
}

// writes returns all those of the patch, as far as they are known.
func (r *round) writes(listed []restore.Changed) (writes []restore.SpanWrites) {
	for _, c := range listed {
		writes = append(writes, restore.SpanWrites{Span: keys.RangeSpan(c.Table, c.Start, c.End), Weight: c.Weight})
	}
	return append(writes, r.found...)
}

// awaitFit reserves room for the patch, or fails with [restore.ErrNoRoom].
func (r *round) awaitFit(ctx context.Context, listed []restore.Changed, staged bool) error {
	writes := r.writes(listed)
	return retryForRoom(ctx, r, func() error { return r.reserve(&r.room.claim, r, restore.NeedOf(r.Layout(), writes, staged)) })
}

// dropPatch gives up a patch that does not fit. The tables of which a second copy takes less room become lacking, and if there is none, it fails.
func (r *round) dropPatch(changes map[uint64]*change, listed []restore.Changed, noRoom error) error {
	if r.room.unfit == nil {
		r.room.unfit = map[bool]unfitPatch{}
	}
	r.room.unfit[r.room.stepwise] = unfitPatch{r.at.point, r.found}
	r.room.stepwise = !r.room.stepwise
	r.releaseRoom(&r.room.claim)
	if err := r.advance(&pb.StepStandby{Step: &pb.StepStandby_BeginPatch{BeginPatch: true}}); err != nil { // which frees the files of the last
		return err
	}
	weights := map[uint64]int64{}
	for _, w := range r.writes(listed) {
		table, _ := keys.Decode(w.Span.Start)
		weights[table] += w.Weight
	}
	for id, c := range changes {
		if c.Point != r.at.point && restore.LoadTakesLess(c.Want.StoredBytes, weights[id]) {
			r.Lacking[c.Want.Name] = true
		}
	}
	if len(r.Lacking) > 0 {
		return nil
	}
	return fmt.Errorf("%w; %s; `longshore job promote %s --now` opens the point that it has", noRoom, roomAdvice(jobs.Get(r, r.diskLimit)), r.job.Id)
}
