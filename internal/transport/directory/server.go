package directory

import (
	"context"
	"math"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/limits"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

const (
	// pageTables bounds one message of a listing. gRPC gives a message of over 32 KiB a buffer of 1 MiB,
	// which a slow reader would keep.
	pageTables = 256
	// A question that looks at fewer tables than this costs no more than any other call.
	fewTables = 256

	// callsPerCore is the calls a second that each role may make, which take about a fifth of that core.
	callsPerCore = 4000
	// copiedRate is the tables a second that nodes may copy whole. Each does that once, to spare the leader many clients.
	copiedRate = 1_000_000
	// The tables a second that each role may list, at about 50 bytes each. A node's rate leaves nearly
	// all of its link to restores.
	leaderListedRate = 250_000
	nodeListedRate   = 25_000

	// The least time between two snapshots. On the leader each takes the lock, and on a node each is a call to the leader.
	leaderSpacing = 5 * time.Millisecond
	nodeSpacing   = 100 * time.Millisecond
)

// A Server answers listings and waits from snapshots, while Run runs. It is safe for concurrent use.
type Server struct {
	// Listings use full, and everything else brief, whose tables may lack their figures. They may be the same.
	full, brief *source
	// Each role has budgets of its own, so that clients cannot crowd out operators or nodes.
	calls, listed map[trust.Role]*budget
	// wide is taken while a waiter looks at many tables.
	wide turn
	// costly is each role's turn to work on a costly selection.
	costly map[trust.Role]turn
}

// ForLeader returns a coordinator's server, which answers from what fetch returns.
func ForLeader(fetch Fetch) *Server {
	both := newSource(fetch, leaderSpacing)
	return newServer(both, both, leaderListedRate)
}

// ForNode returns a node's server, which answers from copies of the leader's list.
func ForNode(leader pb.TableFeedClient) *Server {
	return newServer(newSource(copyFrom(leader, false), nodeSpacing), newSource(copyFrom(leader, true), nodeSpacing), nodeListedRate)
}

func newServer(full, brief *source, listedRate float64) *Server {
	s := &Server{full: full, brief: brief, calls: map[trust.Role]*budget{}, listed: map[trust.Role]*budget{}, wide: make(turn, 1), costly: map[trust.Role]turn{}}
	for role, listed := range map[trust.Role]float64{trust.Client: listedRate, trust.Monitor: listedRate, trust.Operator: listedRate, trust.Node: copiedRate} {
		s.calls[role] = &budget{rate: float64(callsPerCore * limits.Cores())}
		s.listed[role] = &budget{rate: listed}
		s.costly[role] = make(turn, 1)
	}
	return s
}

// Run fetches snapshots as they are needed, until ctx ends.
func (s *Server) Run(ctx context.Context) {
	var sources sync.WaitGroup
	defer sources.Wait()
	if s.brief != s.full {
		sources.Go(func() { s.brief.run(ctx) })
	}
	s.full.run(ctx)
}

// Admit counts one call against its caller's budget, or returns the error that refuses it.
func (s *Server) Admit(ctx context.Context) error {
	return s.calls[rpc.Caller(ctx).Role].spend(time.Now(), func() int { return 1 })
}

// Hidden returns the error for a table that is being restored or does not exist. It returns nil
// if the table may be ready, and another error if it cannot tell.
func (s *Server) Hidden(ctx context.Context, name string) error {
	snapshot, err := s.brief.fresh(ctx)
	if err != nil {
		return err
	}
	return snapshot.hidden(name)
}

// begin admits a call, and selects what its patterns match within the caller's scope.
func (s *Server) begin(ctx context.Context, patterns []string) (selected selection, err error) {
	// Compiling a few patterns costs about as much as a call. More are paced by inTurn, since a debt for them would keep others out.
	if err := s.calls[rpc.Caller(ctx).Role].spend(time.Now(), func() int { return 1 + min(len(patterns), plainCost)/16 }); err != nil {
		return selection{}, err
	}
	selected.costly = isCostly(patterns)
	err = s.inTurn(ctx, selected, func(selection) error { return selected.compile(patterns, rpc.Caller(ctx).Scope) })
	return selected, err
}

// ListTables implements api.DirectoryServer. A listing is whole or fails, so that no caller takes a part for all.
func (s *Server) ListTables(r *api.ListTablesRequest, stream grpc.ServerStreamingServer[api.ListTablesResponse]) error {
	ctx, all := stream.Context(), len(r.Patterns) == 0
	if all {
		r.Patterns = []string{"*"}
	}
	selected, err := s.begin(ctx, r.Patterns)
	if err != nil {
		return err
	}
	snapshot, err := s.full.fresh(ctx)
	if err != nil && (snapshot == nil || !r.AcceptUnconfirmed) {
		return err
	}
	if r.Naming != 0 && r.Naming != snapshot.head.Naming {
		return api.Errorf(api.Reason_REASON_REFUSED, "the listing broke off, and a table has been renamed since; list the tables again")
	}
	if snapshot.mayLack(selected) {
		return api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: a restore has yet to list its tables, so this list would be incomplete; "+
			"`longshore jobs` shows what holds it up")
	}
	if snapshot.count(selected, r.After, fewTables) == fewTables {
		if err := s.listed[rpc.Caller(ctx).Role].spend(time.Now(), func() int { return snapshot.count(selected, r.After, math.MaxInt) }); err != nil {
			return err
		}
	}
	if !all {
		if err := s.inTurn(ctx, selected, snapshot.checkPatterns); err != nil {
			return err
		}
	}
	for after := r.After; ; {
		page := &api.ListTablesResponse{Naming: snapshot.head.Naming}
		err := s.inTurn(ctx, selected, func(selected selection) error {
			page.Tables = snapshot.page(selected, all, after)
			return nil
		})
		if err != nil || len(page.Tables) == 0 {
			return err
		}
		if err := stream.Send(page); err != nil || len(page.Tables) < pageTables {
			return err
		}
		after = page.Tables[pageTables-1].Name
	}
}

// page returns a listing's next tables. all spares it the matching.
func (s *Snapshot) page(selected selection, all bool, after string) (page []*api.Table) {
	for e := range s.within(selected, after) {
		if selected.scope.Has(e.name) && (all || selected.globs.Match(e.name)) {
			page = append(page, selected.redact(s.row(e.ListedTable)))
		}
		if len(page) == pageTables {
			break
		}
	}
	return page
}

// checkPatterns fails if a listing's patterns are ambiguous, or if one matches nothing while the catalog may not deny a table.
func (s *Snapshot) checkPatterns(selected selection) error {
	if s.head.Dispute != "" && selected.globs.CheckMatched(s.names(selected)) != nil {
		return api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: %s", s.head.Dispute)
	}
	return s.checkUnambiguous(selected)
}

func (s *Snapshot) checkUnambiguous(selected selection) error {
	exists := func(name string) bool { return selected.scope.Has(name) && s.tables.Has(entry{name: name}) }
	if err := selected.globs.CheckUnambiguous(exists, s.names(selected)); err != nil {
		return invalid(err)
	}
	return nil
}
