package simulation

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/decide"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/coordinator/restore"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan"
	"github.com/longshore-db/longshore/internal/version"
)

const stepTime = 500 * time.Millisecond

// world is a catalog, its leader and modelled nodes.
type world struct {
	silent     []uint64             // the shards on which no node reports
	healed     bool                 // the test has ended; see checkHeals
	lastReturn map[uint64]time.Time // by job: when a node with one of its replicas last came back

	t        testing.TB
	rng      *rand.Rand
	now      time.Time
	catalog  *catalog.Catalog
	view     *health.View
	balancer *balance.Balancer
	decider  *decide.Decider
	orders   []*pb.JobOrder
	nodes    map[string]*node
	names    []string

	files   []*pb.Totals // of every backup, by position
	damaged map[int64]bool

	history  []*pb.Command // every command proposed, to be replayed late
	written  int           // bytes of catalog log
	largest  int           // its largest entry
	commands int
	visited  int // shards that the leader has looked at after a change

	groupSize   int    // if not zero, jobs open their tables in groups of so many
	readyCopies uint32 // of the jobs, or zero for all
	tinyShards  bool   // jobs make a shard of every file
	emergency   bool   // jobs may fill disks further
	fileSize    int64  // of the backups' files
	// weigh, if set, stands for a leader that measures its shard; see splits_test.go.
	weigh      func(*pb.Shard) *pb.Sizes
	ends       map[uint64][]byte // by shard, where it really ends, if not as the catalog says
	deaf       uint64            // a shard that serves, but carries out no order
	slowCopies bool              // a snapshot arrives at its node's speed

	backupGone uint64               // the job whose backup late replicas cannot read
	loads      map[uint64]*pb.Rates // of clients, by shard

	lateCopiesFail bool // leaders say that the copy to each replica without data keeps failing
}

func newWorld(t testing.TB, seed uint64, nodes, zones int) *world {
	return newWorldAt(t, version.Newest, seed, nodes, zones)
}

func newWorldAt(t testing.TB, clusterVersion uint32, seed uint64, nodes, zones int) *world {
	w := &world{
		t: t, rng: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1e9, 0), catalog: catalog.New(),
		nodes: map[string]*node{}, damaged: map[int64]bool{}, lastReturn: map[uint64]time.Time{}, fileSize: 512 << 10,
	}
	w.elect()
	w.must(&pb.Command{Kind: &pb.Command_UseVersion{UseVersion: clusterVersion}})
	for i := range nodes {
		w.addNode(fmt.Sprint("zone-", i%zones))
	}
	w.step()
	t.Cleanup(w.checkHeals)
	return w
}

func (w *world) addNode(zone string) *node {
	name := fmt.Sprint("node-", len(w.names)+1)
	n := &node{record: &pb.NodeRecord{Name: name, Address: name, Zone: zone}, speed: 4 << 20}
	w.nodes[name], w.names = n, append(w.names, name)
	w.wipe(n)
	w.start(n)
	return n
}

func (w *world) wipe(n *node) {
	w.stop(n)
	n.record.Disk, n.replicas = w.rng.Uint64(), map[uint64]*replica{}
}

func (w *world) stop(n *node) {
	if n.up {
		n.up = false
		w.view.Disconnect(n.record.Name)
	}
}

func (w *world) start(n *node) {
	if !n.up {
		n.up, n.record.Incarnation, n.received = true, w.rng.Uint64(), 0
		for id := range w.catalog.Holding(n.record.Name).Shards {
			w.lastReturn[w.catalog.Shard(id).Job] = w.now
		}
		w.must(&pb.Command{Kind: &pb.Command_Register{Register: n.record}})
		w.connect(n)
	}
}

func (w *world) connect(n *node) {
	n.sent = map[uint64]string{}
	w.view.Connect(n.record.Name)
	w.view.Take(n.record.Name, w.vitals(n)) // as a hello does
}

