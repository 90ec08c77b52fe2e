package restores

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan/manifest"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// A file that the store will not serve would hold up every table of its shard, and enough of them every later shard.
// So when nodes report such files, the leader checks that the store fails them while it serves others, and defers
// their tables. It keeps asking the store, and has each table loaded again once all its files are served.

const (
	// maxShardsAsked bounds a batch of shards whose files are asked for ahead of the nodes.
	maxShardsAsked = 256
	// After a turn, the leader rests for restPerRequest for each of its requests, but no longer than
	// restRatio times the turn, or maxRest.
	restPerRequest = 2 * time.Millisecond
	restRatio      = 4
	maxRest        = time.Minute
)

// unservedWatch is one leader's watch over the files of a job that the store does not serve.
type unservedWatch struct {
	*Runner
	run *run

	served map[uint64]int64 // for readmitTurn: by deferred table, how many of its first files have been served
	asked  map[uint64]bool  // for deferTurn: the shards whose files have been asked for

	probing sync.Mutex // guards the fields below
	// prober is of manifest, which the run may replace by reading it again.
	prober   *manifest.Prober
	manifest *manifest.Manifest
}

// watchUnserved starts to defer and readmit a job's tables, until ctx ends.
func (rn *Runner) watchUnserved(ctx context.Context, run *run) {
	w := &unservedWatch{Runner: rn, run: run, asked: map[uint64]bool{}}
	rn.Go(run.job.Number, func() { w.repeat(ctx, w.reportedLooks, w.deferTurn, func(uint) int { return 1 }) })
	// A deferred file may only be slow. So every second turn waits twice as long for it, every fourth four times, and so on.
	rn.Go(run.job.Number, func() {
		w.repeat(ctx, w.deferredLooks, w.readmitTurn, func(stalled uint) int { return 1 << bits.TrailingZeros(stalled+1) })
	})
}

// repeat runs a turn whenever there are looks for it and the store serves some file. If it serves none, no table gains by
// the others' leaving, and the plan is better kept. stretch scales the timeouts, given how many turns in a row have met one.
func (w *unservedWatch) repeat(ctx context.Context, find func(*health.View) []*look, turn func(context.Context, *manifest.Round, []*look) error, stretch func(stalled uint) int) {
	var stalled uint
	for rest := time.Duration(0); parallel.Sleep(ctx, max(rest, time.Second)); {
		rest = 0
		prober := w.ready()
		if prober == nil {
			continue
		}
		var (
			urls   []string
			urgent func(name string) bool
			looks  []*look
		)
		w.Read(func(v *health.View) { urls, urgent, looks = w.run.job.URLs(), restore.Urgent(w.run.job), find(v) })
		if len(looks) == 0 {
			continue
		}
		began := time.Now()
		stores, closeAll := manifest.OpenAll(ctx, urls, objstore.Options{Dial: w.Dial})
		round := prober.Round(ctx, stores, stretch(stalled))
		err := round.FindServed(ctx, urgent)
		if err == nil {
			err = turn(ctx, round, looks)
		}
		if closeAll(); err != nil && ctx.Err() == nil {
			w.Log.Debug("cannot defer or readmit tables; will try again", "error", err)
			w.noteTrouble(err)
		}
		if stalled++; round.Stalls.Load() == 0 {
			stalled = 0
		}
		rest = min(time.Duration(round.Requests.Load())*restPerRequest, restRatio*time.Since(began), maxRest)
	}
}

// ready returns the job's prober, or nil unless the job is running and planned, and its manifest is at hand.
func (w *unservedWatch) ready() *manifest.Prober {
	job, m := w.run.job, w.manifestOf(w.run)
	if m == nil || jobs.Get(w, func(*health.View) bool { return job.Held || job.State != pb.JobRecord_RUNNING || !catalog.Planned(job) }) {
		return nil
	}
	w.probing.Lock()
	defer w.probing.Unlock()
	if w.manifest != m {
		w.manifest, w.prober = m, m.NewProber()
	}
	return w.prober
}

