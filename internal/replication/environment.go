package replication

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/replication/wire"
)

// An environment is everything nondeterministic that a Host uses, apart from its disk: the clock,
// randomness, concurrency and the network. The simulation passes in one that a seed decides.
type environment interface {
	now() time.Time
	random() uint64
	// after calls f once d has passed, unless stop is called first.
	after(d time.Duration, f func()) (stop func() bool)
	// spawn runs f concurrently, on behalf of the named replica.
	spawn(n name, f func())
	// await returns once done is closed, which work spawned for the named replica will do.
	await(n name, done <-chan struct{})
	// link starts carrying a new peer's queue to it. The host's lock is held.
	link(p *peer)
	// transfer sends a snapshot of the leader g to a member in the background, and then calls done.
	transfer(ctx context.Context, g *Group, l *leadership, to uint64, done func(error))
	// note calls a witness in the background, and then calls done.
	note(address string, request *wire.NoteRequest, done func(*wire.NoteReply, error))
}

// system is the environment of a real process.
type system struct{ host *Host }

func (*system) now() time.Time { return time.Now() }

func (*system) random() uint64 { return rand.Uint64() }

func (*system) after(d time.Duration, f func()) func() bool { return time.AfterFunc(d, f).Stop }

func (*system) spawn(_ name, f func()) {
	go func() {
		parallel.GrowStack()
		f()
	}()
}

func (*system) await(_ name, done <-chan struct{}) { <-done }

func (s *system) link(p *peer) { s.host.running.Go(p.sendLoop) }

func (s *system) transfer(ctx context.Context, g *Group, l *leadership, to uint64, done func(error)) {
	g.transfers.Go(func() {
		err := g.sendSnapshot(ctx, l, to)
		if err != nil {
			s.host.sleep(ctx, 1) // the leader tries again as soon as it hears of the failure
		}
		done(err)
	})
}

func (s *system) note(address string, request *wire.NoteRequest, done func(*wire.NoteReply, error)) {
	h := s.host
	if !h.enter() {
		return
	}
	go func() {
		defer h.running.Done()
		ctx, cancel := context.WithTimeout(h.ctx, h.span(callBeats))
		defer cancel()
		reply, err := wire.NewRaftClient(h.config.Pool.Conn(address)).Note(ctx, request)
		if err != nil {
			h.config.Pool.DialOnce(address) // for the next call
		}
		done(reply, err)
	}()
}

// A disk is the ordered store that holds the logs. Batches become durable in the order in which
// they were committed, so a synced one makes all earlier ones durable too.
type disk interface {
	newBatch() *pebble.Batch
	commit(b *pebble.Batch, options *pebble.WriteOptions) error
	// read passes a key's value to use, which must not keep it.
	read(key []byte, use func(value []byte)) error
	// scan visits the keys from lower up to but not including upper, in order, until visit fails.
	// It must not keep the key or the value.
	scan(lower, upper []byte, visit func(key, value []byte) error) error
}

// pebbleDisk is the disk of a real process.
type pebbleDisk struct {
	db           *pebble.DB
	onFailedRead func(error) // may be nil
}

// failedRead stops the replica that meets it, as closing the host would. Breaking the replica would give up its
// copy for good, and an outage of reads would do that to each member in turn as it came to lead.
type failedRead struct{ error }

func (f failedRead) Unwrap() error      { return f.error }
func (failedRead) Is(target error) bool { return target == ErrClosed }

// checked turns an error from reading the database into a failedRead.
func (d pebbleDisk) checked(err error) error {
	if err == nil || errors.Is(err, pebble.ErrNotFound) {
		return err
	}
	if d.onFailedRead != nil {
		d.onFailedRead(err)
	}
	return failedRead{err}
}

func (d pebbleDisk) newBatch() *pebble.Batch {
	return d.db.NewBatch(pebble.WithMaxRetainedSizeBytes(reusedBatch))
}

func (pebbleDisk) commit(b *pebble.Batch, options *pebble.WriteOptions) error {
	return b.Commit(options)
}

func (d pebbleDisk) read(key []byte, use func([]byte)) error {
	value, closer, err := d.db.Get(key)
	if err != nil {
		return d.checked(err)
	}
	use(value)
	return closer.Close()
}

func (d pebbleDisk) scan(lower, upper []byte, visit func(key, value []byte) error) error {
	iter, err := d.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	for iter.First(); iter.Valid() && err == nil; iter.Next() {
		var value []byte
		if value, err = iter.ValueAndErr(); err == nil {
			err = visit(iter.Key(), value)
		}
	}
	return errors.Join(err, d.checked(iter.Close()))
}
