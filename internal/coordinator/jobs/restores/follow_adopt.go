package restores

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/coordinator/jobs/parts"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/diff"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// This file has the first steps of a standby that replaces live tables. It closes them to clients, and only then finds out whether
// all their writes are saved, since a client could otherwise write after the check. If they are not, it opens them again.

// adoptAtOnce bounds the tables that one command fences.
const adoptAtOnce = 2048

// adopt takes the next of those steps.
func (f *follower) adopt(ctx context.Context) (rest time.Duration, _ error) {
	r := f.job.Request
	selected, err := backup.Selection{Include: r.Tables, Exclude: r.Exclude}.Matcher()
	if err != nil {
		return 0, err
	}
	var closed, open []*pb.TableRecord
	for t := range f.Layout().TablesIn(keys.TablesSpan(0, math.MaxInt64)) {
		name, under := strings.CutPrefix(t.Name, r.Prefix)
		switch shown := t.Shown(); {
		case t.Standby == f.job.Number && t.State == pb.TableRecord_READY:
			closed = append(closed, t)
		case t.Standby == f.job.Number, under && selected(name) && (shown == pb.TableRecord_READY || shown == pb.TableRecord_RENAMING):
			open = append(open, t)
		}
	}
	if len(open) > 0 {
		return 100 * time.Millisecond, f.close(open)
	}
	defer f.enter("")
	err = f.lasting(func(ctx context.Context) error {
		if !r.DiscardWrites && len(closed) > 0 && !jobs.Get(f, (*health.View).AllSaved) {
			f.enter("compare")
			if err := f.checkSaved(ctx, closed); err != nil {
				return err
			}
		}
		return f.advance(&pb.StepStandby{Step: &pb.StepStandby_Adopted{Adopted: true}})
	})
	if unsaved, ok := errors.AsType[unsavedError](err); ok {
		why := fmt.Sprintf("%s, so nothing was changed; save its writes with `longshore freeze` and `longshore backup --to URL`, or give them up with --discard-writes", unsaved)
		return 0, f.advance(&pb.StepStandby{Step: &pb.StepStandby_Refuse{Refuse: why}})
	}
	return 0, cmp.Or(err, ctx.Err())
}

// close fences those of some tables that are ready for that.
func (f *follower) close(tables []*pb.TableRecord) error {
	if f.notes.Phase == "" { // only this goroutine changes it
		f.enter("close")
	}
	for chunk := range slices.Chunk(tables, adoptAtOnce) {
		ready := new(pb.TableIds)
		obstacle := fmt.Errorf("a shard of table %q has yet to stop serving it", chunk[0].Name)
		f.Read(func(v *health.View) {
			for _, t := range chunk {
				if t = v.Table(t.Id); t == nil || t.Standby != 0 {
					continue
				} else if err := v.CheckAdoptable(t); err != nil {
					obstacle = err
				} else {
					ready.Ids = append(ready.Ids, t.Id)
				}
			}
		})
		if len(ready.Ids) == 0 {
			f.hindered(obstacle.Error())
		} else if err := f.advance(&pb.StepStandby{Step: &pb.StepStandby_Adopt{Adopt: ready}}); err != nil {
			return err
		} else {
			f.moved("", 0)
		}
	}
	return nil
}

type unsavedError string

func (e unsavedError) Error() string { return string(e) }

// checkSaved fails with an unsavedError unless some tables are just as in the last point that the cluster has added to the repository, or restored from it.
func (f *follower) checkSaved(ctx context.Context, tables []*pb.TableRecord) error {
	type own struct{ point, prefix string }
	var points []own
	f.Read(func(v *health.View) {
		for _, job := range v.Jobs() {
			if newest := job.Backup.GetStanding().GetNewest(); newest != nil {
				points = append(points, own{point: newest.Id})
			} else if job.Point != "" && job.State == pb.JobRecord_SUCCEEDED && job.Standby == 0 && !job.Request.GetVerifyOnly() {
				points = append(points, own{job.Point, job.Request.GetPrefix()})
			}
		}
	})
	slices.SortFunc(points, func(a, b own) int { return strings.Compare(b.point, a.point) })
	for _, p := range points {
		found, err := f.locateChoice(ctx, f.job.Request, repository.Choice{ID: p.point})
		if errors.Is(err, repository.ErrNoPoint) {
			continue
		} else if err != nil {
			return fmt.Errorf("cannot tell whether the tables have writes that reached no point: %w", err)
		}
		defer f.releaseHolds(f.job.Request, found.urls, 0)
		return f.openComparison(ctx, f.job.Request, found, restoreHold(f.job.Request), func(c *comparison) error { return f.checkSame(ctx, c, tables, p.prefix) })
	}
	return unsavedError("the repository has no point of this cluster's tables")
}

// checkSame stops at the first difference between some tables and a point, in which their names lack a prefix.
func (f *follower) checkSame(ctx context.Context, c *comparison, live []*pb.TableRecord, prefix string) error {
	saved, err := c.want.Tables(ctx, backup.Selection{})
	if err != nil && !errors.Is(err, backup.ErrNoMatch) {
		return err
	}
	wanted, names := map[string]backup.Table{}, map[uint64]string{}
	for _, t := range saved {
		wanted[prefix+t.Name] = t
	}
	slices.SortFunc(live, func(a, b *pb.TableRecord) int { return strings.Compare(wanted[a.Name].Name, wanted[b.Name].Name) })
	ranges := make([]diff.Range, len(live))
	for i, t := range live {
		ranges[i].Want, names[t.Id] = wanted[t.Name], t.Name
	}
	work := compareWork(&pb.CompareRequest{Source: c.source, CountOnly: true})
	work.Take = func(part *parts.Part, _ string, reply *pb.CompareResponse) ([]byte, error) {
		f.moved("", reply.DownloadedBytes)
		if result := diff.ResultOf(reply.Result); result.Writes() > 0 {
			return nil, unsavedError(fmt.Sprintf("table %q has writes that are not in point %s, the last that this cluster had", names[part.Table], c.found.point))
		}
		return reply.Next, nil
	}
	work.Failed = func(part *parts.Part, err error, lasted time.Duration) error {
		return f.comparisonFailed(names[part.Table], err, lasted)
	}
	return parts.Run(ctx, f, c.parts(ctx, ranges, live), work)
}