// elect starts a new leader, which knows only the catalog.
func (w *world) elect() {
	w.view, w.balancer = health.New(w.catalog, w.now), balance.New()
	w.decider = &decide.Decider{View: w.view, Balancer: w.balancer, Clock: func() time.Time { return w.now }}
	w.catalog.Watch(w.view)
	for _, name := range w.names {
		if w.nodes[name].up {
			w.connect(w.nodes[name])
		}
	}
}

// apply commits commands as the log does: the catalog gets its own copy.
func (w *world) apply(commands ...*pb.Command) []error {
	batch := proto.CloneOf(&pb.Batch{UnixMs: w.now.UnixMilli(), Commands: commands})
	size := proto.Size(batch)
	w.written, w.largest, w.commands = w.written+size, max(w.largest, size), w.commands+len(commands)
	return w.catalog.Apply(w.catalog.Revision()+1, batch)
}

func (w *world) must(commands ...*pb.Command) {
	w.t.Helper()
	for i, err := range w.apply(commands...) {
		if err != nil {
			w.t.Fatalf("%v: %v", commands[i], err)
		}
	}
}

func (w *world) ordered(job uint64) bool {
	return slices.ContainsFunc(w.orders, func(o *pb.JobOrder) bool { return o.Job == job && !o.Paused })
}

// step lets every node work and report, and the leader decide.
func (w *world) step() {
	w.hear()
	w.commit(w.decide())
}

func (w *world) hear() {
	w.now = w.now.Add(stepTime)
	w.view.Now, w.orders = w.now, restore.Orders(w.view)
	for _, i := range w.rng.Perm(len(w.names)) {
		if n := w.nodes[w.names[i]]; n.up {
			w.view.Take(n.record.Name, w.work(n))
		}
	}
}

// decide calls the leader's decision function until it has commands, or nothing more to look at.
func (w *world) decide() []*pb.Command {
	for {
		next := w.decider.Next()
		if w.visited += next.Shards; len(next.Commands) > 0 || next.Wait > 0 {
			return next.Commands
		}
	}
}

func (w *world) commit(commands []*pb.Command) {
	if len(commands) == 0 {
		return
	}
	w.history = append(w.history, commands...)
	defer w.checkZones(commands)()
	for i, err := range w.apply(commands...) {
		if finish := commands[i].GetFinishJob(); finish != nil && err == nil {
			w.checkFinished(w.catalog.Job(finish.Job))
		}
	}
}

// until steps until done, and returns the number of steps.
func (w *world) until(what string, done func() bool) int {
	w.t.Helper()
	for steps := range 2000 {
		if done() {
			return steps
		}
		w.step()
	}
	_, waits := restore.Census(w.view, w.balancer)
	for s := range w.catalog.ShardsFrom(nil) {
		if !w.view.Availability(s).Healthy() {
			w.t.Logf("not healthy: %s: %v", w.view.Note(s), s)
		}
	}
	w.t.Fatalf("never saw %s; jobs wait for %v", what, waits)
	return 0
}

func (w *world) finish(job *pb.JobRecord) int {
	w.t.Helper()
	return w.until("the job end", func() bool { return job.State != pb.JobRecord_RUNNING })
}

// rest steps until nothing has been ordered for a while.
func (w *world) rest() {
	w.t.Helper()
	quiet, last := 0, uint64(0)
	w.until("the cluster rest", func() bool {
		if quiet++; w.catalog.Revision() != last {
			quiet, last = 0, w.catalog.Revision()
		}
		return quiet > 40
	})
}

// submit plans a restore of tables with the given stored sizes, in files of up to w.fileSize.
func (w *world) submit(id string, sizes []int64) *pb.JobRecord {
	w.t.Helper()
	return w.submitRequest(id, sizes, &api.RestoreRequest{Id: id})
}

// submitRequest is submit with a request of the caller's. The tables' names begin with id.
func (w *world) submitRequest(id string, sizes []int64, request *api.RestoreRequest) *pb.JobRecord {
	w.t.Helper()
	job, commands := w.openUnplanned(id, sizes, request)
	for _, command := range commands {
		w.must(command)
	}
	w.history = append(w.history, commands...)
	return job
}

