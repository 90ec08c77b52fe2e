package route

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/transport/route/routetest"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

type forwarder struct {
	api.UnimplementedKVServer
	router   *Router
	admitted atomic.Int32
}

func (f *forwarder) GetMany(ctx context.Context, request *api.GetManyRequest) (*api.GetManyResponse, error) {
	f.admitted.Add(1)
	defer f.admitted.Add(-1)
	return f.router.GetMany(ctx, request)
}

// forward starts a node that forwards multi-gets. Each call of connect returns a new client of it.
func (r rig) forward() (_ *forwarder, connect func() api.KVClient) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		r.t.Fatal(err)
	}
	f, server := &forwarder{router: r.router}, rpc.NewServer(r.Folders.Node, slog.New(slog.DiscardHandler))
	api.RegisterKVServer(server, f)
	go func() { _ = server.Serve(listener) }()
	r.t.Cleanup(server.Close)
	return f, func() api.KVClient {
		pool := rpc.NewPool(r.Folders.Client, nil)
		r.t.Cleanup(pool.Close)
		return api.NewKVClient(pool.Conn(listener.Addr().String()))
	}
}

// takeDown gives the table shards before the key "k" that refuse multi-gets for as long as down says so, which is told of every request.
// It returns a key of each.
func (r rig) takeDown(shards int, down func(firstKey string) bool) (keys [][]byte) {
	r.With(func(s *routetest.State) {
		for i := range shards {
			keys = append(keys, fmt.Appendf(nil, "down-%03d", i))
			s.Tables["t"].Edges = append(s.Tables["t"].Edges, string(keys[i])+"~")
		}
		s.Before = func(_ int, request any) error {
			if many, ok := request.(*api.GetManyRequest); ok && down(string(many.Keys[0])) && bytes.HasPrefix(many.Keys[0], []byte("down")) {
				return api.NotLeader("")
			}
			return nil
		}
	})
	r.router.routes.forget("t")
	return keys
}

func patiently(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	return ctx
}

// The shards stay down until the last key has been asked for.
func TestShardsThatAreDownKeepNoOtherPartWaiting(t *testing.T) {
	r, asked := newRig(t), false
	keys := r.takeDown(maxParts+1, func(key string) bool { asked = asked || key == "k"; return !asked })
	response, err := r.router.GetMany(patiently(t), &api.GetManyRequest{Table: "t", Keys: append(keys, []byte("k"))})
	if err != nil || string(response.Results[len(keys)].Value) != "old" {
		t.Errorf("the last key was not read: %v", err)
	}
}

// The shard stays down until the large value has been asked for again, with more room.
func TestAPartPastItsRoomIsRepeatedWhileAnotherWaits(t *testing.T) {
	r, asked, large := newRig(t), 0, strings.Repeat("x", 4<<20)
	r.With(func(s *routetest.State) { s.Tables["t"].Pairs["large"] = large })
	_, connect := r.forward()
	kv := connect()
	for range 100 { // the node learns that replies are small
		if _, err := kv.GetMany(t.Context(), &api.GetManyRequest{Table: "t", Keys: [][]byte{[]byte("k")}}); err != nil {
			t.Fatal(err)
		}
	}
	keys := r.takeDown(1, func(key string) bool {
		if key == "large" {
			asked++
		}
		return asked < 2
	})
	response, err := kv.GetMany(patiently(t), &api.GetManyRequest{Table: "t", Keys: append(keys, []byte("large"))})
	if err != nil || string(response.Results[1].Value) != large {
		t.Errorf("the large value was not read: %v", err)
	}
}

// The first read of a table sets aside room for the largest reply, so these would fill any budget.
func TestMultiGetsThatWaitForAShardHoldUpNoOthers(t *testing.T) {
	slowtest.SkipIfShort(t)
	const waiters = 8
	r, tries := newRig(t), map[string]int{}
	keys := r.takeDown(waiters, func(key string) bool { tries[key]++; return true })
	node, connect := r.forward()
	var waiting sync.WaitGroup
	defer waiting.Wait()
	ctx, cancel := context.WithCancel(patiently(t))
	defer cancel()
	for _, key := range keys {
		kv := connect()
		waiting.Go(func() { _, _ = kv.GetMany(ctx, &api.GetManyRequest{Table: "t", Keys: [][]byte{key}}) })
	}
	for tried := 0; tried < waiters && ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		r.With(func(*routetest.State) { tried = len(tries) })
	}
	response, err := connect().GetMany(ctx, &api.GetManyRequest{Table: "t", Keys: [][]byte{[]byte("k")}})
	if err != nil || len(response.Failed) > 0 || node.admitted.Load() != waiters {
		t.Errorf("beside %d that wait, a multi-get gave %v, %v", node.admitted.Load(), response, err)
	}
}
