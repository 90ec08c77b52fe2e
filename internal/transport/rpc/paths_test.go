package rpc_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/transport/bounds"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/rpc/rpcpb"
	"github.com/longshore-db/longshore/internal/transport/trust/trusttest"
)

const (
	poll = 20 * time.Millisecond

	memberA, memberB, memberC = "a:1", "b:1", "c:1"
)

var abc = []string{memberA, memberB, memberC}

func (n *network) awaitFault(from string, want rpc.Fault) {
	n.t.Helper()
	n.eventually(from+" lists the fault", func() bool {
		faults := n.pools[from].Faults()
		return len(faults) == 1 && faults[0].Address == want.Address && faults[0].Via == want.Via && strings.Contains(faults[0].Cause, want.Cause)
	})
}

func TestAForgottenConnectionIsReplacedAfterOneSilence(t *testing.T) {
	slowtest.SkipIfShort(t)
	n := newNetwork(t, []string{memberA, memberB})
	n.epoch.Add(1)
	if silences := n.reach(memberA, memberB); silences > 2 {
		t.Errorf("%d calls were sent over the dead connection", silences)
	}
	if faults := n.pools[memberA].Faults(); len(faults) > 0 {
		t.Errorf("a sound path is listed: %v", faults)
	}
}

func TestABrokenPathIsRelayedAndNamedUntilItHeals(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, largest := range map[string]int{"all packets lost": 0, "large packets lost": 4000} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, abc)
			n.change(func() { n.largest[path{memberA, memberB}] = largest })
			n.reach(memberA, memberB)
			n.awaitFault(memberA, rpc.Fault{Address: memberB, Via: memberC, Cause: "large packets"})
			if body := n.upload(memberA, memberB); body != memberB {
				t.Errorf("an upload through the relay gave %q", body)
			}

			n.change(func() { delete(n.largest, path{memberA, memberB}) })
			n.eventually("the fault is gone", func() bool { return len(n.pools[memberA].Faults()) == 0 })
			n.change(func() { n.largest[path{memberA, memberC}] = 0 })
			if got, err := n.ask(memberA, memberB, nil); got != memberB {
				t.Errorf("a call after the path healed still needs the relay: %v", err)
			}
		})
	}
}

func TestAPathThatResetsBusyConnectionsIsRelayed(t *testing.T) {
	slowtest.SkipIfShort(t)
	n := newNetwork(t, abc)
	n.change(func() { n.resets = map[path]bool{{memberA, memberB}: true} })
	n.eventually("an upload gets through", func() bool { return n.upload(memberA, memberB) == memberB })
	n.reach(memberA, memberB)
	n.awaitFault(memberA, rpc.Fault{Address: memberB, Via: memberC, Cause: "resets or silences"})

	n.change(func() { n.largest[path{memberA, memberC}] = 0 })
	n.eventually("small calls go back to the direct path once the relay fails", func() bool {
		got, _ := n.ask(memberA, memberB, nil)
		return got == memberB
	})
}

func TestAServerAnswersTheLargeEchoAndNoLongerOne(t *testing.T) {
	n := newNetwork(t, []string{memberA, memberB})
	for _, pool := range []*rpc.Pool{n.pools[memberA], n.pool("client", n.folders.Client)} {
		paths := rpcpb.NewPathsClient(pool.Conn(memberB))
		reply, err := paths.Echo(testContext(t), &rpcpb.Padding{Padding: make([]byte, bounds.MaxEcho)})
		if len(reply.GetPadding()) != bounds.MaxEcho {
			t.Errorf("the large echo is not returned: %v", err)
		}
		_, err = paths.Echo(testContext(t), &rpcpb.Padding{Padding: make([]byte, bounds.MaxEcho+1)})
		if api.ReasonOf(err) != api.Reason_REASON_INVALID {
			t.Errorf("a longer echo gave %v", err)
		}
	}
}

