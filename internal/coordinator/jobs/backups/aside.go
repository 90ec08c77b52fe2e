package backups

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/coordinator/backupjob"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// A standing backup's point does not wait long for new tables. It leaves the late ones out, as it does those that are being restored,
// and they go on being copied from its cut, aside from later points. The first point after that begins them with the copy's entries.
//
// The catalog keeps that cut, and its attempt keeps its holds, until the run no longer has the copy and no root can name its objects.
// A frozen cluster's point is taken to have all its data, so it leaves no table out, and waits for an aside.
// There is one aside at a time, and other late tables wait for its end. A new leader begins it again.

const (
	// A point waits for new tables for 1/patienceShare of the job's interval, and leastPatience at least.
	patienceShare = 4
	leastPatience = 3 * time.Second
	// If they have under leastLateBytes left then, something other than their size holds the point up.
	leastLateBytes = 8 << 20
)

// An aside is the copy of some late tables.
type aside struct {
	// run has the cut's job and work, and nothing else of the job's own run. Only the copy uses its work until done is closed.
	*run
	tables map[uint64]string // their names at the cut
	stop   context.CancelFunc
	task   parallel.Tasks
	done   chan struct{}
	err    error // once done is closed
}

// ended reports whether the copy has ended, well or not. a may be nil.
func (a *aside) ended() bool {
	if a == nil {
		return false
	}
	select {
	case <-a.done:
		return true
	default:
		return false
	}
}

// has reports whether a table has been copied. a may be nil.
func (a *aside) has(table uint64) bool { return a.ended() && a.err == nil && a.tables[table] != "" }

// isNeeded reports whether any of its tables is left. a may be nil.
func (a *aside) isNeeded(layout *catalog.Catalog) bool {
	return a != nil && slices.ContainsFunc(slices.Collect(maps.Keys(a.tables)), func(id uint64) bool { return layout.Table(id) != nil })
}

// awaitAside waits while the cluster is frozen and late tables are being copied, unless the job is paused. It reports whether it had to.
func (r *run) awaitAside(ctx context.Context) (waited bool, _ error) {
	if r.aside.ended() || !r.aside.isNeeded(r.Layout()) || !jobs.Get(r, (*health.View).Frozen) {
		return false, nil
	}
	return true, r.Await(ctx, func(v *health.View) bool {
		if r.aside.active.Swap(false) {
			r.active.Store(true)
		}
		return r.aside.ended() || !v.Frozen() || r.record.Held
	})
}

// patience returns a channel that tells when the point has waited long enough for its new tables, or nil.
func (r *run) patience() <-chan time.Time {
	if w, b := r.work, r.job.Backup; w.changes == nil || len(w.changes.New) == 0 || w.late != nil || b.Frozen || !catalog.HasPoints(b) || !r.linked() {
		return nil
	}
	return time.After(max(time.Duration(r.job.Backup.Request.EveryMs)*time.Millisecond/patienceShare, leastPatience))
}

// leaveLateTables finds the new tables that are not copied yet. Unless no other would be left, it has the point go on without them,
// and reports that. It waits for renamed ones, which points have had, and for those from an aside, or one that keeps changing would never be in any.
func (r *run) leaveLateTables() bool {
	w, late := r.work, map[uint64]string{}
	left, bytes := w.board.Left(), int64(0)
	renamed := map[uint64]bool{}
	for _, t := range w.changes.Gone {
		renamed[t.Id] = true
	}
	for _, piece := range left {
		for _, t := range piece.Tables {
			if _, isNew := w.bases[t.Id]; isNew && !renamed[t.Id] && !r.aside.has(t.Id) {
				late[t.Id] = t.Name
			}
		}
		if hasAny(piece, late) {
			bytes += piece.Bytes
		}
	}
	if bytes < leastLateBytes || int64(len(late)) == r.next.plan.Tables {
		return false
	}
	r.Log.Info("a point goes on without new tables", "job", r.job.Id, "tables", units.Some(slices.Sorted(maps.Values(late))))
	r.next.plan.LeaveOut(slices.DeleteFunc(slices.Clone(w.changes.New), func(t *pb.TableRecord) bool { return late[t.Id] == "" }))
	for _, piece := range left {
		w.tally.Reset(piece.Number)
	}
	w.late, w.board = late, backupjob.NewBoard(slices.DeleteFunc(left, func(piece *backupjob.Held) bool {
		return !slices.ContainsFunc(piece.Tables, func(t *pb.PieceTable) bool { return late[t.Id] == "" })
	}))
	return true
}

// hasAny reports whether a piece has any of some tables.
func hasAny(piece *backupjob.Held, tables map[uint64]string) bool {
	return slices.ContainsFunc(piece.Tables, func(t *pb.PieceTable) bool { return tables[t.Id] != "" })
}

