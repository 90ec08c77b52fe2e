package simulation

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/decide"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/problems"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
)

const (
	instantShardSize = 256 << 20
	// loadsPerStep does not grow with the job, so a leader that scans all shards in each step does quadratic work.
	loadsPerStep = 64
)

// instantCluster is a leader whose nodes carry out each order by the next step. Unlike those of a world, they
// look only at shards that have changed, so it can have a million. Each use of the leader goes through meter.hold.
type instantCluster struct {
	*catalog.Catalog
	meter
	t         testing.TB
	now       time.Time
	view      *health.View
	decider   *decide.Decider
	connected map[string]time.Time
	speeds    map[string]int64 // by node: bytes a step, if not loadsPerStep shards
	down      map[string]bool
	changed   map[string]map[uint64]struct{} // by node: the shards that it has yet to report on
	log       [][]byte                       // the batches so far, unless it is nil
	// work, if set, replaces the model of a node's step.
	work func(*pb.NodeRecord) *pb.Report
}

// newInstantCluster returns a cluster in three zones, with a job that is planned and has loaded nothing.
func newInstantCluster(t testing.TB, nodes, shards int) *instantCluster {
	read, err := catalog.Read(plannedCheckpoint(nodes, shards))
	if err != nil {
		t.Fatal(err)
	}
	return &instantCluster{
		Catalog: read, meter: meter{reads: read.ShardReads}, t: t, now: time.Unix(1e9, 0), down: map[string]bool{}, speeds: map[string]int64{},
	}
}

func instantNode(i int) string { return fmt.Sprint("node-", i) }

// plannedCheckpoint gives each table two shards, and each node about 32 partners.
func plannedCheckpoint(nodes, shards int) *bytes.Buffer {
	var out bytes.Buffer
	write := func(r *pb.Record) { _, _ = protodelim.MarshalTo(&out, r) }
	tables := int64(shards / 2)
	write(&pb.Record{Kind: &pb.Record_Header{Header: &pb.Header{
		Cluster: 1, Revision: 10, LastTable: uint64(tables), LastShard: uint64(shards), LastReplica: uint64(3 * shards), LastJob: 1,
	}}})
	var zones [3][]int
	for i := range nodes {
		zones[i%3] = append(zones[i%3], i)
		write(&pb.Record{Kind: &pb.Record_Node{Node: &pb.NodeRecord{Name: instantNode(i), Zone: fmt.Sprint("zone-", i%3), Disk: uint64(i + 1), Incarnation: 1}}})
	}
	write(&pb.Record{Kind: &pb.Record_Job{Job: &pb.JobRecord{
		Number: 1, Id: "a", Request: &api.RestoreRequest{}, FirstTable: 1, Bytes: int64(shards) * instantShardSize, Verified: &pb.Totals{},
		Tables: tables, TablesWritten: tables, Shards: int64(shards), ShardsWritten: int64(shards), ShardSize: instantShardSize,
	}}})
	for id := range uint64(tables) {
		write(&pb.Record{Kind: &pb.Record_Table{Table: &pb.TableRecord{Id: id + 1, Name: fmt.Sprint("table-", id), State: pb.TableRecord_RESTORING, Job: 1}}})
	}
	for i := range shards {
		span, middle := keys.TableSpan(uint64(i/2+1)), keys.Encode(uint64(i/2+1), []byte("middle"))
		s := &pb.Shard{
			Id: uint64(i + 1), Start: span.Start, End: middle, Gen: 5, Job: 1, Content: &pb.Content{Piece: true, Files: 8, Priority: 2},
			StoredBytes: instantShardSize, LogicalBytes: instantShardSize, SplitSize: 2 * instantShardSize,
		}
		if i%2 == 1 {
			s.Start, s.End = middle, span.End
		}
		turn := i / len(zones[2])
		for z, members := range zones {
			n := members[(i+z*(turn%16))%len(members)]
			s.Replicas = append(s.Replicas, &pb.Replica{Id: uint64(3*i + z + 1), Node: instantNode(n), Disk: uint64(n + 1)})
		}
		s.Leader = s.Replicas[turn%3].Id
		write(&pb.Record{Kind: &pb.Record_Shard{Shard: s}})
	}
	write(&pb.Record{Kind: &pb.Record_End{End: true}})
	return &out
}

// ShardChanged implements catalog.Watcher.
func (c *instantCluster) ShardChanged(before, after *pb.Shard) {
	c.view.ShardChanged(before, after)
	c.tellMembers(after)
}

// NodeChanged implements catalog.Watcher.
func (c *instantCluster) NodeChanged(name string) { c.view.NodeChanged(name) }

func (c *instantCluster) tellMembers(s *pb.Shard) {
	for _, r := range s.Members() {
		c.changed[r.Node][s.Id] = struct{}{}
	}
}

// elect starts a new leader, which knows only the catalog.
func (c *instantCluster) elect() {
	standby := health.NewStandby(c.Catalog)
	for more := true; more; {
		c.hold("standing by", func() { more = standby.Scan() })
	}
	c.hold("starting", func() { c.view = standby.Lead(c.now, nil) })
	c.decider = &decide.Decider{View: c.view, Balancer: balance.New(), Clock: func() time.Time { return c.now }}
	c.decider.Balancer.Yield = c.yield
	c.changed, c.connected = map[string]map[uint64]struct{}{}, map[string]time.Time{}
	c.Watch(c)
}

