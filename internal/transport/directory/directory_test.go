package directory

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
	"github.com/longshore-db/longshore/internal/transport/trust/trusttest"
)

// rig is a leader whose catalog the test changes, a node that copies its list, and a client of that node.
type rig struct {
	*testing.T
	node       *Server
	atNode     api.DirectoryClient
	limitTo    func(tables ...string) // gives atNode other credentials
	fetches    atomic.Int64           // by the node
	mu         sync.Mutex
	pending    []*pb.ListedTable
	ids        map[string]uint64 // of the tables that exist
	lastID     uint64
	naming     uint64
	claiming   []string
	claimants  []uint64
	abandoned  []uint64
	openings   *pb.Openings
	leaderDown bool
}

type service struct {
	api.UnsafeDirectoryServer
	*Server
	unimplemented api.UnimplementedDirectoryServer
}

func (s service) Locate(ctx context.Context, r *api.LocateRequest) (*api.LocateResponse, error) {
	return &api.LocateResponse{}, s.Hidden(ctx, r.Table)
}

func (s service) ListServers(ctx context.Context, r *api.ListServersRequest) (*api.ListServersResponse, error) {
	return s.unimplemented.ListServers(ctx, r)
}

type countedFeed struct {
	pb.TableFeedClient
	calls *atomic.Int64
}

func (f countedFeed) Changes(ctx context.Context, at *pb.TableChangesRequest, options ...grpc.CallOption) (pb.TableFeed_ChangesClient, error) {
	f.calls.Add(1)
	return f.TableFeedClient.Changes(ctx, at, options...)
}

func newRig(t *testing.T) *rig {
	t.Parallel()
	r, folders := &rig{T: t, ids: map[string]uint64{}, naming: 1}, trusttest.Folders(t)
	serve := func(s *Server) string {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		server := rpc.NewServer(folders.Node, slog.New(slog.DiscardHandler))
		api.RegisterDirectoryServer(server, service{Server: s})
		pb.RegisterTableFeedServer(server, s.Feed())
		go func() { _ = server.Serve(listener) }()
		go s.Run(t.Context())
		t.Cleanup(server.Close)
		return listener.Addr().String()
	}
	nodePool, clientPool := rpc.NewPool(folders.Node, nil), rpc.NewPool(folders.Client, nil)
	t.Cleanup(nodePool.Close)
	t.Cleanup(clientPool.Close)
	r.node = ForNode(countedFeed{pb.NewTableFeedClient(nodePool.Conn(serve(ForLeader(r.fetch)))), &r.fetches})
	r.node.full.spacing, r.node.brief.spacing = leaderSpacing, leaderSpacing
	address := serve(r.node)
	r.atNode = api.NewDirectoryClient(clientPool.Conn(address))
	r.limitTo = func(tables ...string) {
		pool := rpc.NewPool(folders.Issue(t, trust.Holder{Role: trust.Client, Tables: tables}, time.Hour), nil)
		t.Cleanup(pool.Close)
		r.atNode = api.NewDirectoryClient(pool.Conn(address))
	}
	return r
}

func (r *rig) fetch(_ context.Context, previous *Snapshot) (*Snapshot, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.leaderDown {
		return nil, api.NotLeader("")
	}
	changes := &pb.TableChanges{Feed: 1, Whole: previous == nil, Tables: r.pending, Naming: r.naming, ClaimedPrefixes: r.claiming}
	changes.ClaimingJobs, changes.AbandonedJobs = r.claimants, r.abandoned
	changes.Openings, changes.NowUnixMs = r.openings, 2000
	r.pending, r.openings = nil, nil
	return previous.Next(changes), nil
}

func (r *rig) change(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

// set gives tables a state at one moment. An empty one removes them.
func (r *rig) set(state string, names ...string) {
	r.change(func() { r.setLocked(state, names...) })
}

func (r *rig) setLocked(state string, names ...string) {
	for _, name := range names {
		if state == "" {
			delete(r.ids, name)
		} else if r.ids[name] == 0 {
			r.lastID++
			r.ids[name] = r.lastID
		}
		t := &pb.ListedTable{Table: &api.Table{Name: name, Id: r.ids[name], State: state}}
		if state == api.TableRestoring || state == api.TableFailed {
			t.Job = "j"
		}
		r.pending = append(r.pending, t)
	}
}

func numbered(count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprintf("t%06d", i))
	}
	return names
}

