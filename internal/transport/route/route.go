// Package route takes a request for a table's key to the node that leads the
// key's shard. Clients use it, and so do nodes that forward requests.
//
// Routes come from the catalog and are only hints: nodes check every request.
// So a cached route is used until a better one arrives, even while the catalog
// is down.
//
// A read is repeated freely. A write is repeated only when it certainly was not
// applied, because it was never sent or a node refused it. Otherwise it fails
// with the reason OUTCOME_UNKNOWN: a second copy could land after another
// client's write and undo it.
package route

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/scanpage"
)

// Timeout bounds a call whose context has no deadline.
const Timeout = 15 * time.Second

// Router sends requests to shard leaders. Its methods match api.KVServer's, and
// send every request with direct set. Errors are gRPC statuses that a server may
// return as they are. It is safe for concurrent use.
type Router struct {
	pool      *rpc.Pool
	directory Catalog
	routes    *cache
	suspects  suspects
	retries   *retryLimit
}

// Catalog is the part of api.DirectoryClient that looks tables up.
type Catalog interface {
	Locate(context.Context, *api.LocateRequest, ...grpc.CallOption) (*api.LocateResponse, error)
}

// New returns a router that reaches nodes through pool, and looks tables up in directory.
func New(pool *rpc.Pool, directory Catalog) *Router {
	return &Router{
		pool:      pool,
		directory: directory,
		routes:    newCache(cacheBytes),
		suspects:  suspects{check: healthCheck(pool)},
		retries:   newRetryLimit(),
	}
}

// Get reads a key.
func (r *Router) Get(ctx context.Context, request *api.GetRequest) (*api.GetResponse, error) {
	if err := CheckPair(request.Table, request.Key, nil); err != nil {
		return nil, err
	}
	direct := &api.GetRequest{Table: request.Table, Key: request.Key, Direct: true}
	return send(ctx, call{router: r, table: request.Table, key: request.Key}, api.KVClient.Get, direct)
}

// Put writes a key, at most once.
func (r *Router) Put(ctx context.Context, request *api.PutRequest) (*api.PutResponse, error) {
	if err := CheckPair(request.Table, request.Key, request.Value); err != nil {
		return nil, err
	}
	direct := &api.PutRequest{Table: request.Table, Key: request.Key, Value: request.Value, Direct: true}
	return send(ctx, call{router: r, table: request.Table, key: request.Key, write: true}, api.KVClient.Put, direct)
}

// Delete removes a key, at most once.
func (r *Router) Delete(ctx context.Context, request *api.DeleteRequest) (*api.DeleteResponse, error) {
	if err := CheckPair(request.Table, request.Key, nil); err != nil {
		return nil, err
	}
	direct := &api.DeleteRequest{Table: request.Table, Key: request.Key, Direct: true}
	return send(ctx, call{router: r, table: request.Table, key: request.Key, write: true}, api.KVClient.Delete, direct)
}

// Commit applies an atomic batch, at most once.
func (r *Router) Commit(ctx context.Context, request *api.CommitRequest) (*api.CommitResponse, error) {
	if err := CheckCommit(request); err != nil {
		return nil, err
	}
	direct := &api.CommitRequest{Table: request.Table, Conditions: request.Conditions, Writes: request.Writes, Direct: true}
	return send(ctx, call{router: r, table: request.Table, key: request.Writes[0].Key, write: true}, api.KVClient.Commit, direct)
}

// ErrLargePair ends a scan under [SmallPairs]. Nothing from that pair on has been returned.
var ErrLargePair = errors.New("the next pair is larger than a page")

type smallPairsKey struct{}

// SmallPairs returns a context under which a scan stops before a pair that is larger than a page.
func SmallPairs(ctx context.Context) context.Context {
	return context.WithValue(ctx, smallPairsKey{}, true)
}

type sharedPairsKey struct{}

// SharedPairs returns a context under which the pairs of a client's page share their memory, for a caller that keeps all or none.
func SharedPairs(ctx context.Context) context.Context {
	return context.WithValue(ctx, sharedPairsKey{}, true)
}

