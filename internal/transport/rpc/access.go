package rpc

import (
	"context"
	"net/http"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/internal/transport/access"
)

// authorize fails if the caller's credentials have been withdrawn, or if decide refuses their grant.
func (s *Server) authorize(ctx context.Context, right access.Right, decide func(*access.Grant) error) error {
	from := callerOf(ctx).pass
	err := from.check()
	if err == nil {
		err = decide(from.grant)
	}
	if err != nil {
		s.logDenial(ctx, err)
		return err
	}
	if err := s.checkCluster(ctx, right); err != nil {
		return err
	}
	return s.checkCaller(ctx, right)
}

// admitRequest decides on one request of a gRPC call.
func (s *Server) admitRequest(ctx context.Context, right access.Right, method string, request any) error {
	if err := s.authorize(ctx, right, func(g *access.Grant) error { return g.Check(right, method, request) }); err != nil {
		return err
	}
	if access.IsAction(right, request) {
		s.logAction(ctx, method, s.describeRequest(request))
	}
	return checkRequest(method, request)
}

func (s *Server) guardCall(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (reply any, err error) {
	right := access.Needs(info.FullMethod, request)
	if err = s.awaitChecked(ctx, right); err == nil {
		err = s.admitRequest(ctx, right, info.FullMethod, request)
	}
	if err == nil {
		reply, err = handler(ctx, request)
		s.logOutcome(ctx, right, info.FullMethod, request, err)
		reply = Caller(ctx).Redact(right, reply)
	}
	s.calls.WithLabelValues(info.FullMethod, status.Code(err).String()).Inc()
	return reply, err
}

func (s *Server) guardStream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) (err error) {
	ctx, method := stream.Context(), info.FullMethod
	right := access.Needs(method, nil)
	if err = s.awaitChecked(ctx, right); err == nil {
		err = s.authorize(ctx, right, func(g *access.Grant) error { return g.Require(right, method) })
	}
	if err == nil {
		err = handler(service, stream)
		s.logOutcome(ctx, right, method, nil, err)
	}
	s.calls.WithLabelValues(method, status.Code(err).String()).Inc()
	return err
}

// admitHTTP decides on an HTTP request.
func (s *Server) admitHTTP(r *http.Request, right access.Right) error {
	err := s.authorize(r.Context(), right, func(g *access.Grant) error { return g.Require(right, r.URL.Path) })
	if err == nil && right == access.Operate {
		s.logAction(r.Context(), r.URL.Path, r.Method)
	}
	return err
}
