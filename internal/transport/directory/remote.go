package directory

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

// askTimeout bounds the search for a coordinator that lists the nodes.
const askTimeout = 15 * time.Second

// A Remote is a client's way to a node that answers questions about tables. It stays with one node
// for as long as that answers. It is safe for concurrent use.
type Remote struct {
	pool   *rpc.Pool
	folder *trust.Folder
	dial   rpc.DialFunc
	asking singleflight.Group // the leader for nodes
	// failure is why the search for the leader has not succeeded yet, if a try has failed.
	failure atomic.Pointer[error]

	mu        sync.Mutex
	addresses []string // the first is in use
}

// NewRemote returns a remote that reaches nodes through pool, which was made from folder and dial.
func NewRemote(pool *rpc.Pool, folder *trust.Folder, dial rpc.DialFunc) *Remote {
	return &Remote{pool: pool, folder: folder, dial: dial}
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

// address returns the node in use. What it learns does not depend on ctx, which may be too short
// to tell a silent node from a slow one, or to find the leader.
func (r *Remote) address(ctx context.Context) (string, error) {
	if address := r.current(); address != "" {
		return address, nil
	}
	select {
	case result := <-r.asking.DoChan("", func() (any, error) { return r.ask() }):
		return result.Val.(string), result.Err
	case <-ctx.Done():
		if failure := r.failure.Load(); failure != nil {
			return "", *failure
		}
		return "", api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: no leading coordinator has answered; check that most coordinators are running and reachable")
	}
}

// current returns the first node that the pool does not suspect, or "".
func (r *Remote) current() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	for ; len(r.addresses) > 0; r.addresses = r.addresses[1:] {
		if !r.pool.IsSuspect(r.addresses[0]) {
			return r.addresses[0]
		}
	}
	return ""
}

// ask gets some nodes from the leader, and returns the one to use.
func (r *Remote) ask() (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), askTimeout)
	defer cancel()
	// The connections are closed at once, so that a client that only waits keeps none to a coordinator.
	brief := rpc.NewPool(r.folder, r.dial)
	defer brief.Close()
	defer r.pool.AfterClose(cancel)()
	ctx = rpc.ObserveWaits(ctx, func(cause error, _ time.Duration) error {
		r.failure.Store(&cause)
		return nil
	})
	servers, err := api.NewDirectoryClient(rpc.NewLeader(brief, r.folder.Coordinators)).ListServers(ctx, &api.ListServersRequest{})
	if err != nil {
		return "", err
	}
	r.failure.Store(nil)
	if len(servers.Addresses) == 0 {
		return "", api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: no node is live")
	}
	r.mu.Lock()
	r.addresses = slices.Clone(servers.Addresses)
	r.mu.Unlock()
	return cmp.Or(r.current(), servers.Addresses[0]), nil // a suspicion ends only if someone tries again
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
