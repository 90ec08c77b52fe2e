package route

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/transport/route/routetest"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

type rig struct {
	*routetest.Cluster
	t      *testing.T
	router *Router
}

// newRig returns a router that has already found the leader of the key "k".
func newRig(t *testing.T) rig { return newRigWithDialer(t, nil) }

func newRigWithDialer(t *testing.T, dial rpc.DialFunc) rig {
	t.Parallel()
	c := routetest.Start(t, map[string]*routetest.Table{"t": {ID: 1, Pairs: map[string]string{"k": "old"}}})
	pool := rpc.NewPool(c.Folders.Client, dial)
	t.Cleanup(pool.Close)
	r := rig{c, t, New(pool, api.NewDirectoryClient(rpc.NewLeader(pool, c.Folders.Client.Coordinators)))}
	r.wantValue("old")
	return r
}

func (r rig) wantValue(want string) {
	r.t.Helper()
	response, err := r.router.Get(r.t.Context(), &api.GetRequest{Table: "t", Key: []byte("k")})
	if err != nil || string(response.Value) != want {
		r.t.Fatalf("got %q, %v; want %q", response.GetValue(), err, want)
	}
}

// wantPut writes "new", and checks the answer and how many writes were ever applied.
func (r rig) wantPut(reason api.Reason, applied int) {
	r.t.Helper()
	_, err := r.router.Put(r.t.Context(), &api.PutRequest{Table: "t", Key: []byte("k"), Value: []byte("new")})
	if api.ReasonOf(err) != reason || (err == nil) != (reason == api.Reason_REASON_UNSPECIFIED) {
		r.t.Fatalf("got %v, want %v", err, reason)
	}
	r.With(func(s *routetest.State) {
		if s.Writes != applied {
			r.t.Errorf("%d writes were applied, want %d", s.Writes, applied)
		}
	})
}

const success = api.Reason_REASON_UNSPECIFIED

func TestFollowsHintsAndRemembers(t *testing.T) {
	r := newRig(t)
	var asked []int
	r.With(func(s *routetest.State) {
		s.Leader = 2
		s.Before = func(server int, _ any) error { asked = append(asked, server); return nil }
	})
	r.wantPut(success, 1)
	r.wantValue("new")
	r.With(func(*routetest.State) {
		if fmt.Sprint(asked) != "[0 2 2]" {
			t.Errorf("asked servers %v", asked)
		}
	})
}

func TestLocatesAgainAfterAMove(t *testing.T) {
	r := newRig(t)
	r.With(func(s *routetest.State) { s.Replicas, s.Leader = []int{3}, 3 })
	r.wantPut(success, 1)
}

func TestCachedRoutesOutliveTheCatalog(t *testing.T) {
	r := newRig(t)
	r.Servers[routetest.Catalog].Close()
	refusals := 0
	r.With(func(s *routetest.State) {
		s.Replicas, s.Leader = []int{1, 2}, 1
		// The first round ends with a stale route, and its look-up must not end the call.
		s.Before = func(server int, _ any) error {
			if server == 1 && refusals == 0 {
				refusals++
				return api.Errorf(api.Reason_REASON_UNAVAILABLE, "electing")
			}
			return nil
		}
	})
	r.wantPut(success, 1)
	r.wantValue("new")
}

func TestUnsentWriteGoesToAnotherReplica(t *testing.T) {
	r := newRig(t)
	r.Servers[1].Close()
	r.With(func(s *routetest.State) { s.Replicas, s.Leader = []int{1, 2}, 2 })
	r.router.routes.forget("t") // so that the dead node, which was never dialled, is tried first
	r.wantPut(success, 1)
}

