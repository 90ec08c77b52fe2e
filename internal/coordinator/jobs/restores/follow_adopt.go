package restores

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// This file has the first steps of a standby that replaces live tables. It closes them to clients, and only then finds out whether
// all their writes are saved, since a client could otherwise write after the check. If they are not, it opens them again.

// adoptAtOnce bounds the tables that one command fences.
const adoptAtOnce = 2048

// adopt takes the next of those steps.
func (f *follower) adopt() (rest time.Duration, _ error) {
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
	if f.isOwn == nil && len(open) > 0 {
		return 0, f.lasting(f.findOwn)
	}
	open = slices.DeleteFunc(open, f.isOwn)
	if len(open) > 0 {
		return 100 * time.Millisecond, f.close(open)
	}
	f.isOwn = nil
	defer f.enter("")
	return 0, f.lasting(func(ctx context.Context) error {
		step := &pb.StepStandby{Step: &pb.StepStandby_Adopted{Adopted: true}}
		if !r.DiscardWrites && len(closed) > 0 {
			f.enter("compare")
			if err := cmp.Or(f.Informed(ctx), f.checkSaved(ctx, closed)); ctx.Err() != nil {
				return ctx.Err()
			} else if err != nil {
				step.Step = &pb.StepStandby_Refuse{Refuse: pb.Sendable(explainUnsaved(err))}
			}
		}
		return f.advance(step)
	})
}

// explainUnsaved words a failure of checkSaved. Only one that has shown something offers to discard writes.
func explainUnsaved(err error) string {
	why := status.Convert(err).Message()
	if !showsUnsaved(err) {
		return "it could not check that its tables' writes are saved, so nothing was changed: " + why + "; mend that, and repeat the command"
	}
	return "its tables' writes may not be saved, so nothing was changed: " + why +
		"; save them with `longshore freeze` and `longshore backup --to URL`, or give them up with --discard-writes"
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
