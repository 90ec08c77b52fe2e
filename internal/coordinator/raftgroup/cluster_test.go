package raftgroup

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/process"
	"github.com/longshore-db/longshore/internal/replication"
	"github.com/longshore-db/longshore/internal/storage/memdisk"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
	"github.com/longshore-db/longshore/internal/transport/trust/trusttest"
	"github.com/longshore-db/longshore/internal/version"
)

const dataDir = "/coordinator"

var quiet = slog.New(slog.DiscardHandler)

// history is a State that lists its commands.
type history struct {
	mu        sync.Mutex
	commands  []string
	captures  int
	preserved atomic.Pointer[[]string]
	size      atomic.Int64 // what it says of itself
	rewrites  atomic.Int64 // what it says that each command rewrites
	tooOld    atomic.Bool  // it knows no further command
}

func (*history) UseGate(*version.Gate) {}

func (h *history) Preserve(_ context.Context, unapplied []replication.Command) error {
	all := h.list()
	for _, command := range unapplied {
		if !slices.Contains(all, string(command.Data)) {
			all = append(all, string(command.Data))
		}
	}
	h.preserved.Store(&all)
	return nil
}

// identify names the last of some commands by their number and a checksum of all their beginnings.
func identify(commands []string) []byte {
	sum := crc32.NewIEEE()
	for _, command := range commands {
		_, _ = fmt.Fprintf(sum, "%.20q", command)
	}
	return sum.Sum(binary.BigEndian.AppendUint32(nil, uint32(len(commands))))
}

func (h *history) LastChange() []byte {
	if commands := h.list(); len(commands) > 0 {
		return identify(commands)
	}
	return nil
}

func (h *history) Includes(change []byte) bool {
	commands := h.list()
	return len(change) == 0 || bytes.Equal(change, identify(commands[:min(len(commands), int(binary.BigEndian.Uint32(change)))]))
}

func (h *history) Size() int64 { return h.size.Load() }

func (h *history) Rewritten() int64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return int64(len(h.commands)) * h.rewrites.Load()
}

func (h *history) Apply(_ uint64, command []byte) (any, error) {
	if h.tooOld.Load() {
		return nil, version.ErrTooOld
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.commands = append(h.commands, string(command))
	return len(h.commands), nil
}

func (h *history) Capture() func(io.Writer) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.commands) > 0 { // Open captures the empty state, which is no checkpoint
		h.captures++
	}
	commands := slices.Clone(h.commands)
	return func(w io.Writer) error { return json.NewEncoder(w).Encode(commands) }
}

func (h *history) Load(r io.Reader) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.commands = nil
	return json.NewDecoder(r).Decode(&h.commands)
}

func (h *history) list() []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Clone(h.commands)
}

// coordinator is one process with its disk. Its address is a name that the cluster's dialer knows.
type coordinator struct {
	name, address string
	disk          *vfs.MemFS
	watcher       errorfs.Injector // if set, it sees the disk's operations from the next start
	// These are set while it runs.
	*Quorum
	history *history
	server  *rpc.Server
	pool    *rpc.Pool
}