func TestAPathThatCutsConnectionsIsRelayedUntilItIsMended(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	broken := map[path]bool{{memberA, memberB}: true}
	for name, c := range map[string]struct {
		resets, drops map[path]bool
		extra         int64
		uploads       bool
	}{
		"resets after a megabyte":  {resets: broken, extra: 940_000, uploads: true},
		"silence after 60 kB":      {drops: broken},
		"silence after a megabyte": {drops: broken, extra: 940_000, uploads: true},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, abc)
			n.change(func() { n.resets, n.drops, n.extra = c.resets, c.drops, c.extra })
			if c.uploads {
				n.eventually("an upload gets through", func() bool { return n.upload(memberA, memberB) == memberB })
			}
			n.reach(memberA, memberB)
			n.awaitFault(memberA, rpc.Fault{Address: memberB, Via: memberC, Cause: "resets or silences"})

			n.change(func() { n.resets, n.drops = nil, nil })
			n.eventually("the direct path is used again", func() bool { return len(n.pools[memberA].Faults()) == 0 })
		})
	}
}

func TestAClientLeavesAPathThatCutsItsConnections(t *testing.T) {
	slowtest.SkipIfShort(t)
	n := newNetwork(t, abc)
	n.pools["client"] = n.pool("client", n.folders.Client)
	n.reach("client", memberC)
	n.change(func() { n.resets = map[path]bool{{"client", memberB}: true} })
	n.reach("client", memberB)
	n.awaitFault("client", rpc.Fault{Address: memberB, Via: memberC, Cause: "resets or silences"})
}

func TestAMemberThatCutsConnectionsOnEveryPathIsNotRelayed(t *testing.T) {
	slowtest.SkipIfShort(t)
	n := newNetwork(t, abc)
	n.change(func() { n.resets = map[path]bool{{memberA, memberB}: true, {memberC, memberB}: true} })
	for range 30 {
		if n.upload(memberA, memberB) == memberB {
			t.Fatal("an upload got through")
		}
		time.Sleep(100 * time.Millisecond)
		if faults := n.pools[memberA].Faults(); len(faults) > 0 {
			t.Fatalf("the faults are %v", faults)
		}
	}
}

