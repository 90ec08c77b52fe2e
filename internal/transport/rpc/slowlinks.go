package rpc

import (
	"context"

	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/transport/rpc/rpcpb"
)

// A call whose bytes are moving must not be taken for one that gets nowhere, however slow the link.

const (
	// longRequest is the size from which a request may hold up the probes behind it for seconds: this
	// much takes 2.5 s at 26 kbit/s.
	longRequest   = 8 << 10
	pulseInterval = watchTick
)

// awaitPulses has the server give signs of life for as long as it is receiving, until stop is called.
// It must be asked before a long request is sent, since nothing can overtake that.
func (l *link) awaitPulses(ctx context.Context) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	// The pulses need not be read: it is their arrival that counts.
	_, _ = rpcpb.NewPathsClient(l.unchecked()).Pulse(ctx, &rpcpb.Padding{})
	return stop
}

// A pulsedStream is a watched one, which asks for pulses before its first long message. They last as long as the watch.
type pulsedStream struct {
	grpc.ClientStream
	start func() // nil once it has been called
}

func (s *pulsedStream) SendMsg(message any) error {
	if s.start != nil && sizeOf(message) >= longRequest {
		s.start()
		s.start = nil
	}
	return s.ClientStream.SendMsg(message)
}

// Pulse implements rpcpb.PathsServer.
func (paths) Pulse(_ *rpcpb.Padding, stream grpc.ServerStreamingServer[rpcpb.Padding]) error {
	received := &callerOf(stream.Context()).traffic.received
	for last := received.Load(); parallel.Sleep(stream.Context(), pulseInterval); {
		// A few bytes may be only the caller's acknowledgement of the last pulse.
		if now := received.Load(); now-last > 1<<10 {
			if err := stream.Send(&rpcpb.Padding{}); err != nil {
				return err
			}
			last = now
		}
	}
	return nil
}

// OnReply returns an option that calls f as soon as the reply to a unary call begins to arrive.
func OnReply(f func()) grpc.CallOption { return onReply{f: f} }

type onReply struct {
	grpc.EmptyCallOption
	f func()
}

// invoke is channel.Invoke, extended to OnReply.
func invoke(ctx context.Context, channel *grpc.ClientConn, method string, request, reply any, options []grpc.CallOption) error {
	for _, option := range options {
		if notice, ok := option.(onReply); ok {
			stream, err := channel.NewStream(ctx, &grpc.StreamDesc{}, method, options...)
			if err != nil {
				return err
			}
			if err := stream.SendMsg(request); err != nil {
				return err
			}
			if _, err := stream.Header(); err == nil { // RecvMsg reports any error
				notice.f()
			}
			return stream.RecvMsg(reply)
		}
	}
	return channel.Invoke(ctx, method, request, reply, options...)
}
