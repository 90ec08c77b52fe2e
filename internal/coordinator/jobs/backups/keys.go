package backups

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/coordinator/backupjob"
	"github.com/longshore-db/longshore/internal/coordinator/decide"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// A standing backup first has the nodes store each piece from its written keys, if any of them knows those. Package upload
// says when one does. The other pieces are then compared with the parent, as in any backup, and so are those that are audited.

const (
	// silentStore is how long a batch waits for the store before its node's path is tested.
	silentStore = 3 * time.Second
	// stuckFolds is how long batches with folds may be in trouble while none ends.
	stuckFolds = 20 * time.Second
)

var errStuck = errors.New("no batch ends")

// A place is one table's part of a piece.
type place struct {
	piece int64
	table uint64
}

// keyedWork is the work on the pieces that are stored from their keys.
type keyedWork struct {
	// earlier has the parent's entries and slices in the places that are to be folded, and folded their totals.
	earlier *entrySpool
	folded  map[place]backup.Totals
	// misfits are the places whose slices have other bounds, as after a restore. Each is folded, and takes just its own keys from them.
	misfits map[place]bool
	// bases is as in [pb.CopyOrder_Batch].
	bases map[int64]uint64
	// stored says, by piece, that all its changes are in sliced or, if it has been folded, in results.
	stored  []bool
	sliced  [][]*pb.CopiedTable
	results *entrySpool
	ended   bool
	// damaged has the pieces in which some node has found damaged slices.
	damaged []int64
}

func (k *keyedWork) close() error {
	if k == nil {
		return nil
	}
	return errors.Join(k.earlier.close(), k.results.close())
}

// has reports whether a piece has been stored from its keys. k may be nil.
func (k *keyedWork) has(piece int64) bool { return k != nil && k.stored[piece] }

// copyKeys stores all the pieces that it can from their keys, unless that is done.
func (r *run) copyKeys(ctx context.Context, store objstore.RetryingStore) error {
	w := r.work
	if w.changes == nil || w.keyed != nil && w.keyed.ended {
		return nil
	}
	if err := w.keyed.close(); err != nil {
		return err
	}
	spool := func() *entrySpool { return newEntrySpool(r.FS, r.Spools(), len(w.held)) }
	w.keyed = &keyedWork{earlier: spool(), folded: map[place]backup.Totals{}, misfits: map[place]bool{}, stored: make([]bool, len(w.held)), sliced: make([][]*pb.CopiedTable, len(w.held)), results: spool()}
	var pieces []*backupjob.Held
	err := r.editParent(ctx, store, func(parent *backup.Editor) (err error) {
		pieces, w.keyed.bases = backupjob.Keyed(w.held, r.next.parent, w.bases)
		pieces = slices.DeleteFunc(pieces, func(h *backupjob.Held) bool {
			divides, failed := w.dividesFile(parent, h)
			err = cmp.Or(err, failed)
			return divides
		})
		return cmp.Or(err, r.spoolFolds(parent, pieces))
	})
	if err == nil {
		err = r.runBatches(ctx, pieces, len(w.keyed.folded) > 0)
	}
	if errors.Is(err, errStuck) { // perhaps on a segment, which a comparison does not need
		r.Log.Warn("a point compares the shards that it was to fold", "job", r.job.Id, "error", err)
		err = r.runBatches(ctx, slices.DeleteFunc(pieces, func(h *backupjob.Held) bool {
			return w.keyed.stored[h.Number] || len(w.keyed.earlier.parts[h.Number]) > 0
		}), false)
	}
	w.keyed.ended = err == nil
	return err
}

// dividesFile reports whether a piece with an inherited table begins or ends within one of its files, which only a comparison can divide.
func (w *copying) dividesFile(parent *backup.Editor, piece *backupjob.Held) (bool, error) {
	for _, t := range piece.Tables {
		if _, isNew := w.bases[t.Id]; !isNew {
			continue
		}
		start, end := rangeOf(piece, t.Id)
		for _, edge := range [][]byte{start, end} {
			if len(edge) == 0 {
				continue
			}
			if files, err := parent.Files(t.Name, edge, edge); err != nil || len(files) > 0 {
				return true, err
			}
		}
	}
	return false, nil
}

