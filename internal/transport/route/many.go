package route

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

const (
	// maxParts is how many shards one request calls at once. A part gives up its place when it has to try again,
	// or after placeTime, so that shards which are down keep no others waiting.
	maxParts  = 64
	placeTime = 250 * time.Millisecond
	// partBytes is about what a part's goroutine and call take.
	partBytes = 16 << 10
	// maxValueBytes is the most that api.GetManyRequest's max_bytes can allow.
	maxValueBytes = 2 << 20
)

// WriteMany sends each shard its writes, at most once. An error means that none was sent.
func (r *Router) WriteMany(ctx context.Context, request *api.WriteManyRequest) (*api.WriteManyResponse, error) {
	if err := CheckWriteMany(request); err != nil {
		return nil, err
	}
	items := make([]item, len(request.Writes))
	for i, w := range request.Writes {
		items[i] = item{w.Key, uint32(i)}
	}
	s := &scatter{router: r, table: request.Table, write: true}
	s.invoke = func(ctx context.Context, kv api.KVClient, options []grpc.CallOption, _ *call, part []item) (uint32, error) {
		direct := &api.WriteManyRequest{Table: request.Table, Writes: pick(request.Writes, part), Direct: true}
		response, err := kv.WriteMany(ctx, direct, options...)
		return response.GetLeft(), err
	}
	return &api.WriteManyResponse{Failed: s.run(ctx, items)}, nil
}

// GetMany asks each shard for its keys. Each gets a share of the response's room, by its number of keys.
// If the table is replaced between two answers, it asks them all again.
func (r *Router) GetMany(ctx context.Context, request *api.GetManyRequest) (*api.GetManyResponse, error) {
	if err := CheckGetMany(request); err != nil {
		return nil, err
	}
	ctx, cancel := withDefaultTimeout(ctx)
	defer cancel()
	for {
		var from TableIDs
		response := r.getParts(ctx, request, &from)
		if !from.Mixed() {
			response.TableId = from.first.Load()
			return response, nil
		}
	}
}

// TableIDs notes which tables the answers to one read have come from. The zero value has none. It is safe for concurrent use.
type TableIDs struct {
	first atomic.Uint64
	mixed atomic.Bool
}

// Note takes an answer's id, or zero if it has no results.
func (t *TableIDs) Note(id uint64) {
	if t.first.CompareAndSwap(0, id); id != 0 && t.first.Load() != id {
		t.mixed.Store(true)
	}
}

// Mixed reports whether two ids differ. The answers must then not be joined.
func (t *TableIDs) Mixed() bool { return t.mixed.Load() }

func (r *Router) getParts(ctx context.Context, request *api.GetManyRequest, from *TableIDs) *api.GetManyResponse {
	items := make([]item, len(request.Keys))
	for i, key := range request.Keys {
		items[i] = item{key, uint32(i)}
	}
	response := &api.GetManyResponse{Results: NewLookups(len(items), api.Lookup_OUTCOME_FAILED)}
	s := &scatter{router: r, table: request.Table}
	s.invoke = func(ctx context.Context, kv api.KVClient, options []grpc.CallOption, c *call, part []item) (uint32, error) {
		direct := &api.GetManyRequest{
			Table: request.Table, Keys: pick(request.Keys, part), Direct: true, Small: request.Small || part[0].position != items[0].position,
			MaxBytes: uint32(max(1, MaxValueBytes(request)*len(part)/len(items))),
		}
		found, err := c.getWithID(ctx, kv, direct, options)
		from.Note(found.GetTableId())
		size := 0
		for i, result := range found.GetResults() {
			into := response.Results[part[i].position]
			into.Outcome, into.Value, size = result.Outcome, result.Value, size+len(result.Value)
		}
		rpc.Keep(ctx, size)
		return found.GetLeft(), err
	}
	response.Failed = s.run(ctx, items)
	return response
}

// getWithID sends a direct request, and returns an answer that names its table. A node of the sixth release or before names it only
// in scans. It serves no table from before the route's, so its answer is from that one if a later scan still is.
func (c *call) getWithID(ctx context.Context, kv api.KVClient, direct *api.GetManyRequest, options []grpc.CallOption) (*api.GetManyResponse, error) {
	for before := c.route.table; ; {
		found, err := kv.GetMany(ctx, direct, options...)
		if err != nil || found.TableId != 0 {
			return found, err
		}
		after, err := kv.Scan(ctx, &api.ScanRequest{Table: direct.Table, Start: direct.Keys[0], End: direct.Keys[0], Limit: 1, Small: true, Direct: true})
		if err != nil {
			return nil, err
		} else if after.TableId == before {
			found.TableId = before
			return found, nil
		}
		before = after.TableId
		c.refreshLater()
	}
}

