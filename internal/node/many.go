package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/base/slab"
	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/storage/engine"
	"github.com/longshore-db/longshore/internal/transport/route"
)

// A direct request for many keys is served as far as they lie in the shard of its first key. The router does the rest.

func (s *kv) WriteMany(ctx context.Context, request *api.WriteManyRequest) (_ *api.WriteManyResponse, err error) {
	if !request.Direct {
		ctx, cancel := withTimeToReply(ctx)
		defer cancel()
		return s.router.WriteMany(ctx, request)
	}
	response := new(api.WriteManyResponse)
	if err := route.CheckWriteMany(request); err != nil || len(request.Writes) == 0 {
		return response, err
	}
	defer s.observe("write_many", time.Now(), &err)
	return response, s.n.serve(ctx, request.Table, request.Writes[0].Key, 0, func(t target) error {
		writes := within(t.replica.state.Load().Span, t.clusterWrites(request.Writes), func(w keys.Write) []byte { return w.Key })
		if len(writes) == 0 {
			return shard.ErrOutside
		}
		response.Left = uint32(len(request.Writes) - len(writes))
		use := useOfWrites(writes...)
		use.Bulk = true
		return t.served(use, t.writeAsLeader(ctx, writes...))
	})
}

func (s *kv) GetMany(ctx context.Context, request *api.GetManyRequest) (_ *api.GetManyResponse, err error) {
	if !request.Direct {
		ctx, cancel := withTimeToReply(ctx)
		defer cancel()
		return s.router.GetMany(ctx, request)
	}
	response := new(api.GetManyResponse)
	if err := route.CheckGetMany(request); err != nil || len(request.Keys) == 0 {
		return response, err
	}
	defer s.observe("get_many", time.Now(), &err)
	return response, s.n.serve(ctx, request.Table, request.Keys[0], 0, func(t target) error {
		wanted := make([][]byte, len(request.Keys))
		var memory slab.Bytes
		for i, key := range request.Keys {
			wanted[i] = memory.Concat(t.key[:keys.PrefixLen], key)
		}
		return t.read(ctx, keys.Around(wanted...), func(state *shard.State, _ *engine.Lease) (err error) {
			held := within(state.Span, wanted, func(key []byte) []byte { return key })
			response.Left, response.TableId = uint32(len(wanted)-len(held)), t.table.ClientID()
			response.Results, err = t.replica.lookUp(ctx, held, request, time.Now())
			return t.served(useOfLookups(response.Results), err)
		})
	})
}

// within returns the items before the first whose key is outside span.
func within[T any](span keys.Span, items []T, key func(T) []byte) []T {
	if outside := slices.IndexFunc(items, func(item T) bool { return !span.Contains(key(item)) }); outside >= 0 {
		return items[:outside]
	}
	return items
}

// lookUpTime is how long a multi-get may keep its shard's orders waiting before it leaves its other key groups to another request.
const lookUpTime = time.Second

// lookUp reads keys at one moment, and omits those from the first on for which the request has no room or no time.
// Past that time it finishes a key group, unless a change of the shard waits, and so all its other requests. It needs r.mu for reading.
func (r *replica) lookUp(ctx context.Context, wanted [][]byte, request *api.GetManyRequest, began time.Time) ([]*api.Lookup, error) {
	results := route.NewLookups(len(wanted), api.Lookup_OUTCOME_OMITTED)
	room := route.MaxValueBytes(request)
	var gaveUp error
	var values slab.Bytes
	err := r.lease.GetMany(wanted, func(i int, value []byte, found bool) bool {
		switch room -= len(value); {
		case room < 0 && (i > 0 || request.Small):
			return false
		case found:
			results[i].Outcome, results[i].Value = api.Lookup_OUTCOME_FOUND, values.Concat(value)
		default:
			results[i].Outcome = api.Lookup_OUTCOME_ABSENT
		}
		if room < 0 || i+1 == len(wanted) || time.Since(began) < lookUpTime {
			return room >= 0
		}
		// A key group is read at one moment or not at all.
		if !keys.Together(request.Keys[i], request.Keys[i+1]) {
			return false
		}
		if gaveUp = ctx.Err(); time.Since(began) > route.Timeout {
			gaveUp = fmt.Errorf("reading the keys of one group took over %v; ask for fewer at once", route.Timeout)
		} else if parallel.WriterWaits(&r.mu) || r.lease.ChangeWaits() {
			gaveUp = errors.New("a slow read of one key group gave way to a change of its shard")
		}
		return gaveUp == nil
	})
	return results, cmp.Or(err, gaveUp)
}

// withTimeToReply brings a deadline forward. Otherwise one shard that is down would keep the caller from hearing about the others.
func withTimeToReply(ctx context.Context) (context.Context, context.CancelFunc) {
	deadline, ok := ctx.Deadline()
	if !ok {
		return ctx, func() {}
	}
	return context.WithDeadline(ctx, deadline.Add(-time.Until(deadline)/10))
}
