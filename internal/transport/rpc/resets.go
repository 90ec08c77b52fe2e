package rpc

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/transport/bounds"
	"github.com/longshore-db/longshore/internal/transport/rpc/rpcpb"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

// A middlebox may reset each connection once it has carried some tens of kilobytes. New connections then work, so the route
// never becomes suspect. But a member also resets connections, as when it refuses an upload. So resets only start a test.

const (
	resetsPerTest = 3
	// The test's large echo has resetTestBytes. It lasts at most resetTestTime, and the next one waits for as long.
	resetTestBytes = bounds.MaxEcho
	resetTestTime  = 10 * time.Second
	// avoidTime is how long a path that has failed the test is left for a relay.
	avoidTime = time.Minute
)

var errPathResets = errors.New("the path has reset connections that carry much data")

// resets is what a link knows of the resets of its direct connections.
type resets struct {
	count, ofGRPC atomic.Uint64
	testing       atomic.Bool
	avoidUntil    time.Time // guarded by the link's lock
}

// noteError takes the result of a read or write.
func (c *trackedConn) noteError(err error) {
	if err == nil || c.via != "" || !errors.Is(err, syscall.ECONNRESET) || c.link.pool.folder.Role != trust.Node {
		return
	}
	r := &c.link.resets
	if c.grpc {
		r.ofGRPC.Add(1)
	}
	if r.count.Add(1) >= resetsPerTest && r.testing.CompareAndSwap(false, true) {
		go c.link.relayIfPathResets()
	}
}

// relayIfPathResets keeps to the direct path unless a relay works, since small calls still get through there.
func (l *link) relayIfPathResets() {
	defer l.resets.testing.Store(false)
	defer parallel.Sleep(l.pool.ctx, resetTestTime)
	defer l.resets.count.Store(0)
	ctx, cancel := context.WithTimeout(l.pool.ctx, resetTestTime)
	defer cancel()
	if l.isSuspect() || !l.resetsOnlyLargeCalls(ctx) {
		return
	}
	candidates, request := l.pool.relayCandidates(l, true)
	for _, via := range candidates {
		if l.pool.askToRelay(ctx, via, request) != nil {
			continue
		}
		result := l.dial(ctx, via, rpcpb.Opening_CHECK)
		if result.discard(); result.err == nil {
			l.mu.Lock()
			l.suspect, l.resets.avoidUntil = true, time.Now().Add(avoidTime)
			l.mu.Unlock()
			l.works(via, result.member)
			return
		}
	}
}

// resetsOnlyLargeCalls reports whether two large echoes are each reset, while small ones before, between and after them are answered.
func (l *link) resetsOnlyLargeCalls(ctx context.Context) bool {
	echo := func(size int) bool {
		_, err := rpcpb.NewPathsClient(l.unchecked()).Echo(ctx, &rpcpb.Padding{Padding: make([]byte, size)}, grpc.WaitForReady(true))
		return err == nil
	}
	smallPasses := func() bool {
		for !echo(0) { // another caller's large message may have had the connection reset
			if !parallel.Sleep(ctx, leastRedialPause) {
				return false
			}
		}
		return true
	}
	largeIsReset := func() bool {
		before := l.resets.ofGRPC.Load()
		return !echo(resetTestBytes) && l.resets.ofGRPC.Load() != before
	}
	return smallPasses() && largeIsReset() && smallPasses() && largeIsReset() && smallPasses()
}

// avoidsDirectLocked reports whether the direct path has failed that test, and its relay still works.
func (l *link) avoidsDirectLocked() bool {
	return l.via != "" && !l.suspect && time.Now().Before(l.resets.avoidUntil)
}
