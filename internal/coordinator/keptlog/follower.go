package keptlog

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/keeper"
	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
)

const (
	// heartbeat is how often an idle leader asks each keeper whether it still leads.
	heartbeat  = 500 * time.Millisecond
	retryDelay = 100 * time.Millisecond
	// A keeper gets a new checkpoint once its records outweigh minLogBytes and the state.
	minLogBytes = 1 << 20
	// compression is roughly a state's size over its checkpoint's.
	compression = 4
)

// A follower is the leader's view of one keeper. Writes and confirmations have a goroutine each,
// so that a read never waits for the keeper's disk.
type follower struct {
	t                   *term
	service             keeper.Service
	target              *keeperpb.Target
	ctx                 context.Context
	stop                context.CancelFunc
	feedWake, watchWake parallel.Signal

	// Guarded by t.mu.
	held                *keeperpb.Copy // as of its last answer to a write; nil if unknown
	round               uint64         // the last that it has confirmed
	run                 *keeperpb.Run  // that confirmed it
	feedOwed, watchOwed debt
}

// A debt is the time since which an answer has been awaited, or zero.
type debt struct{ since time.Time }

func (d *debt) begin() {
	if d.since.IsZero() {
		d.since = time.Now()
	}
}

func (d *debt) age() time.Duration {
	if d.since.IsZero() {
		return 0
	}
	return time.Since(d.since)
}

// startFollower needs t.mu.
func (t *term) startFollower(k *keeperpb.Keeper) *follower {
	f := &follower{t: t, service: t.Reach(k), target: target(k, t.head.Lineage), feedWake: parallel.NewSignal(), watchWake: parallel.NewSignal()}
	f.ctx, f.stop = context.WithCancel(t.ctx)
	go f.feed()
	go f.watch()
	return f
}

// upToDate reports whether the keeper holds the whole log. A record in flight counts only if it was stored in
// this epoch, since a later leader prefers the record with the highest. The caller holds t.mu.
func (f *follower) upToDate() bool {
	if pending := f.t.pending; pending != nil {
		return f.held.GetLast().GetId() == pending.Id && f.held.Accepted == f.t.epoch
	}
	return f.held.GetLast().GetId() == f.t.head.Id
}

// heard takes in an answer, and reports false if it shows a later leader, which ends the term. The caller holds t.mu.
func (f *follower) heard(c *keeperpb.Copy) bool {
	t := f.t
	defer t.notify()
	if c.Promised == keeper.Closed && !Has(t.head.Keepers, f.target.Disk) {
		return false // a forced recovery that never took effect may have left that, so the newcomer is only passed over
	}
	if c.Promised > t.epoch || c.Chosen.GetIndex() > t.State.Head().GetIndex() {
		t.end(t.deposedBy(c))
		return false
	}
	return true
}

// feed sends the keeper what it lacks, for as long as it is followed.
func (f *follower) feed() {
	for t := f.t; f.ctx.Err() == nil; {
		t.mu.Lock()
		before, pending, idle := f.held, t.pending, f.upToDate()
		if !idle {
			f.feedOwed.begin()
		}
		t.mu.Unlock()
		if idle {
			select {
			case <-f.feedWake:
			case <-f.ctx.Done():
			}
			continue
		}
		held, err := f.send(before, pending)
		t.mu.Lock()
		if f.held = nil; err == nil && f.heard(held) {
			f.held, f.feedOwed = held, debt{}
		}
		failed := f.held == nil || proto.Equal(before, held) // a closed copy, or one of another history, takes nothing
		t.mu.Unlock()
		if failed {
			parallel.Sleep(f.ctx, retryDelay)
		} else if held.RecordBytes > max(minLogBytes, compression*held.Checkpoint.GetBytes()) && t.compacting.TryLock() {
			go f.compact(held.RecordBytes)
		}
	}
}

// send makes one call that brings a copy nearer to the log's end. An unknown copy is presumed to be there.
func (f *follower) send(held *keeperpb.Copy, pending *keeperpb.Record) (*keeperpb.Copy, error) {
	request := &keeperpb.AppendRequest{Target: f.target, Epoch: f.t.epoch, Group: f.t.group}
	for _, from := range []*keeperpb.Head{held.GetLast(), held.GetChosen()} {
		if pending != nil && (held == nil || keeper.Follows(from, pending)) {
			request.Records = []*keeperpb.Record{pending}
		} else {
			request.Records = f.t.State.recent.after(from)
		}
		if held == nil || len(request.Records) > 0 {
			return f.service.Append(f.ctx, request)
		}
	}
	return f.t.State.CopyTo(f.ctx, progressing{f.service, f}, f.target.Disk)
}

// progressing counts each chunk that a keeper takes as an answer, so that a large checkpoint does not make it look stuck.
type progressing struct {
	keeper.Service
	f *follower
}

func (p progressing) Install(ctx context.Context, target *keeperpb.Target, parts keeper.Parts) (*keeperpb.Copy, error) {
	return p.Service.Install(ctx, target, func(yield func(*keeperpb.Part) error) error {
		return parts(func(part *keeperpb.Part) error {
			err := yield(part)
			if err == nil {
				p.f.t.mu.Lock()
				p.f.feedOwed = debt{time.Now()}
				p.f.t.mu.Unlock()
			}
			return err
		})
	})
}

// compact replaces the keeper's records by a checkpoint, beside further writes, unless they are about as quick
// to read as the state. It releases t.compacting. After a failure, the next write tries again.
func (f *follower) compact(recordBytes int64) {
	defer f.t.compacting.Unlock()
	if recordBytes > 2*f.t.State.Size() {
		_, _ = f.t.State.CopyTo(f.ctx, f.service, f.target.Disk)
	}
}

// watch asks the keeper whom it follows, for each round of confirmations and at every heartbeat.
func (f *follower) watch() {
	self := f.t.Self
	call := &keeperpb.Target{Disk: f.target.Disk, Lineage: f.target.Lineage}
	call.Caller = &keeperpb.Leader{Name: self.GetName(), Address: self.GetAddress(), Run: self.GetRun(), Epoch: f.t.epoch}
	for t := f.t; f.ctx.Err() == nil; {
		t.mu.Lock()
		round, before := t.round, f.held
		f.watchOwed.begin()
		t.mu.Unlock()
		now, err := f.service.Describe(f.ctx, call)
		if err != nil {
			parallel.Sleep(f.ctx, retryDelay)
			continue
		}
		t.mu.Lock()
		if f.heard(now) {
			f.round, f.run, f.watchOwed = round, now.Run, debt{}
		}
		if now.Last.GetIndex() < before.GetLast().GetIndex() || now.Promised < before.GetPromised() {
			f.held = nil // it has been rolled back
			f.feedWake.Send()
		}
		t.mu.Unlock()
		select {
		case <-f.watchWake:
		case <-time.After(heartbeat):
		case <-f.ctx.Done():
		}
	}
}