// openUnplanned opens a job, and returns the commands that write its plan.
func (w *world) openUnplanned(id string, sizes []int64, request *api.RestoreRequest) (_ *pb.JobRecord, commands []*pb.Command) {
	w.t.Helper()
	fileSize := w.fileSize
	var tables []backup.Table
	var described []plan.Table
	for i, size := range sizes {
		t := backup.Table{Name: fmt.Sprintf("%s/%07d", id, i), StoredBytes: size, FirstFile: int64(len(w.files))}
		if w.groupSize > 0 {
			t.Name = fmt.Sprintf("%s/%07d:%d", id, i/w.groupSize, i%w.groupSize)
		}
		for left := size; left > 0; left -= fileSize {
			file := backup.Totals{Keys: 1, Bytes: uint64(2 * min(left, fileSize)), Checksum: w.rng.Uint64()}
			w.files = append(w.files, &pb.Totals{Keys: file.Keys, Bytes: file.Bytes, Checksum: file.Checksum})
			t.Add(file)
			t.Files++
		}
		tables = append(tables, t)
		described = append(described, plan.Table{
			Stored: size, Logical: 2 * size, FirstFile: t.FirstFile, Files: t.Files, Grouped: w.groupSize > 0, Group: plan.GroupName(t.Name, ":"),
		})
	}
	request.Emergency, request.ReadyCopies = w.emergency, w.readyCopies
	nodes, _ := restore.Nodes(w.view, request)
	if w.groupSize > 0 {
		request.GroupBy = ":"
	}
	if w.tinyShards {
		request.ShardSize, request.Policy = 1, &api.Policy{AllowSmallShards: true}
	}
	splitter := plan.NewSplitter(described, restore.SplitOptions(request, len(nodes)))
	for i, t := range tables {
		for f := range t.Files {
			key, logical := fmt.Appendf(nil, "%08d", f), int64(w.files[t.FirstFile+f].Bytes)
			splitter.Add(i, plan.File{Stored: logical / 2, Logical: logical, FirstKey: key, LastKey: key})
		}
	}
	split := splitter.Finish()
	placement, err := plan.Scatter(split.Shards, nodes, plan.ScatterOptions{})
	if request.VerifyOnly {
		placement, err = plan.Deal(split.Shards, nodes)
	}
	if err != nil {
		w.t.Fatal(err)
	}
	open := &pb.OpenJob{Job: restore.NewJob(request, nil, len(nodes), split), NamesRevision: w.catalog.NamesRevision()}
	open.Job.ExemptNodes = w.view.Absent()
	w.history = append(w.history, &pb.Command{Kind: &pb.Command_OpenJob{OpenJob: open}})
	w.must(w.history[len(w.history)-1])
	job := w.catalog.JobNamed(request.Id)
	var ordered []backup.Table
	for _, i := range split.Order {
		ordered = append(ordered, tables[i])
	}
	for batch := range restore.PlanBatches(job, ordered, split.Shards, nodes, placement, w.catalog.OverlapsPlans()) {
		commands = append(commands, batch...)
	}
	return job, commands
}

// heavyTail returns table sizes: many tiny, some empty, a few of up to most bytes.
func (w *world) heavyTail(tables int, most int64) (sizes []int64) {
	for range tables {
		sizes = append(sizes, int64(float64(most)*math.Pow(w.rng.Float64(), 12)))
	}
	return sizes
}

func (w *world) change(action api.ChangeTableRequest_Action, name, newName string) error {
	request := &api.ChangeTableRequest{Action: action, Name: name, NewName: newName, Token: w.rng.Uint64()}
	command := &pb.Command{Kind: &pb.Command_ChangeTable{ChangeTable: &pb.ChangeTable{Request: request, Nodes: balance.NewRound(w.view).Team(0)}}}
	err := w.apply(command)[0]
	if err == nil {
		w.history = append(w.history, command)
	}
	return err
}

func (w *world) resume(job *pb.JobRecord) {
	w.t.Helper()
	commands, err := restore.Resume(w.view, job)
	if err != nil {
		w.t.Fatal(err)
	}
	w.must(commands...)
	w.history = append(w.history, commands[1:]...)
}
