package names

import (
	"context"
	"errors"
	"slices"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/transport/route"
)

type downCatalog struct{}

func (downCatalog) Locate(context.Context, *api.LocateRequest, ...grpc.CallOption) (*api.LocateResponse, error) {
	return nil, errors.New("no quorum")
}

func TestOnlyWhatTheCatalogSignedIsBelieved(t *testing.T) {
	cache, key := New(downCatalog{}), Key{Cluster: 7, Lineage: 1}
	first, second := Table{ID: 4, Version: 1, MinRevision: 2, AsOf: 10}, Table{ID: 3, Version: 2, AsOf: 20}
	expect := func(what string, signed []byte, want Table) {
		t.Helper()
		ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs(route.SignedTableHeader, string(signed)))
		if got, err := cache.Get(ctx, "t"); got != want || (err == nil) != (want != Table{}) {
			t.Errorf("%s: got %+v, %v", what, got, err)
		}
	}
	expect("before any orders", Key{}.Sign("t", first), Table{})
	cache.Follow(key)
	expect("another name", key.Sign("u", first), Table{})
	expect("another cluster", Key{Cluster: 8, Lineage: 1}.Sign("t", first), Table{})
	for i := range key.Sign("t", first) {
		changed := key.Sign("t", first)
		expect("cut short", changed[:i], Table{})
		changed[i]++
		expect("a changed byte", changed, Table{})
	}
	expect("a true answer", key.Sign("t", first), first)
	expect("none", nil, first)
	expect("a later answer", key.Sign("t", second), second)
	expect("an earlier answer", key.Sign("t", first), second)
	expect("a later one of another lineage", Key{Cluster: 7, Lineage: 2}.Sign("t", Table{ID: 3, AsOf: 30}), Table{})
	cache.Follow(Key{Cluster: 7, Lineage: 2})
	expect("from before a forced recovery", key.Sign("t", second), Table{})
}

type signingCatalog Key

func (k signingCatalog) Locate(_ context.Context, r *api.LocateRequest, _ ...grpc.CallOption) (*api.LocateResponse, error) {
	return &api.LocateResponse{TableId: 4, SignedTable: Key(k).Sign(r.Table, Table{ID: 4, AsOf: 10})}, nil
}

func TestAnAnswerFromAnotherLineageIsNotUsed(t *testing.T) {
	cache := New(signingCatalog{Cluster: 7, Lineage: 2})
	cache.Follow(Key{Cluster: 7, Lineage: 1})
	if _, err := cache.Get(t.Context(), "t"); api.ReasonOf(err) != api.Reason_REASON_UNAVAILABLE {
		t.Errorf("before the node has joined: %v", err)
	}
	cache.Follow(Key{Cluster: 7, Lineage: 2})
	if table, err := cache.Get(t.Context(), "t"); err != nil || table.ID != 4 {
		t.Errorf("once it has: %+v, %v", table, err)
	}
}

type trailerStream struct {
	grpc.ServerTransportStream
	trailer metadata.MD
}

func (s *trailerStream) SetTrailer(trailer metadata.MD) error {
	s.trailer = metadata.Join(s.trailer, trailer)
	return nil
}

func TestASenderWithAnEarlierAnswerIsGivenTheLaterOne(t *testing.T) {
	cache, key := New(downCatalog{}), Key{Cluster: 7, Lineage: 1}
	cache.Follow(key)
	first, second := string(key.Sign("t", Table{ID: 4, AsOf: 10})), string(key.Sign("t", Table{ID: 5, AsOf: 20}))
	expect := func(what, signed string, want ...string) {
		t.Helper()
		stream := new(trailerStream)
		ctx := metadata.NewIncomingContext(grpc.NewContextWithServerTransportStream(t.Context(), stream), metadata.Pairs(route.SignedTableHeader, signed))
		_, err := cache.Get(ctx, "t")
		cache.UpdateSender(ctx, "t")
		if got := stream.trailer[route.SignedTableHeader]; err != nil || !slices.Equal(got, want) {
			t.Errorf("%s: got %q, %v", what, got, err)
		}
	}
	expect("the first answer", first)
	expect("a later one", second)
	expect("the earlier one again", first, second)
}

func TestAnAnswerFromElsewhereSendsItsSenderBackToItsCatalog(t *testing.T) {
	key := Key{Cluster: 7, Lineage: 1}
	terms := []*pb.Term{{Id: 1, First: 1}, {Id: 2, Previous: 20, First: 100}}
	for what, test := range map[string]struct {
		key      Key
		table    Table
		believed bool
	}{
		"an earlier term":                  {key, Table{AsOf: 20, Term: 1}, true},
		"a revision not heard of yet":      {key, Table{AsOf: 150, Term: 2, PriorTerm: 1}, true},
		"the next term":                    {key, Table{AsOf: 200, Term: 3, PriorTerm: 2}, true},
		"the abandoned end of a term":      {key, Table{AsOf: 21, Term: 1}, false},
		"an abandoned term":                {key, Table{AsOf: 100, Term: 9, PriorTerm: 1}, false},
		"no term":                          {key, Table{AsOf: 20}, false},
		"another cluster":                  {Key{Cluster: 8, Lineage: 1}, Table{AsOf: 20, Term: 1}, false},
		"another cluster, at an early age": {Key{Cluster: 8, Lineage: 1}, Table{AsOf: 5, Term: 1}, false},
		"another lineage":                  {Key{Cluster: 7}, Table{AsOf: 5, Term: 1}, false},
	} {
		cache := New(signingCatalog(key))
		cache.Follow(key)
		cache.FollowHistory(History{Terms: terms, Required: true})
		own := Table{ID: 4, AsOf: 10, Term: 1}
		cache.accept("t", key.Sign("t", own))
		stream := new(trailerStream)
		ctx := metadata.NewIncomingContext(grpc.NewContextWithServerTransportStream(t.Context(), stream),
			metadata.Pairs(route.SignedTableHeader, string(test.key.Sign("t", test.table))))
		got, err := cache.Get(ctx, "t")
		cache.UpdateSender(ctx, "t")
		if test.believed {
			if got != test.table || err != nil {
				t.Errorf("%s: got %+v, %v", what, got, err)
			}
			continue
		}
		if kept, _ := cache.Get(t.Context(), "t"); api.ReasonOf(err) != api.Reason_REASON_WRONG_NODE || kept != own || stream.trailer != nil {
			t.Errorf("%s: got %v and the trailer %q, and the node remembers %+v", what, err, stream.trailer, kept)
		}
	}
}
