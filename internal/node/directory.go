package node

import (
	"context"

	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/transport/directory"
	"github.com/longshore-db/longshore/internal/transport/route"
)

// tables serves api.Directory, so that clients need not find the leading coordinator, nor load it.
type tables struct {
	api.UnsafeDirectoryServer
	*directory.Server
	leader  api.DirectoryClient
	locator *directory.Locator // also used for the node's own look-ups
}

func newTables(coordinator grpc.ClientConnInterface) *tables {
	t := &tables{
		Server: directory.ForNode(pb.NewTableFeedClient(coordinator)),
		leader: api.NewDirectoryClient(coordinator),
	}
	t.locator = directory.NewLocator(t.leader, t.Hidden)
	return t
}

func (t *tables) Locate(ctx context.Context, request *api.LocateRequest) (*api.LocateResponse, error) {
	if err := t.Admit(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, route.Timeout)
	defer cancel()
	return t.locator.Locate(ctx, request)
}

func (t *tables) ListServers(ctx context.Context, request *api.ListServersRequest) (*api.ListServersResponse, error) {
	if err := t.Admit(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, route.Timeout)
	defer cancel()
	return t.leader.ListServers(ctx, request)
}
