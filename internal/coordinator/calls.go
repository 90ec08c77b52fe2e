package coordinator

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/internal/base/parallel"
)

// leaderCalls registers services whose calls end as soon as this coordinator stops leading, so that
// their callers repeat them at the next leader. Cancelling a handler's context is not enough, since
// the handler may be blocked in a write to a frozen disk.
//
// A handler whose call has ended keeps running. That is safe, like any try that a client has given up: see once.
type leaderCalls struct {
	server   grpc.ServiceRegistrar
	c        *coordinator
	handlers parallel.Tasks // wait for it once the server has closed
}

// RegisterService implements grpc.ServiceRegistrar.
func (lc *leaderCalls) RegisterService(desc *grpc.ServiceDesc, impl any) {
	wrapped := *desc
	wrapped.Methods, wrapped.Streams = slices.Clone(desc.Methods), slices.Clone(desc.Streams)
	for i, method := range desc.Methods {
		wrapped.Methods[i].Handler = func(srv any, ctx context.Context, decode func(any) error, guard grpc.UnaryServerInterceptor) (any, error) {
			return method.Handler(srv, ctx, decode, lc.inside(guard))
		}
	}
	for i, stream := range desc.Streams {
		wrapped.Streams[i].Handler = func(srv any, s grpc.ServerStream) error {
			_, err := lc.run(func() (any, error) { return nil, stream.Handler(srv, s) })
			return err
		}
	}
	lc.server.RegisterService(&wrapped, impl)
}

// inside returns an interceptor that applies guard, the server's own interceptor, and then runs the handler.
func (lc *leaderCalls) inside(guard grpc.UnaryServerInterceptor) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		return guard(ctx, request, info, func(ctx context.Context, request any) (any, error) {
			return lc.run(func() (any, error) { return handler(lc.c.namingPath(ctx), request) })
		})
	}
}

// run returns the handler's result, or a redirection if this coordinator stops leading first.
func (lc *leaderCalls) run(handler func() (any, error)) (any, error) {
	l := lc.c.leader.Load()
	if l == nil {
		return handler()
	}
	var (
		reply any
		err   error
	)
	done := make(chan struct{})
	lc.handlers.Go(func() {
		defer close(done)
		reply, err = lc.c.contain(handler)
	})
	select {
	case <-done:
		return reply, err
	case <-l.ctx.Done():
	}
	if l.broken.Load() { // perhaps by this call, which must then not be repeated
		select {
		case <-done:
			return reply, err
		case <-time.After(panicUnwinding):
		}
	}
	return nil, l.notLeader()
}
