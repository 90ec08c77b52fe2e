package node_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/node"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/process"
	"github.com/longshore-db/longshore/internal/storage/memdisk"
	"github.com/longshore-db/longshore/internal/transport/route"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/scanpage"
	"github.com/longshore-db/longshore/internal/transport/trust/trusttest"
)

const testTimeout = time.Minute

// A cluster is whole nodes, on disks in memory, around a fake catalog.
type cluster struct {
	*testing.T
	*fakeCatalog
	folders  trusttest.Set
	pool     *rpc.Pool
	router   *route.Router
	machines map[string]*machine
	ports    sync.Map // from a node's lasting address to where it listens now
	lastID   uint64
}

type machine struct {
	address string
	cache   int64 // its size, or 0 for the default
	disk    *vfs.MemFS
	dir     string           // a real folder to use instead, which loses nothing when the power goes
	faults  errorfs.Injector // may be nil
	power   *power
	stop    func()
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// newCluster starts a node for each name.
func newCluster(t *testing.T, names ...string) *cluster {
	return newClusterIn(t, func() string { return "" }, names)
}

// newClusterOnRealDisks is for large values. A disk in memory copies a whole file at each sync, which
// under the race detector can take so long that the node rightly counts its disk as stalled.
func newClusterOnRealDisks(t *testing.T, names ...string) *cluster {
	return newClusterIn(t, t.TempDir, names)
}

func newClusterIn(t *testing.T, newDir func() string, names []string) *cluster {
	slowtest.SkipIfShort(t)
	t.Parallel()
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	c := &cluster{T: t, folders: trusttest.Folders(t, listener.Addr().String()), machines: map[string]*machine{}, lastID: 100}
	c.fakeCatalog = &fakeCatalog{
		cluster: 7, lineage: 1, shards: map[uint64]*pb.Shard{}, tables: map[string]*api.LocateResponse{},
		admitted: map[string][]uint64{}, forked: map[string]bool{}, hellos: map[string]*pb.Hello{}, reports: map[string]map[uint64]*pb.ReplicaReport{},
	}
	server := rpc.NewServer(c.folders.Node, slog.New(slog.DiscardHandler))
	pb.RegisterControlServer(server, c.fakeCatalog)
	api.RegisterDirectoryServer(server, c.fakeCatalog)
	go server.Serve(listener) //nolint:errcheck // it ends with Close
	t.Cleanup(server.Close)
	c.pool = rpc.NewPool(c.folders.Node, c.dial)
	t.Cleanup(c.pool.Close)
	c.router = route.New(c.pool, api.NewDirectoryClient(rpc.NewLeader(c.pool, c.folders.Node.Coordinators)))
	for _, name := range names {
		c.addIn(name, newDir())
	}
	return c
}

// addIn starts a new node, on a real folder unless dir is empty.
func (c *cluster) addIn(name, dir string) {
	c.machines[name] = &machine{address: fmt.Sprint("127.0.0.1:", len(c.machines)+1), disk: vfs.NewCrashableMem(), dir: dir}
	c.start(name)
}

func (c *cluster) dial(ctx context.Context, network, address string) (net.Conn, error) {
	if port, ok := c.ports.Load(address); ok {
		address = port.(string)
	}
	return new(net.Dialer).DialContext(ctx, network, address)
}

// start runs a node, and waits for its hello.
func (c *cluster) start(name string) {
	m, listener := c.machines[name], must(net.Listen("tcp", "127.0.0.1:0"))
	m.power = &power{Listener: listener, next: c.dial}
	c.ports.Store(m.address, listener.Addr().String())
	var earlier *pb.Hello
	c.change(func() { earlier = c.hellos[name] })
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	cfg := process.Config{
		Name: name, Data: "/data", Advertise: m.address, Listener: m.power, Folder: c.folders.Node, CacheSize: m.cache,
		Dial: m.power.dial, FS: memdisk.Live(m.disk), Log: slog.New(slog.NewTextHandler(c.Output(), nil)).With("node", name),
	}
	if m.dir != "" {
		cfg.Data, cfg.FS = m.dir, vfs.Default
	}
	if m.faults != nil {
		cfg.FS = errorfs.Wrap(cfg.FS, m.faults)
	}
	running.Go(func() {
		if err := node.Run(ctx, cfg); err != nil {
			c.Errorf("%s: %v", name, err)
		}
	})
	m.stop = func() { cancel(); running.Wait() }
	c.Cleanup(m.stop)
	c.await(name+" says hello", func() bool { return c.hellos[name].GetIncarnation() != earlier.GetIncarnation() })
}

// image returns what a power cut would leave of a node's disk.
func (c *cluster) image(name string) *vfs.MemFS {
	return crashImage(c.machines[name].disk)
}

// cut stops nodes and drops what they had not synced. They fall silent first, since a
// node that acknowledged anything after its image was taken would have been rolled back.
func (c *cluster) cut(names ...string) {
	for _, name := range names {
		c.machines[name].power.off.Store(true)
	}
	for _, name := range names {
		m, image := c.machines[name], c.image(name)
		m.stop()
		m.disk = image
		c.change(func() { delete(c.reports, name) })
	}
}

// await polls done with the catalog locked.
func (c *cluster) await(what string, done func() bool) {
	c.Helper()
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(5 * time.Millisecond) {
		c.mu.Lock()
		ok, late := done(), time.Now().After(deadline)
		if !ok && late {
			c.Errorf("gave up waiting until %s\nshards: %v\nreports: %v", what, c.shards, c.reports)
		}
		c.mu.Unlock()
		if ok {
			return
		} else if late {
			c.FailNow()
		}
	}
}

func (c *cluster) awaitState(id uint64, state pb.ReplicaReport_State, names ...string) {
	c.Helper()
	c.await(fmt.Sprintf("shard %d is %v on %v", id, state, names), func() bool {
		return !slices.ContainsFunc(names, func(name string) bool {
			report := c.reports[name][id]
			return report.GetState() != state || report.GetReplica() != c.shards[id].ReplicaOn(name, c.hellos[name].Disk).GetId()
		})
	})
}

func (c *cluster) newReplica(name string) *pb.Replica {
	c.lastID++
	return &pb.Replica{Id: c.lastID, Node: name, Disk: c.hellos[name].Disk, Incarnation: c.hellos[name].Incarnation}
}

// load has an empty shard loaded on a, b and c, with a to lead.
func (c *cluster) load(id uint64, span keys.Span) {
	c.Helper()
	c.change(func() {
		s := &pb.Shard{Id: id, Start: span.Start, End: span.End, Gen: c.revision, Content: &pb.Content{}}
		s.Replicas = []*pb.Replica{c.newReplica("a"), c.newReplica("b"), c.newReplica("c")}
		s.Leader = s.Replicas[0].Id
		c.shards[id] = s
	})
	c.awaitState(id, pb.ReplicaReport_LOADED, "a", "b", "c")
}

func (c *cluster) seal(id uint64) {
	c.order(id, func(s *pb.Shard) { s.State, s.Settled = pb.Shard_SEALED, true })
}

// serve makes a running shard for count tables, each of which is named "t" and its id.
func (c *cluster) serve(id, first, count uint64) {
	c.Helper()
	c.load(id, keys.TablesSpan(first, count))
	c.seal(id)
	c.settle(id)
	c.awaitState(id, pb.ReplicaReport_RUNNING, "a", "b", "c")
	c.change(func() {
		c.shards[id].Published = true
		for table := first; table < first+count; table++ {
			c.tables[fmt.Sprint("t", table)] = &api.LocateResponse{TableId: table, MinRevision: c.revision}
		}
	})
}

func (c *cluster) order(id uint64, edit func(*pb.Shard)) {
	c.change(func() {
		s := c.shards[id]
		s.Gen, s.Settled = c.revision, false
		edit(s)
	})
}

// settle waits for a shard's order to be done, completes it, and returns the leader's report.
func (c *cluster) settle(id uint64) (done *pb.ReplicaReport) {
	c.Helper()
	c.await(fmt.Sprintf("shard %d has done its order", id), func() bool {
		for _, reports := range c.reports {
			if reports[id].GetDoneGen() == c.shards[id].Gen {
				done = reports[id]
			}
		}
		return done != nil
	})
	c.change(func() {
		s := c.shards[id]
		split, absorb := s.Split, s.Absorb
		s.Settled, s.Leaving, s.Fences, s.Split, s.Absorb, s.Survivor = true, nil, nil, nil, nil, nil
		if split != nil {
			right := proto.CloneOf(s)
			right.Id, right.Start, s.End = split.Right, split.Key, split.Key
			for _, r := range right.Replicas {
				r.Incarnation, r.Joiner = 0, false
			}
			c.shards[right.Id] = right
		}
		if absorb != nil {
			s.End = absorb.End
			delete(c.shards, absorb.Right)
		}
	})
	return done
}

func (c *cluster) split(id uint64, key []byte, right uint64) *pb.ReplicaReport {
	c.Helper()
	c.order(id, func(s *pb.Shard) { s.Split = &pb.Split{Key: key, Right: right} })
	return c.settle(id)
}

func (c *cluster) freeze(left, right uint64) {
	c.Helper()
	c.freezeWithLimit(left, right, 0)
}

func (c *cluster) freezeWithLimit(left, right uint64, limit time.Duration) {
	c.Helper()
	c.order(right, func(s *pb.Shard) { s.Freeze = &pb.Freeze{Left: left, LimitMs: limit.Milliseconds()} })
	c.await("every replica is frozen", func() bool {
		s := c.shards[right]
		return !slices.ContainsFunc(s.Replicas, func(r *pb.Replica) bool { return c.reports[r.Node][right].GetFrozenGen() != s.Gen })
	})
}

func (c *cluster) orderAbsorb(left, right uint64) {
	c.order(left, func(s *pb.Shard) {
		s.Absorb = &pb.Absorb{Right: right, FrozenGen: c.shards[right].Gen, End: c.shards[right].End}
	})
}

func (c *cluster) absorb(left, right uint64) *pb.ReplicaReport {
	c.Helper()
	c.orderAbsorb(left, right)
	return c.settle(left)
}

// move replaces a shard's replica on one node with a joiner on another, or on the same.
func (c *cluster) move(id uint64, from, to string) {
	c.Helper()
	c.order(id, func(s *pb.Shard) {
		i := slices.IndexFunc(s.Replicas, func(r *pb.Replica) bool { return r.Node == from })
		s.Leaving, s.Leader = append(s.Leaving, s.Replicas[i]), 0
		s.Replicas[i] = c.newReplica(to)
		s.Replicas[i].Joiner = true
	})
	c.settle(id)
	c.awaitState(id, pb.ReplicaReport_RUNNING, to)
}

// call makes an operator's HTTP request of a node, and returns the page.
func (c *cluster) call(name, method, path string) string {
	c.Helper()
	operator := rpc.NewPool(c.folders.Operator, c.dial)
	defer operator.Close()
	response, err := operator.HTTP().Do(must(http.NewRequest(method, "https://"+c.machines[name].address+path, nil)))
	if err != nil {
		c.Fatal(err)
	}
	defer response.Body.Close()
	page := string(must(io.ReadAll(response.Body)))
	if response.StatusCode != http.StatusOK {
		c.Fatalf("%s %s: %s", method, path, page)
	}
	return page
}

func (c *cluster) kv(name string) api.KVClient {
	return api.NewKVClient(c.pool.Conn(c.machines[name].address))
}

// put repeats a write until it is acknowledged.
func (c *cluster) put(table, key, value string) {
	c.Helper()
	ctx, cancel := context.WithTimeout(c.Context(), testTimeout)
	defer cancel()
	for {
		_, err := c.router.Put(ctx, &api.PutRequest{Table: table, Key: []byte(key), Value: []byte(value)})
		if err == nil {
			return
		}
		if api.ReasonOf(err) != api.Reason_REASON_OUTCOME_UNKNOWN || ctx.Err() != nil {
			c.Fatalf("put %s/%s: %v", table, key, err)
		}
	}
}

// scan returns a table's pairs, in order, as "key=value".
func (c *cluster) scan(table string) (pairs []string, err error) {
	ctx, cancel := context.WithTimeout(c.Context(), testTimeout)
	defer cancel()
	for request := (&api.ScanRequest{Table: table, Limit: 7}); ; {
		page, err := c.router.Scan(ctx, request)
		if err != nil {
			return nil, err
		}
		for key, value := range scanpage.Pairs(page) {
			pairs = append(pairs, fmt.Sprintf("%s=%s", key, value))
		}
		if request.Start, request.TableId = page.Next, page.TableId; len(page.Next) == 0 {
			return pairs, nil
		}
	}
}

// fill writes count pairs, and returns them as scan does.
func (c *cluster) fill(table string, count int, value string) (pairs []string) {
	c.Helper()
	for i := range count {
		c.put(table, fmt.Sprintf("k%02d", i), value)
		pairs = append(pairs, fmt.Sprintf("k%02d=%s", i, value))
	}
	return pairs
}

func (c *cluster) expect(table string, want []string) {
	c.Helper()
	if got, err := c.scan(table); err != nil || !slices.Equal(got, want) {
		c.Fatalf("%s holds %.40q, %v; want %.40q", table, got, err, want)
	}
}

// agree checks that a shard's three replicas hold the same pairs, and how many.
func (c *cluster) agree(id uint64, pairs uint64) {
	c.Helper()
	c.mu.Lock()
	s := proto.CloneOf(c.shards[id])
	c.mu.Unlock()
	var response *pb.ChecksumResponse
	var err error
	for i, deadline := 0, time.Now().Add(testTimeout); ; i++ {
		conn := c.pool.Conn(c.machines[s.Replicas[i%len(s.Replicas)].Node].address)
		response, err = pb.NewReplicasClient(conn).Checksum(c.Context(), &pb.ChecksumRequest{Shard: id, Start: s.Start, End: s.End})
		if err == nil && !slices.ContainsFunc(response.Replicas, func(r *pb.ReplicaSums) bool { return r.Error != "" }) {
			break
		}
		if time.Now().After(deadline) {
			c.Fatalf("checksum of shard %d: %v, %v", id, response, err)
		}
		time.Sleep(10 * time.Millisecond)
	}
	var sums []*pb.Totals
	for _, replica := range response.Replicas {
		sum := &pb.Totals{}
		for _, table := range replica.Tables {
			sum.Add(table)
		}
		sums = append(sums, sum)
	}
	if len(sums) != 3 || sums[0].Keys != pairs || !sums[0].Equal(sums[1]) || !sums[0].Equal(sums[2]) {
		c.Fatalf("shard %d should have %d pairs on three replicas: %v", id, pairs, response)
	}
}
