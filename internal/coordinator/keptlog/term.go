package keptlog

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/longshore-db/longshore/internal/keeper"
	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
)

// A term is the time for which one leader writes under one epoch.
type term struct {
	*Log
	epoch, group uint64
	ctx          context.Context
	end          context.CancelCauseFunc
	compacting   sync.Mutex // held while a checkpoint is sent only to shorten a keeper's log

	mu        sync.Mutex
	head      *keeperpb.Head       // as of the last record that the coordinators have applied
	pending   *keeperpb.Record     // the record after it, if one is in flight
	followers map[uint64]*follower // by disk: the keepers, and those that are being filled to join them
	round     uint64               // counts the calls of beginRound
	changed   chan struct{}        // closed and replaced when a follower has answered
}

func (l *Log) newTerm(ctx context.Context, epoch uint64) *term {
	t := &term{Log: l, epoch: epoch, group: l.Raft.Group(), head: l.State.Head(), followers: map[uint64]*follower{}, changed: make(chan struct{})}
	t.ctx, t.end = context.WithCancelCause(ctx)
	if t.follow(nil); l.preempt != nil {
		l.preempt()
	}
	return t
}

// follow sends the log to the keepers and to the newcomers, and stops sending it to anyone else.
func (t *term) follow(newcomers []*keeperpb.Keeper) {
	t.mu.Lock()
	defer t.mu.Unlock()
	wanted := slices.Concat(t.head.Keepers, newcomers)
	for _, k := range wanted {
		if t.followers[k.Disk] == nil {
			t.followers[k.Disk] = t.startFollower(k)
		}
	}
	for disk, f := range t.followers {
		if !Has(wanted, disk) {
			f.stop()
			delete(t.followers, disk)
		}
	}
}

// Has reports whether one of the keepers has the disk.
func Has(keepers []*keeperpb.Keeper, disk uint64) bool {
	return slices.ContainsFunc(keepers, func(k *keeperpb.Keeper) bool { return k.Disk == disk })
}

// next returns an empty record that follows the head.
func (t *term) next() *keeperpb.Record {
	t.mu.Lock()
	defer t.mu.Unlock()
	return &keeperpb.Record{Index: t.head.Index + 1, Id: newID(), PreviousId: t.head.Id, Epoch: t.epoch}
}

// write has the keepers choose a record and the coordinators apply it. Calls do not overlap, and a failure ends the term.
func (t *term) write(record *keeperpb.Record) (results []any, err error) {
	t.mu.Lock()
	t.pending = record
	for _, f := range t.followers {
		f.feedWake.Send()
	}
	t.mu.Unlock()
	var excused bool
	err = t.await(t.ctx, func() bool {
		excused = t.shortfall(nil, (*follower).upToDate) != nil
		return !excused || t.shortfall(t.excuses(), (*follower).upToDate) == nil
	})
	if err == nil && excused {
		// The answers may be older than the excuse, and the excused nodes may have elected another leader in between.
		err = t.confirm(t.ctx, true)
	}
	if err == nil {
		results, err = t.step(t.ctx, &keeperpb.Step{Records: []*keeperpb.Record{record}})
	}
	if err != nil {
		t.end(err)
		return nil, err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.head, t.pending = keeper.Advance(t.head, record), nil
	t.notify()
	return results, nil
}

// changeKeepers writes the records that hand the log to other keepers. It must not overlap with write.
func (t *term) changeKeepers(keepers []*keeperpb.Keeper) error {
	change := t.next()
	t.mu.Lock()
	change.Keepers, _ = t.withRuns(keepers)
	t.mu.Unlock()
	_, err := t.write(change)
	if err == nil {
		// This tells the new keepers that the change was chosen, so that the next leader need not ask the old ones.
		_, err = t.write(t.next())
	}
	return err
}

// beginRound has every follower ask its keeper anew, and returns the round that their answers will reach.
func (t *term) beginRound() uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.round++
	for _, f := range t.followers {
		f.watchWake.Send()
	}
	return t.round
}

// confirm returns once a quorum has shown, since the call, that it follows no later leader.
func (t *term) confirm(ctx context.Context, needsNodes bool) error {
	round := t.beginRound()
	return t.await(ctx, func() bool {
		lacking := t.shortfall(t.excuses(), func(f *follower) bool { return f.round >= round })
		return lacking == nil || lacking.OnlyNodes && !needsNodes
	})
}

// shortfall returns nil if ok holds for a quorum of the keepers. The caller holds mu.
func (t *term) shortfall(excuses Excuses, ok func(*follower) bool) *Shortfall {
	return excuses.shortfall(t.head.Keepers, func(k *keeperpb.Keeper) bool {
		f := t.followers[k.Disk]
		return f != nil && ok(f)
	})
}

// await returns once done does, which it calls with mu held.
func (t *term) await(ctx context.Context, done func() bool) error {
	for t.ctx.Err() == nil {
		t.mu.Lock()
		ok, changed := done(), t.changed
		t.mu.Unlock()
		if ok {
			return nil
		}
		select {
		case <-changed:
		case <-t.ctx.Done():
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return context.Cause(t.ctx)
}

// notify wakes the callers of await. The caller holds mu.
func (t *term) notify() {
	close(t.changed)
	t.changed = make(chan struct{})
}

// overdue returns those of the keepers that have owed an answer for longer than limit.
func (t *term) overdue(keepers []*keeperpb.Keeper, limit time.Duration) []*keeperpb.Keeper {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(keepers), func(k *keeperpb.Keeper) bool {
		f := t.followers[k.Disk]
		return f == nil || max(f.feedOwed.age(), f.watchOwed.age()) <= limit
	})
}
