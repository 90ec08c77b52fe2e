package client_test

import (
	"errors"
	"testing"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/transport/route/routetest"
)

func TestRangesBelongToTheTableAsItIsNow(t *testing.T) {
	cluster, c := start(t)
	var id uint64
	cluster.With(func(s *routetest.State) { id = s.Tables["letters"].ID })
	ranges, err := c.Ranges(t.Context(), "letters")
	if err != nil || len(ranges) < 2 {
		t.Fatalf("got %v, %v", ranges, err)
	}
	for _, r := range ranges {
		if r.TableID != id {
			t.Errorf("%+v could be read from another table of that name", r)
		}
	}
	cluster.With(func(s *routetest.State) { s.Tables["letters"].State = "restoring" })
	if ranges, err := c.Ranges(t.Context(), "letters"); !errors.Is(err, client.ErrBeingRestored) {
		t.Errorf("a hidden table gave %v, %v", ranges, err)
	}
}

func TestRangesHaveTheCurrentIDWhileTheCatalogIsDown(t *testing.T) {
	cluster, c := start(t)
	if _, err := c.Ranges(t.Context(), "letters"); err != nil {
		t.Fatal(err)
	}
	cluster.With(func(s *routetest.State) { s.Tables["letters"].ID = 99 })
	cluster.Servers[routetest.Catalog].Close()
	if ranges, err := c.Ranges(t.Context(), "letters"); err != nil || ranges[0].TableID != 99 {
		t.Errorf("got %v, %v", ranges, err)
	}
}
