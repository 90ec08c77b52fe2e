package backups

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/coordinator/backupjob"
	"github.com/longshore-db/longshore/internal/coordinator/decide"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/jobs"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// stalled is how long a job may store nothing, while nodes report trouble, before it shows as paused.
const stalled = time.Second

// livelyReports is how many reports in a row, at four a second, show that a copy does more than fill its socket's buffers.
const livelyReports = 20

// copying is the work on one cut. Only the run's own goroutine uses it.
type copying struct {
	held    []*backupjob.Held
	entries *entrySpool
	// changes is set if the cut has only the shards that may have changed.
	changes *backupjob.TableChanges
	// bases is then by new table, as for [backupjob.Keyed], and late has the names of those that the point goes on without.
	bases map[uint64]uint64
	late  map[uint64]string
	// flaw is what the cut has shown to be wrong with the parent, if anything.
	flaw string
	// copied says, by piece, that entries has all of it.
	copied []bool
	// earlier has the parent point's file entries, once they have been read. parent is then that point, unless changes is set.
	parent   *backup.Backup
	earlier  *entrySpool
	keyed    *keyedWork       // nil unless changes is set
	board    *backupjob.Board // of the pieces that are left to compare, once that is known
	tally    *backupjob.Tally
	calls    map[*backupjob.Copy]*copyCall
	troubles map[string]string // by node
	// futile is, by piece, the most bytes that a retry stored before it failed too. A store that takes only
	// some files lets every retry store those again, which is no progress.
	futile map[int64]int64
	moved  time.Time // when bytes were last stored
	// stuck is the trouble for which the job was last shown as paused. A new try does not end that until it gets somewhere.
	stuck string
	// unheard is the last copy that the store has left without an answer, until that gets one or any copy stores a file.
	// Copies go on filling their buffers meanwhile, and others begin their pieces again, which is no sign of life.
	unheard *copyCall
}

// A copyCall is one Copy call to a node.
type copyCall struct {
	*backupjob.Copy
	batch    *pb.CopyOrder_Batch // if set, only the Node of Copy means anything
	fileSize int64
	cancel   func()
	pace     *pb.CopyRequest      // the latest
	paces    chan *pb.CopyRequest // holds the latest, until it is sent
	tables   []*pb.CopiedTable
	stored   int64 // bytes
	lively   int   // reports in a row that were active and had no trouble
}

// copyNews is a node's next message, or the error that ended the call.
type copyNews struct {
	call *copyCall
	*pb.CopyResponse
	err error
}

// beginWork starts the work on a cut.
func (r *run) beginWork(held []*backupjob.Held) {
	r.endWork()
	r.StorePaths(r.job.Backup.Request.Url).Try()
	holders := backupjob.NewHolders(held, r.incarnation)
	parallel.Locked(&r.mu, func() { r.holders = holders })
	r.work = &copying{
		held: held, copied: make([]bool, len(held)), entries: newEntrySpool(r.FS, r.Spools(), len(held)), tally: backupjob.NewTally(held),
		calls: map[*backupjob.Copy]*copyCall{}, troubles: map[string]string{}, futile: map[int64]int64{}, moved: time.Now(),
	}
}

func (r *run) endWork() {
	if r.work == nil {
		return
	}
	if err := errors.Join(r.work.entries.close(), r.work.earlier.close(), r.work.keyed.close()); err != nil {
		r.Log.Warn("cannot delete a backup's file entries", "job", r.job.Id, "error", err)
	}
	r.work = nil
}

// copy has the nodes store the cut, and then writes its manifest. If the cut is lost, it gives the attempt up.
func (r *run) copy(ctx context.Context, store objstore.RetryingStore) error {
	if r.work == nil && r.job.Backup.Standing.GetChangesOnly() {
		return r.abandon("only the coordinator that took it knew what it leaves out")
	} else if r.work == nil {
		held, err := r.findCut(ctx)
		if err != nil {
			return err
		} else if held == nil {
			return r.abandon("the nodes no longer have all of it")
		}
		r.beginWork(held)
	}
	began := time.Now()
	if err := r.copyKeys(ctx, store); err != nil {
		return err
	}
	keyed := time.Now()
	if err := r.readParent(ctx, store); err != nil {
		return err
	}
	if w := r.work; w.board == nil {
		w.board = backupjob.NewBoard(r.compared())
		for _, h := range w.held {
			if !r.compares(h) {
				w.tally.Finish(h.Number, nil)
			}
		}
	}
	orphan, err := func() (*backupjob.Held, error) {
		defer r.applyEarly()()
		return r.copyPieces(ctx)
	}()
	if err != nil {
		return err
	} else if orphan != nil {
		return r.abandon(fmt.Sprintf("no node has shard %d as it was", orphan.Shard))
	}
	copied := time.Now()
	if err = r.writeManifest(ctx, store); err == nil {
		r.Log.Info("stored a cut", "job", r.job.Id, "keys_seconds", keyed.Sub(began).Seconds(), "copy_seconds", copied.Sub(keyed).Seconds(), "manifest_seconds", time.Since(copied).Seconds())
	}
	return err
}

