package coordinator

import (
	"cmp"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
)

// commit applies commands as one log entry, and returns why each was refused, or nil.
func (l *leader) commit(commands []*pb.Command) ([]error, error) {
	return l.commitBatch(&pb.Batch{Commands: commands})
}

func (l *leader) commitBatch(batch *pb.Batch) ([]error, error) {
	w, err := l.beginWrite(batch)
	if err != nil {
		return nil, err
	}
	return l.endWrite(w)
}

// A write is a log entry on its way to the catalog.
type write struct {
	wait func() (any, error)
	size int // before compression
}

func (l *leader) beginWrite(batch *pb.Batch) (write, error) {
	if l.ctx.Err() != nil { // the writer may still work, but the batch may rest on a view that has lost its nodes
		return write{}, errDeposed
	}
	batch.UnixMs = time.Now().UnixMilli()
	if l.kept.State.Head() != nil {
		batch.Term = l.term
	}
	entry, err := l.versions.Encode(batch)
	if err != nil {
		return write{}, err
	}
	compressed, err := l.versions.Compress(entry)
	if err != nil {
		return write{}, err
	}
	return write{l.writer.Submit(compressed), len(entry)}, nil
}

// endWrite waits until the entry has been applied, and returns why each command was refused, or nil.
func (l *leader) endWrite(w write) ([]error, error) {
	result, err := w.wait()
	if err != nil {
		if l.ctx.Err() == nil {
			l.Log.Warn("a catalog write did not complete", "error", err)
		}
		l.resign()
		return nil, l.notLeader()
	}
	l.wake.Send()
	return result.([]error), nil
}

// aheadBytes bounds the entries that one caller has on their way. Other callers' entries wait behind them.
const aheadBytes = 2 * entryBytes

// commitInOrder commits log entries in order, and passes each one's refusals to check. A write takes round trips to the keepers and the
// coordinators however little it holds, so an entry does not wait for the one before. After an error, a few later ones may have been applied.
func (l *leader) commitInOrder(entries iter.Seq[[]*pb.Command], check func(refusals []error) error) (failure error) {
	var pending []write
	ahead := 0
	endOldest := func() {
		refusals, err := l.endWrite(pending[0])
		if err == nil {
			err = check(refusals)
		}
		pending, ahead, failure = pending[1:], ahead-pending[0].size, cmp.Or(failure, err)
	}
	for commands := range entries {
		w, err := l.beginWrite(&pb.Batch{Commands: commands})
		if failure = err; err == nil {
			pending, ahead = append(pending, w), ahead+w.size
		}
		for ahead > aheadBytes {
			endOldest()
		}
		if failure != nil {
			break
		}
	}
	for len(pending) > 0 {
		endOldest()
	}
	return failure
}

// proposeInOrder is commitInOrder that fails if any command was refused.
func (l *leader) proposeInOrder(entries iter.Seq[[]*pb.Command]) error {
	return l.commitInOrder(entries, func(refusals []error) error { return errors.Join(refusals...) })
}

// propose commits commands, and fails if any was refused.
func (l *leader) propose(commands ...*pb.Command) error {
	return l.proposeBatch(&pb.Batch{Commands: commands})
}

// proposeEach commits any number of commands, and returns why each was refused, or nil.
func (l *leader) proposeEach(commands []*pb.Command) (errs []error) {
	for _, entry := range entries(commands) {
		refusals, err := l.commit(entry)
		if err != nil {
			refusals = slices.Repeat([]error{err}, len(entry))
		}
		errs = append(errs, refusals...)
	}
	return errs
}

// proposeOnce is propose for a try of an operator's command. It fails with catalog.ErrAnswered if
// another try has been applied or refused, and with catalog.ErrForgotten if one may have been.
func (l *leader) proposeOnce(r api.Command, commands ...*pb.Command) error {
	for {
		var batch *pb.Batch
		l.read(func() { batch = &pb.Batch{Token: r.GetToken(), Since: l.since(r), Commands: commands} })
		if err := l.proposeBatch(batch); !l.overtaken(r, err) {
			return err
		}
	}
}

func (l *leader) proposeBatch(batch *pb.Batch) error {
	refusals, err := l.commitBatch(batch)
	if err != nil {
		return err
	}
	return errors.Join(refusals...)
}