// SharesPairs reports whether ctx comes from [SharedPairs].
func SharesPairs(ctx context.Context) bool { return ctx.Value(sharedPairsKey{}) != nil }

// Scan reads one page, whose pairs only package scanpage can show.
func (r *Router) Scan(ctx context.Context, request *api.ScanRequest) (*api.ScanResponse, error) {
	if err := CheckScan(request); err != nil {
		return nil, err
	}
	onlySmall := ctx.Value(smallPairsKey{}) != nil
	direct := &api.ScanRequest{
		Table: request.Table, Start: request.Start, End: request.End, Limit: request.Limit, TableId: request.TableId, Direct: true,
		Small: request.Small || onlySmall, Divide: request.Divide, History: request.History,
	}
	scan := func(kv api.KVClient, ctx context.Context, request *api.ScanRequest, options ...grpc.CallOption) (*api.ScanResponse, error) {
		return kv.Scan(ctx, request, append(options, scanpage.Encoded)...)
	}
	page, err := send(ctx, call{router: r, table: request.Table, key: request.Start}, scan, direct)
	if RestoringAnother(err, request.TableId) {
		return nil, ScannedTableGone(request.Table)
	}
	if onlySmall && page.GetLarge() {
		return nil, ErrLargePair
	}
	return page, err
}

// RestoringAnother reports whether err says that a name means a hidden table other than the one
// with that id. An id of 0 stands for any table.
func RestoringAnother(err error, id uint64) bool {
	hidden := api.FailureOf(err).GetTableId()
	return id != 0 && hidden != 0 && hidden != id
}

// ScannedTableGone is the error for a later page of a scan whose name now means another table.
func ScannedTableGone(name string) error {
	return api.Errorf(api.Reason_REASON_NO_SUCH_TABLE, "no such table: %q was replaced, dropped or renamed during the scan", name)
}

// termlessSigned is the length of a signed table before cluster version 6, when some nodes refuse a scan that has a history.
const termlessSigned = 48

// Boundaries says how a table is divided.
type Boundaries struct {
	TableID uint64
	History []byte   // for api.ScanRequest
	Keys    [][]byte // at which its second and later shards begin
}

// Boundaries looks a table up. If the catalog is down, the keys are as last heard. The id is always current.
func (r *Router) Boundaries(ctx context.Context, table string) (*Boundaries, error) {
	if err := invalid(backup.CheckTableName(table)); err != nil {
		return nil, err
	}
	ctx, cancel := withDefaultTimeout(ctx)
	defer cancel()
	found := new(Boundaries)
	for c := (call{router: r, table: table, stale: true}); ; {
		if err := c.retry(ctx, func(context.Context) error { return nil }); err != nil {
			return nil, err
		}
		if c.key == nil {
			found.TableID = c.route.table
			if signed := *c.route.signed.Load(); len(signed) > termlessSigned {
				found.History = []byte(signed)
			}
			if !c.located {
				// The cached id may be a dropped table's. A shard's leader knows; no key lies in this range.
				page, err := r.Scan(ctx, &api.ScanRequest{Table: table, End: []byte{0}})
				if err != nil {
					return nil, err
				}
				found.TableID, found.History = page.TableId, page.History
			}
		}
		if len(c.route.end) == 0 {
			return found, nil
		}
		found.Keys = append(found.Keys, c.route.end)
		next := r.routes.find(table, c.route.end)
		c = call{router: r, table: table, key: c.route.end, stale: next != nil && next.trimmed}
	}
}

// send makes a call with one of api.KVClient's methods.
func send[Request, Response any](
	ctx context.Context, c call,
	method func(api.KVClient, context.Context, *Request, ...grpc.CallOption) (*Response, error), request *Request,
) (response *Response, err error) {
	ctx, cancel := withDefaultTimeout(ctx)
	defer cancel()
	c.invoke = func(ctx context.Context, kv api.KVClient, options []grpc.CallOption) error {
		response, err = method(kv, ctx, request, options...)
		return err
	}
	if err := c.retry(ctx, c.tryReplicas); err != nil {
		return nil, err
	}
	return response, nil
}

func withDefaultTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, ok := ctx.Deadline(); ok {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, Timeout)
}
