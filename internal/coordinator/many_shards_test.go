package coordinator

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/decide"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/keptlog"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/keeper"
	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
	nodesession "github.com/longshore-db/longshore/internal/node/session"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan"
	"github.com/longshore-db/longshore/internal/version"
)

var (
	modelNodes  = flag.Int("model-nodes", 1008, "nodes in BenchmarkLeaderOfModelNodes")
	modelShards = flag.Int("model-shards", 110_000, "shards in BenchmarkLeaderOfModelNodes")
	modelSpeed  = flag.Int("model-speed", 75, "replicas that each of its nodes loads in a second")
	modelWrite  = flag.Duration("model-write", 40*time.Millisecond, "time that each write to its catalog takes")
)

// BenchmarkLeaderOfModelNodes times a restore of one tiny table to a shard, through the leader's real loop, lock and sessions.
// The nodes and the log are models that only take time. For the largest size that is planned for, run:
//
//	go test ./internal/coordinator -run '^$' -bench ModelNodes -v -model-shards 1100000
func BenchmarkLeaderOfModelNodes(b *testing.B) {
	for b.Loop() {
		c := startModelCluster(b, *modelNodes, *modelSpeed, *modelWrite)
		job := c.restore(*modelShards, func(p *api.Job) {
			b.Logf("%5.1f s: %s, %d%% loaded, %d sealed, %d open, %d late, %d moved, %.0f s left; %s",
				p.Seconds, p.Phase, 100*p.BytesDone/p.Bytes, p.ShardsDone, p.TablesDone, p.LateReplicas, p.Moved, p.SecondsLeft, p.Bottleneck)
		})
		shards := float64(job.Shards)
		b.ReportMetric(job.Seconds, "job-s")
		b.ReportMetric(float64(job.Moved)/catalog.Copies/shards, "moved-share")
		b.ReportMetric(float64(len(job.ExemptNodes)), "named-nodes")
		b.ReportMetric(float64(c.reports.Load())/shards, "reports/shard")
		b.ReportMetric(float64(c.records.Load())/shards, "records/shard")
		b.ReportMetric(float64(c.writes.Load()), "writes")
	}
}

// BenchmarkRestartOfModelNodes times how a new leader meets those nodes when all have started again.
func BenchmarkRestartOfModelNodes(b *testing.B) {
	c := startModelCluster(b, *modelNodes, 100**modelSpeed, *modelWrite)
	shards := c.restore(*modelShards, func(*api.Job) {}).Shards
	for run := uint64(2); b.Loop(); run++ {
		c.resign()
		c.tasks.Wait()
		c.records.Store(0)
		began := time.Now()
		timeUntil := func(what string, done func() bool) {
			c.must(c.await(c.ctx, done))
			b.ReportMetric(time.Since(began).Seconds(), what+"-s")
		}
		c.lead(c.coordinator)
		timeUntil("standby", func() bool { return true })
		began = time.Now()
		c.startNodes(*modelNodes, 0, run)
		timeUntil("sessions", func() bool { return len(c.sessions) == *modelNodes })
		timeUntil("orders", func() bool { return c.records.Load() >= catalog.Copies*shards })
		timeUntil("heard", func() bool { return c.view.Tally(nil).Shards == int(shards) && c.view.Count(health.IsUnhealthy) == 0 })
		b.ReportMetric(float64(c.records.Load())/float64(shards), "records/shard")
	}
}

// A modelCluster is a leader with model nodes, and a log that takes a fixed time for each write.
type modelCluster struct {
	*leader
	tb        testing.TB
	state     *keptlog.State
	writeTime time.Duration

	writes, reports, records atomic.Int64
}

type newestFolder struct{}

func (newestFolder) Format() uint32          { return version.Newest }
func (newestFolder) MarkFormat(uint32) error { return nil }

func startModelCluster(tb testing.TB, nodes, speed int, writeTime time.Duration) *modelCluster {
	co := &coordinator{
		catalog: catalog.New(), contacts: newContacts(), copies: &keeper.Store{Run: &keeperpb.Run{}}, applied: make(chan struct{}),
		versions: version.NewGate(newestFolder{}), shutOut: func([]*api.Revocation) {},
	}
	co.Log = slog.New(slog.DiscardHandler)
	c := &modelCluster{tb: tb, state: keptlog.NewState(co), writeTime: writeTime}
	co.kept = &keptlog.Log{State: c.state, Raft: c}
	c.lead(co)
	c.must(c.propose(&pb.Command{Kind: &pb.Command_RequireVersion{RequireVersion: version.Newest}}, &pb.Command{Kind: &pb.Command_UseVersion{UseVersion: version.Newest}}))
	c.startNodes(nodes, speed, 1)
	c.must(c.await(c.ctx, func() bool {
		return len(c.view.Nodes()) == nodes && !slices.ContainsFunc(c.view.Nodes(), func(n *pb.NodeRecord) bool { return c.view.Status(n.Name).Free == 0 })
	}))
	return c
}