// cluster runs coordinators in this process, on loopback sockets and disks in memory.
type cluster struct {
	*testing.T
	folder *trust.Folder
	all    []*coordinator
	ports  sync.Map // from address to the listener's real one, while it is reachable
	saved  []string // acknowledged commands, in order
	serial atomic.Int64
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newCluster(t *testing.T, size int) *cluster {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c := &cluster{T: t}
	var addresses []string
	for range size {
		addresses = append(addresses, c.add().address)
	}
	c.folder = trusttest.Folders(t, addresses...).Node
	t.Cleanup(func() { c.crash(c.running()...) })
	return c
}

// startedCluster has three running members and a few commands.
func startedCluster(t *testing.T) *cluster {
	c := newCluster(t, 3)
	c.start(c.all...)
	c.write(3, 10)
	c.settle()
	return c
}

func (c *cluster) add() *coordinator {
	n := len(c.all) + 1
	c.all = append(c.all, &coordinator{name: fmt.Sprint("c", n), address: fmt.Sprint("127.0.0.1:", n), disk: vfs.NewCrashableMem()})
	return c.all[n-1]
}

func (c *cluster) dial(ctx context.Context, network, address string) (net.Conn, error) {
	port, ok := c.ports.Load(address)
	if !ok {
		return nil, errors.New("connection refused")
	}
	return new(net.Dialer).DialContext(ctx, network, port.(string))
}

func (c *cluster) start(coordinators ...*coordinator) {
	c.Helper()
	for _, co := range coordinators {
		listener, err := new(net.ListenConfig).Listen(c.Context(), "tcp", "127.0.0.1:0")
		check(c, err)
		log := slog.New(slog.NewTextHandler(c.Output(), nil)).With("coordinator", co.name)
		co.history, co.server, co.pool = &history{}, rpc.NewServer(c.folder, log), rpc.NewPool(c.folder, c.dial)
		disk := memdisk.Live(co.disk)
		if co.watcher != nil {
			disk = errorfs.Wrap(disk, co.watcher)
		}
		co.Quorum, err = Open(process.Config{
			Name: co.name, Data: dataDir, Advertise: co.address, Zone: "zone-" + co.name,
			Listener: listener, Folder: c.folder, Dial: c.dial, FS: disk, Log: log,
		}, co.server, co.pool, co.history)
		check(c, err)
		c.ports.Store(co.address, listener.Addr().String())
		go func(server *rpc.Server) { _ = server.Serve(listener) }(co.server)
	}
}

// crash cuts the power: the network goes first, then the disk keeps only what was synced.
func (c *cluster) crash(coordinators ...*coordinator) {
	for _, co := range coordinators {
		c.ports.Delete(co.address)
		co.pool.Close()
		co.server.Close()
		co.disk = copyOf(co.disk)
		check(c, co.Close())
		co.Quorum = nil
	}
}

func copyOf(disk *vfs.MemFS) *vfs.MemFS { return memdisk.Clone(disk, vfs.CrashCloneCfg{}) }

// restartOn crashes a coordinator and starts it on another disk.
func (c *cluster) restartOn(co *coordinator, disk *vfs.MemFS) {
	c.crash(co)
	co.disk = disk
	c.start(co)
}

func (c *cluster) running() []*coordinator {
	return slices.DeleteFunc(slices.Clone(c.all), func(co *coordinator) bool { return co.Quorum == nil })
}

func (c *cluster) others(co *coordinator) []*coordinator {
	return slices.DeleteFunc(c.running(), func(other *coordinator) bool { return other == co })
}

func (c *cluster) eventually(what string, done func() bool) {
	c.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			for _, co := range c.running() {
				c.Logf("%s: %+v\n%v", co.name, co.status(), co.store.Roster())
			}
			c.Fatalf("gave up waiting until %s", what)
		}
	}
}

// answers reports whether co passes a read barrier, and checks that it then has all that was saved.
func (c *cluster) answers(co *coordinator) bool {
	c.Helper()
	ctx, cancel := context.WithTimeout(c.Context(), time.Second)
	defer cancel()
	if co.Read(ctx) != nil {
		return false
	}
	missing, seen := c.saved, map[string]bool{}
	for _, command := range co.history.list() {
		if seen[command] {
			c.Fatalf("%s applied %.20q twice", co.name, command)
		}
		if seen[command] = true; len(missing) > 0 && missing[0] == command {
			missing = missing[1:]
		}
	}
	if len(missing) > 0 {
		c.Fatalf("%s answers without %d acknowledged commands, from %.20q on", co.name, len(missing), missing[0])
	}
	return true
}

func (c *cluster) leader() (leader *coordinator) {
	c.Helper()
	c.eventually("there is a leader", func() bool {
		return slices.ContainsFunc(c.running(), func(co *coordinator) bool { leader = co; return c.answers(co) })
	})
	return leader
}

// write gets count commands of the given size acknowledged.
func (c *cluster) write(count, size int) {
	c.Helper()
	for goal := len(c.saved) + count; len(c.saved) < goal; {
		for leader := c.leader(); len(c.saved) < goal; {
			command := fmt.Sprintf("%-*d", size, c.serial.Add(1))
			ctx, cancel := context.WithTimeout(c.Context(), 10*time.Second)
			_, err := leader.Propose(ctx, []byte(command))
			if cancel(); err != nil {
				break
			}
			c.saved = append(c.saved, command)
		}
	}
}

// settle waits until the running coordinators, but for outsiders, are all the members, and agree.
func (c *cluster) settle(outsiders ...*coordinator) {
	c.Helper()
	members := slices.DeleteFunc(c.running(), func(co *coordinator) bool { return slices.Contains(outsiders, co) })
	c.eventually("the members agree", func() bool {
		leader := c.leader()
		roster, want := leader.store.Roster(), leader.history.list()
		return len(roster.Members) == len(members) && len(roster.Leaving) == 0 &&
			!slices.ContainsFunc(members, func(co *coordinator) bool {
				r := co.replica.Load()
				return r == nil || r.Replica() != named(roster.Members, co.name).GetReplica() || !co.greeting().Running ||
					co.Leader() != leader.address || !slices.Equal(co.history.list(), want)
			})
	})
}

// staysSilent checks that nobody answers for several beats.
func (c *cluster) staysSilent() {
	c.Helper()
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		for _, co := range c.running() {
			if c.answers(co) {
				c.Fatalf("%s answers", co.name)
			}
		}
	}
}
