package node

import (
	"bytes"
	"context"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/node/meter"
	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/storage/engine"
	"github.com/longshore-db/longshore/internal/transport/route"
	"github.com/longshore-db/longshore/internal/transport/scanpage"
)

// A page of a scan stops before it passes either limit, but holds at least one pair.
const (
	pageBytes = 1 << 20
	pagePairs = 1 << 14
)

// divideTimeout is how long a page waits for its divisions. A slow disk yields fewer.
const divideTimeout = 100 * time.Millisecond

// kv serves api.KV. A request that is not direct goes through the router, which
// sends it, as a direct one, to the shard's leader, even if that is this node.
type kv struct {
	api.UnimplementedKVServer
	n      *node
	router *route.Router
}

func (s *kv) Get(ctx context.Context, request *api.GetRequest) (_ *api.GetResponse, err error) {
	if err := route.CheckPair(request.Table, request.Key, nil); err != nil {
		return nil, err
	}
	if !request.Direct {
		return s.router.Get(ctx, request)
	}
	defer s.observe("get", time.Now(), &err)
	var value []byte
	var found bool
	err = s.n.serve(ctx, request.Table, request.Key, 0, func(t target) error {
		return t.read(ctx, keys.Around(t.key), func(_ *shard.State, lease *engine.Lease) (err error) {
			value, found, err = lease.Get(t.key)
			return t.served(meter.Use{Keys: 1, Bytes: len(value)}, err)
		})
	})
	if err != nil {
		return nil, err
	}
	if !found {
		return nil, api.Errorf(api.Reason_REASON_NO_SUCH_KEY, "no such key in table %q", request.Table)
	}
	return &api.GetResponse{Value: value}, nil
}

func (s *kv) Put(ctx context.Context, request *api.PutRequest) (_ *api.PutResponse, err error) {
	if err := route.CheckPair(request.Table, request.Key, request.Value); err != nil {
		return nil, err
	}
	if !request.Direct {
		return s.router.Put(ctx, request)
	}
	defer s.observe("put", time.Now(), &err)
	return &api.PutResponse{}, s.n.serve(ctx, request.Table, request.Key, 0, func(t target) error {
		write := keys.Write{Key: t.key, Value: request.Value}
		return t.served(useOfWrites(write), t.writeAsLeader(ctx, write))
	})
}

func (s *kv) Delete(ctx context.Context, request *api.DeleteRequest) (_ *api.DeleteResponse, err error) {
	if err := route.CheckPair(request.Table, request.Key, nil); err != nil {
		return nil, err
	}
	if !request.Direct {
		return s.router.Delete(ctx, request)
	}
	defer s.observe("delete", time.Now(), &err)
	return &api.DeleteResponse{}, s.n.serve(ctx, request.Table, request.Key, 0, func(t target) error {
		write := keys.Write{Key: t.key, Delete: true}
		return t.served(useOfWrites(write), t.writeAsLeader(ctx, write))
	})
}

func (s *kv) Scan(ctx context.Context, request *api.ScanRequest) (page *api.ScanResponse, err error) {
	if err := route.CheckScan(request); err != nil {
		return nil, err
	}
	if !request.Direct {
		return s.router.Scan(ctx, request)
	}
	defer s.observe("scan", time.Now(), &err)
	if err := s.n.names.CheckHistory(ctx, request.Table, request.History); err != nil {
		return nil, err
	}
	err = s.n.serve(ctx, request.Table, request.Start, request.TableId, func(t target) error {
		return t.read(ctx, scanSpan(t.table.ID, request), func(state *shard.State, lease *engine.Lease) (err error) {
			if page, err = scanPage(ctx, lease, state.Span, t.table.ID, request); err == nil {
				page.TableId, page.History = t.table.ClientID(), t.table.History()
			}
			return t.served(useOfScan(request, page), err)
		})
	})
	return page, err
}

func scanSpan(table uint64, request *api.ScanRequest) keys.Span {
	span := keys.Span{Start: keys.Encode(table, request.Start), End: keys.TableSpan(table).End}
	if len(request.End) > 0 {
		span.End = keys.Encode(table, request.End)
	}
	return span
}

// scanPage reads from the request's start, which lies in held, to the end of
// the page, the request or the shard.
func scanPage(ctx context.Context, lease *engine.Lease, held keys.Span, table uint64, request *api.ScanRequest) (*api.ScanResponse, error) {
	span := scanSpan(table, request)
	if bytes.Compare(span.Start, span.End) >= 0 {
		return new(api.ScanResponse), nil
	}
	limit := pagePairs
	if request.Limit > 0 {
		limit = int(min(request.Limit, pagePairs))
	}
	pairs, large := scanpage.NewBuilder(), []byte(nil)
	next, err := lease.ScanPage(span, limit, pageBytes, func(key, value []byte) {
		if request.Small && len(key)+len(value) > pageBytes { // such a pair is alone on its page
			large = bytes.Clone(key[keys.PrefixLen:])
		} else {
			pairs.Add(key[keys.PrefixLen:], value)
		}
	})
	page := pairs.Page()
	if err != nil {
		return nil, err
	}
	if large != nil {
		page.Next, page.Large = large, true
		return page, nil
	}
	if next != nil && request.Divide {
		page.Divisions = divideScan(ctx, lease, held, keys.Span{Start: next, End: span.End})
	}
	if next == nil && bytes.Compare(held.End, span.End) < 0 {
		next = held.End
	}
	if next != nil {
		_, page.Next = keys.Decode(next)
	}
	return page, nil
}

// divideScan returns a page's divisions. rest is what its request has after the page, and begins in held.
func divideScan(ctx context.Context, lease *engine.Lease, held, rest keys.Span) (divisions [][]byte) {
	const parts, partBytes = 64, pageBytes * 15 / 4 // a little under four pages, so that few need a fifth
	ctx, cancel := context.WithTimeout(ctx, divideTimeout)
	defer cancel()
	edges := lease.Divide(ctx, rest.Intersect(held), parts, partBytes)
	if len(edges) < parts && ctx.Err() == nil && bytes.Compare(held.End, rest.End) < 0 {
		edges = append(edges, held.End)
	}
	for _, edge := range edges {
		if key := edge[keys.PrefixLen:]; len(key) <= pageBytes/parts { // so that all fit in a page's bytes
			divisions = append(divisions, key)
		}
	}
	return divisions
}

// observe counts a request.
func (s *kv) observe(method string, began time.Time, err *error) {
	s.n.metrics.request(method, api.ReasonOf(*err), time.Since(began))
	s.n.noteClient()
}

// noteClient has background work make room for clients, who wait for this node's disk and link.
func (n *node) noteClient() {
	n.engine.Budget().NoteClient()
	n.link.NoteClient()
}
