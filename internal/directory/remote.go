package directory

import (
	"context"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/rpc"
	"github.com/longshore-db/longshore/internal/trust"
)

// A Remote is a client's way to a node that answers questions about tables. It stays with one node
// for as long as that answers. It is safe for concurrent use.
type Remote struct {
	pool   *rpc.Pool
	folder *trust.Folder
	dial   rpc.DialFunc
	asking chan struct{} // holds a token while the leader is asked for nodes

	mu        sync.Mutex
	addresses []string // the first is in use
}

// NewRemote returns a remote that reaches nodes through pool, which was made from folder and dial.
func NewRemote(pool *rpc.Pool, folder *trust.Folder, dial rpc.DialFunc) *Remote {
	return &Remote{pool: pool, folder: folder, dial: dial, asking: make(chan struct{}, 1)}
}

// Open returns a node, and a context for one call to it that ends if the node falls silent. The
// caller passes that call's error to done.
func (r *Remote) Open(ctx context.Context) (_ context.Context, _ api.DirectoryClient, done func(error), _ error) {
	address, err := r.address(ctx)
	if err != nil {
		return nil, nil, nil, err
	}
	watched, cancel := r.pool.Watch(ctx, address)
	return watched, api.NewDirectoryClient(r.pool.Conn(address)), func(err error) {
		cancel()
		if ctx.Err() == nil && Unanswered(err) {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.addresses = slices.DeleteFunc(r.addresses, func(a string) bool { return a == address })
		}
	}, nil
}

// Unanswered reports whether err says that a server could not answer, so that another may.
func Unanswered(err error) bool {
	code := status.Code(err)
	return code == codes.Unavailable || code == codes.Canceled || code == codes.DeadlineExceeded
}

func (r *Remote) address(ctx context.Context) (string, error) {
	if address := r.current(nil); address != "" {
		return address, nil
	}
	select {
	case r.asking <- struct{}{}:
		defer func() { <-r.asking }()
	case <-ctx.Done():
		return "", status.FromContextError(ctx.Err()).Err()
	}
	if address := r.current(nil); address != "" {
		return address, nil
	}
	// The connections are closed at once, so that a client that only waits keeps none to a coordinator.
	brief := rpc.NewPool(r.folder, r.dial)
	defer brief.Close()
	servers, err := api.NewDirectoryClient(rpc.NewLeader(brief, r.folder.Coordinators)).ListServers(ctx, &api.ListServersRequest{})
	if err != nil {
		return "", err
	}
	if len(servers.Addresses) == 0 {
		return "", api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: no node is live")
	}
	return r.current(servers.Addresses), nil
}

// current adds addresses, and returns the one in use or "".
func (r *Remote) current(add []string) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.addresses = append(r.addresses, add...); len(r.addresses) == 0 {
		return ""
	}
	return r.addresses[0]
}

// Hidden is [Server.Hidden], asked of a node.
func (r *Remote) Hidden(ctx context.Context, name string) error {
	ctx, node, done, err := r.Open(ctx)
	if err != nil {
		return err
	}
	_, err = node.Locate(ctx, &api.LocateRequest{Table: name})
	done(err)
	return err
}
