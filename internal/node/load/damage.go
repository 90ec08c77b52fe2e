package load

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

const (
	// A file is damaged once the store has given the same wrong answer damageConfirmations times in a
	// row, over at least damageTime, and has served the job's backup after each of them. Bits flipped on
	// the way do not repeat themselves, and a gateway's error page replaces the backup's root too.
	// If the backup has several locations, that must hold for each.
	damageConfirmations = 6
	damageTime          = time.Second

	// reportDelay is how long a download goes on after its first damaged file, so that damage that is
	// about to be proven is reported together with it.
	reportDelay = 2 * time.Second
)

// flaw is an answer from the store that does not fit a file's entry.
type flaw string

func (f flaw) Error() string { return string(f) }

func isFlaw(err error) bool {
	_, is := errors.AsType[flaw](err)
	return is
}

func wrongSize(f *file, size int64) flaw {
	if size == objstore.UnknownSize {
		return flaw(fmt.Sprintf("%s is shorter than the %d bytes that the manifest says", f.Name, f.Size))
	}
	return flaw(fmt.Sprintf("%s has %d bytes, and the manifest says %d", f.Name, size, f.Size))
}

// evidence is a run of equal flaws.
type evidence struct {
	flaw   flaw
	count  int
	since  time.Time
	varies bool // the last flaw differed from the one before
}

// add reports whether the run now proves damage. A run that began before the backup was last found
// unreachable starts again.
func (e *evidence) add(f flaw, now, unreachable time.Time) bool {
	if e.varies = e.count > 0 && f != e.flaw; f != e.flaw || e.since.Before(unreachable) {
		e.flaw, e.count, e.since = f, 0, now
	}
	e.count++
	return e.count >= damageConfirmations && now.Sub(e.since) >= damageTime
}

// rootCheck is the latest reading of the root object at a location. Flaws that are found while one reading
// runs share the next.
type rootCheck struct {
	running slots // of one; guards began and err
	began   time.Time
	err     error

	failed time.Time // when a reading last failed; guarded by the Loader's lock
}

// confirm returns err unchanged, unless it is a flaw and the store does not serve the job's backup at
// all just after it. Then the answer says nothing about the file, and the error is ordinary trouble.
// So it is unless a peer agrees (recheck.go).
func (l *Loader) confirm(q *request, err error) error {
	if !isFlaw(err) {
		return err
	}
	q.since.Store(0) // the request itself has been answered, so it cannot stall
	d, seen := q.download, time.Now()
	root := &q.at.root
	unreachable := root.running.do(d.ctx, func() error {
		if root.began.Before(seen) {
			began, err := time.Now(), l.checkRoot(d.ctx, q.at, q.order)
			if d.ctx.Err() != nil {
				return d.ctx.Err()
			}
			if root.began, root.err = began, err; err != nil {
				l.locked(func() { root.failed = time.Now() })
			}
		}
		return root.err
	})
	if unreachable != nil {
		return fmt.Errorf("the backup cannot be reached; check that it is still at its URL, and any gateway on the way: %w", unreachable)
	}
	return l.recheck(q, err)
}

// checkRoot fails unless the store serves the root that the job began with.
func (l *Loader) checkRoot(ctx context.Context, at *location, order *pb.JobOrder) error {
	store, err := l.openStore(at)
	if err != nil {
		return err
	}
	body, err := repository.Held(objstore.Retrying(store), order.Point).Get(ctx, backup.RootName)
	if err != nil {
		return err
	}
	defer func() { _ = body.Close() }()
	sum := sha256.New()
	if _, err := io.Copy(sum, io.LimitReader(body, backup.MaxRootSize+1)); err != nil {
		return err
	}
	if !bytes.Equal(sum.Sum(nil), order.Digest) {
		return fmt.Errorf("the store's answer for %s is not the one that the job began with", backup.RootName)
	}
	return nil
}

