// Package client reads and writes the tables of a Longshore cluster.
//
// Reads, writes, conditions and a [Batch] are linearizable. A client finds each key's shard
// by itself and rides out elections, restarts and moves. It repeats a write only
// when the write certainly was not applied: see [ErrOutcomeUnknown].
package client

import (
	"cmp"
	"context"
	"net"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/transport/access"
	"github.com/longshore-db/longshore/internal/transport/directory"
	"github.com/longshore-db/longshore/internal/transport/route"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

// DefaultTimeout is how long a request is tried for, unless [WithTimeout] says
// otherwise.
const DefaultTimeout = route.Timeout

// Client is a connection to a cluster. It is safe for concurrent use, and a
// process needs only one.
type Client struct {
	pool               *rpc.Pool
	router             *route.Router
	leader             api.DirectoryClient
	admin              api.AdminClient
	grant              *access.Grant
	nodes              *directory.Remote
	timeout            time.Duration
	sending, receiving window
	closed             context.Context // done after Close
	close              context.CancelFunc
}

// An Option adjusts [Open].
type Option func(*options)

type options struct {
	dial    rpc.DialFunc
	timeout time.Duration
}

// WithDialer makes the client open its connections with dial. TLS runs on top.
func WithDialer(dial func(ctx context.Context, network, address string) (net.Conn, error)) Option {
	return func(o *options) { o.dial = dial }
}

// WithTimeout bounds each request with its retries: one Get, Put, Delete or Commit, one page of
// a scan or listing, or one part of a GetMany or of a Writer's writes. An earlier deadline of the context wins.
func WithTimeout(timeout time.Duration) Option {
	return func(o *options) { o.timeout = timeout }
}

// Open returns a client of the cluster whose addresses and credentials are in
// dir, a folder made by `longshore up` or `longshore cert issue`. It connects on
// first use.
func Open(dir string, opts ...Option) (*Client, error) {
	var o options
	for _, opt := range opts {
		opt(&o)
	}
	folder, err := trust.Load(dir)
	if err != nil {
		return nil, err
	}
	pool := rpc.NewPool(folder, o.dial)
	coordinators := rpc.NewLeader(pool, folder.Coordinators)
	leader := api.NewDirectoryClient(coordinators)
	nodes := directory.NewRemote(pool, folder, o.dial)
	c := &Client{
		pool:    pool,
		router:  route.New(pool, directory.NewLocator(leader, nodes.Hidden)),
		leader:  leader,
		admin:   api.NewAdminClient(coordinators),
		grant:   access.GrantTo(folder.Holder),
		nodes:   nodes,
		timeout: cmp.Or(o.timeout, DefaultTimeout),
	}
	c.closed, c.close = context.WithCancel(context.Background())
	return c, nil
}

// Close ends the requests in flight and closes the connections.
func (c *Client) Close() error {
	c.close()
	c.pool.Close()
	return nil
}

// Get returns a key's value, which may be empty, or [ErrNoSuchKey].
func (c *Client) Get(ctx context.Context, table string, key []byte) ([]byte, error) {
	response, err := request(ctx, c, c.router.Get, &api.GetRequest{Table: table, Key: key})
	return response.GetValue(), err
}

// Put sets a key's value. When it returns nil, the write is durable on a
// majority of the shard's replicas.
func (c *Client) Put(ctx context.Context, table string, key, value []byte) error {
	_, err := request(ctx, c, c.router.Put, &api.PutRequest{Table: table, Key: key, Value: value})
	return err
}

// Delete removes a key. It is no error if there is none.
func (c *Client) Delete(ctx context.Context, table string, key []byte) error {
	_, err := request(ctx, c, c.router.Delete, &api.DeleteRequest{Table: table, Key: key})
	return err
}

// request makes one of the router's calls, within the client's timeout and life.
func request[In, Out any](ctx context.Context, c *Client, call func(context.Context, In) (Out, error), in In) (out Out, err error) {
	if c.closed.Err() != nil {
		return out, ErrClosed
	}
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	defer context.AfterFunc(c.closed, cancel)()
	out, err = call(ctx, in)
	return out, translate(ctx, err)
}