// spoolFolds chooses the places to fold. An audit replaces slices anyway.
func (r *run) spoolFolds(parent *backup.Editor, pieces []*backupjob.Held) error {
	type rangeStart struct {
		table uint64
		key   string
	}
	cut, k, due := r.next, r.work.keyed, map[rangeStart]bool{}
	for _, d := range parent.Due(!cut.upkeep) {
		due[rangeStart{d.SourceID, string(d.Start)}] = true
	}
	for _, piece := range pieces {
		for _, t := range piece.Tables {
			start, end := rangeOf(piece, t.Id)
			if !parent.Fits(t.Name, start, end) {
				k.misfits[place{piece.Number, t.Id}] = true
			} else if !due[rangeStart{t.Id, string(start)}] || cut.audited[piece.Shard] {
				continue
			}
			parts, totals, err := earlierParts(parent, t.Name, piece, t.Id)
			if err != nil {
				return err
			}
			last := &pb.CopiedTable{Id: t.Id}
			for _, s := range parent.Slices(t.Name, start, end) {
				last.Slices = append(last.Slices, repository.SliceMessage(&s))
				totals.Add(s.Delta)
			}
			parts = append(parts, last)
			for _, part := range parts {
				part.Piece = piece.Number
			}
			if err := k.earlier.add(piece.Number, parts); err != nil {
				return err
			}
			k.folded[place{piece.Number, t.Id}] = totals
		}
	}
	return nil
}

// batchRun is the state of [run.runBatches].
type batchRun struct {
	*run
	batches *backupjob.Batches
	calls   map[*copyCall]*backupjob.Batch
	moved   time.Time // when a node last got on
	// troubled is when a node was first in trouble since a batch last ended well, or zero.
	troubled time.Time
}

