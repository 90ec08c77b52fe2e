package coordinator

import (
	"context"
	"iter"
	"math/rand/v2"
	"reflect"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/transport/names"
)

const (
	// listChunk bounds the records that a listing visits under one hold of the lock.
	listChunk = 2048
	maxRoutes = 1000
	// maxReaders bounds the clients' calls that have or await the lock.
	maxReaders = 16
	// maxServers bounds the nodes that clients are sent to for waits and listings.
	maxServers = 16
)

// Locate implements api.DirectoryServer. Nodes rely on it to keep unreported tables unreadable.
func (c *coordinator) Locate(ctx context.Context, r *api.LocateRequest) (*api.LocateResponse, error) {
	l, err := c.confirmed(ctx)
	if err != nil {
		return nil, err
	}
	unlock, err := l.rlockForClient(ctx)
	if err != nil {
		return nil, err
	}
	response, err := func() (*api.LocateResponse, error) {
		defer unlock()
		return l.locate(r)
	}()
	if api.ReasonOf(err) != api.Reason_REASON_BEING_RESTORED {
		return response, err
	}
	ctx, cancel := context.WithTimeout(ctx, forecastWait)
	defer cancel()
	if !l.renewForecast(ctx) {
		return nil, err
	}
	defer l.rlock()()
	if l.ctx.Err() != nil {
		return nil, errDeposed
	}
	return l.locate(r)
}

// locate answers from the catalog. The caller holds the lock.
func (l *leader) locate(r *api.LocateRequest) (*api.LocateResponse, error) {
	t := l.view.Named(r.Table)
	version := t.GetVersion()
	switch state := t.Shown(); {
	case t == nil && l.view.MayClaim(r.Table):
		return nil, api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: a restore is claiming its table names, and %q may be one", r.Table)
	case t == nil || state == pb.TableRecord_CREATING:
		return nil, l.deny(r.Table)
	case state == pb.TableRecord_RESTORING && t.JobCancelled:
		return nil, api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: table %q: %s", r.Table, catalog.UnreportedNote)
	case state == pb.TableRecord_RESTORING || state == pb.TableRecord_FAILED:
		return nil, l.beingRestored(t)
	case state == pb.TableRecord_RENAMING && t.NewName != "" && t.Name == r.Table:
		// The answer from before the rename, which nodes may remember in any case. Each shard honors it until it has the fence.
		version--
	case state != pb.TableRecord_READY:
		// Some shards have the fence and some do not, so no answer is final yet.
		return nil, api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: table %q is being replaced, dropped or renamed", r.Table)
	}
	response := &api.LocateResponse{TableId: t.ClientID(), Version: version, MinRevision: t.MinRevision}
	table := names.Table{ID: t.Id, ShownID: t.ShownId, Version: version, MinRevision: t.MinRevision, AsOf: l.view.Revision()}
	if l.view.Version() >= names.TermsVersion {
		table.SetTerms(l.view.Terms())
	}
	response.SignedTable = names.Key{Cluster: l.view.Cluster(), Lineage: l.view.Lineage()}.Sign(r.Table, table)
	size := 0
	for s := range l.view.ShardsIn(keys.Span{Start: keys.Encode(t.Id, r.Key), End: keys.TableSpan(t.Id).End}) {
		if len(response.Routes) >= int(min(r.Limit, maxRoutes)) || size > messageBytes {
			break
		}
		route := &api.Route{Shard: s.Id, Addresses: l.addresses(s)}
		route.Start, route.End = s.Span().Within(t.Id)
		response.Routes = append(response.Routes, route)
		size += len(route.Start) + len(route.End)
	}
	return response, nil
}

// addresses returns where a shard's members are, the likeliest leader first.
func (l *leader) addresses(s *pb.Shard) (addresses []string) {
	first, _ := l.view.Leader(s)
	if first == nil {
		first = s.Member(s.Leader)
	}
	for _, r := range slices.Concat([]*pb.Replica{first}, s.Members()) {
		if address := l.view.Node(r.Node).Address; !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// ListTables implements api.DirectoryServer.
func (c *coordinator) ListTables(r *api.ListTablesRequest, stream grpc.ServerStreamingServer[api.ListTablesResponse]) error {
	if _, err := c.leading(); err != nil {
		return err
	}
	return c.tables.ListTables(r, stream)
}

// WaitTables implements api.DirectoryServer.
func (c *coordinator) WaitTables(ctx context.Context, r *api.WaitTablesRequest) (*api.WaitTablesResponse, error) {
	return c.tables.WaitTables(ctx, r)
}

// ListServers implements api.DirectoryServer. It names the same few nodes to everyone, as each that
// is asked keeps a copy of the table list, which the leader must feed.
func (c *coordinator) ListServers(ctx context.Context, _ *api.ListServersRequest) (*api.ListServersResponse, error) {
	l, err := c.leading()
	if err != nil {
		return nil, err
	}
	unlock, err := l.rlockForClient(ctx)
	if err != nil {
		return nil, err
	}
	defer unlock()
	response := &api.ListServersResponse{OtherCatalog: l.dispute() != "", Term: l.view.Term(), Revision: l.view.Revision()}
	for _, n := range l.view.Nodes() {
		if l.view.Status(n.Name).Live && len(response.Addresses) < maxServers {
			response.Addresses = append(response.Addresses, n.Address)
		}
	}
	rand.Shuffle(len(response.Addresses), reflect.Swapper(response.Addresses))
	return response, nil
}

// rlockForClient takes the lock for reading, for a call that its caller's budget admits.
func (l *leader) rlockForClient(ctx context.Context) (unlock func(), _ error) {
	if err := l.tables.Admit(ctx); err != nil {
		return nil, err
	}
	return l.rlockInTurn(ctx)
}

// rlockInTurn takes the lock for reading, unless the leadership has ended meanwhile. All the readers
// that wait for the lock go before the next writer, so only a few are let near it.
func (l *leader) rlockInTurn(ctx context.Context) (unlock func(), _ error) {
	select {
	case l.readers <- struct{}{}:
	case <-ctx.Done():
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	l.mu.RLock()
	unlock = func() {
		l.mu.RUnlock()
		<-l.readers
	}
	if l.ctx.Err() != nil {
		unlock()
		return nil, errDeposed
	}
	return unlock, nil
}

// selectTables yields the tables that match, in name order and in chunks. It
// reads a layout because in the live catalog a rename could carry a table past it.
func selectTables(layout *catalog.Catalog, after string, match func(name string) bool) iter.Seq[[]*pb.TableRecord] {
	return func(yield func([]*pb.TableRecord) bool) {
		var tables []*pb.TableRecord
		for name, id := range layout.NamesFrom(after + "\x00") {
			if !match(name) {
				continue
			}
			if t := layout.Table(id); t.Name == name && t.State != pb.TableRecord_CREATING {
				tables = append(tables, t)
			}
			if len(tables) == listChunk {
				if !yield(tables) {
					return
				}
				tables = nil
			}
		}
		if len(tables) > 0 {
			yield(tables)
		}
	}
}
