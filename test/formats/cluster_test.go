package formats

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/coordinator"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/node"
	"github.com/longshore-db/longshore/internal/process"
	"github.com/longshore-db/longshore/internal/storage/objstore/objstoretest"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust/trusttest"
)

// A cluster stores its members' addresses and its jobs' URLs. So these lead nowhere, and the
// cluster's dialer turns them into whichever ports the test was given. Every set depends on them.
var (
	coordinators = []string{"coordinator-1", "coordinator-2", "coordinator-3"}
	// A new set has six nodes, the fewest whose disks have witnesses.
	newNodes = []string{"node-1", "node-2", "node-3", "node-4", "node-5", "node-6"}
)

const storeAddress = "localhost:0"

func addressOf(name string) string { return name + ".invalid:7400" }

func urlOf(backup string) string {
	return "s3://" + objstoretest.Bucket + "/" + backup + "?endpoint=http://" + storeAddress
}

// testTimeout only turns a hang into a failure.
const testTimeout = 3 * time.Minute

// tables maps names to keys to values.
type tables = map[string]map[string]string

// cluster is a store, and nodes and coordinators that run in this process.
type cluster struct {
	*testing.T
	ctx                 context.Context
	dir                 string // holds each process's data folder
	nodes, coordinators []string
	store               objstoretest.Emulated
	folders             trusttest.Set
	ports               sync.Map    // by stored address, the real one
	cutOff              atomic.Bool // cutOffNode cannot reach the store
	stuck               atomic.Bool // see stuckDisk
	stuckPatches        sync.Map
	key                 *backup.Key // the coordinators', from their next start
	migrated            bool        // the set is from before version.Oldest
	admin               api.AdminClient
	client              *client.Client
	stop                func()
	stopOne             map[string]func() // by process
}

// newCluster starts only the store.
func newCluster(t *testing.T) *cluster {
	slowtest.SkipIfShort(t)
	objstoretest.SetEnv(t)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	c := &cluster{T: t, ctx: ctx, dir: t.TempDir(), store: objstoretest.Emulator(t, emulator.Config{})}
	c.listCoordinators(coordinators)
	c.ports.Store(storeAddress, strings.TrimPrefix(c.store.Endpoint, "http://"))
	return c
}

func (c *cluster) listCoordinators(coordinators []string) {
	var addresses []string
	for _, name := range coordinators {
		addresses = append(addresses, addressOf(name))
	}
	c.coordinators, c.folders = coordinators, trusttest.Folders(c.T, addresses...)
}

func (c *cluster) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) dial(ctx context.Context, network, address string) (net.Conn, error) {
	if strings.HasSuffix(address, ":0") { // the store's client resolves the name before it dials
		address = storeAddress
	}
	port, known := c.ports.Load(address)
	if !known {
		return nil, fmt.Errorf("nothing runs at %s", address)
	}
	return new(net.Dialer).DialContext(ctx, network, port.(string))
}

type runner = func(context.Context, process.Config) error

