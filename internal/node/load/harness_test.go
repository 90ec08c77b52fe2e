package load

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.uber.org/goleak"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

const (
	testJob  = 7
	testRoot = "{}"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never happened: %s", what)
		}
	}
}

// world is a store and a coordinator. Node i is named "n<i>" and holds the replicas with id i.
type world struct {
	objstore.Store   // only Read and Close are used
	pb.ControlClient // only Manifest is used
	t                *testing.T
	grace            time.Duration

	mu        sync.Mutex
	objects   map[string][]byte
	reads     map[string]int
	served    int64
	fault     fault
	shards    map[uint64]*pb.Shard
	tables    map[uint64][]*pb.TableFiles // by shard
	pairs     map[uint64]map[string]string
	leaderOff bool
	lists     int
	listCalls int
	addresses map[string]string
	key       backup.ObjectKey
}

// fault may replace the answer to the nth read of an object, counting from 1.
type fault func(ctx context.Context, name string, nth int, body []byte) (io.Reader, error)

func newWorld(t *testing.T) *world {
	return &world{
		t: t, grace: time.Hour, objects: map[string][]byte{backup.RootName: []byte(testRoot)}, reads: map[string]int{}, shards: map[uint64]*pb.Shard{},
		tables: map[uint64][]*pb.TableFiles{}, pairs: map[uint64]map[string]string{}, addresses: map[string]string{},
	}
}

func (w *world) do(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
}

func (w *world) setFault(f fault) { w.do(func() { w.fault = f }) }

func (w *world) totalReads() (n int) {
	w.do(func() {
		for _, reads := range w.reads {
			n += reads
		}
	})
	return n
}

func fileName(table uint64, file int) string { return fmt.Sprintf("t%d/f%d.sst", table, file) }

// shard adds a shard, led by n1, whose tables have the ids from 100 x id on.
func (w *world) shard(id uint64, tables, files, pairs int) *pb.Shard {
	w.mu.Lock()
	defer w.mu.Unlock()
	span := keys.TablesSpan(100*id, 100)
	s := &pb.Shard{Id: id, Start: span.Start, End: span.End, Job: testJob, Leader: 1, Content: &pb.Content{Epoch: 1, Files: int64(tables * files)}}
	for i := range uint64(3) {
		s.Replicas = append(s.Replicas, &pb.Replica{Id: i + 1, Node: fmt.Sprint("n", i+1)})
	}
	random := rand.NewChaCha8([32]byte{byte(id)})
	for table := 100 * id; table < 100*id+uint64(tables); table++ {
		listed := &pb.TableFiles{Id: table}
		var totals backup.Totals
		w.pairs[table] = map[string]string{}
		for file := range files {
			var data bytes.Buffer
			writer := backup.NewFileWriter(&data)
			for pair := range pairs {
				key, value := fmt.Appendf(nil, "%04d-%06d", file, pair), make([]byte, 1000)
				_, _ = random.Read(value)
				must(w.t, writer.Add(key, value))
				w.pairs[table][string(key)] = string(value)
			}
			f, err := writer.Finish(fileName(table, file))
			must(w.t, err)
			totals.Add(f.Totals)
			w.objects[f.Name] = data.Bytes()
			listed.Files = append(listed.Files, &pb.File{Name: f.Name, Size: f.Size, Sha256: f.SHA256[:], FirstKey: f.FirstKey, LastKey: f.LastKey, Totals: pb.TotalsOf(f.Totals)})
			s.StoredBytes += f.Size
		}
		listed.Expected = &pb.Totals{Keys: totals.Keys, Bytes: totals.Bytes, Checksum: totals.Checksum}
		w.tables[id] = append(w.tables[id], listed)
	}
	w.shards[id] = s
	return s
}

// change replaces a shard's record, as the catalog does.
func (w *world) change(id uint64, edit func(*pb.Shard)) *pb.Shard {
	w.mu.Lock()
	defer w.mu.Unlock()
	s := proto.CloneOf(w.shards[id])
	edit(s)
	w.shards[id] = s
	return s
}

// leaveOut starts a new epoch without some tables.
func (w *world) leaveOut(id uint64, tables ...uint64) *pb.Shard {
	return w.change(id, func(s *pb.Shard) {
		s.Content.Epoch++
		w.tables[id] = slices.DeleteFunc(slices.Clone(w.tables[id]), func(t *pb.TableFiles) bool { return slices.Contains(tables, t.Id) })
	})
}