// MaxValueBytes returns the room for values in the response to a request.
func MaxValueBytes(request *api.GetManyRequest) int {
	return int(min(cmp.Or(request.MaxBytes, maxValueBytes), maxValueBytes))
}

// NewLookups returns count results that have one outcome.
func NewLookups(count int, outcome api.Lookup_Outcome) []*api.Lookup {
	messages, results := make([]api.Lookup, count), make([]*api.Lookup, count)
	for i := range messages {
		messages[i].Outcome, results[i] = outcome, &messages[i]
	}
	return results
}

// An item is one of a request's keys or writes.
type item struct {
	key      []byte
	position uint32
}

func pick[T any](all []T, part []item) []T {
	picked := make([]T, len(part))
	for i, item := range part {
		picked[i] = all[item.position]
	}
	return picked
}

// A scatter is one request on its way to the leaders of several shards.
type scatter struct {
	router *Router
	table  string
	write  bool
	// invoke sends a node some items, and returns how many at their end lay beyond its shard.
	invoke func(context.Context, api.KVClient, []grpc.CallOption, *call, []item) (left uint32, _ error)

	mu     sync.Mutex
	failed []*api.FailedPart
}

// run sorts items by key, sends each shard its part, and returns the parts that failed. Items of one key or key group stay in order, in one part.
func (s *scatter) run(ctx context.Context, items []item) []*api.FailedPart {
	ctx, cancel := withDefaultTimeout(ctx)
	defer cancel()
	slices.SortFunc(items, func(a, b item) int {
		if order := bytes.Compare(a.key, b.key); order != 0 {
			return order
		}
		return cmp.Compare(a.position, b.position)
	})
	var parts sync.WaitGroup
	places := make(chan struct{}, maxParts)
	start := func(part []item) {
		places <- struct{}{}
		parts.Go(func() {
			var leave sync.Once
			defer leave.Do(func() { <-places })
			standAside := func() { leave.Do(func() { rpc.Keep(ctx, partBytes); <-places }) }
			defer time.AfterFunc(placeTime, standAside).Stop()
			s.send(ctx, part, standAside)
		})
	}
	// Keys with cached routes go first, so that they work while the catalog is down.
	routed, unrouted := divide(items, func(key []byte) *route { return s.router.routes.find(s.table, key) })
	for _, part := range routed {
		start(part)
	}
	for len(unrouted) > 0 {
		c := call{router: s.router, table: s.table, key: unrouted[0].key}
		if err := c.retry(ctx, func(context.Context) error { return nil }); err != nil {
			s.fail(unrouted, err)
			break
		}
		part := c.route.leading(unrouted)
		start(part)
		unrouted = unrouted[len(part):]
	}
	parts.Wait()
	return s.failed
}

// divide returns the parts of sorted items that find has routes for, and the other items. Another call may
// add a route at any moment, so find is not asked about a key once an earlier one of its group has had none.
func divide(items []item, find func(key []byte) *route) (routed [][]item, unrouted []item) {
	for len(items) > 0 {
		var r *route
		if unrouted == nil || !keys.Together(items[0].key, unrouted[len(unrouted)-1].key) {
			r = find(items[0].key)
		}
		if r == nil {
			unrouted, items = append(unrouted, items[0]), items[1:]
			continue
		}
		part := r.leading(items)
		routed, items = append(routed, part), items[len(part):]
	}
	return routed, unrouted
}

// send delivers items that were last known to lie in one shard. If that has been split, it goes on with the next.
func (s *scatter) send(ctx context.Context, items []item, onRetry func()) {
	for len(items) > 0 {
		part, left := items, uint32(0)
		c := call{router: s.router, table: s.table, key: items[0].key, write: s.write, onRetry: onRetry}
		c.invoke = func(ctx context.Context, kv api.KVClient, options []grpc.CallOption) (err error) {
			part = c.route.leading(items)
			left, err = s.invoke(ctx, kv, options, &c, part)
			return err
		}
		if err := c.retry(ctx, c.tryReplicas); err != nil {
			s.fail(part, err)
		} else if left > 0 {
			c.refreshLater()
		}
		items = items[len(part)-int(left):]
	}
}

func (s *scatter) fail(part []item, err error) {
	failed := api.NewFailedPart(err)
	for _, item := range part {
		failed.Positions = append(failed.Positions, item.position)
	}
	slices.Sort(failed.Positions)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failed = append(s.failed, failed)
}

// leading returns those of some sorted items that come before r's end.
func (r *route) leading(items []item) []item {
	return items[:sort.Search(len(items), func(i int) bool { return !r.endsAfter(items[i].key) })]
}
