package rpc

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

type roomKey struct{}

// A room lets a handler count what it holds besides its request. Where a context is not that of a call
// which a Server serves, the functions of this file count nothing.
type room struct {
	replies *replySizes // nil unless the call is a read
	table   string

	mu     sync.Mutex // for the parts of a forwarded call, which run at once
	ticket *ticket
	least  int64 // the size of a reply that was dropped
	trying int   // forwards that are under way
	kept   int64 // see Keep
}

// take takes room for a reply of the expected size, and at least that given.
func (r *room) take(ctx context.Context, least int64) bool {
	return r.ticket.toRead(ctx, max(least, r.least, r.kept), r.replies.expect(r.table))
}

// WithRoomForReply runs fetch, which brings a read's reply into memory from the disk, once the budget has room
// for it. A handler calls it after its other waits, and from one goroutine, and returns at once if it succeeds.
// If fetch fails, the room is given back.
func WithRoomForReply(ctx context.Context, fetch func() error) error {
	r, ok := ctx.Value(roomKey{}).(*room)
	if !ok || r.replies == nil {
		return fetch()
	}
	err := ErrBusy
	if r.take(ctx, 0) && r.ticket.toFetch(ctx) {
		err = fetch()
	}
	if err != nil {
		r.ticket.toSend(0)
	}
	return err
}

// WithRoomForValue runs look, which has one stored value in memory and does not keep it, once the budget has room for the largest.
func WithRoomForValue(ctx context.Context, look func() error) error {
	r, ok := ctx.Value(roomKey{}).(*room)
	if !ok {
		return look()
	}
	defer r.ticket.endFetch()
	if !r.ticket.toFetch(ctx) {
		return ErrBusy
	}
	return look()
}

// WithRoomToForward is WithRoomForReply for a reply that comes from another node. forward must pass the options to
// its call, which then refuses a reply that is far past its room. It is run again, with room for any reply.
// The parts of one call may use it at once, and then share the room.
func WithRoomToForward(ctx context.Context, forward func(...grpc.CallOption) error) error {
	r, ok := ctx.Value(roomKey{}).(*room)
	if !ok || r.replies == nil {
		return forward()
	}
	for least := int64(0); ; least = MaxMessage {
		most, ok := r.beginTry(ctx, least)
		if !ok {
			return ErrBusy
		}
		err := forward(grpc.MaxCallRecvMsgSize(int(most)))
		if r.endTry(err == nil); status.Code(err) != codes.ResourceExhausted || most == MaxMessage {
			return err
		}
	}
}

// beginTry returns how large a reply the forward may receive.
func (r *room) beginTry(ctx context.Context, least int64) (most int64, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if (r.trying == 0 || least > 0) && !r.take(ctx, least) {
		r.ticket.toSend(0)
		return 0, false
	}
	r.trying++
	// A window's worth arrives whether it is wanted or not.
	return min(r.ticket.working.n+allowance+streamWindow, MaxMessage), true
}

// endTry gives the room back, unless another part uses it or the reply is about to be sent.
func (r *room) endTry(answered bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.trying--; r.trying == 0 && !answered {
		r.ticket.toSend(0)
	}
}

// Keep notes that a forwarded call holds some more bytes until it ends, such as the answer to one of its parts.
func Keep(ctx context.Context, bytes int) {
	if r, ok := ctx.Value(roomKey{}).(*room); ok {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.kept += int64(bytes)
	}
}

// MayWait reports whether a call may wait long, as for a shard that is down or a table that is not ready. Its memory then counts
// among that of the waiting calls, and no longer holds up others. If those have no room for it, it must give up.
func MayWait(ctx context.Context) bool {
	r, ok := ctx.Value(roomKey{}).(*room)
	if !ok {
		return true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.ticket.toPark(r.kept) {
		return false
	}
	if r.trying == 0 {
		r.ticket.toSend(0)
	}
	return true
}

// AwaitOutcome waits up to limit for a write that is under way, and reports whether outcome returned by itself, and with what.
// outcome may be called twice. A write that is stuck counts as after MayWait, or keeps its room if that fails.
func AwaitOutcome(ctx context.Context, limit time.Duration, outcome func(context.Context) error) (known bool, err error) {
	within := func(wait time.Duration) (bool, error) {
		ctx, cancel := context.WithTimeout(ctx, wait)
		defer cancel()
		err := outcome(ctx)
		return ctx.Err() == nil, err
	}
	if known, err = within(admitWait); known || ctx.Err() != nil {
		return known, err
	}
	MayWait(ctx)
	return within(limit - admitWait)
}
