package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan/manifest"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// A file that is archived or denied would hold up every table of its shard, and enough of them every later shard.
// So when nodes report such refusals, the leader finds the tables that they concern and defers them. It keeps
// asking the store, and has each loaded again once all its files are served.

// maxShardsAsked bounds a batch of shards whose files are asked for ahead of the nodes.
const maxShardsAsked = 256

// refusalWatch is one leader's watch over a job's refused files. One goroutine uses it.
type refusalWatch struct {
	*leader
	run *restoreRun
	// prober is of manifest, which the run may replace by reading it again.
	prober   *manifest.Prober
	manifest *manifest.Manifest
	served   map[uint64]int64 // by deferred table, how many of its first files have been served
	asked    map[uint64]bool  // the shards whose files have been asked for
}

// watchRefusals defers and readmits a job's tables until ctx ends. Each of the two rests longer after a long turn of its own.
func (l *leader) watchRefusals(ctx context.Context, run *restoreRun) {
	w := &refusalWatch{leader: l, run: run, asked: map[uint64]bool{}}
	turns := []func(context.Context) error{w.deferTurn, w.readmitTurn}
	due := make([]time.Time, len(turns))
	for parallel.Sleep(ctx, time.Second) {
		for i, turn := range turns {
			began := time.Now()
			if began.Before(due[i]) || !w.ready() {
				continue
			}
			if err := turn(ctx); err != nil && ctx.Err() == nil {
				l.Log.Info("cannot defer or readmit tables; will try again", "error", err)
				w.noteTrouble(err)
			}
			due[i] = time.Now().Add(min(4*time.Since(began), time.Minute))
		}
	}
}

// ready reports whether the job is running and its manifest is at hand.
func (w *refusalWatch) ready() bool {
	defer w.rlock()()
	job, m := w.run.job, w.run.manifest
	if m == nil || job.Held || job.State != pb.JobRecord_RUNNING {
		return false
	}
	if w.manifest != m {
		w.manifest, w.prober = m, m.NewProber()
	}
	return true
}

// look is a question about some of one table's files, and its answer.
type look struct {
	table       *pb.TableRecord
	first, left int64 // the files that have yet to be served
	refusal     error
}

// deferTurn defers the refused tables of the shards that nodes report. Nodes find only a few shards a second, so it goes on
// through the shards that they would try next, in batches that double for as long as at least half of each is refused.
func (w *refusalWatch) deferTurn(ctx context.Context) error {
	unlock := w.rlock()
	job := w.run.job
	url, urgent, shards := job.Request.Url, restore.Urgent(job), restore.RefusedShards(w.view, job)
	unlock()
	if len(shards) == 0 {
		return nil
	}
	return w.withStore(ctx, url, func(store objstore.PatientStore) error {
		// If the store refuses everything, no table gains by the others' leaving, and the plan is better kept.
		if !w.prober.ServesSome(ctx, store, urgent) {
			return nil
		}
		refused, err := w.deferIn(ctx, store, shards)
		if refused == 0 {
			return err
		}
		unlock := w.rlock()
		ahead := slices.DeleteFunc(restore.LoadingShards(w.view, job), func(s *pb.Shard) bool { return w.asked[s.Id] })
		unlock()
		for size := refused; len(ahead) > 0 && w.ready(); size = min(2*size, maxShardsAsked) {
			batch := ahead[:min(size, len(ahead))]
			refused, batchErr := w.deferIn(ctx, store, batch)
			if ahead, err = ahead[len(batch):], cmp.Or(err, batchErr); 2*refused < len(batch) {
				break
			}
		}
		return err
	})
}

// deferIn asks the store for some shards' files, defers the tables that it refuses, and returns how many shards had one.
func (w *refusalWatch) deferIn(ctx context.Context, store objstore.PatientStore, shards []*pb.Shard) (refused int, _ error) {
	var suspects [][]*look
	unlock := w.rlock()
	for _, s := range shards {
		suspects, w.asked[s.Id] = append(suspects, w.shardLooks(s)), true
	}
	unlock()
	askErr := w.ask(ctx, store, slices.Concat(suspects...))
	commands := w.exclusions(shards, suspects)
	for _, entry := range entries(commands) {
		refusals, err := w.commit(entry)
		// A stale command is no trouble: its shard has changed since, and nodes will report it again if need be.
		refusals = slices.DeleteFunc(refusals, func(err error) bool { return errors.Is(err, catalog.ErrStale) })
		if err := cmp.Or(err, errors.Join(refusals...)); err != nil {
			return 0, err
		}
	}
	return len(commands), askErr
}

// readmitTurn has each deferred table loaded again if the store now serves all its files.
func (w *refusalWatch) readmitTurn(ctx context.Context) error {
	unlock := w.rlock()
	url, deferred := w.run.job.Request.Url, w.deferredLooks()
	unlock()
	if len(deferred) == 0 {
		return nil
	}
	return w.withStore(ctx, url, func(store objstore.PatientStore) error {
		err := w.ask(ctx, store, deferred)
		return errors.Join(err, w.readmit(deferred))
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

// ask answers the looks as far as it can, and returns the first error that is no refusal.
func (w *refusalWatch) ask(ctx context.Context, store objstore.PatientStore, looks []*look) error {
	var failures manifest.Failures
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(manifest.ParallelProbes)
	for _, k := range looks {
		asking.Go(func() error {
			served, err := w.prober.Served(ctx, store, k.first, k.left)
			if k.first, k.left = k.first+served, k.left-served; objstore.Refused(err) {
				k.refusal, err = err, nil
			}
			return failures.Add(err)
		})
	}
	_ = asking.Wait() // failures has it
	return failures.First()
}

// exclusions returns the commands that defer the refused tables, one for each shard that has any.
func (w *refusalWatch) exclusions(shards []*pb.Shard, suspects [][]*look) (commands []*pb.Command) {
	for i, s := range shards {
		exclude := &pb.Exclude{Shard: s.Id, Epoch: s.Content.Epoch, Defer: true, Reasons: map[uint64]string{}}
		for _, k := range suspects[i] {
			if k.refusal != nil {
				exclude.Reasons[k.table.Id] = sendable(k.refusal.Error())
				w.noteRefusal(k.table, k.refusal)
			}
		}
		if len(exclude.Reasons) > 0 {
			commands = append(commands, &pb.Command{Kind: &pb.Command_Exclude{Exclude: exclude}})
		}
	}
	return commands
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