func (c *cluster) configure(running context.Context, name string) process.Config {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	c.must(err)
	c.ports.Store(addressOf(name), listener.Addr().String())
	return process.Config{
		Name: name, Data: filepath.Join(c.dir, name), Advertise: addressOf(name), Zone: "zone" + name[len(name)-2:],
		Listener: listener, Folder: c.folders.Node, Dial: c.dialAs(name), FS: stuckDisk{vfs.Default, c, running}, BackupKey: c.key,
		Log: slog.New(slog.NewTextHandler(c.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("process", name),
	}
}

// start runs every process but the absent nodes, with new credentials, until stop is called or the test ends.
func (c *cluster) start(absent ...string) {
	nodes := slices.DeleteFunc(slices.Clone(c.nodes), func(name string) bool { return slices.Contains(absent, name) })
	ctx := c.launch(nodes)
	c.until("every process is live", func() bool {
		reply, err := c.admin.ListNodes(ctx, &api.ListNodesRequest{})
		c.must(err)
		live := 0
		for _, n := range reply.Nodes {
			if n.Live {
				live++
			}
		}
		return live == len(c.coordinators)+len(nodes)
	})
}

// launch runs the coordinators and some nodes, and does not wait for them. The context ends when they are to stop.
func (c *cluster) launch(nodes []string) context.Context {
	ctx, cancel := context.WithCancel(c.ctx)
	var running sync.WaitGroup
	c.stopOne = map[string]func(){}
	serve := func(names []string, run runner) {
		for _, name := range names {
			ctx, stop := context.WithCancel(ctx)
			config, stopped := c.configure(ctx, name), make(chan struct{})
			c.stopOne[name] = func() {
				stop()
				<-stopped
			}
			running.Go(func() {
				defer close(stopped)
				if err := run(ctx, config); err != nil && ctx.Err() == nil {
					c.Errorf("%s: %v", name, err)
					cancel()
				}
				c.ports.Delete(config.Advertise)
			})
		}
	}
	serve(c.coordinators, coordinator.Run)
	serve(nodes, node.Run)
	pool := rpc.NewPool(c.folders.Authority, c.dial)
	c.admin = api.NewAdminClient(rpc.NewLeader(pool, c.folders.Authority.Coordinators))
	data, err := client.Open(c.folders.ClientDir, client.WithDialer(c.dial), client.WithTimeout(testTimeout))
	c.client, c.stop = data, sync.OnceFunc(func() {
		var first sync.WaitGroup // so that the catalog learns nothing from the nodes' last moments
		for _, name := range c.coordinators {
			first.Go(c.stopOne[name])
		}
		first.Wait()
		cancel()
		running.Wait()
		c.stuck.Store(false)
		pool.Close()
		_ = data.Close()
	})
	c.must(err)
	c.Cleanup(c.stop)
	return ctx
}

func (c *cluster) until(what string, done func() bool) {
	c.Helper()
	for !done() {
		if !parallel.Sleep(c.ctx, 20*time.Millisecond) {
			c.Fatalf("gave up waiting until %s", what)
		}
	}
}

func (c *cluster) restore(r *api.RestoreRequest) {
	c.Helper()
	_, err := c.admin.Restore(c.ctx, r)
	c.must(err)
	c.succeeds(r.Id)
}

func (c *cluster) succeeds(id string) {
	c.Helper()
	job, err := c.admin.GetJob(c.ctx, &api.GetJobRequest{Id: id, WaitMs: uint32(testTimeout.Milliseconds())})
	if err != nil || job.State != "succeeded" {
		c.Fatalf("job %s is %v, with the error %v", id, job, err)
	}
}

// write puts a pair, or deletes the key if there is no value.
func (c *cluster) write(table, key string, value ...string) {
	c.Helper()
	err := client.ErrOutcomeUnknown // nobody else writes, so repeating is safe
	for errors.Is(err, client.ErrOutcomeUnknown) {
		if len(value) == 0 {
			err = c.client.Delete(c.ctx, table, []byte(key))
		} else {
			err = c.client.Put(c.ctx, table, []byte(key), []byte(value[0]))
		}
	}
	c.must(err)
}

func (c *cluster) commit(batch *client.Batch) {
	c.Helper()
	err := client.ErrOutcomeUnknown
	for errors.Is(err, client.ErrOutcomeUnknown) {
		err = batch.Commit(c.ctx)
	}
	c.must(err)
}

// scan returns every pair of the tables that are not hidden by a restore or a standby.
func (c *cluster) scan() tables {
	c.Helper()
	all := tables{}
	for table, err := range c.client.Tables(c.ctx) {
		c.must(err)
		if table.State == "restoring" {
			continue
		}
		all[table.Name] = map[string]string{}
		for pair, err := range c.client.Scan(c.ctx, table.Name, client.Range{}) {
			c.must(err)
			all[table.Name][string(pair.Key)] = string(pair.Value)
		}
	}
	return all
}

// read returns every pair, once all replicas are known to agree.
func (c *cluster) read() tables {
	c.Helper()
	all := c.scan()
	stream, err := c.admin.Verify(c.ctx, &api.VerifyRequest{})
	c.must(err)
	verified := 0
	for page, err := stream.Recv(); !errors.Is(err, io.EOF); page, err = stream.Recv() {
		c.must(err)
		for _, table := range page.Tables {
			if verified++; table.Problem != "" || table.Keys != uint64(len(all[table.Name])) {
				c.Errorf("%d keys were read, and verifying gives %v", len(all[table.Name]), table)
			}
		}
	}
	if verified != len(all) {
		c.Errorf("%d of %d tables were verified", verified, len(all))
	}
	return all
}