// forge replaces a file, and its size and hash in the manifest.
func (w *world) forge(table uint64, file int, data []byte) {
	sum := sha256.Sum256(data)
	entry := w.tables[table/100][table%100].Files[file]
	w.objects[entry.Name], entry.Size, entry.Sha256 = data, int64(len(data)), sum[:]
}

func (w *world) Read(ctx context.Context, name string, offset, length int64) (objstore.Object, error) {
	w.mu.Lock()
	data, found := w.objects[name]
	w.reads[name]++
	nth, fault := w.reads[name], w.fault
	w.mu.Unlock()
	if !found {
		return objstore.Object{}, fs.ErrNotExist
	}
	if offset >= int64(len(data)) && (offset > 0 || length > 0) {
		return objstore.Object{}, objstore.ErrOutOfRange
	}
	part := data[offset:]
	if length >= 0 {
		part = part[:min(length, int64(len(part)))]
	}
	var body io.Reader = bytes.NewReader(part)
	if fault != nil {
		if other, err := fault(ctx, name, nth, part); err != nil {
			return objstore.Object{}, err
		} else if other != nil {
			body = other
		}
	}
	return objstore.Object{Size: int64(len(data)), ReadCloser: io.NopCloser(readerFunc(func(p []byte) (int, error) {
		n, err := body.Read(p)
		w.do(func() { w.served += int64(n) })
		return n, err
	}))}, nil
}

func (w *world) Close() error { return nil }

// hang gives half of a body and then nothing, until the request is cancelled.
func hang(ctx context.Context, body []byte) io.Reader {
	return io.MultiReader(bytes.NewReader(body[:len(body)/2]), readerFunc(func([]byte) (int, error) {
		<-ctx.Done()
		return 0, ctx.Err()
	}))
}

func (w *world) Manifest(_ context.Context, request *pb.ManifestRequest, _ ...grpc.CallOption) (grpc.ServerStreamingClient[pb.ManifestPart], error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.leaderOff {
		return nil, api.Errorf(api.Reason_REASON_REFUSED, "not now")
	}
	w.listCalls++
	stream := new(partStream)
	for shard, epoch := range request.Epochs {
		if w.shards[shard].GetContent().GetEpoch() != epoch {
			continue
		}
		w.lists++
		for _, t := range w.tables[shard] {
			half := len(t.Files) / 2
			for _, files := range [][]*pb.File{t.Files[:half], t.Files[half:]} {
				stream.parts = append(stream.parts, &pb.ManifestPart{Shard: shard, Key: w.key, Tables: []*pb.TableFiles{{Id: t.Id, Expected: t.Expected, Files: files}}})
			}
		}
		stream.parts = append(stream.parts, &pb.ManifestPart{Shard: shard, Key: w.key, Last: true})
	}
	return stream, nil
}

type partStream struct {
	grpc.ClientStream
	parts []*pb.ManifestPart
}

func (s *partStream) Recv() (*pb.ManifestPart, error) {
	if len(s.parts) == 0 {
		return nil, io.EOF
	}
	part := s.parts[0]
	s.parts = s.parts[1:]
	return part, nil
}

// node is a Loader on its own engine.
type node struct {
	*Loader
	w    *world
	id   uint64
	fs   vfs.FS
	dir  string
	stop func()

	mu      sync.Mutex
	reports map[uint64]*pb.ReplicaReport
	serve   http.Handler
}

func (w *world) node(id uint64) *node { return w.nodeOn(id, vfs.NewMem()) }

// nodeOn starts a node on a disk, after claiming the spans of its groups.
func (w *world) nodeOn(id uint64, disk vfs.FS, groups ...keys.Span) *node {
	return w.nodeIn(id, disk, "/data", groups...)
}

// nodeOnRealDisk is for large files. A file in memory grows a byte at a time, which is very slow under the race detector.
func (w *world) nodeOnRealDisk(id uint64) *node { return w.nodeIn(id, vfs.Default, w.t.TempDir()) }