// upload returns the answer to a large HTTP request, or the error's text.
func (n *network) upload(from, to string) string {
	request, _ := http.NewRequestWithContext(testContext(n.t), http.MethodPost, "https://"+to+"/upload", bytes.NewReader(make([]byte, 1<<20)))
	response, err := n.pools[from].HTTP().Do(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return string(body)
}

func TestAnUploadLeavesAPathThatBeginsToLoseLargePackets(t *testing.T) {
	slowtest.SkipIfShort(t)
	n := newNetwork(t, abc)
	if body := n.upload(memberA, memberB); body != memberB { // leaves an idle connection
		t.Fatal(body)
	}
	n.change(func() { n.largest[path{memberA, memberB}] = 4000 })
	n.eventually("an upload gets through", func() bool { return n.upload(memberA, memberB) == memberB })
}

// The leading coordinator identifies a node before it admits it, and may be calling it as a keeper meanwhile.
func TestAMemberIsIdentifiedThoughOnlySmallCallsReachIt(t *testing.T) {
	slowtest.SkipIfShort(t)
	n := newNetwork(t, abc)
	n.change(func() { n.largest[path{memberA, memberB}] = 4000 })
	identified := make(chan error, 1)
	go func() {
		_, err := n.pools[memberA].Identify(testContext(t), memberB)
		identified <- err
	}()
	n.eventually("the new connection is made or fails", func() bool {
		_, _ = n.ask(memberA, memberB, nil) // so that the member seems only busy
		return len(identified) > 0
	})
	if err := <-identified; err != nil {
		t.Error(err)
	}
}

func TestAClientReachesACoordinatorThroughAnother(t *testing.T) {
	n := newNetwork(t, nil, abc...)
	n.pool("client", n.folders.Client)
	n.change(func() { n.largest[path{"client", memberB}] = 0 })
	n.reach("client", memberB)
}

func TestCoordinatorsDoNotRelayBetweenNodes(t *testing.T) {
	slowtest.SkipIfShort(t)
	n := newNetwork(t, []string{memberA, memberB}, memberC)
	n.change(func() { n.largest[path{memberA, memberB}] = 0 })
	if _, err := n.ask(memberA, memberB, nil); err == nil {
		t.Fatal("the call crossed a broken path")
	}
	n.awaitFault(memberA, rpc.Fault{Address: memberB})
}

func TestAClientCannotMakeAMemberDialANewAddress(t *testing.T) {
	n := newNetwork(t, []string{memberA})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	n.change(func() { n.resolves["other"] = listener.Addr().String() })
	err = n.pool("client", n.folders.Client).Reach(testContext(t), memberA, "other")
	if status.Code(err) != codes.FailedPrecondition || !strings.Contains(err.Error(), "does not know that address") {
		t.Errorf("got %v", err)
	}
}

func TestANameThatLeadsToAnotherMemberIsNotUsed(t *testing.T) {
	n := newNetwork(t, []string{memberB, memberC})
	n.pool(memberA, n.folders.Node)
	swap := func() { n.resolves[memberB], n.resolves[memberC] = n.resolves[memberC], n.resolves[memberB] }
	n.change(swap)
	if got, err := n.ask(memberA, memberB, nil); err == nil || !strings.Contains(err.Error(), "leads to c") {
		t.Fatalf("got %q, %v", got, err)
	}
	n.awaitFault(memberA, rpc.Fault{Address: memberB, Cause: "leads to c"})
	n.change(swap)
	n.reach(memberA, memberB)
}

func TestACoordinatorMayBeListedUnderAnotherAddress(t *testing.T) {
	n := newNetwork(t, nil, memberC)
	n.folders.Client.Coordinators = []string{"proxy"}
	n.change(func() { n.resolves["proxy"] = n.resolves[memberC] })
	n.pool("client", n.folders.Client)
	if got, err := n.ask("client", "proxy", nil); got != memberC {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestANameThatDoesNotResolveIsTheCause(t *testing.T) {
	n := newNetwork(t, []string{memberA})
	if _, err := n.ask(memberA, "typo", nil); err == nil || !strings.Contains(err.Error(), "the name typo does not resolve") {
		t.Errorf("got %v", err)
	}
}

func TestADialOutlastsAResolversFailover(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	folders := trusttest.Folders(t)
	_, addr := serve(t, folders.Node, func(s *rpc.Server) { api.RegisterKVServer(s, named{name: memberA}) })
	var dials atomic.Int32
	pool := newPool(t, folders.Client, func(ctx context.Context, network, addr string) (net.Conn, error) {
		dials.Add(1)
		parallel.Sleep(ctx, 5200*time.Millisecond)
		return new(net.Dialer).DialContext(ctx, network, addr)
	})
	if _, err := api.NewKVClient(pool.Conn(addr)).Get(testContext(t), &api.GetRequest{}); err != nil {
		t.Errorf("after %d dials: %v", dials.Load(), err)
	}
}

// An overloaded machine is slow to finish handshakes, and more of them would make it slower.
func TestASlowDialCausesNoFurtherHandshakes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var dials atomic.Int32
		pool := newPool(t, trusttest.Folders(t).Client, func(ctx context.Context, _, addr string) (net.Conn, error) {
			if addr == memberA {
				dials.Add(1)
			}
			<-ctx.Done()
			return nil, ctx.Err()
		})
		ctx, cancel := context.WithTimeout(t.Context(), 2900*time.Millisecond)
		defer cancel()
		if _, err := pool.Identify(ctx, memberA); err == nil || dials.Load() != 1 {
			t.Errorf("%d dials ended with %v", dials.Load(), err)
		}
	})
}

// Of the many members that a calls, only the last has called b.
func TestInALargeClusterANeighbourRelaysAndNoStrangerDials(t *testing.T) {
	slowtest.SkipIfShort(t)
	n, neighbour := newNetwork(t, []string{memberA, memberB}), ""
	for i := range 60 {
		neighbour = fmt.Sprint("m", i, ":1")
		n.add(neighbour, false)
		n.reach(memberA, neighbour)
	}
	n.reach(neighbour, memberB)
	n.change(func() { n.largest[path{memberA, memberB}] = 0 })
	n.pools[memberA].PreferRelays(memberB, func() []string { return []string{memberB, neighbour} })
	n.reach(memberA, memberB)
	n.awaitFault(memberA, rpc.Fault{Address: memberB, Via: neighbour})
	n.change(func() {
		for p := range n.dialed {
			if p.to == memberB && p.from != memberA && p.from != neighbour {
				t.Errorf("%s has dialed %s, which is no partner of its", p.from, p.to)
			}
		}
	})
}
