package rpc

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/longshore-db/longshore/internal/pace"
	shared "github.com/longshore-db/longshore/internal/pace/budget"
)

// Everything that a client waits for travels by gRPC, and all bulk work by HTTP. So a node counts the bytes of
// its gRPC connections as its clients', and learns from the times on some of their requests whether those queue.

const (
	// sentHeader holds when a request left, in microseconds on its sender's clock.
	sentHeader = "longshore-sent"
	// stampEvery spaces the requests to one address that have it.
	stampEvery = 5 * time.Millisecond
)

var processStart = time.Now()

// ShareLink has the server and the pool tell a node's link what clients use of it. Call it before either is used.
func (s *Server) ShareLink(link *shared.Link, pool *Pool) { s.link, pool.shared = link, link }

// A stamper chooses the requests that say when they left.
type stamper struct{ last atomic.Int64 }

func (s *stamper) stamp(ctx context.Context) context.Context {
	now, last := time.Since(processStart), s.last.Load()
	if now-time.Duration(last) < stampEvery || !s.last.CompareAndSwap(last, int64(now)) {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, sentHeader, strconv.FormatInt(now.Microseconds(), 10))
}

// arrivals follows the delay of one connection's requests.
type arrivals struct {
	mu      sync.Mutex
	delay   pace.Delay
	counted int64 // of the connection's bytes
}

// noteArrival takes a request's delay for that of all that its connection has received since the last one that had a time.
func (s *Server) noteArrival(ctx context.Context, from *traffic) {
	if s.link == nil {
		return
	}
	for _, text := range metadata.ValueFromIncomingContext(ctx, sentHeader) {
		if sent, err := strconv.ParseInt(text, 10, 64); err == nil {
			a := &from.arrivals
			a.mu.Lock()
			received := from.received.Load()
			s.link.In.NoteDelay(received-a.counted, a.delay.Of(time.Duration(sent)*time.Microsecond, time.Since(processStart)))
			a.counted = received
			a.mu.Unlock()
		}
	}
}