func TestUnansweredWriteIsNeverRepeated(t *testing.T) {
	for name, answer := range map[string]error{
		"a broken stream":    status.Error(codes.Unavailable, "connection reset"),
		"an unknown outcome": api.Errorf(api.Reason_REASON_OUTCOME_UNKNOWN, "lost the lead"),
		"an unknown error":   errors.New("disk error"),
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.With(func(s *routetest.State) { s.After = func(int, any) error { return answer } })
			r.wantPut(api.Reason_REASON_OUTCOME_UNKNOWN, 1)
			r.wantValue("new")
		})
	}
}

type addressless struct{ net.Conn }

func (addressless) RemoteAddr() net.Addr { return nil }

func TestAWriteOnAConnectionWithoutAnAddressIsNeverRepeated(t *testing.T) {
	r := newRigWithDialer(t, func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return addressless{conn}, err
	})
	r.With(func(s *routetest.State) {
		s.After = func(int, any) error {
			s.After = nil
			return status.Error(codes.Unavailable, "connection reset")
		}
	})
	r.wantPut(api.Reason_REASON_OUTCOME_UNKNOWN, 1)
}

func TestReadLeavesAPausedLeader(t *testing.T) {
	slowtest.SkipIfShort(t)
	r := newRig(t)
	r.Freeze(t, 0)
	r.With(func(s *routetest.State) { s.Leader = 1 })
	r.wantValue("old")
}

func TestOnlyOneWriteIsLostToAPausedLeader(t *testing.T) {
	slowtest.SkipIfShort(t)
	r := newRig(t)
	r.Freeze(t, 0)
	r.wantPut(api.Reason_REASON_OUTCOME_UNKNOWN, 0)

	// The followers still name the paused node, which must not get the write.
	asked := 0
	r.With(func(s *routetest.State) {
		s.Before = func(int, any) error {
			if asked++; asked == 6 {
				s.Leader = 1
			}
			return nil
		}
	})
	r.wantPut(success, 1)
}

func TestOnlyOneWriteIsLostToNodesThatFallSilentTogether(t *testing.T) {
	slowtest.SkipIfShort(t)
	r := newRig(t)
	r.With(func(s *routetest.State) { s.Leader = 1 })
	r.wantValue("old")
	r.Freeze(t, 0)
	r.Freeze(t, 1)
	r.With(func(s *routetest.State) { s.Leader = 2 })
	r.wantPut(api.Reason_REASON_OUTCOME_UNKNOWN, 0)
	r.wantPut(success, 1)
}

func TestAnswersAreNotRetried(t *testing.T) {
	r := newRig(t)
	r.With(func(s *routetest.State) { s.Tables["t"].State = "restoring" })
	r.wantPut(api.Reason_REASON_BEING_RESTORED, 0)
	r.With(func(s *routetest.State) { clear(s.Tables) })
	r.wantPut(api.Reason_REASON_NO_SUCH_TABLE, 0)
	if r.router.routes.find("t", []byte("k")) != nil {
		t.Error("a dropped table's route is still cached")
	}
}

func TestCacheStaysOrderedAndBounded(t *testing.T) {
	const limit = 20 * routeCost
	c := newCache(limit)
	random := rand.New(rand.NewPCG(1, 1))
	key := func(n int) []byte { return []byte{byte(n)}[:min(n, 1, 100-n)] } // 0 and 100 are the edges
	for range 5000 {
		name, found := fmt.Sprint(random.IntN(3)), &api.LocateResponse{TableId: random.Uint64N(50) / 49}
		first := random.IntN(100)
		for start, n := first, random.IntN(4); start < 100 && n >= 0; n-- {
			end := min(100, start+1+random.IntN(12))
			found.Routes = append(found.Routes, &api.Route{Start: key(start), End: key(end), Addresses: []string{"a"}})
			start = end
		}
		if stored := c.store(name, found); c.find(name, key(first)) != stored {
			t.Fatal("a fresh route is not found")
		}
		size := 0
		for name, element := range c.tables {
			routes := element.Value.(*table).routes
			size += tableCost + len(name) + sizeOf(routes)
			for i := 1; i < len(routes); i++ {
				if routes[i-1].endsAfter(routes[i].start) {
					t.Fatalf("routes %v and %v overlap", routes[i-1], routes[i])
				}
			}
		}
		if size != c.size || size > limit {
			t.Fatalf("the cache holds %d bytes and counts %d, with a limit of %d", size, c.size, limit)
		}
	}
}

