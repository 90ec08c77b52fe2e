package process

import (
	"context"

	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

// ShareRevocations lets other processes ask a server which credentials it refuses.
func ShareRevocations(server *rpc.Server) {
	pb.RegisterRevocationsServer(server, revocations{server: server})
}

type revocations struct {
	pb.UnimplementedRevocationsServer
	server *rpc.Server
}

func (r revocations) Known(_ context.Context, request *pb.KnownRevocationsRequest) (*pb.RevocationList, error) {
	return &pb.RevocationList{Revocations: r.server.Revoked().Unless(request.Digest)}, nil
}
