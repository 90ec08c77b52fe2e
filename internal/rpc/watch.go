package rpc

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/health/grpc_health_v1"
)

// ErrSilent is the cause with which Watch cancels a context.
var ErrSilent = errors.New("it does not answer")

// Silence is counted in ticks and not read off a clock, so that a process that was itself paused or
// starved does not blame its peers.
const (
	watchTick   = 500 * time.Millisecond
	ticksToAsk  = 1
	ticksToQuit = 4
)

// Watch returns a context for gRPC calls to addr that is cancelled, with the cause ErrSilent, once
// addr has sent nothing for about two seconds although it was asked to. So a call may take as long
// as it needs, over however slow a link, and still soon leaves a paused or cut-off process.
// Call cancel when the calls are over.
func (p *Pool) Watch(ctx context.Context, addr string) (_ context.Context, cancel context.CancelFunc) {
	l := p.link(addr)
	ctx, cancelCause := context.WithCancelCause(ctx)
	// Most calls end within a tick, and never cost a goroutine.
	reads := l.reads.Load()
	start := time.AfterFunc(watchTick, func() {
		if l.fallsSilent(ctx, reads) {
			cancelCause(ErrSilent)
		}
	})
	return ctx, func() {
		start.Stop()
		cancelCause(nil)
	}
}

// fallsSilent blocks until the peer is silent, or ctx ends. reads is the count of one tick ago.
func (l *link) fallsSilent(ctx context.Context, reads uint64) bool {
	ticker := time.NewTicker(watchTick)
	defer ticker.Stop()
	for quiet := 0; ; {
		if now := l.reads.Load(); now != reads {
			reads, quiet = now, 0
		} else if quiet++; quiet > ticksToQuit {
			return true
		}
		if quiet >= ticksToAsk && l.probing.CompareAndSwap(false, true) {
			go l.probe(ctx)
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return false
		}
	}
}

// probe makes a live peer send something. What it answers does not matter.
func (l *link) probe(ctx context.Context) {
	defer l.probing.Store(false)
	ctx, cancel := context.WithTimeout(ctx, ticksToQuit*watchTick)
	defer cancel()
	_, _ = grpc_health_v1.NewHealthClient(l.conn).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
}