// connect starts sessions with those of the nodes that are up.
func (c *instantCluster) connect(nodes []*pb.NodeRecord) {
	for _, n := range nodes {
		if c.changed[n.Name] = maps.Clone(c.Holding(n.Name).Shards); !c.down[n.Name] {
			c.connected[n.Name] = c.now
			c.hold("connecting", func() { c.view.Connect(n.Name) })
		}
	}
}

func (c *instantCluster) stop(nodes []*pb.NodeRecord) {
	for _, n := range nodes {
		for id := range c.Holding(n.Name).Shards {
			if s := c.Shard(id); c.leader(s).Node == n.Name {
				c.tellMembers(s)
			}
		}
		c.down[n.Name] = true
		c.hold("disconnecting", func() { c.view.Disconnect(n.Name) })
	}
}

func (c *instantCluster) start(nodes []*pb.NodeRecord) {
	for _, n := range nodes {
		delete(c.down, n.Name)
	}
	c.connect(nodes)
	for _, n := range nodes {
		for id := range c.Holding(n.Name).Shards {
			if s := c.Shard(id); c.leader(s).Node == n.Name {
				c.tellMembers(s)
			}
		}
	}
}

// leader returns the planned leader of s if that is up, or else another replica that is.
func (c *instantCluster) leader(s *pb.Shard) *pb.Replica {
	if planned := s.Member(s.Leader); !c.down[planned.Node] {
		return planned
	}
	up := slices.DeleteFunc(slices.Clone(s.Replicas), func(r *pb.Replica) bool { return c.down[r.Node] })
	return up[int(s.Id/7)%len(up)]
}

// step lets every node report, an operator ask for the status, and the leader decide until it would sleep.
func (c *instantCluster) step() {
	c.now = c.now.Add(stepTime)
	c.view.Now = c.now
	for _, n := range c.Nodes() {
		if !c.down[n.Name] {
			c.report(n)
		}
	}
	c.hold("status", func() {
		c.view.Refresh()
		problems.List(problems.Facts{View: c.view})
		restore.Progress(c.view, c.Job(1), restore.Notes{})
	})
	for next := (decide.Decision{}); next.Wait == 0; {
		c.hold("deciding", func() { next = c.decider.Next() })
		if len(next.Commands) > 0 {
			batch := &pb.Batch{UnixMs: c.now.UnixMilli(), Commands: next.Commands}
			if c.log != nil {
				entry, _ := proto.Marshal(batch)
				c.log = append(c.log, entry)
			}
			c.hold("applying", func() { c.Apply(c.Revision()+1, batch) })
		}
	}
}

func (c *instantCluster) sessionAge(node string) int64 {
	return c.now.Sub(c.connected[node]).Microseconds()
}

func (c *instantCluster) report(n *pb.NodeRecord) {
	work := c.work
	if work == nil {
		work = c.loadInOnePass
	}
	report := work(n)
	report.Disk, report.SessionAgeUs = &pb.DiskReport{Total: 1 << 50}, c.sessionAge(n.Name)
	c.hold("taking a report", func() { c.view.Take(n.Name, report) })
}

func (c *instantCluster) loadInOnePass(n *pb.NodeRecord) *pb.Report {
	report := &pb.Report{}
	for _, id := range slices.Sorted(maps.Keys(c.changed[n.Name])) {
		s := c.Shard(id)
		if r := s.ReplicaOn(n.Name, n.Disk); r != nil && s.State == pb.Shard_LOADING && c.view.Report(s, r) == nil {
			report.Replicas = append(report.Replicas, &pb.ReplicaReport{Shard: id, Replica: r.Id})
		}
	}
	budget := cmp.Or(c.speeds[n.Name], loadsPerStep*instantShardSize)
	for task := range c.view.Status(n.Name).Queue(1) {
		s, gained := c.Shard(task.Order.Shard), min(budget, int64(task.Left))
		said := &pb.ReplicaReport{Shard: s.Id, Replica: s.ReplicaOn(n.Name, n.Disk).Id, Fetched: s.StoredBytes - int64(task.Left) + gained}
		if said.Fetched == s.StoredBytes {
			said.State, said.ReadBack = pb.ReplicaReport_LOADED, &pb.Totals{}
		}
		if report.Replicas, budget = append(report.Replicas, said), budget-gained; budget == 0 {
			break
		}
	}
	for _, id := range slices.Sorted(maps.Keys(c.changed[n.Name])) {
		s := c.Shard(id)
		if r := s.ReplicaOn(n.Name, n.Disk); r != nil && s.State == pb.Shard_SEALED {
			report.Replicas = append(report.Replicas, &pb.ReplicaReport{
				Shard: id, Replica: r.Id, State: pb.ReplicaReport_RUNNING, Leading: r == c.leader(s), Term: 1, DoneGen: s.Gen,
				CoversSpan: true, Unpublished: !s.Published,
			})
		}
	}
	c.changed[n.Name] = map[uint64]struct{}{}
	return report
}

func (c *instantCluster) pass(d time.Duration) {
	for range d / stepTime {
		c.step()
	}
}

// rest steps until nothing has been ordered for a while.
func (c *instantCluster) rest() {
	for range 200 {
		before := c.Revision()
		if c.pass(15 * time.Second); c.Revision() == before {
			return
		}
	}
	c.t.Fatal("the cluster never rests")
}