func (r *rig) list(request *api.ListTablesRequest, eachPage func()) (names []string, _ error) {
	stream, err := r.atNode.ListTables(r.Context(), request)
	if err != nil {
		return nil, err
	}
	err = rpc.Receive(stream, func(page *api.ListTablesResponse) {
		for _, t := range page.Tables {
			names = append(names, t.Name)
		}
		eachPage()
	})
	return names, err
}

// wait starts a wait, and returns its outcome.
func (r *rig) wait(patterns ...string) <-chan error {
	outcome := make(chan error, 1)
	go func() {
		_, err := r.atNode.WaitTables(r.Context(), &api.WaitTablesRequest{Patterns: patterns})
		outcome <- err
	}()
	return outcome
}

// stillWaiting checks that a wait outlasts several updates of the node's copy.
func (r *rig) stillWaiting(outcome <-chan error) {
	r.Helper()
	for until := r.fetches.Load() + 3; r.fetches.Load() < until; {
		select {
		case err := <-outcome:
			r.Fatalf("the wait ended early, with %v", err)
		case <-time.After(time.Millisecond):
		}
	}
}

// awaitWaiters returns once the node has begun all of these waits.
func (r *rig) awaitWaiters(outcomes []<-chan error) {
	r.Helper()
	begun := func() int {
		r.node.brief.mu.Lock()
		defer r.node.brief.mu.Unlock()
		return r.node.brief.watchers
	}
	for begun() < len(outcomes) {
		for _, outcome := range outcomes {
			if len(outcome) > 0 {
				r.Fatalf("a wait ended early, with %v", <-outcome)
			}
		}
		time.Sleep(time.Millisecond)
	}
}

func TestListingsMatchANaiveModel(t *testing.T) {
	slowtest.SkipIfShort(t)
	r, random, model := newRig(t), rand.New(rand.NewPCG(1, 2)), map[string]bool{}
	word := func(letters ...string) (text string) {
		for range 1 + random.IntN(3) {
			text += letters[random.IntN(len(letters))]
		}
		return text
	}
	for round := range 150 {
		changes := 10
		if round%50 == 49 {
			changes = 3 * leastLog // the node falls off the leader's log
		}
		for range changes {
			name := word("a", "b", "é", "/")
			model[name] = random.IntN(3) > 0
			r.set(map[bool]string{true: api.TableReady}[model[name]], name)
		}
		request := &api.ListTablesRequest{Patterns: []string{word("a", "b", "é", "*"), word("a", "/", "?", "[ab]")}, After: word("", "", "a")}
		globs, _ := backup.CompileGlobs(request.Patterns)
		var want []string
		for name, exists := range model {
			if exists && name > request.After && globs.Match(name) {
				want = append(want, name)
			}
		}
		slices.Sort(want)
		if got, err := r.list(request, func() {}); err != nil || !slices.Equal(got, want) {
			t.Fatalf("round %d: %v gave %q, %v; want %q", round, request, got, err, want)
		}
	}
}

func TestARenameHidesNoTableFromAListing(t *testing.T) {
	r := newRig(t)
	want := append(numbered(120*pageTables), "z")
	r.set(api.TableReady, want...)
	got, err := r.list(&api.ListTablesRequest{}, sync.OnceFunc(func() {
		r.set("", "z")
		r.set(api.TableReady, "a")
		r.change(func() { r.naming++ })
		if _, err := r.node.full.fresh(t.Context()); err != nil {
			t.Error(err)
		}
	}))
	if err != nil || !slices.Equal(got, want) {
		t.Errorf("%d of %d tables were listed, with the error %v", len(got), len(want), err)
	}
	if _, err := r.list(&api.ListTablesRequest{After: "t5", Naming: 1}, func() {}); api.ReasonOf(err) != api.Reason_REASON_REFUSED {
		t.Errorf("going on with the listing after the rename gave %v", err)
	}
}

