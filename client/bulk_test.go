package client_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/transport/route/routetest"
)

func TestBulkCallsBeginWithRequestsThatASlowLinkCanCarry(t *testing.T) {
	cluster, c := start(t)
	var sent, askedFor []int
	cluster.With(func(s *routetest.State) {
		s.Before = func(_ int, request any) error {
			switch r := request.(type) {
			case *api.WriteManyRequest:
				sent = append(sent, proto.Size(r))
			case *api.GetManyRequest:
				askedFor = append(askedFor, int(r.MaxBytes))
			}
			return nil
		}
	})
	w := c.NewWriter(t.Context())
	for i := range 2000 {
		if err := w.Put("letters", fmt.Append(nil, "z", i), make([]byte, 1000)); err != nil {
			t.Fatal(err)
		}
	}
	if err := w.Flush(); err != nil {
		t.Fatal(err)
	}
	for _, group := range []string{"z", "{{group}}"} {
		if _, err := c.GetMany(t.Context(), "letters", [][]byte{[]byte(group + "1"), []byte(group + "2")}); err != nil {
			t.Fatal(err)
		}
	}
	cluster.With(func(*routetest.State) {
		if sent[0] > 64<<10 || !slices.Equal(askedFor, []int{256 << 10, 2 << 20}) {
			t.Errorf("the first chunk had %d bytes, and the multi-gets asked for %v", sent[0], askedFor)
		}
	})
}

// The first shard stays down until the last key has been asked for, which no run that is begun at once has.
func TestAShardThatIsDownTakesNoneOfTheOtherKeysTime(t *testing.T) {
	cluster, c := start(t, client.WithTimeout(time.Hour))
	down := true
	cluster.With(func(s *routetest.State) {
		s.Before = func(_ int, request any) error {
			if r, ok := request.(*api.GetManyRequest); ok {
				if down = down && r.Keys[0][0] != 'z'; down {
					return api.NotLeader("")
				}
			}
			return nil
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	keys := append(slices.Repeat([][]byte{[]byte("a")}, 20_000), []byte("z"))
	if results, err := c.GetMany(ctx, "letters", keys); err != nil || string(results[0].Value)+string(results[20_000].Value) != "AZ" {
		t.Errorf("the keys were not all read: %v", err)
	}
}
