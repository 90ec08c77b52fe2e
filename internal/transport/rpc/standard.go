package rpc

import (
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection"
)

// registerStandardServices serves gRPC's reflection and health checks, under the same limits as any other call.
func (s *Server) registerStandardServices() {
	reflection.Register(struct {
		grpc.ServiceRegistrar
		reflection.ServiceInfoProvider
	}{s, s.grpc})
	grpc_health_v1.RegisterHealthServer(s, healthServer{health.NewServer()})
}

type healthServer struct{ *health.Server }

// Watch gives all unknown services one name, since gRPC's server remembers every name that has been watched.
// Only the whole server, whose name is empty, has a status.
func (h healthServer) Watch(request *grpc_health_v1.HealthCheckRequest, stream grpc_health_v1.Health_WatchServer) error {
	if request.Service != "" {
		request.Service = "unknown"
	}
	return h.Server.Watch(request, stream)
}
