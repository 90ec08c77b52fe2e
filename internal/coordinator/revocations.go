package coordinator

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

// maxRevocations keeps the whole list, at under 150 bytes each, within a message that any gRPC client accepts.
const maxRevocations = 20_000

// Revoke implements api.AdminServer.
func (c *coordinator) Revoke(ctx context.Context, r *api.RevokeRequest) (*api.RevokeResponse, error) {
	if err := trust.CheckName(r.Name); err != nil {
		return nil, invalid(err)
	}
	by := rpc.Caller(ctx).Name
	if slices.Contains(rpc.Caller(ctx).Names(), r.Name) {
		return nil, refusal(fmt.Errorf("%q are the credentials in use; revoke them with another operator's, so that one is left", by))
	}
	r.Token = tokenOrNew(r.Token)
	l, err := c.confirmed(ctx)
	if err != nil {
		return nil, err
	}
	return once(ctx, l, r, func() (*api.RevokeResponse, error) {
		return &api.RevokeResponse{}, l.changeOnce(r, func() ([]*pb.Command, error) {
			known := r.Force || l.anyProcessHasSeen(ctx, r.Name)
			defer l.rlock()()
			added := l.view.NewRevocations([]*api.Revocation{{Name: r.Name, RevokedBy: by, RevokedUnixMs: time.Now().UnixMilli()}})
			if len(added) > 0 && !known {
				return nil, fmt.Errorf("nothing was revoked, since no running process has seen credentials named %q; "+
					"check the name with `longshore cert show --cluster THEIR-FOLDER`, and if it is right, pass --force", r.Name)
			}
			if len(added) > 0 && len(l.view.Revocations()) >= maxRevocations {
				return nil, fmt.Errorf("a cluster can revoke %d names; change the authority to shut out more", maxRevocations)
			}
			return []*pb.Command{revokeCommand(added)}, nil
		})
	})
}

// anyProcessHasSeen reports whether a live process says that credentials with a name have connected to it.
func (l *leader) anyProcessHasSeen(ctx context.Context, name string) bool {
	addresses := l.otherCoordinators()
	unlock := l.rlock()
	for _, n := range l.view.Nodes() {
		if n.State != pb.NodeRecord_GONE {
			addresses = append(addresses, n.Address)
		}
	}
	unlock()
	ctx, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	var seen atomic.Bool
	var calls sync.WaitGroup
	for _, address := range append(addresses, l.Advertise) {
		calls.Go(func() {
			if reply, _ := pb.NewRevocationsClient(l.pool.Conn(address)).Seen(ctx, &pb.SeenNameRequest{Name: name}); reply.GetSeen() {
				seen.Store(true)
				cancel()
			}
		})
	}
	calls.Wait()
	return seen.Load()
}

func revokeCommand(revocations []*api.Revocation) *pb.Command {
	return &pb.Command{Kind: &pb.Command_Revoke{Revoke: &pb.RevocationList{Revocations: revocations}}}
}

// ListRevocations implements api.AdminServer.
func (c *coordinator) ListRevocations(ctx context.Context, _ *api.ListRevocationsRequest) (*api.ListRevocationsResponse, error) {
	l, err := c.confirmed(ctx)
	if err != nil {
		return nil, err
	}
	defer l.rlock()()
	return &api.ListRevocationsResponse{Revocations: l.view.Revocations()}, nil
}

// adoptRevocations commits those that a node has stored and the catalog lacks, as it may after a forced recovery.
// The node need not be admitted: those that such a recovery shuts out are the likeliest to know more.
func (l *leader) adoptRevocations(h *pb.Hello) error {
	unlock := l.rlock()
	lost := l.view.NewRevocations(h.GetRevocations())
	unlock()
	if len(lost) == 0 {
		return nil
	}
	return l.propose(revokeCommand(lost))
}

// followsCatalog reports whether revocations reach this coordinator through the catalog's log. Otherwise it asks for them.
func (c *coordinator) followsCatalog() bool {
	return c.quorum.Leader() != "" && c.kept.State.Head() != nil
}

func (c *coordinator) otherCoordinators() []string {
	return slices.DeleteFunc(slices.Clone(c.Folder.Coordinators), func(address string) bool { return address == c.Advertise })
}
