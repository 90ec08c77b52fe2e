package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/internal/manifest"
	"github.com/longshore-db/longshore/internal/objstore"
	"github.com/longshore-db/longshore/internal/parallel"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/restore"
)

// A file that is archived or denied would hold up every table of its shard, and enough of them every later shard.
// So when nodes report such refusals, the leader finds the tables that they concern and defers them. It keeps
// asking the store, and has each loaded again once all its files are served.

// refusalWatch is one leader's watch over a job's refused files. One goroutine uses it.
type refusalWatch struct {
	*leader
	run *restoreRun
	// prober is of manifest, which the run may replace by reading it again.
	prober   *manifest.Prober
	manifest *manifest.Manifest
	served   map[uint64]int64 // by deferred table, how many of its first files have been served
}

// watchRefusals defers and readmits a job's tables until ctx ends. It rests longer after a long turn.
func (l *leader) watchRefusals(ctx context.Context, run *restoreRun) {
	w := &refusalWatch{leader: l, run: run}
	for rest := time.Second; parallel.Sleep(ctx, rest); {
		began := time.Now()
		if err := w.turn(ctx); err != nil && ctx.Err() == nil {
			l.Log.Info("cannot defer or readmit tables; will try again", "error", err)
			w.noteTrouble(err)
		}
		rest = min(max(time.Second, 4*time.Since(began)), time.Minute)
	}
}

// look is a question about some of one table's files, and its answer.
type look struct {
	table       *pb.TableRecord
	first, left int64 // the files that have yet to be served
	refusal     error
}

func (w *refusalWatch) turn(ctx context.Context) error {
	unlock := w.rlock()
	job, m := w.run.job, w.run.manifest
	if m == nil || job.Held || job.State != pb.JobRecord_RUNNING {
		unlock()
		return nil
	}
	if w.manifest != m {
		w.manifest, w.prober = m, m.NewProber()
	}
	urgent := restore.Urgent(job)
	url, shards, deferred := job.Request.Url, restore.RefusedShards(w.view, job), w.deferredLooks()
	var suspects [][]*look
	for _, s := range shards {
		suspects = append(suspects, w.shardLooks(s))
	}
	unlock()
	if len(shards)+len(deferred) == 0 {
		return nil
	}
	return w.withStore(ctx, url, func(store objstore.PatientStore) error {
		var err error
		// If the store refuses everything, no table gains by the others' leaving, and the plan is better kept.
		if len(shards) > 0 && w.prober.ServesSome(ctx, store, urgent) {
			err = w.ask(ctx, store, slices.Concat(suspects...))
			err = errors.Join(err, w.deferTables(shards, suspects))
		}
		if len(deferred) > 0 {
			err = errors.Join(err, w.ask(ctx, store, deferred))
			err = errors.Join(err, w.readmit(deferred))
		}
		return err
	})
}

// shardLooks returns the questions about a loading shard's files. The caller holds the lock.
func (w *refusalWatch) shardLooks(s *pb.Shard) (looks []*look) {
	for _, t := range w.view.Pending(s) {
		if s.Content.Piece {
			return []*look{{table: t, first: s.Content.FirstFile, left: s.Content.Files}}
		}
		looks = append(looks, &look{table: t, first: t.FirstFile, left: t.Files})
	}
	return looks
}

// deferredLooks returns the questions about the deferred tables. The caller holds the lock.
func (w *refusalWatch) deferredLooks() (looks []*look) {
	if w.run.job.TablesDeferred == 0 {
		w.served = nil
		return nil
	}
	for t := range w.view.TablesOf(w.run.job) {
		if served := w.served[t.Id]; t.Deferred {
			looks = append(looks, &look{table: t, first: t.FirstFile + served, left: t.Files - served})
		}
	}
	return looks
}

// ask answers the looks as far as it can. It stops at an error that is no refusal.
func (w *refusalWatch) ask(ctx context.Context, store objstore.PatientStore, looks []*look) error {
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(manifest.ParallelProbes)
	for _, k := range looks {
		asking.Go(func() error {
			served, err := w.prober.Served(ctx, store, k.first, k.left)
			if k.first, k.left = k.first+served, k.left-served; objstore.Refused(err) {
				k.refusal, err = err, nil
			}
			return err
		})
	}
	return asking.Wait()
}

func (w *refusalWatch) deferTables(shards []*pb.Shard, suspects [][]*look) (err error) {
	for i, s := range shards {
		exclude := &pb.Exclude{Shard: s.Id, Epoch: s.Content.Epoch, Defer: true, Reasons: map[uint64]string{}}
		for _, k := range suspects[i] {
			if k.refusal != nil {
				exclude.Reasons[k.table.Id] = sendable(k.refusal.Error())
				w.noteRefusal(k.table, k.refusal)
			}
		}
		if len(exclude.Reasons) > 0 {
			err = errors.Join(err, w.propose(&pb.Command{Kind: &pb.Command_Exclude{Exclude: exclude}}))
		}
	}
	return err
}

func (w *refusalWatch) readmit(looks []*look) error {
	readable := map[uint64]bool{}
	w.served = map[uint64]int64{}
	for _, k := range looks {
		if w.served[k.table.Id] = k.table.Files - k.left; k.left == 0 {
			readable[k.table.Id] = true
		}
	}
	if i := slices.IndexFunc(looks, func(k *look) bool { return k.refusal != nil }); i >= 0 {
		w.noteRefusal(looks[i].table, looks[i].refusal)
	}
	if len(readable) == 0 {
		return nil
	}
	w.planning.Lock()
	defer w.planning.Unlock()
	unlock := w.rlock()
	commands, err := restore.Readmit(w.view, w.run.job, readable)
	unlock()
	if err != nil {
		w.noteRefusal(looks[slices.IndexFunc(looks, func(k *look) bool { return k.left == 0 })].table, err)
	}
	if len(commands) == 0 {
		return err
	}
	clear(w.served) // a table that keeps its id may be deferred again, for an earlier file
	return w.propose(commands...)
}

func (w *refusalWatch) noteRefusal(t *pb.TableRecord, why error) {
	defer w.lock()()
	w.run.notes.Refused = fmt.Sprintf("table %q: %v", t.Name, why)
}

// noteTrouble replaces the last refusal, which may have ended. No node reports on a store from which none is loading.
func (w *refusalWatch) noteTrouble(err error) {
	defer w.lock()()
	w.run.notes.Refused = sendable(err.Error())
}