func (w *world) nodeIn(id uint64, disk vfs.FS, dir string, groups ...keys.Span) *node {
	n := &node{w: w, id: id, fs: disk, dir: dir, reports: map[uint64]*pb.ReplicaReport{}}
	log := slog.New(slog.NewTextHandler(w.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	started := make(chan struct{})
	e, err := engine.Open(engine.Config{FS: disk, Dir: dir, Log: slog.New(slog.DiscardHandler), OnDamage: func(span keys.Span, _ error) {
		<-started
		n.Corrupt(span)
	}})
	must(w.t, err)
	for _, span := range groups {
		_, err := e.Claim(span)
		must(w.t, err)
	}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		n.mu.Lock()
		serve := n.serve
		n.mu.Unlock()
		serve.ServeHTTP(out, r)
	}))
	server.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	server.StartTLS()
	name := fmt.Sprint("n", id)
	n.Loader, err = New(Config{
		Node: name, Engine: e, Control: w, Log: log, Peers: server.Client(), grace: w.grace,
		Address: func(node string) (address string) {
			w.do(func() { address = w.addresses[node] })
			return address
		},
		Report: func(r *pb.ReplicaReport) {
			n.mu.Lock()
			defer n.mu.Unlock()
			n.reports[r.Shard] = r
		},
		open: func(context.Context, string, objstore.Options) (objstore.Store, error) { return w, nil },
	})
	must(w.t, err)
	n.serve = n.Loader
	close(started)
	must(w.t, e.Sweep())
	w.do(func() { w.addresses[name] = server.Listener.Addr().String() })
	n.stop = sync.OnceFunc(func() {
		n.Close()
		server.CloseClientConnections()
		server.Close()
		if err := e.Close(); err != nil {
			w.t.Error(err)
		}
	})
	w.t.Cleanup(n.stop)
	return n
}

// load orders shards, with every file to come from the store.
func (n *node) load(shards ...*pb.Shard) {
	n.loadAs(&pb.JobOrder{Job: testJob, Source: api.Source_SOURCE_STORE}, shards...)
}

func (n *node) loadAs(order *pb.JobOrder, shards ...*pb.Shard) {
	for _, s := range shards {
		n.Want(s, n.id)
	}
	digest := sha256.Sum256([]byte(testRoot))
	order.Digest = digest[:]
	n.SetJob(order)
}

func (n *node) last(shard uint64) *pb.ReplicaReport {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.reports[shard]
}

// outcome waits until a shard is damaged, or loaded and, on its leader, read back.
func (n *node) outcome(s *pb.Shard) (r *pb.ReplicaReport) {
	n.w.t.Helper()
	eventually(n.w.t, fmt.Sprint("the end of shard ", s.Id), func() bool {
		r = n.last(s.Id)
		loaded := r.GetState() == pb.ReplicaReport_LOADED && (r.ReadBack != nil || s.Leader != n.id)
		return r.GetEpoch() == s.GetContent().GetEpoch() && (loaded || r.GetDamage() != nil)
	})
	return r
}

// seal takes a shard once it is loaded, and compares every pair with the backup.
func (n *node) seal(s *pb.Shard) *engine.Lease {
	t := n.w.t
	t.Helper()
	if r := n.outcome(s); r.Damage != nil {
		t.Fatalf("shard %d is damaged: %v", s.Id, r.Damage)
	}
	lease, err := n.Take(s.Id, n.id, s.GetContent().GetEpoch())
	must(t, err)
	var pairs []struct{ Key, Value []byte }
	_, err = lease.ScanPage(s.Span(), 1<<30, 1<<30, func(key, value []byte) {
		pairs = append(pairs, struct{ Key, Value []byte }{bytes.Clone(key), bytes.Clone(value)})
	})
	must(t, err)
	n.w.mu.Lock()
	defer n.w.mu.Unlock()
	wanted := 0
	for _, table := range n.w.tables[s.Id] {
		wanted += len(n.w.pairs[table.Id])
	}
	if len(pairs) != wanted {
		t.Fatalf("shard %d holds %d pairs, want %d", s.Id, len(pairs), wanted)
	}
	for _, pair := range pairs {
		if table, key := keys.Decode(pair.Key); n.w.pairs[table][string(key)] != string(pair.Value) {
			t.Fatalf("key %q of table %d is wrong", key, table)
		}
	}
	return lease
}

func (n *node) packs() []string {
	names, err := n.fs.List(n.fs.PathJoin(n.dir, "packs"))
	must(n.w.t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".pack") })
}

func (n *node) trouble() string { return n.JobReports()[0].Trouble }

func (n *node) traffic() *api.Traffic { return n.JobReports()[0].Traffic }
