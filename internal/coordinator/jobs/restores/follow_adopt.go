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
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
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
	if r.DiscardWrites {
		if open, err = f.withoutOwn(open); err != nil {
			return 0, err
		}
	}
	if len(open) > 0 {
		return 100 * time.Millisecond, f.close(open)
	}
	f.listed = nil
	defer f.enter("")
	return 0, f.lasting(func(ctx context.Context) error {
		step := &pb.StepStandby{Step: &pb.StepStandby_Adopted{Adopted: true}}
		if !r.DiscardWrites && len(closed) > 0 {
			f.enter("compare")
			if err := cmp.Or(f.Informed(ctx), f.checkSaved(ctx, closed)); ctx.Err() != nil {
				return ctx.Err()
			} else if err != nil {
				step.Step = &pb.StepStandby_Refuse{Refuse: pb.Sendable(fmt.Sprintf("its tables' writes may not be saved, so nothing was changed: %s; "+
					"save them with `longshore freeze` and `longshore backup --to URL`, or give them up with --discard-writes", status.Convert(err).Message()))}
			}
		}
		return f.advance(step)
	})
}

// withoutOwn leaves out the tables that have nothing to do with the repository, since to discard writes is no word to delete those.
// They were not restored from there under their names, no backup to there has selected them, and its newest point lacks them.
func (f *follower) withoutOwn(tables []*pb.TableRecord) ([]*pb.TableRecord, error) {
	here := func(url string) bool { return slices.Contains(f.job.URLs(), url) }
	restored, backedUp := map[uint64]bool{}, []func(*pb.TableRecord) bool{}
	f.Read(func(v *health.View) {
		for _, job := range v.Jobs() {
			if b := job.Backup.GetRequest(); b == nil {
				restored[job.Number] = job.Request.GetPrefix() == f.job.Request.Prefix && slices.ContainsFunc(job.URLs(), here)
				if restored[job.Number] && job.GetFollowing().GetPoints() > 0 { // that standby has taken what the earlier backups had
					backedUp = nil
				}
			} else if selects, err := (backup.Selection{Include: b.Tables, Exclude: b.Exclude}).Matcher(); err == nil && here(b.Url) &&
				(job.State == pb.JobRecord_SUCCEEDED || catalog.HasPoints(job.Backup)) {
				until := cmp.Or(job.EndedMs, math.MaxInt64)
				backedUp = append(backedUp, func(t *pb.TableRecord) bool { return t.OpenedMs <= until && selects(t.Name) })
			}
		}
	})
	unrelated := func(t *pb.TableRecord) bool {
		return t.Standby == 0 && (!restored[t.Job] || t.Name != cmp.Or(t.RestoredName, t.Name)) && !slices.ContainsFunc(backedUp, func(selected func(*pb.TableRecord) bool) bool { return selected(t) })
	}
	var err error
	if f.listed == nil && slices.ContainsFunc(tables, unrelated) {
		err = f.lasting(func(ctx context.Context) (err error) {
			f.listed, err = f.newestTables(ctx)
			return err
		})
		if f.listed == nil {
			return nil, cmp.Or(err, context.Canceled)
		}
	}
	return slices.DeleteFunc(tables, func(t *pb.TableRecord) bool { return unrelated(t) && f.listed[t.Name].Name == "" }), err
}

// newestTables returns those of the repository's newest point, by their names in the cluster.
func (f *follower) newestTables(ctx context.Context) (map[string]backup.Table, error) {
	at, err := f.look(ctx)
	if err != nil {
		return nil, err
	}
	points := f.openPoints(ctx, at)
	defer points.Close()
	newest, err := points.Open(ctx, at.point)
	if err != nil {
		return nil, err
	}
	tables, err := tablesByName(ctx, newest, f.job.Request.Prefix)
	if err != nil {
		return nil, err
	}
	return tables, nil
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