// look is a question about some of one table's files, and its answer.
type look struct {
	table       *pb.TableRecord
	shard       *pb.Shard        // that is loading the files, if any
	first, left int64            // the files that have yet to be served
	reported    *pb.UnservedFile // if set, the question is only about this request
	whole       bool             // those files and the slices have been served
	refusal     error
}

// deferTurn defers the tables of the files that nodes report. Nodes that get only failures find few files a second, so it
// goes on through the rest of those shards. Then it takes the shards that nodes would try next, in batches that
// double for as long as at least half of each has an unserved file.
func (w *unservedWatch) deferTurn(ctx context.Context, round *manifest.Round, reported []*look) error {
	hit, err := w.deferUnserved(ctx, round, reported)
	if len(hit) == 0 {
		return err
	}
	_, restErr := w.deferUnserved(ctx, round, w.looksIn(hit))
	err = cmp.Or(err, restErr)
	var ahead []uint64
	for _, s := range restore.LoadingShards(w.Snapshot(w.run.job)) {
		if !w.asked[s.Id] {
			ahead = append(ahead, s.Id)
		}
	}
	for size := len(hit); len(ahead) > 0 && w.ready() != nil; size *= 2 {
		size = min(size, len(ahead), maxShardsAsked)
		hit, batchErr := w.deferUnserved(ctx, round, w.looksIn(ahead[:size]))
		if ahead, err = ahead[size:], cmp.Or(err, batchErr); 2*len(hit) < size {
			break
		}
	}
	return err
}

// deferUnserved answers the looks, defers the tables that have an unserved file, and returns the shards that had one.
func (w *unservedWatch) deferUnserved(ctx context.Context, round *manifest.Round, looks []*look) (shards []uint64, _ error) {
	askErr := w.ask(ctx, round, looks)
	exclusions := w.exclusions(looks)
	shards = slices.Sorted(maps.Keys(exclusions))
	var commands []*pb.Command
	for _, id := range shards {
		commands = append(commands, &pb.Command{Kind: &pb.Command_Exclude{Exclude: exclusions[id]}})
	}
	for _, err := range w.ProposeEach(commands) {
		// A stale command is no trouble: its shard has changed since, and nodes will report it again if need be.
		if err != nil && !errors.Is(err, catalog.ErrStale) {
			return nil, err
		}
	}
	return shards, askErr
}

// readmitTurn has each deferred table loaded again if the store now serves all its files.
func (w *unservedWatch) readmitTurn(ctx context.Context, round *manifest.Round, deferred []*look) error {
	err := w.ask(ctx, round, deferred)
	return errors.Join(err, w.readmit(deferred))
}

// reportedLooks returns the questions about the files that nodes report.
func (w *unservedWatch) reportedLooks(v *health.View) (looks []*look) {
	pending := map[uint64][]*look{} // by shard
	for _, f := range restore.UnservedFiles(v, w.run.job) {
		if pending[f.Shard] == nil {
			pending[f.Shard] = shardLooks(v, v.Shard(f.Shard))
		}
		if i, found := slices.BinarySearchFunc(pending[f.Shard], f.Table, func(k *look, id uint64) int { return cmp.Compare(k.table.Id, id) }); found {
			k := pending[f.Shard][i]
			k.reported, looks = f, append(looks, k)
		}
	}
	return looks
}

// looksIn returns the questions about all the files of those of the shards that are still loading.
func (w *unservedWatch) looksIn(shards []uint64) (looks []*look) {
	w.Read(func(v *health.View) {
		for _, id := range shards {
			if s := v.Shard(id); s != nil && s.State == pb.Shard_LOADING {
				looks, w.asked[id] = append(looks, shardLooks(v, s)...), true
			}
		}
	})
	return looks
}

// shardLooks returns the questions about a loading shard's files.
func shardLooks(v *health.View, s *pb.Shard) (looks []*look) {
	for _, t := range v.Pending(s) {
		if s.Content.Piece {
			return []*look{{table: t, shard: s, first: s.Content.FirstFile, left: s.Content.Files}}
		}
		looks = append(looks, &look{table: t, shard: s, first: t.FirstFile, left: t.Files})
	}
	return looks
}

