package rpc

import (
	"context"
	"strings"

	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/transport/access"
	"github.com/longshore-db/longshore/internal/transport/rpc/rpcpb"
)

// Two clusters may share credentials, names and addresses, and they number their shards and tables alike.
// So each connection of a node or coordinator states its cluster, and no process takes a call from another.

// crossesClusters reports whether a method only lets a coordinator find out whose a process is, so that it can tell the operator.
// The leader refuses another cluster's session itself, and a keeper's list of its copies changes nothing.
func crossesClusters(method string) bool {
	return strings.HasSuffix(method, ".Control/Session") || strings.HasSuffix(method, ".Keeping/List")
}

// SetCluster makes the server and the process's pool act for a cluster, and closes the connections from any other. Zero changes nothing.
func (s *Server) SetCluster(cluster uint64, pool *Pool) {
	if cluster == 0 || s.cluster.Swap(cluster) == cluster {
		return
	}
	pool.cluster.Store(cluster)
	for conn, stated := range s.members.Range {
		if stated != cluster {
			_ = conn.(*accepted).Close()
		}
	}
}

func (s *Server) noteCluster(conn *accepted, opening *rpcpb.Opening) {
	if conn.cluster, conn.ofNode = opening.Cluster, opening.Branch != nil; conn.cluster != 0 {
		s.members.Store(conn, conn.cluster)
		context.AfterFunc(conn.open, func() { s.members.Delete(conn) })
	}
}

// checkCluster refuses a call from another cluster. A node that has joined none cannot tell, so it takes no other node's internal calls yet.
// The calls are unavailable, not refused, so that a caller goes on to the members of its own cluster.
func (s *Server) checkCluster(ctx context.Context, right access.Right) error {
	from, own := callerOf(ctx), s.cluster.Load()
	if from.cluster == 0 || from.cluster == own || right == access.Connect {
		return nil
	}
	switch method, _ := grpc.Method(ctx); {
	case own != 0 && !crossesClusters(method):
		return api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: the data folders of %s and of its caller belong to different clusters", s.self.Name)
	case own == 0 && right == access.Internal && from.ofNode && s.self.branch() != nil:
		return api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: %s has not joined a cluster yet", s.self.Name)
	}
	return nil
}
