package rpc

import (
	"context"
	"errors"
	"io"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

// NewStream implements grpc.ClientConnInterface. As with any gRPC stream, the caller receives until
// an error or cancels ctx.
func (l *Leader) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	open := func(a *attempt) (grpc.ClientStream, error) {
		return l.pool.Conn(a.addr).NewStream(a.ctx, desc, method, options...)
	}
	if !desc.ClientStreams {
		return &serverStream{leader: l, ctx: ctx, open: open}, nil
	}
	s := new(pinnedStream)
	a, err := l.search(ctx, func(a *attempt) (err error) {
		s.ClientStream, err = open(a)
		return err
	})
	if err != nil {
		return nil, err
	}
	s.attempt = a
	// A caller that gives up with no answer may never receive the reason.
	context.AfterFunc(a.ctx, func() {
		if !s.heard.Load() {
			l.leave(a.addr, "")
		}
	})
	return s, nil
}

// pinnedStream is a stream that stays with one coordinator.
type pinnedStream struct {
	grpc.ClientStream
	attempt *attempt
	heard   atomic.Bool
}

func (s *pinnedStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	if err != nil {
		_, err = s.attempt.settle(err)
		return err
	}
	s.heard.Store(true)
	return nil
}

// serverStream holds its one request back until the first RecvMsg, which looks for the leader.
type serverStream struct {
	leader  *Leader
	ctx     context.Context
	open    func(*attempt) (grpc.ClientStream, error)
	request any
	found   *pinnedStream // nil until a coordinator has answered
	err     error         // how the search ended, if not with a message
}

func (s *serverStream) SendMsg(request any) error {
	s.request = request
	return nil
}

func (s *serverStream) RecvMsg(message any) error {
	if s.found != nil {
		return s.found.RecvMsg(message)
	}
	if s.err != nil {
		return s.err
	}
	_, s.err = s.leader.search(s.ctx, func(a *attempt) error {
		stream, err := s.open(a)
		if err != nil {
			return err
		}
		if err := stream.SendMsg(s.request); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if err := stream.RecvMsg(message); err != nil {
			return err
		}
		s.found = &pinnedStream{ClientStream: stream, attempt: a}
		return nil
	})
	return s.err
}

// CloseSend has nothing to do: gRPC closes a server stream's sending side with its request.
func (s *serverStream) CloseSend() error { return nil }

func (s *serverStream) Context() context.Context { return s.ctx }

// Coordinators send no metadata.
func (s *serverStream) Header() (metadata.MD, error) { return nil, nil }
func (s *serverStream) Trailer() metadata.MD         { return nil }