func (r *run) abandon(why string) error {
	r.Log.Warn("a backup's cut is lost; starting again", "job", r.job.Id, "reason", why)
	r.note(func(n *backupjob.Notes) { *n = backupjob.Notes{} })
	return r.advance(&pb.StepBackup{Step: &pb.StepBackup_Abandon{Abandon: true}})
}

// copyPieces returns when every piece is copied, or with one that cannot be.
func (r *run) copyPieces(ctx context.Context) (orphan *backupjob.Held, err error) {
	ctx, cancel := context.WithCancel(ctx)
	calls := parallel.Tasks{Cancel: cancel}
	defer calls.Wait()
	defer cancel()
	w, news, ticks := r.work, make(chan copyNews), time.Tick(decide.Tick)
	defer clear(w.calls)
	paths, patience := r.StorePaths(r.job.Backup.Request.Url), r.patience()
	for due := true; !w.board.Done(); {
		if due {
			for _, call := range r.steer(time.Now()) {
				ctx, cancel := context.WithCancel(ctx)
				call.cancel = cancel
				calls.Go(func() { r.call(ctx, call, news) })
			}
		}
		select {
		case n := <-news:
			if status.Code(n.err) == codes.OutOfRange { // every replica has that pair
				return nil, fatal{fmt.Errorf("in shard %d, %s; leave its table out with --exclude", w.held[n.call.Piece].Shard, words(n.err))}
			}
			if w.board.Current(n.call.Copy) && w.suspectsStorePath(n) {
				paths.Suspect(n.call.Node, n.GetRefusedBytes())
			}
			if due = w.take(n, time.Now()); n.GetActive() && w.troubles[n.call.Node] == "" && w.unheard == nil {
				r.active.Store(true)
			}
		case <-patience:
			if r.leaveLateTables() {
				for _, call := range w.calls {
					call.cancel()
				}
				clear(w.calls)
				clear(w.troubles)
			}
			due = true
		case now := <-ticks:
			w.board.NoteBrokenPaths(paths.Broken(), now)
			if orphan = w.board.Orphan(now); orphan != nil {
				return orphan, nil
			}
			r.publish(now)
			due = true
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	r.publish(time.Now())
	return nil, nil
}

// pace returns the pause and the rate that the operator has set for the whole job. Its points and an aside each get half of that.
func (r *run) pace() *pb.CopyRequest {
	pace := jobs.Get(r, func(*health.View) *pb.CopyRequest {
		return &pb.CopyRequest{Paused: r.record.Held, RateLimit: r.record.RateLimit}
	})
	if r.halved || r.aside != nil && !r.aside.ended() {
		pace.RateLimit -= pace.RateLimit / 2
	}
	return pace
}

// steer returns the calls to start, ends those no longer wanted, and shares the job's rate among them all.
func (r *run) steer(now time.Time) (started []*copyCall) {
	w, pace := r.work, r.pace()
	if !pace.Paused {
		for _, c := range w.board.Start(now, pace.RateLimit) {
			w.calls[c] = &copyCall{Copy: c, fileSize: backupjob.FileSize(r.job.Bytes, w.held[c.Piece].Bytes), paces: make(chan *pb.CopyRequest, 1)}
			w.tally.Reset(c.Piece)
			started = append(started, w.calls[c])
		}
	}
	for c, call := range w.calls {
		if !w.board.Current(c) {
			call.cancel()
			delete(w.calls, c)
		}
	}
	for _, call := range w.calls {
		call.setPace(pace, len(w.calls))
	}
	return started
}

// setPace gives a call its share of the job's pace.
func (call *copyCall) setPace(job *pb.CopyRequest, calls int) {
	rate := min(job.RateLimit, max(1, job.RateLimit/int64(calls)))
	if call.pace == nil || call.pace.Paused != job.Paused || call.pace.RateLimit != rate {
		select {
		case <-call.paces:
		default:
		}
		call.pace = &pb.CopyRequest{Paused: job.Paused, RateLimit: rate}
		call.paces <- call.pace
	}
}

// call passes paces to a node and its answers back, until the copy ends.
func (r *run) call(ctx context.Context, call *copyCall, news chan<- copyNews) {
	watched, node, cancel := r.reach(ctx, call.Node)
	sending := parallel.Tasks{Cancel: cancel}
	defer sending.Wait()
	defer cancel()
	b := r.job.Backup
	order := &pb.CopyOrder{
		Cut: b.Cut, Piece: call.Piece, Url: b.Request.Url, Id: backupjob.WriterID(b), FileSize: call.fileSize, Existing: backupjob.MountProof(b),
		Point: b.Request.Repository, Key: r.key().ObjectKey(), Digests: b.Request.Repository, Batch: call.batch,
	}
	stream, err := node.Copy(watched)
	if err == nil && call.batch != nil {
		if err = r.work.keyed.earlier.send(stream.Send, call.batch.Pieces...); err != nil {
			err = api.Errorf(api.Reason_REASON_WRONG_NODE, "%v", err) // so that the pieces are compared in the end
		}
	} else if err == nil {
		if err := r.work.earlier.send(stream.Send, call.Piece); err != nil {
			r.Log.Warn("a piece will be stored in full, as its earlier entries cannot be read", "job", r.job.Id, "error", err)
		}
	}
	if err == nil {
		sending.Go(func() {
			for ; ; order = nil {
				select {
				case pace := <-call.paces:
					_ = stream.Send(&pb.CopyRequest{Order: order, Paused: pace.Paused, RateLimit: pace.RateLimit}) // Recv has any error
				case <-watched.Done():
					return
				}
			}
		})
	}
	for {
		n := copyNews{call: call, err: err}
		if err == nil {
			n.CopyResponse, n.err = stream.Recv()
		}
		select {
		case news <- n:
		case <-ctx.Done():
			return
		}
		if n.err != nil || n.Done {
			return
		}
	}
}

// suspectsStorePath notes how long a current copy has waited for the store, and reports whether its node may be cut off from it.
func (w *copying) suspectsStorePath(n copyNews) bool {
	return w.board.Waited(n.call.Copy, time.Duration(n.GetStoreSilentMs())*time.Millisecond) || status.Code(n.err) == codes.Unknown || n.GetRefusedBytes() > 0
}

// failureOf sorts the error that has ended a call, and says what the operator is to hear of it, if anything.
func failureOf(err error) (_ backupjob.Failure, trouble string) {
	switch {
	case api.ReasonOf(err) == api.Reason_REASON_WRONG_NODE:
		return backupjob.Lost, ""
	case status.Code(err) == codes.Unknown:
		return backupjob.Troubled, words(err)
	}
	return backupjob.Silent, "the node does not answer, or is catching up"
}

// take notes a node's news, and reports whether its copy has ended.
func (w *copying) take(n copyNews, now time.Time) (ended bool) {
	c := n.call.Copy
	switch {
	case !w.board.Current(c):
		return false
	case n.err != nil:
		why, trouble := failureOf(n.err)
		if w.board.Fail(c, why, now); trouble != "" {
			w.troubles[c.Node] = trouble
		}
		if most, retried := w.futile[c.Piece]; why == backupjob.Troubled {
			if retried {
				most = max(most, n.call.stored)
			}
			w.futile[c.Piece] = most
		}
	default:
		w.board.Sent(c, n.Traffic.GetStoreBytes()+n.KeptBytes)
		if time.Duration(n.StoreSilentMs)*time.Millisecond >= stalled {
			w.unheard = n.call
		} else if w.unheard == n.call || n.Traffic.GetStoreBytes() > 0 || n.Done {
			w.unheard = nil
		}
		w.tally.Keep(c.Piece, n.KeptBytes)
		w.tally.Count(c.Piece, n.Traffic)
		n.call.stored += n.Traffic.GetStoreBytes()
		progressed := n.Traffic.GetStoreBytes() > 0 && n.call.stored > w.futile[c.Piece]
		if n.Trouble != "" {
			w.troubles[c.Node] = n.Trouble
		} else if progressed {
			delete(w.troubles, c.Node)
		}
		if progressed {
			w.moved = now
		}
		if n.call.lively++; !n.Active || n.Trouble != "" {
			n.call.lively = 0
		}
		if progressed || n.Done || n.call.lively >= livelyReports {
			w.stuck = ""
		}
		if n.call.tables = append(n.call.tables, n.Tables...); !n.Done {
			return false
		}
		err := w.entries.add(c.Piece, n.call.tables)
		if err == nil {
			w.copied[c.Piece] = true
			w.board.Finish(c)
			w.tally.Finish(c.Piece, n.call.tables)
			return true
		}
		w.board.Fail(c, backupjob.Troubled, now) // the node keeps its result, so another try copies nothing
		w.troubles[c.Node] = "the leading coordinator cannot write to its disk: " + err.Error()
	}
	w.tally.Reset(c.Piece)
	return true
}

// publish shows the copying's progress in the job's status.
func (r *run) publish(now time.Time) {
	w := r.work
	w.tally.Measure(now, r.pace().RateLimit)
	notes := w.tally.Notes
	notes.Traffic, notes.Unlimited = proto.CloneOf(notes.Traffic), !w.board.Limited()
	if why, paused := w.trouble(now); paused {
		notes.Trouble, notes.Bottleneck = why, ""
	} else if why != "" {
		notes.Bottleneck = why
	}
	r.note(func(n *backupjob.Notes) { *n = notes })
}

// trouble returns what holds the copying back, if anything, and whether it has stopped it.
func (w *copying) trouble(now time.Time) (why string, paused bool) {
	// A node's trouble matters only while others have not taken its work.
	maps.DeleteFunc(w.troubles, func(node, _ string) bool { return !w.board.Needs(node) })
	if len(w.troubles) > 0 {
		if why = units.FirstTrouble(w.troubles); now.Sub(w.moved) > stalled && 2*len(w.troubles) > w.board.Needed() {
			w.stuck = why
		}
	}
	return cmp.Or(w.stuck, why), w.stuck != ""
}
