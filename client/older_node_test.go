package client_test

import (
	"fmt"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/transport/route/routetest"
)

func TestAMultiGetJoinsNoAnswersOfTwoTablesFromNodesThatNameNone(t *testing.T) {
	for changeAt := 1; changeAt <= 4; changeAt++ {
		t.Run(fmt.Sprint(changeAt), func(t *testing.T) {
			cluster, c := start(t)
			cluster.With(func(s *routetest.State) {
				table, requests := &routetest.Table{ID: 90, Pairs: map[string]string{"a": "before", "z": "before"}, Edges: []string{"m"}}, 0
				s.Tables["t"], s.SixthRelease, s.Before = table, true, func(_ int, request any) error {
					if _, locating := request.(*api.LocateRequest); !locating {
						if requests++; requests == changeAt {
							table.ID, table.Pairs = 91, map[string]string{"a": "after", "z": "after"}
						}
					}
					return nil
				}
			})
			results, err := c.GetMany(t.Context(), "t", [][]byte{[]byte("a"), []byte("z")})
			if err != nil || string(results[0].Value) != string(results[1].Value) {
				t.Errorf("the results are %q and %q, and the error is %v", results[0].Value, results[1].Value, err)
			}
		})
	}
}
