package client_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/transport/route/routetest"
)

// startNumbers serves the table "numbers", and returns its keys. The timeout is so long that any link is fast enough to read in parallel.
func startNumbers(t *testing.T) (_ *routetest.Cluster, _ *client.Client, keys []string) {
	cluster, c := start(t, client.WithTimeout(1e6*time.Hour))
	table := &routetest.Table{ID: 9, Pairs: map[string]string{}, Edges: []string{"050", "0505", "051", "140"}}
	for i := range 200 {
		keys = append(keys, fmt.Sprintf("%03d", i))
		table.Pairs[keys[i]] = "value"
	}
	cluster.With(func(s *routetest.State) { s.Tables["numbers"] = table })
	return cluster, c, keys
}

func scanAhead(ctx context.Context, c *client.Client, r client.Range, afterEach func(key string)) (keys []string, _ error) {
	r.ReadAhead = true
	for pair, err := range c.Scan(ctx, "numbers", r) {
		if err != nil {
			return keys, err
		}
		keys = append(keys, string(pair.Key))
		afterEach(string(pair.Key))
	}
	return keys, nil
}

func TestReadingAheadReturnsEachKeyOnceAndInOrder(t *testing.T) {
	cluster, c, keys := startNumbers(t)
	random := rand.New(rand.NewPCG(1, 0))
	for range 30 {
		from := random.IntN(len(keys))
		to, large := from+random.IntN(len(keys)-from), keys[random.IntN(len(keys))]
		cluster.With(func(s *routetest.State) { s.Tables["numbers"].Pairs[large] = strings.Repeat("v", 1<<20+1) })
		got, err := scanAhead(t.Context(), c, client.Range{Start: []byte(keys[from]), End: []byte(keys[to])}, func(string) {})
		if err != nil || !slices.Equal(got, keys[from:to]) {
			t.Fatalf("from %d to %d, with %s large: %v, %v", from, to, large, got, err)
		}
		cluster.With(func(s *routetest.State) { s.Tables["numbers"].Pairs[large] = "value" })
	}
}

func TestReadingAheadFailsRatherThanLeaveAGap(t *testing.T) {
	cluster, c, keys := startNumbers(t)
	for _, last := range []string{"000", "020", "049", "150"} {
		ctx, cancel := context.WithCancel(t.Context())
		got, err := scanAhead(ctx, c, client.Range{}, func(key string) {
			if key == last {
				cancel()
			}
		})
		if cancel(); !errors.Is(err, context.Canceled) || !errors.Is(err, client.ErrUnavailable) || !slices.Equal(got, keys[:len(got)]) {
			t.Errorf("cancelled at %s: %v, %v", last, got, err)
		}
	}
	cluster.With(func(s *routetest.State) {
		s.Before = func(_ int, request any) error {
			// Only a part has an end.
			if scan, ok := request.(*api.ScanRequest); ok && string(scan.Start) <= "100" && "100" < string(scan.End) {
				return api.Errorf(api.Reason_REASON_INVALID, "refused by the test")
			}
			return nil
		}
	})
	if got, err := scanAhead(t.Context(), c, client.Range{}, func(string) {}); err == nil || len(got) > 100 || !slices.Equal(got, keys[:len(got)]) {
		t.Errorf("with a part refused: %v, %v", got, err)
	}
}
