package client_test

import (
	"fmt"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/transport/route/routetest"
)

func TestAMultiGetJoinsNoAnswersOfTwoTables(t *testing.T) {
	for name, size := range map[string]struct {
		keys  int
		edges []string
	}{
		"two shards in one request": {20, []string{"00010"}},
		"one shard in two requests": {3000, nil},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, c := start(t)
			var keys [][]byte
			before, after := map[string]string{}, map[string]string{}
			for i := range size.keys {
				key := fmt.Sprintf("%05d", i)
				keys, before[key], after[key] = append(keys, []byte(key)), "before", "after"
			}
			cluster.With(func(s *routetest.State) {
				table, requests := &routetest.Table{ID: 90, Pairs: before, Edges: size.edges}, 0
				s.Tables["t"], s.Before = table, func(_ int, request any) error {
					if _, ok := request.(*api.GetManyRequest); ok {
						if requests++; requests == 2 {
							table.ID, table.Pairs = 80, after // a rename can bring a lower id
						}
					}
					return nil
				}
			})
			results, err := c.GetMany(t.Context(), "t", keys)
			for i, r := range results {
				if string(r.Value) != "after" {
					t.Fatalf("key %d has %q, and the error is %v", i, r.Value, err)
				}
			}
		})
	}
}