// explain turns the store's refusal into a flaw if it is about the file.
func explain(ctx context.Context, store objstore.Store, f *file, err error) error {
	// Every range of a cut file must give the same flaw, on either side of the cut.
	if errors.Is(err, objstore.ErrOutOfRange) {
		object, err := store.Read(ctx, f.Name, 0, -1)
		if errors.Is(err, objstore.ErrOutOfRange) && backup.IsBundle(f.Name) { // the bundle ends before the file begins
			return wrongSize(f, 0)
		} else if err != nil {
			return err
		}
		_ = object.Close()
		if object.Size != f.Size {
			return wrongSize(f, object.Size)
		}
	}
	if missing(err) {
		return flaw(f.Name + " is missing")
	}
	return err
}

// missing reports whether the store is there, and says that it lacks an object.
func missing(err error) bool {
	return errors.Is(err, fs.ErrNotExist) && !errors.Is(err, objstore.ErrNoBucket)
}

// unsizedBody reads a file whose size the store did not state. The caller reads no further than
// the manifest's size, so if it meets the end, the file is too short.
func unsizedBody(body io.Reader, f *file) io.Reader {
	return readerFunc(func(p []byte) (int, error) {
		n, err := body.Read(p)
		if errors.Is(err, io.EOF) {
			err = wrongSize(f, objstore.UnknownSize)
		}
		return n, err
	})
}

// blame records a failure against its location, and condemns the file once it is proven damaged at all of them.
func (d *download) blame(failed failure, now time.Time) {
	f, j := failed.file, d.job
	wrong, isFlaw := errors.AsType[flaw](failed.err)
	h := f.failedAt(failed.at)
	e := &h.refusals
	switch {
	case failed.hashed:
		h.badCopies++
		e = &h.hashes
	case isFlaw:
		h.failures += flawPenalty
	default:
		h.failures++
	}
	if failed.at.failures++; !errors.Is(failed.err, objstore.ErrThrottled) {
		h.retries++
	}
	d.noteStuck(failed.piece, now)
	if h.damage, h.unexplained = "", true; !isFlaw {
		failed.at.judged = failed.at.judged || h.flaws() >= damageConfirmations-1
		d.blamePath(failed, failed.err)
		return
	}
	if e.add(wrong, now, failed.at.root.failed) && h.rechecked {
		h.damage = wrong
		if d.judges() {
			failed.at.judged, failed.at.damaged = true, true
		}
	}
	if h.unexplained = e.varies; e.varies {
		err := fmt.Errorf("the store gives different wrong answers; check it and the network: %w", failed.err)
		j.failures.add(now, err)
		d.blamePath(failed, err)
	}
	if len(f.histories) == len(j.locations) && !slices.ContainsFunc(f.histories, func(h *history) bool { return h.damage == "" }) {
		j.failures = storeFailures{}
		d.condemn(f, wrong)
	}
}

// blamePath counts a failure that is no step towards proving damage against this node's path to the store, if it is a whole
// file's. Bytes from that path may also be why a peer's copy of the file was distrusted, so the peers get another chance.
func (d *download) blamePath(failed failure, err error) {
	if !failed.hashed {
		return
	}
	d.job.corruption.wrong(err)
	if f := failed.file; f.distrusted {
		f.distrusted = false
		for _, p := range slices.Clone(d.peers) {
			d.forget(p) // a new watch learns again which files it has
		}
	}
}

// condemn records that f is damaged. The download then ends within reportDelay, however many files it
// has left: the operator may still be able to stop whatever is deleting them. The next epoch's download
// takes over the files that are checked by then.
func (d *download) condemn(f *file, wrong flaw) {
	f.damage, f.next = string(wrong), f.Size
	d.again = slices.DeleteFunc(d.again, func(p piece) bool { return p.file == f })
	d.settle(f)
	if d.deadline == nil {
		d.deadline = time.AfterFunc(reportDelay, d.cancel)
	}
}
