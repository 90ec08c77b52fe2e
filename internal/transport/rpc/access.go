package rpc

import (
	"context"
	"fmt"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/internal/transport/trust"
)

// roleFor returns the role that a method, written /service/method, needs. A service that is not
// listed is internal, so a new one is closed to clients and operators until it is named here.
func roleFor(method string) trust.Role {
	service, _, _ := strings.Cut(strings.TrimPrefix(method, "/"), "/")
	switch service {
	case "longshore.v1.KV", "longshore.v1.Directory", "longshore.transport.Paths", "grpc.health.v1.Health",
		"grpc.reflection.v1.ServerReflection", "grpc.reflection.v1alpha.ServerReflection":
		return trust.Client
	case "longshore.v1.Admin":
		return trust.Operator
	}
	return trust.Node
}

func (s *Server) authorize(ctx context.Context, method string) error {
	have, need := callerOf(ctx).role, roleFor(method)
	if !have.May(need) {
		return status.Error(codes.PermissionDenied, refusal(method, have, need))
	}
	return s.checkCaller(ctx, need)
}

func refusal(what string, have, need trust.Role) string {
	return fmt.Sprintf("permission denied: %s needs the %s role, and these credentials have the %s role", what, need, have)
}

func (s *Server) guardCall(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (reply any, err error) {
	if err = s.authorize(ctx, info.FullMethod); err == nil {
		err = checkRequest(info.FullMethod, request)
	}
	if err == nil {
		reply, err = handler(ctx, request)
	}
	s.calls.WithLabelValues(info.FullMethod, status.Code(err).String()).Inc()
	return reply, err
}

func (s *Server) guardStream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) (err error) {
	if err = s.authorize(stream.Context(), info.FullMethod); err == nil {
		err = handler(service, checkedStream{stream, info.FullMethod})
	}
	s.calls.WithLabelValues(info.FullMethod, status.Code(err).String()).Inc()
	return err
}