func TestAWriteThatABusyLeaderRefusesIsSentToItAgain(t *testing.T) {
	r := newRig(t)
	var asked []int
	r.With(func(s *routetest.State) {
		s.Before = func(server int, _ any) error {
			if asked = append(asked, server); len(asked) < 3 {
				return (&api.Failure{Reason: api.Reason_REASON_UNAVAILABLE, RetryAfterMs: 1}).Errorf("busy")
			}
			return nil
		}
	})
	r.wantPut(success, 1)
	if !slices.Equal(asked, []int{0, 0, 0}) {
		t.Errorf("the write went to the servers %v", asked)
	}
}

func TestAScanOfATableThatIsRestoredAgainEndsWithNoSuchTable(t *testing.T) {
	r := newRig(t)
	r.With(func(s *routetest.State) { s.Tables["t"].State, s.Tables["t"].ID = "restoring", 2 })
	r.router.routes.forget("t")
	if _, err := r.router.Scan(t.Context(), &api.ScanRequest{Table: "t", TableId: 2}); api.ReasonOf(err) != api.Reason_REASON_BEING_RESTORED {
		t.Errorf("a page with the hidden table's own id got %v", err)
	}
	if _, err := r.router.Scan(t.Context(), &api.ScanRequest{Table: "t", TableId: 1}); api.ReasonOf(err) != api.Reason_REASON_NO_SUCH_TABLE {
		t.Errorf("a later page got %v", err)
	}
	if _, err := r.router.Scan(t.Context(), &api.ScanRequest{Table: "t"}); api.ReasonOf(err) != api.Reason_REASON_BEING_RESTORED {
		t.Errorf("a first page got %v", err)
	}
}

func TestAFailureNamesTheLeadersTroubleAndNotItsFollowers(t *testing.T) {
	r := newRig(t)
	ctx, cancel := context.WithCancel(t.Context())
	asked := 0
	r.With(func(s *routetest.State) {
		s.Before = func(server int, _ any) error {
			if server != 0 {
				return nil
			}
			if asked++; asked == 2 {
				cancel()
			}
			return api.Errorf(api.Reason_REASON_UNAVAILABLE, "the catalog is down")
		}
	})
	if _, err := r.router.Get(ctx, &api.GetRequest{Table: "t", Key: []byte("k")}); !strings.Contains(fmt.Sprint(err), "the catalog is down") {
		t.Errorf("got %v", err)
	}
}

func TestLookingUpPartOfASplitShardKeepsTheRoutesOfTheRest(t *testing.T) {
	r := newRig(t)
	get := func(key string) {
		t.Helper()
		if _, err := r.router.Get(t.Context(), &api.GetRequest{Table: "t", Key: []byte(key)}); api.ReasonOf(err) != api.Reason_REASON_NO_SUCH_KEY {
			t.Fatalf("%s: %v", key, err)
		}
	}
	r.With(func(s *routetest.State) { s.Tables["t"].Edges = []string{"g", "p"} })
	c := call{router: r.router, table: "t", key: []byte("m")}
	if err := c.locate(t.Context()); err != nil {
		t.Fatal(err)
	}
	r.Servers[routetest.Catalog].Close()
	get("a")
	get("m")
	get("z")
}

func TestBoundariesAreNotTakenFromATrimmedRoute(t *testing.T) {
	r := newRig(t)
	r.With(func(s *routetest.State) { s.Tables["t"].Edges = []string{"g", "p"} })
	if found, err := r.router.Boundaries(t.Context(), "t"); err != nil || fmt.Sprintf("%s", found.Keys) != "[g p]" {
		t.Errorf("got %v, %v", found, err)
	}
}
