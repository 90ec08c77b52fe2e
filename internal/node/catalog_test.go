package node_test

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/transport/names"
)

// fakeCatalog stands in for the coordinator. It decides nothing: tests write its records.
type fakeCatalog struct {
	pb.UnimplementedControlServer
	api.UnimplementedDirectoryServer

	mu        sync.Mutex
	cluster   uint64
	lineage   uint64
	forks     []*pb.Fork
	revision  uint64
	tableMark uint64
	freezes   uint64
	version   uint32 // the cluster's; 0 stands for the oldest
	shards    map[uint64]*pb.Shard
	tables    map[string]*api.LocateResponse // nil while being restored
	hellos    map[string]*pb.Hello
	admitted  map[string][]uint64 // the epoch of the last run that got orders
	reports   map[string]map[uint64]*pb.ReplicaReport
	probes    []*pb.Probe // for the next node to get orders
	probed    []*pb.ProbeResult
	removed   map[string]bool           // these nodes are refused
	forked    map[string]bool           // so are these
	cutOff    map[string]bool           // these get no orders
	down      bool                      // no node gets orders
	queued    bool                      // sessions get only empty messages, as while they wait for their first orders
	kept      map[string][]*pb.KeptCopy // as each node last said
	doubts    bool                      // no keys are spare
	busy      int                       // so many more calls of CheckDeletion fail
	mute      bool                      // Locate does not answer

	upgradedAt uint64 // the revision of an earlier release's checkpoint, if any
}

func (c *fakeCatalog) change(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.revision++
	f()
}

func (c *fakeCatalog) Session(stream pb.Control_SessionServer) error {
	report, err := stream.Recv()
	if err != nil {
		return err
	}
	hello, reports := report.Hello, map[uint64]*pb.ReplicaReport{}
	c.change(func() { c.hellos[hello.Name], c.reports[hello.Name] = hello, reports })
	go func() {
		for {
			report, err := stream.Recv()
			if err != nil {
				return
			}
			c.mu.Lock()
			for _, r := range report.Replicas {
				reports[r.Shard] = r
			}
			c.probed = append(c.probed, report.Probes...)
			c.mu.Unlock()
		}
	}()
	sent := map[uint64]*pb.Shard{}
	for {
		c.mu.Lock()
		removed, down, replaced := c.removed[hello.Name], c.down || c.cutOff[hello.Name], c.hellos[hello.Name] != hello
		forked, queued := c.forked[hello.Name], c.queued
		c.mu.Unlock()
		if replaced { // perhaps by the late hello of a session that the node has given up, so it must say hello again
			return api.Errorf(api.Reason_REASON_UNAVAILABLE, "another session has begun")
		}
		if down {
			return api.Errorf(api.Reason_REASON_UNAVAILABLE, "no quorum")
		}
		if removed || forked {
			return stream.Send(&pb.Orders{Dismissal: &pb.Dismissal{Removed: removed, Forked: forked}})
		}
		// Every batch comes in two messages, as a long one would.
		orders := new(pb.Orders)
		if !queued {
			orders = c.orders(hello, sent)
		}
		end := &pb.Orders{Revision: orders.Revision}
		orders.Revision = 0
		if stream.Send(orders) != nil || stream.Send(end) != nil {
			return nil
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func (c *fakeCatalog) orders(hello *pb.Hello, sent map[uint64]*pb.Shard) *pb.Orders {
	c.mu.Lock()
	defer c.mu.Unlock()
	orders := &pb.Orders{Revision: c.revision, Cluster: c.cluster, Lineage: c.lineage, Forks: c.forks, TableMark: c.tableMark, Probes: c.probes}
	orders.RequiredVersion, orders.Version, orders.Freezes = c.version, c.version, c.freezes
	orders.Terms = []*pb.Term{{Id: 1}} // a repeat does no harm
	orders.DoneGensFrom, orders.RecoveredGen, orders.ExactEnds = c.upgradedAt, c.upgradedAt, c.upgradedAt > 0
	c.probes, c.admitted[hello.Name] = nil, []uint64{hello.Epoch}
	for _, h := range c.hellos {
		orders.Peers = append(orders.Peers, &pb.Peer{Name: h.Name, Address: h.Address, Gone: c.removed[h.Name], Disk: h.Disk, Epochs: c.admitted[h.Name]})
	}
	for id := range sent {
		if c.shards[id].ReplicaOn(hello.Name, hello.Disk) == nil {
			orders.Removed = append(orders.Removed, id)
			delete(sent, id)
		}
	}
	for id, s := range c.shards {
		if s.ReplicaOn(hello.Name, hello.Disk) != nil && !proto.Equal(s, sent[id]) {
			sent[id] = proto.CloneOf(s)
			orders.Shards = append(orders.Shards, sent[id])
		}
	}
	return orders
}

func (c *fakeCatalog) Locate(_ context.Context, request *api.LocateRequest) (*api.LocateResponse, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	table, known := c.tables[request.Table]
	switch {
	case c.mute:
		return nil, api.Errorf(api.Reason_REASON_UNAVAILABLE, "no quorum")
	case !known:
		return nil, api.Errorf(api.Reason_REASON_NO_SUCH_TABLE, "no such table")
	case table == nil:
		return nil, api.Errorf(api.Reason_REASON_BEING_RESTORED, "table is being restored")
	}
	response := proto.CloneOf(table)
	response.SignedTable = names.Key{Cluster: c.cluster, Lineage: c.lineage}.Sign(request.Table,
		names.Table{ID: table.TableId, Version: table.Version, MinRevision: table.MinRevision, AsOf: c.revision, Term: 1})
	rest := keys.Span{Start: keys.Encode(table.TableId, request.Key), End: keys.TableSpan(table.TableId).End}
	for _, s := range slices.SortedFunc(maps.Values(c.shards), func(a, b *pb.Shard) int { return bytes.Compare(a.Start, b.Start) }) {
		if s.Span().Overlaps(rest) && len(response.Routes) < int(request.Limit) {
			route := &api.Route{Shard: s.Id}
			route.Start, route.End = s.Span().Within(table.TableId)
			for _, r := range s.Members() {
				route.Addresses = append(route.Addresses, c.hellos[r.Node].Address)
			}
			response.Routes = append(response.Routes, route)
		}
	}
	return response, nil
}