// dropLateTables takes them out of the point, and returns how its record changes, if at all. Their
// pieces that were stored from keys are to be compared as well, so it first spools those entries.
func (r *run) dropLateTables(e *backup.Editor) (_ *pb.StepBackup_LeftOut, err error) {
	w, plan := r.work, r.next.plan
	if w.late == nil {
		return nil, nil
	}
	keyed := slices.DeleteFunc(slices.Clone(w.held), func(h *backupjob.Held) bool {
		return r.compares(h) || !hasAny(h, w.late) || len(w.earlier.parts[h.Number]) > 0
	})
	err = spoolEarlier(e, keyed, w.earlier)
	for _, name := range w.late {
		err = errors.Join(err, e.DropTable(name))
	}
	return &pb.StepBackup_LeftOut{
		Tables: plan.Tables, NotRestored: plan.NotRestored.Count, NotRestoredNames: plan.NotRestored.Names, Aside: r.job.Backup.Standing.Aside == nil,
	}, err
}

// beginAside takes the work on the present cut away from its point, and goes on with the late tables.
func (r *run) beginAside() {
	w := r.work
	left := slices.DeleteFunc(slices.Clone(w.held), func(h *backupjob.Held) bool { return w.copied[h.Number] || !hasAny(h, w.late) })
	r.work, w.board, w.changes = nil, backupjob.NewBoard(left), nil
	clear(w.troubles)
	ctx, stop := context.WithCancel(r.Context())
	a := &aside{run: &run{Runner: r.Runner, record: r.record, job: proto.CloneOf(r.job), work: w, halved: true}, tables: w.late, stop: stop, done: make(chan struct{})}
	r.note(func(*backupjob.Notes) { r.aside = a })
	a.task.Go(func() {
		defer close(a.done)
		a.err = context.Canceled // if it panics
		var orphan *backupjob.Held
		if orphan, a.err = a.copyPieces(ctx); orphan != nil {
			a.err = fmt.Errorf("no node has shard %d as it was", orphan.Shard)
		}
		if a.err != nil && ctx.Err() == nil {
			r.Log.Warn("the copy of new tables is lost", "job", a.job.Id, "error", a.err)
		}
	})
}

// adoptAside gives the tables that have been stored aside their entries.
func (r *run) adoptAside(e *backup.Editor) error {
	names := map[uint64]string{}
	for _, t := range r.work.changes.New {
		if r.aside.has(t.Id) {
			names[t.Id] = t.Name
		}
	}
	if e.Folder = ""; len(names) == 0 {
		return nil
	}
	e.Folder = r.aside.job.Backup.Folder
	for _, piece := range backupjob.InKeyOrder(r.aside.work.held) {
		if !hasAny(piece, names) {
			continue
		}
		copied, err := r.aside.work.entries.tables(piece.Number)
		for _, t := range piece.Tables {
			if within := (backup.Range{Table: names[t.Id], SourceID: t.Id}); within.Table != "" && err == nil {
				within.Start, within.End = rangeOf(piece, t.Id)
				err = e.Replace(within, filesOf(copied[t.Id]), copied[t.Id].GetTotals().Plain())
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func filesOf(copied *pb.CopiedTable) (files []backup.File) {
	for _, f := range copied.GetFiles() {
		files = append(files, repository.Entry(f))
	}
	return files
}

// stopAside ends the run's copy of late tables, if it has one, and forgets it.
func (r *run) stopAside() {
	if a := r.aside; a != nil {
		a.stop()
		<-a.done
		a.endWork()
		r.note(func(*backupjob.Notes) { r.aside = nil })
		a.task.Wait()
	}
}

// releaseAside releases the holds of an aside that the run does not have. No attempt may be under way.
func (r *run) releaseAside(ctx context.Context, store objstore.RetryingStore) error {
	held := r.job.Backup.Standing.Aside
	addition := r.addition(store, held.Attempt)
	addition.Folder = held.Folder
	err := addition.MarkLate(ctx) // nobody remembers whether all its requests were answered
	if err == nil {
		err = addition.Release(ctx)
	}
	if objstore.Lasting(err) {
		r.Log.Warn("cannot release a backup's holds", "job", r.job.Id, "error", err)
	} else if err != nil {
		return err
	}
	return r.advance(&pb.StepBackup{Step: &pb.StepBackup_EndAside{EndAside: true}})
}

// describe says what the copy is at. The caller holds the Runner's lock.
func (a *aside) describe() string {
	n := a.notes
	text := fmt.Sprintf("its points lack %s, of which it has stored %s of %s", units.Some(slices.Sorted(maps.Values(a.tables))), units.Size(n.BytesDone), units.Size(n.BytesDone+n.BytesLeft))
	if n.Trouble != "" {
		return text + ": " + n.Trouble
	}
	return text
}