func TestAWaitEndsOnlyWhenEveryTableIsReady(t *testing.T) {
	slowtest.SkipIfShort(t)
	r := newRig(t)
	outcome := r.wait("acme/*", "shared")
	r.stillWaiting(outcome)
	r.set(api.TableReady, "acme/a")
	r.set(api.TableFailed, "other/a")
	r.stillWaiting(outcome) // one pattern matches nothing
	r.change(func() { r.claiming = []string{"ac"} })
	r.set(api.TableReady, "shared")
	r.stillWaiting(outcome) // a job may be about to add to them
	r.set(api.TableRestoring, "acme/b")
	r.change(func() { r.claiming = nil })
	r.stillWaiting(outcome)
	r.set(api.TableUnavailable, "acme/b")
	r.stillWaiting(outcome)
	r.set(api.TableReady, "acme/b")
	if err := <-outcome; err != nil {
		t.Fatal(err)
	}
}

func TestAWaitThatCannotSucceedFails(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, c := range map[string]struct {
		happen func(*rig)
		want   api.Reason
	}{
		"a table fails":        {func(r *rig) { r.set(api.TableFailed, "t/c") }, api.Reason_REASON_RESTORE_FAILED},
		"the job is cancelled": {func(r *rig) { r.set("", "t/b", "t/c") }, api.Reason_REASON_RESTORE_FAILED},
		"the leader is lost":   {func(r *rig) { r.change(func() { r.leaderDown = true }) }, api.Reason_REASON_UNAVAILABLE},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.set(api.TableReady, "t/a")
			r.set(api.TableRestoring, "t/b", "t/c")
			outcome := r.wait("t/*")
			r.stillWaiting(outcome)
			c.happen(r)
			if err := <-outcome; api.ReasonOf(err) != c.want {
				t.Errorf("got %v, want %v", err, c.want)
			}
		})
	}
}

func TestWaitersShareTheNodesCalls(t *testing.T) {
	slowtest.SkipIfShort(t)
	r, names := newRig(t), numbered(2000)
	r.set(api.TableRestoring, names...)
	var outcomes []<-chan error
	for _, name := range names {
		// A burst of them all can keep a slow node silent for so long that the pool replaces its connection.
		if outcomes = append(outcomes, r.wait(name), r.wait("t*")); len(outcomes)%100 == 0 {
			r.awaitWaiters(outcomes)
		}
	}
	r.stillWaiting(outcomes[0])
	r.set(api.TableReady, names...)
	for _, outcome := range outcomes {
		if err := <-outcome; err != nil {
			t.Fatal(err)
		}
	}
	if calls := r.fetches.Load(); calls > int64(len(outcomes))/4 {
		t.Errorf("%d waiters made the node call the leader %d times", len(outcomes), calls)
	}
}

func TestExpectedTimesReachANodeApartFromTheTables(t *testing.T) {
	r := newRig(t)
	r.change(func() {
		for id, name := range []string{"a", "b", "c", "d"} {
			r.pending = append(r.pending, &pb.ListedTable{Job: "j", Table: &api.Table{Name: name, Id: uint64(id + 1), State: api.TableRestoring}})
		}
	})
	for made, want := range [][]float64{{4, 4, 0, 0.1}, {5, 5, 0, 0.1}} {
		r.change(func() {
			r.openings = &pb.Openings{MadeUnixMs: int64(made+1) * 1000, FirstTables: []uint64{1, 4}, LastTables: []uint64{2, 4}, AfterMs: []int64{5000, 0}}
		})
		for i, name := range []string{"a", "b", "c", "d"} {
			if got := api.FailureOf(r.node.Hidden(t.Context(), name)).GetSecondsLeft(); got != want[i] {
				t.Errorf("%s has %v s left, want %v", name, got, want[i])
			}
		}
	}
}

func TestATableThatWaitsForTheStoreHasNoExpectedTime(t *testing.T) {
	r := newRig(t)
	r.change(func() {
		r.pending = []*pb.ListedTable{{Job: "j", Table: &api.Table{Name: "a", Id: 1, State: api.TableRestoring, Reason: "a file is archived"}}}
		r.openings = &pb.Openings{MadeUnixMs: 1000, FirstTables: []uint64{1}, LastTables: []uint64{2}, AfterMs: []int64{5000}}
	})
	if got := api.FailureOf(r.node.Hidden(t.Context(), "a")); got.GetTableId() != 1 || got.GetSecondsLeft() != 0 {
		t.Errorf("got %v", got)
	}
}