// runBatches returns when each piece is stored or given up. With folds, it may instead fail with errStuck.
func (r *run) runBatches(ctx context.Context, pieces []*backupjob.Held, folds bool) error {
	batches := backupjob.NewBatches(pieces)
	ctx, cancel := context.WithCancel(ctx)
	calls := parallel.Tasks{Cancel: cancel}
	defer calls.Wait()
	defer cancel()
	b := &batchRun{run: r, batches: batches, calls: map[*copyCall]*backupjob.Batch{}, moved: time.Now()}
	defer clear(r.work.troubles)
	news, ticks := make(chan copyNews), time.Tick(decide.Tick)
	for due := true; ; {
		if due {
			for _, call := range b.steer(time.Now()) {
				calls.Go(func() { r.call(ctx, call, news) })
			}
		}
		if batches.Done() {
			return nil
		}
		select {
		case n := <-news:
			var err error
			if due, err = b.take(n, time.Now()); err != nil {
				return err
			}
		case now := <-ticks:
			if len(r.work.troubles) > 0 && b.troubled.IsZero() {
				b.troubled = now
			}
			if folds && len(r.work.troubles) > 0 && now.Sub(b.troubled) > stuckFolds && !r.pace().Paused {
				return fmt.Errorf("%w: %s", errStuck, units.FirstTrouble(r.work.troubles))
			}
			b.publish(now)
			due = true
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// steer is [run.steer] for batches.
func (b *batchRun) steer(now time.Time) (started []*copyCall) {
	pace := b.pace()
	if !pace.Paused {
		for _, batch := range b.batches.Start(now, pace.RateLimit > 0) {
			call := &copyCall{
				Copy: &backupjob.Copy{Node: batch.Node}, fileSize: backupjob.FileSize(b.job.Bytes, 0), paces: make(chan *pb.CopyRequest, 1),
				batch: &pb.CopyOrder_Batch{Parent: b.next.parent, Pieces: batch.Pieces, Bases: map[int64]uint64{}},
			}
			for _, piece := range batch.Pieces {
				if base := b.work.keyed.bases[piece]; base != 0 {
					call.batch.Bases[piece] = base
				}
			}
			b.calls[call], started = batch, append(started, call)
		}
	}
	for call := range b.calls {
		call.setPace(pace, len(b.calls))
	}
	return started
}

// take notes a node's news, and reports whether its batch has ended.
func (b *batchRun) take(n copyNews, now time.Time) (ended bool, _ error) {
	w, batch := b.work, b.calls[n.call]
	silence := time.Duration(n.GetStoreSilentMs()) * time.Millisecond
	if silence >= silentStore || status.Code(n.err) == codes.Unknown || n.GetRefusedBytes() > 0 {
		b.StorePaths(b.job.Backup.Request.Url).Suspect(batch.Node, n.GetRefusedBytes())
	}
	if n.err != nil {
		why, trouble := failureOf(n.err)
		if b.batches.Fail(batch, why, now); trouble != "" {
			w.troubles[batch.Node] = trouble
		}
		delete(b.calls, n.call)
		return true, nil
	}
	w.tally.CountBatch(n.Traffic)
	if n.Trouble != "" {
		w.troubles[batch.Node] = n.Trouble
	} else if n.Active || n.Done {
		b.batches.Moved(batch, now)
		if w.troubles[batch.Node] == "" || n.Done || n.Traffic.GetStoreBytes() > 0 {
			b.moved = now
			b.active.Store(true)
			delete(w.troubles, batch.Node)
		}
	}
	if n.call.tables = append(n.call.tables, n.Tables...); !n.Done {
		return false, nil
	}
	delete(b.calls, n.call)
	b.troubled = time.Time{}
	w.keyed.damaged = append(w.keyed.damaged, n.Damaged...)
	return true, b.keep(b.batches.Finish(batch, n.Unknown), n.call.tables)
}

// keep takes the results of some pieces. One whose fold does not have the totals that its changes give is audited, and so is one that shrinks.
func (b *batchRun) keep(pieces []int64, tables []*pb.CopiedTable) error {
	k, byPiece := b.work.keyed, map[int64][]*pb.CopiedTable{}
	for _, t := range tables {
		byPiece[t.Piece] = append(byPiece[t.Piece], t)
	}
	for _, piece := range pieces {
		for _, t := range byPiece[piece] {
			want := k.folded[place{piece, t.Id}]
			for _, s := range t.Slices {
				want.Add(s.Delta.Plain())
			}
			if t.Folded && t.Totals.Plain() != want && !k.misfits[place{piece, t.Id}] {
				b.next.audited[b.work.held[piece].Shard] = true
			}
		}
		if results := byPiece[piece]; len(results) > 0 {
			if h := b.work.held[piece]; b.shrinks(h, results) {
				b.next.audited[h.Shard] = true
			}
			if !slices.ContainsFunc(results, func(t *pb.CopiedTable) bool { return t.Folded }) {
				k.sliced[piece] = results
			} else if err := k.results.add(piece, results); err != nil {
				return err
			}
		}
		k.stored[piece] = true
	}
	return nil
}

// shrinks reports whether new slices leave a piece with much less than its files hold. A restore plans its shards by those.
func (b *batchRun) shrinks(piece *backupjob.Held, results []*pb.CopiedTable) bool {
	const lostShare, leastLost = 4, 256 << 10
	var lost int64
	for _, t := range results {
		if len(t.Slices) > 0 && !t.Folded {
			lost -= int64(t.Slices[0].Delta.GetBytes())
		}
	}
	if lost <= 0 {
		return false
	}
	for _, t := range piece.Tables {
		if _, folded := b.work.keyed.folded[place{piece.Number, t.Id}]; !folded {
			start, end := rangeOf(piece, t.Id)
			for _, s := range b.manifest.Slices(t.Name, start, end) {
				lost -= int64(s.Delta.Bytes)
			}
		}
	}
	return lost > max(piece.Bytes/lostShare, leastLost)
}

// publish is [run.publish] for batches.
func (b *batchRun) publish(now time.Time) {
	notes := backupjob.Notes{Traffic: proto.CloneOf(b.work.tally.Traffic)}
	if len(b.work.troubles) > 0 {
		if notes.Bottleneck = units.FirstTrouble(b.work.troubles); now.Sub(b.moved) > stalled {
			notes.Trouble, notes.Bottleneck = notes.Bottleneck, ""
		}
	}
	b.note(func(n *backupjob.Notes) { *n = notes })
}

// compared returns the pieces that are left for a comparison.
func (r *run) compared() []*backupjob.Held {
	return slices.DeleteFunc(slices.Clone(r.work.held), func(h *backupjob.Held) bool { return !r.compares(h) })
}

func (r *run) compares(h *backupjob.Held) bool {
	return !r.work.keyed.has(h.Number) || r.next.audited[h.Shard]
}