// lead starts a leader that knows only the catalog.
func (c *modelCluster) lead(co *coordinator) {
	l := &leader{coordinator: co, wake: parallel.NewSignal(), balancer: balance.New(), sessions: map[string]*session{}, reported: parallel.NewSignal()}
	c.leader, l.firstOrders = l, semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)))
	l.prepareJobs()
	l.ctx, l.resign = context.WithCancel(c.tb.Context())
	c.tb.Cleanup(func() { l.resign(); l.tasks.Wait() })
	l.writer, _ = co.kept.Open(l.ctx, false) // which fails only with keepers
	standby := health.NewStandby(co.catalog)
	for standby.Scan() {
	}
	l.view, l.balancer.Yield = standby.Lead(time.Now(), nil), l.yield
	l.decider = &decide.Decider{View: l.view, Balancer: l.balancer, Clock: time.Now}
	co.catalog.Watch(l)
	l.tasks.Go(l.loop)
	l.tasks.Go(l.takeReports)
}

// startNodes starts the given run of each node. Any but the first finds its replicas loaded.
func (c *modelCluster) startNodes(nodes, speed int, run uint64) {
	l := c.leader
	for i := range nodes {
		h := &pb.Hello{Name: fmt.Sprint("node-", i), Zone: fmt.Sprint("zone-", i%3), Disk: uint64(i + 1), Incarnation: run}
		n := &modelNode{cluster: c, hello: h, outbox: nodesession.NewOutbox(), records: map[uint64]*pb.Shard{}, loaded: map[uint64]bool{}}
		client := &nodesession.Client{Control: n, Node: n, Outbox: n.outbox, Log: c.Log, Connectivity: func() *pb.Connectivity { return nil }}
		l.tasks.Go(func() {
			record := &pb.NodeRecord{Name: h.Name, Zone: h.Zone, Disk: h.Disk, Incarnation: run, Versions: version.Supported()}
			c.must(l.registrations.register(record, l.proposeEach))
			client.Run(l.ctx)
		})
		l.tasks.Go(func() { n.load(speed) })
	}
}

func (c *modelCluster) must(err error) {
	if err != nil {
		c.tb.Error(err)
	}
}

// Propose implements keptlog.Raft.
func (c *modelCluster) Propose(ctx context.Context, command []byte) (any, error) {
	parallel.Sleep(ctx, c.writeTime)
	return c.state.Apply(uint64(c.writes.Add(1)), command)
}

// Group implements keptlog.Raft.
func (*modelCluster) Group() uint64 { return 1 }

// restore runs a job to its end. It passes each second's progress to watch, and returns the last.
func (c *modelCluster) restore(shards int, watch func(*api.Job)) *api.Job {
	const size = 2000
	tables, split := make([]backup.Table, shards), plan.Split{Version: plan.Version, ShardSize: size, Sections: []int{shards}}
	for i := range tables {
		tables[i] = backup.Table{Name: fmt.Sprintf("table-%08d", i*7919%shards), StoredBytes: size, FirstFile: int64(i), Files: 1}
		split.Shards = append(split.Shards, plan.Shard{FirstTable: i, Tables: 1, Stored: size, Logical: size, Files: 1})
	}
	request := &api.RestoreRequest{Id: "model", ReadyCopies: 2, Policy: &api.Policy{AllowSmallShards: true}}
	unlock := c.rlock()
	nodes, _ := restore.Nodes(c.view, request)
	unlock()
	placement, err := plan.Scatter(split.Shards, nodes, plan.ScatterOptions{})
	c.must(err)
	job := restore.NewJob(request, nil, len(nodes), split)
	job.SubmittedMs, job.Claims = time.Now().UnixMilli(), catalog.Claims("", tables)
	c.must(c.propose(catalog.OpenCommands(job, 0)...))
	unlock = c.rlock()
	job = proto.CloneOf(c.view.JobNamed(request.Id))
	unlock()
	c.tasks.Go(func() {
		c.must(c.proposeInOrder(restore.PlanBatches(job, tables, split.Shards, nodes, placement, true)))
	})
	for {
		time.Sleep(time.Second)
		unlock := c.rlock()
		p := restore.Progress(c.view, c.view.Job(job.Number), restore.Notes{})
		unlock()
		if watch(p); p.Phase == "done" || c.tb.Failed() {
			return p
		}
	}
}

// A modelNode makes the reports of a real one, and loads its replicas at a fixed rate.
type modelNode struct {
	pb.ControlClient
	cluster *modelCluster
	hello   *pb.Hello
	outbox  *nodesession.Outbox

	mu       sync.Mutex
	ordered  bool
	records  map[uint64]*pb.Shard
	loaded   map[uint64]bool
	fetching []uint64
	passes   [2][]uint64 // the shards that it has yet to load
}

func (n *modelNode) Hello() *pb.Hello { return proto.CloneOf(n.hello) }

func (n *modelNode) Probe(context.Context, *pb.Probe) *pb.ProbeResult { return nil }

