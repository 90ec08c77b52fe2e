package names

import (
	"context"
	"errors"
	"slices"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/longshore-db/longshore/api"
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
	expect("from before a forced recovery", string(Key{Cluster: 7}.Sign("t", Table{ID: 4, AsOf: 5})), second)
}
