package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"

	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/catalog"
	"github.com/longshore-db/longshore/internal/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

const (
	// listChunk bounds the records that a listing visits under one hold of the lock.
	listChunk = 2048
	maxRoutes = 1000
)

// Locate implements api.DirectoryServer. Nodes rely on it to keep unreported tables unreadable (P2).
func (c *coordinator) Locate(ctx context.Context, r *api.LocateRequest) (*api.LocateResponse, error) {
	l, err := c.confirmed(ctx)
	if err != nil {
		return nil, err
	}
	defer l.rlock()()
	t := l.view.Named(r.Table)
	switch state := t.GetState(); {
	case t == nil && l.view.MayClaim(r.Table):
		return nil, api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: a restore is claiming its table names, and %q may be one", r.Table)
	case t == nil || state == pb.TableRecord_CREATING:
		return nil, api.Errorf(api.Reason_REASON_NO_SUCH_TABLE, "no such table %q", r.Table)
	case state == pb.TableRecord_RESTORING || state == pb.TableRecord_FAILED:
		return nil, api.Errorf(api.Reason_REASON_BEING_RESTORED, "table %q is being restored by job %s", r.Table, l.view.Job(t.Job).Id)
	case state != pb.TableRecord_READY:
		// Some shards have the fence and some do not, so no answer is final yet.
		return nil, api.Errorf(api.Reason_REASON_UNAVAILABLE, "unavailable: table %q is being dropped or renamed", r.Table)
	}
	response := &api.LocateResponse{TableId: t.Id, Version: t.Version, MinRevision: t.MinRevision}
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
	l, err := c.confirmed(stream.Context())
	if err != nil {
		return err
	}
	if err := l.informed(stream.Context()); err != nil {
		return err
	}
	return l.listTables(r, stream.Send)
}

func (l *leader) listTables(r *api.ListTablesRequest, send func(*api.ListTablesResponse) error) error {
	layout := l.layout()
	globs, err := layout.Globs(r.Patterns)
	if err != nil {
		return invalid(err)
	}
	if r.Naming != 0 && r.Naming != layout.Naming() {
		return api.Errorf(api.Reason_REASON_REFUSED, "the listing broke off, and a table has been renamed since; list the tables again")
	}
	for tables := range selectTables(layout, r.After, func(name string) bool { return len(r.Patterns) == 0 || globs.Match(name) }) {
		response, err := l.describeTables(tables)
		if err != nil {
			return err
		}
		response.Naming = layout.Naming()
		if err := send(response); err != nil {
			return err
		}
	}
	return nil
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

func (l *leader) describeTables(tables []*pb.TableRecord) (*api.ListTablesResponse, error) {
	defer l.rlock()()
	if l.ctx.Err() != nil {
		return nil, errDeposed
	}
	response := &api.ListTablesResponse{}
	for _, t := range tables {
		table := &api.Table{Id: t.Id, Name: t.Name, Keys: t.Keys, Bytes: t.Bytes, Checksum: t.Checksum, Created: t.Job == 0}
		table.State, table.Reason = l.tableState(t)
		response.Tables = append(response.Tables, table)
	}
	return response, nil
}

func (l *leader) tableState(t *pb.TableRecord) (state, reason string) {
	switch t.State {
	case pb.TableRecord_RESTORING:
		return "restoring", ""
	case pb.TableRecord_FAILED:
		return "failed", t.Reason
	case pb.TableRecord_DROPPING:
		return "unavailable", "being dropped"
	case pb.TableRecord_RENAMING:
		return "unavailable", "being renamed"
	}
	for s := range l.view.ShardsIn(keys.TableSpan(t.Id)) {
		if l.view.Unavailable(s) || l.view.AllUnreadable(s) {
			return "unavailable", fmt.Sprintf("shard %d: %s", s.Id, cmp.Or(l.view.Note(s), "it has no leader"))
		}
	}
	return "ready", ""
}