func (n *modelNode) Vitals() *pb.Report {
	return &pb.Report{FreeBytes: 1 << 50, Disk: &pb.DiskReport{Total: 1 << 50}, Jobs: []*pb.JobReport{{Job: 1, Limit: pb.JobReport_PROCESSOR}}}
}

func (n *modelNode) Follow(orders *pb.Orders, _ bool) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cluster.records.Add(int64(len(orders.Shards)))
	n.ordered = n.ordered || len(orders.Jobs) > 0
	for _, id := range orders.Removed {
		delete(n.records, id)
		n.outbox.Forget(id)
	}
	for _, s := range orders.Shards {
		if n.records[s.Id] == nil {
			pass := &n.passes[0]
			if s.ReplicaOn(n.hello.Name, n.hello.Disk).Late {
				pass = &n.passes[1]
			}
			*pass = append(*pass, s.Id)
		}
		n.records[s.Id] = s
		n.outbox.Forget(s.Id)
		n.report(s)
	}
	return nil
}

func (n *modelNode) report(s *pb.Shard) {
	me := s.ReplicaOn(n.hello.Name, n.hello.Disk)
	r := &pb.ReplicaReport{Shard: s.Id, Replica: me.Id}
	switch loaded := n.loaded[s.Id] || n.hello.Incarnation > 1; {
	case s.State == pb.Shard_SEALED:
		r.State, r.Term, r.Leading, r.Unpublished = pb.ReplicaReport_RUNNING, 2, me.Id == s.Leader, !s.Published
		if r.CoversSpan, r.Filled = loaded, loaded && me.Late; r.Filled {
			r.Fetched = s.StoredBytes
		}
		if r.Leading {
			r.DoneGen = s.Gen
		}
	case loaded:
		r.State, r.Fetched, r.Digest, r.ReadBack = pb.ReplicaReport_LOADED, s.StoredBytes, make([]byte, 32), &pb.Totals{}
	}
	if n.outbox.Put(r); s.Published && !s.HasLate() {
		n.records[s.Id] = &pb.Shard{} // which spares the memory of a million
	}
}

func (n *modelNode) load(speed int) {
	const steps = 3 // a second
	parallel.Sleep(n.cluster.ctx, rand.N(time.Second/steps))
	for parallel.Sleep(n.cluster.ctx, time.Second/steps) {
		n.mu.Lock()
		for _, id := range n.fetching {
			if s := n.records[id]; s.GetId() != 0 {
				n.loaded[id] = true
				n.report(s)
			}
		}
		left := speed / steps
		n.fetching = nil
		for pass := range n.passes {
			for queue := &n.passes[pass]; n.ordered && left > 0 && len(*queue) > 0; *queue, left = (*queue)[1:], left-1 {
				if s := n.records[(*queue)[0]]; s.GetId() != 0 {
					if n.fetching = append(n.fetching, s.Id); s.State == pb.Shard_LOADING {
						n.outbox.Put(&pb.ReplicaReport{Shard: s.Id, Replica: s.ReplicaOn(n.hello.Name, n.hello.Disk).Id, Fetched: s.StoredBytes})
					}
				}
			}
		}
		n.mu.Unlock()
	}
}

// Session implements pb.ControlClient.
func (n *modelNode) Session(ctx context.Context, _ ...grpc.CallOption) (pb.Control_SessionClient, error) {
	const window = 512 // messages
	ctx, end := context.WithCancel(ctx)
	l, reports, orders := n.cluster, make(chan []byte, window), make(chan []byte, window)
	s := l.connect(&pb.Report{Hello: n.hello}, end)
	if s == nil {
		end()
		return nil, errDeposed
	}
	stream := leaderEnd{pipe: pipe[pb.Orders, pb.Report]{ctx, orders, reports}}
	l.tasks.Go(func() { defer l.disconnect(s); l.receive(s, stream) })
	l.tasks.Go(func() { l.send(ctx, s, stream) })
	return nodeEnd{pipe: pipe[pb.Report, pb.Orders]{ctx, reports, orders}, reports: &l.reports}, nil
}

// A pipe carries encoded messages both ways.
type pipe[Out, In any] struct {
	ctx     context.Context
	out, in chan []byte
}

func (p pipe[Out, In]) Send(m *Out) error {
	data, err := proto.Marshal(any(m).(proto.Message))
	select {
	case p.out <- data:
		return err
	case <-p.ctx.Done():
		return io.EOF
	}
}

func (p pipe[Out, In]) Recv() (*In, error) {
	select {
	case data := <-p.in:
		m := new(In)
		return m, proto.Unmarshal(data, any(m).(proto.Message))
	case <-p.ctx.Done():
		return nil, io.EOF
	}
}

type leaderEnd struct {
	grpc.ServerStream
	pipe[pb.Orders, pb.Report]
}

type nodeEnd struct {
	grpc.ClientStream
	pipe[pb.Report, pb.Orders]
	reports *atomic.Int64
}

func (e nodeEnd) Send(r *pb.Report) error {
	e.reports.Add(int64(len(r.Replicas)))
	return e.pipe.Send(r)
}
