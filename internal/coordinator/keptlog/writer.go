package keptlog

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/keeper"
	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
)

// A Writer is a leader's right to extend the log. Any failure ends it. It is safe for concurrent use.
type Writer struct {
	log  *Log
	ctx  context.Context
	end  context.CancelCauseFunc
	term atomic.Pointer[term] // nil while the state has no keepers

	writing chan struct{} // holds a token from the making of a record until it is applied
	wake    parallel.Signal

	mu      sync.Mutex
	waiting []*proposal
}

type proposal struct {
	entry  []byte
	result chan any
}

// Open makes this coordinator the leader of the keepers, if the state has any, and brings the state up to their log.
// The Writer lasts until ctx ends at most. Open fails with a *Shortfall, with ErrClosed, or, unless takeOver is set, with ErrOtherGroup or ErrRival.
func (l *Log) Open(ctx context.Context, takeOver bool) (*Writer, error) {
	w := &Writer{log: l, wake: parallel.NewSignal(), writing: make(chan struct{}, 1)}
	w.ctx, w.end = context.WithCancelCause(ctx)
	if l.State.Head() != nil {
		if err := w.elect(takeOver); err != nil {
			return nil, err
		}
	}
	go w.run()
	return w, nil
}

func (w *Writer) elect(takeOver bool) error {
	t, err := w.log.elect(w.ctx, takeOver)
	if err != nil {
		w.end(err)
		return err
	}
	context.AfterFunc(t.ctx, func() { w.end(context.Cause(t.ctx)) })
	w.term.Store(t)
	go w.listRuns(t)
	return nil
}

func (w *Writer) lock() (unlock func()) {
	w.writing <- struct{}{}
	return func() { <-w.writing }
}

// Context ends with the Writer, and its cause says why.
func (w *Writer) Context() context.Context { return w.ctx }

// Begin is Log.Begin for a Writer whose state has no keepers yet.
func (w *Writer) Begin(keepers []*keeperpb.Keeper) error {
	defer w.lock()()
	if err := w.log.Begin(w.ctx, keepers); err != nil {
		w.end(err)
		return err
	}
	return w.elect(false)
}

// Propose adds an entry to the log, and returns the result of applying it. After an error the entry may yet be applied.
func (w *Writer) Propose(entry []byte) (any, error) { return w.Submit(entry)() }

// Submit is Propose for a caller that has more to do before it waits. Entries enter the log in the order of the calls.
func (w *Writer) Submit(entry []byte) (wait func() (any, error)) {
	p := &proposal{entry, make(chan any, 1)}
	w.mu.Lock()
	w.waiting = append(w.waiting, p)
	w.mu.Unlock()
	w.wake.Send()
	return func() (any, error) {
		select {
		case result := <-p.result:
			return result, nil
		case <-w.ctx.Done():
			return nil, context.Cause(w.ctx)
		}
	}
}

func (w *Writer) run() {
	for w.ctx.Err() == nil {
		batch := w.take()
		if len(batch) == 0 {
			select {
			case <-w.wake:
			case <-w.ctx.Done():
			}
			continue
		}
		results, err := w.write(batch)
		if err != nil {
			w.end(err)
			return
		}
		for i, p := range batch {
			p.result <- results[i]
		}
	}
}

// take returns one record's worth of the waiting proposals.
func (w *Writer) take() []*proposal {
	w.mu.Lock()
	defer w.mu.Unlock()
	count, size := 0, 0
	for _, p := range w.waiting {
		if size += len(p.entry); size > messageBytes && count > 0 || count == keeper.MaxEntries {
			break
		}
		count++
	}
	batch := slices.Clone(w.waiting[:count])
	w.waiting = slices.Delete(w.waiting, 0, count)
	return batch
}

func (w *Writer) write(batch []*proposal) (results []any, err error) {
	defer w.lock()()
	t := w.term.Load()
	if t == nil {
		for _, p := range batch {
			result, err := w.log.replicate(w.ctx, p.entry)
			if err != nil {
				return nil, err
			}
			results = append(results, result...)
		}
		return results, nil
	}
	record := t.next()
	for _, p := range batch {
		record.Entries = append(record.Entries, p.entry)
	}
	return t.write(record)
}

// Confirm returns once it is certain that no other leader had written to the log at the time of the call.
// Calls share their questions to the keepers, and wait for no disk.
func (w *Writer) Confirm(ctx context.Context) error { return w.confirm(ctx, true) }

// ConfirmWithFewNodes is Confirm without the rule that most of the nodes among the keepers agree. It can be wrong only if
// clones of these coordinators have since been elected by nodes which these cannot reach.
func (w *Writer) ConfirmWithFewNodes(ctx context.Context) error { return w.confirm(ctx, false) }

func (w *Writer) confirm(ctx context.Context, needsNodes bool) error {
	if t := w.term.Load(); t != nil {
		return t.confirm(ctx, needsNodes)
	}
	return context.Cause(w.ctx)
}

// Overdue returns the keepers that have owed an answer for longer than limit, and a Shortfall if too few others are left.
func (w *Writer) Overdue(limit time.Duration) ([]*keeperpb.Keeper, *Shortfall) {
	t := w.term.Load()
	if t == nil {
		return nil, nil
	}
	keepers := w.log.State.Head().GetKeepers()
	late := t.overdue(keepers, limit)
	t.mu.Lock()
	defer t.mu.Unlock()
	return late, t.excuses().shortfall(keepers, func(k *keeperpb.Keeper) bool { return !Has(late, k.Disk) })
}

// Appoint changes the keepers, once the new ones have been filled and a quorum of all has just answered. If some that
// it needs owe an answer for longer than limit, it changes nothing and returns them. Calls must not overlap.
func (w *Writer) Appoint(keepers []*keeperpb.Keeper, limit time.Duration) (failed []*keeperpb.Keeper, err error) {
	if !HasNode(keepers) {
		return nil, ErrNoNode
	}
	t, start := w.term.Load(), w.log.State.Head()
	newcomers := slices.DeleteFunc(slices.Clone(keepers), func(k *keeperpb.Keeper) bool { return Has(start.Keepers, k.Disk) })
	t.follow(newcomers)
	defer t.follow(nil)
	round := t.beginRound()
	ready := func() bool {
		return t.Excuses.shortfall(keepers, func(k *keeperpb.Keeper) bool { return t.followers[k.Disk].round >= round }) == nil &&
			!slices.ContainsFunc(newcomers, func(k *keeperpb.Keeper) bool { return t.followers[k.Disk].held.GetLast().GetIndex() < start.Index })
	}
	for {
		ctx, cancel := context.WithTimeout(w.ctx, heartbeat)
		err := t.await(ctx, ready)
		if cancel(); err == nil {
			break
		}
		if !errors.Is(err, context.DeadlineExceeded) || w.ctx.Err() != nil {
			return nil, err
		}
		if failed := t.overdue(newcomers, limit); len(failed) > 0 {
			return failed, nil
		}
		if late := t.overdue(keepers, limit); t.Excuses.shortfall(keepers, func(k *keeperpb.Keeper) bool { return !Has(late, k.Disk) }) != nil {
			return late, nil
		}
	}
	defer w.lock()()
	return nil, t.changeKeepers(keepers)
}