// deferredLooks returns the questions about the deferred tables.
func (w *unservedWatch) deferredLooks(v *health.View) (looks []*look) {
	if w.run.job.TablesDeferred == 0 {
		w.served = nil
		return nil
	}
	for t := range v.SetAside(w.run.job) {
		if served := w.served[t.Id]; t.Deferred {
			looks = append(looks, &look{table: t, first: t.FirstFile + served, left: t.Files - served})
		}
	}
	return looks
}

// ask answers the looks as far as it can, and returns the first error that left one open.
func (w *unservedWatch) ask(ctx context.Context, round *manifest.Round, looks []*look) error {
	var failures manifest.Failures
	asking, ctx := parallel.WithContext(ctx)
	asking.SetLimit(manifest.ParallelProbes)
	for _, k := range looks {
		asking.Go(func() error {
			err := k.ask(ctx, round)
			if manifest.Unserved(err) {
				k.refusal, err = err, nil
			}
			return failures.Add(err)
		})
	}
	_ = asking.Wait() // failures has it
	return failures.First()
}

func (k *look) ask(ctx context.Context, round *manifest.Round) error {
	if k.reported != nil {
		return round.Repeat(ctx, k.first+k.reported.Index, k.reported)
	}
	served, err := round.Served(ctx, k.first, k.left)
	if k.first, k.left = k.first+served, k.left-served; err == nil && k.table.SlicedAs != "" {
		var start, end []byte
		if k.shard != nil {
			start, end = k.shard.Span().Within(k.table.Id)
		}
		err = round.SlicesServed(ctx, k.table.SlicedAs, start, end)
	}
	k.whole = err == nil
	return err
}

// exclusions returns, by shard, what defers the tables that have an unserved file.
func (w *unservedWatch) exclusions(looks []*look) map[uint64]*pb.Exclude {
	exclusions := map[uint64]*pb.Exclude{}
	for _, k := range looks {
		if k.refusal == nil {
			continue
		}
		if exclusions[k.shard.Id] == nil {
			exclusions[k.shard.Id] = &pb.Exclude{Shard: k.shard.Id, Epoch: k.shard.Content.Epoch, Defer: true, Reasons: map[uint64]string{}}
		}
		exclusions[k.shard.Id].Reasons[k.table.Id] = pb.Sendable(k.refusal.Error())
		w.noteRefusal(k.table, k.refusal)
	}
	return exclusions
}

func (w *unservedWatch) readmit(looks []*look) error {
	readable := map[uint64]bool{}
	w.served = map[uint64]int64{}
	for _, k := range looks {
		if w.served[k.table.Id] = k.table.Files - k.left; k.whole {
			readable[k.table.Id] = true
		}
	}
	if i := slices.IndexFunc(looks, func(k *look) bool { return k.refusal != nil }); i >= 0 {
		w.noteRefusal(looks[i].table, looks[i].refusal)
	}
	if len(readable) == 0 {
		return nil
	}
	return w.Plan(func() error {
		commands, err := jobs.Try(w, func(v *health.View) ([]*pb.Command, error) { return restore.Readmit(v, w.run.job, readable) })
		if err != nil {
			w.noteRefusal(looks[slices.IndexFunc(looks, func(k *look) bool { return k.whole })].table, err)
		}
		if len(commands) == 0 {
			return err
		}
		clear(w.served) // a table that keeps its id may be deferred again, for an earlier file
		return w.Propose(commands...)
	})
}

func (w *unservedWatch) noteRefusal(t *pb.TableRecord, why error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.run.notes.Refused = fmt.Sprintf("table %q: %v", t.Name, why)
}

// noteTrouble replaces the last refusal, which may have ended. No node reports on a store from which none is loading.
func (w *unservedWatch) noteTrouble(err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.run.notes.Refused = pb.Sendable(err.Error())
}