func TestOnlyABriefCopyLacksTheFigures(t *testing.T) {
	var tables []*pb.ListedTable
	for id, name := range numbered(packTables) {
		tables = append(tables, &pb.ListedTable{Job: "j", Table: &api.Table{Name: name, Id: uint64(id), State: api.TableFailed, Reason: "r", Checksum: rand.Uint64() | 1}})
	}
	for brief, mostBytes := range map[bool]int{true: 6, false: 20} {
		packed, err := pack(tables, brief)
		got, unpackErr := unpack(packed)
		if err != nil || unpackErr != nil || len(got) != len(tables) || len(packed) > mostBytes*len(tables) {
			t.Fatalf("brief is %v: %d tables in %d bytes, %v, %v", brief, len(got), len(packed), err, unpackErr)
		}
		want := proto.CloneOf(tables[7])
		if brief {
			want.Table.Checksum = 0
		}
		if !proto.Equal(got[7], want) {
			t.Errorf("got %v, want %v", got[7], want)
		}
		t.Logf("brief is %v: %.1f bytes a table", brief, float64(len(packed))/packTables)
	}
}

// lookups is a leader that counts look-ups, of a table that is hidden until open is set.
type lookups struct {
	api.DirectoryClient
	calls atomic.Int64
	open  atomic.Bool
}

func (l *lookups) Locate(_ context.Context, r *api.LocateRequest, _ ...grpc.CallOption) (*api.LocateResponse, error) {
	if l.calls.Add(1); !l.open.Load() {
		return nil, BeingRestored(1, r.Table, "j", 0)
	}
	return &api.LocateResponse{}, nil
}

func TestRetriesOfAHiddenTableSpareTheLeaderAndAreNeverStale(t *testing.T) {
	r, leader := newRig(t), new(lookups)
	r.set(api.TableRestoring, "t")
	// The node takes as long as it needs. If it were too slow for the locator, the leader would rightly be asked.
	locator := NewLocator(leader, func(_ context.Context, name string) error { return r.node.Hidden(t.Context(), name) })
	for range 50 {
		if _, err := locator.Locate(t.Context(), &api.LocateRequest{Table: "t"}); api.ReasonOf(err) != api.Reason_REASON_BEING_RESTORED {
			t.Fatal(err)
		}
	}
	if calls := leader.calls.Load(); calls != freeMisses {
		t.Errorf("the leader had %d look-ups", calls)
	}
	leader.open.Store(true)
	r.set(api.TableReady, "t")
	if _, err := locator.Locate(t.Context(), &api.LocateRequest{Table: "t"}); err != nil {
		t.Errorf("the first look-up after the table opened gave %v", err)
	}
}

func TestLargeListingsAreRefusedPastTheBudgetAndSmallOnesAreNot(t *testing.T) {
	r := newRig(t)
	r.set(api.TableReady, numbered(2*fewTables)...)
	for _, b := range r.node.listed {
		b.paidUntil = time.Now().Add(time.Hour)
	}
	if _, err := r.list(&api.ListTablesRequest{}, func() {}); RetryAfter(err) < longestRetry || api.ReasonOf(err) != api.Reason_REASON_UNAVAILABLE {
		t.Errorf("a large listing gave %v", err)
	}
	if got, err := r.list(&api.ListTablesRequest{Patterns: []string{"t00001*"}}, func() {}); len(got) != 10 {
		t.Errorf("a small listing gave %q, %v", got, err)
	}
}

func TestABudgetKeepsItsRateAndSpreadsRetries(t *testing.T) {
	b, now, spent := &budget{rate: 1000}, time.Unix(0, 0), 0
	for range 10_000 {
		now = now.Add(10 * time.Millisecond)
		_ = b.spend(now, func() int { spent += 5000; return 5000 })
	}
	if spent < 100_000 || spent > 110_000 {
		t.Errorf("%d units were admitted in 100 s", spent)
	}
	b = &budget{rate: 1000}
	var last time.Duration
	for range 3000 {
		last = RetryAfter(b.spend(now, func() int { return 1 }))
	}
	if last < 1900*retrySpacing {
		t.Errorf("the last of 2,000 refused callers is to come back after %v", last)
	}
}
