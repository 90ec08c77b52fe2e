package replication

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/storage/memdisk"
	"github.com/longshore-db/longshore/internal/transport/trust"
	"github.com/longshore-db/longshore/internal/transport/trust/trusttest"
)

const testTimeout = 60 * time.Second

// A cluster is real hosts on loopback, and a stand-in for the catalog.
type cluster struct {
	t        testing.TB
	folder   *trust.Folder
	log      *slog.Logger
	nodes    []string
	dir      string
	beat     time.Duration
	syncTime time.Duration
	byteTime time.Duration // on each link
	manual   bool          // the test starts replicas and gives orders itself
	logOnly  string        // the nodes whose founders start without their data
	stranger atomic.Value  // the name of a node that knows no addresses

	sent, installs, replaced atomic.Int64
	onInstall                atomic.Pointer[func(*process)]

	mu        sync.Mutex
	processes map[string]*process // those that are on
	byAddr    map[string]*process
	cuts      map[[2]string]bool
	records   map[uint64]*record
	lastID    uint64
	// mend makes the catalog replace broken replicas.
	mend bool
}

type record struct {
	want      *Want // replaced, never changed
	keys      keyRange
	settled   bool
	splitting bool
}

func newCluster(t testing.TB, nodes int, options ...func(*cluster)) *cluster {
	slowtest.SkipIfShort(t)
	c := &cluster{
		t: t, folder: trusttest.Folders(t).Node, log: slog.New(slog.NewTextHandler(t.Output(), nil)), beat: 40 * time.Millisecond,
		processes: map[string]*process{}, byAddr: map[string]*process{}, cuts: map[[2]string]bool{}, records: map[uint64]*record{},
		lastID: 100,
	}
	for _, option := range options {
		option(c)
	}
	for i := range nodes {
		c.nodes = append(c.nodes, string(rune('a'+i)))
		c.boot(c.nodes[i], vfs.NewCrashableMem())
	}
	t.Cleanup(func() {
		for _, p := range c.running() {
			c.powerOff(p.node)
		}
	})
	return c
}

func realBeat(c *cluster) { c.beat = defaultBeat }

// realDisk is for large entries, which take minutes in a MemFS under the race detector.
// Such a disk loses nothing when the power goes.
func realDisk(c *cluster) { c.dir = c.t.TempDir() }

func manual(c *cluster) { c.manual = true }

func (c *cluster) check(err error) {
	if err != nil {
		panic(err)
	}
}

func (c *cluster) process(node string) *process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.processes[node]
}

func (c *cluster) running() []*process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Collect(maps.Values(c.processes))
}

func (c *cluster) resolve(node string) string {
	if p := c.process(node); p != nil {
		return p.addr
	}
	return ""
}

// copyDisk returns what a node's disk would hold if the power went now.
func (c *cluster) copyDisk(node string) *vfs.MemFS {
	return memdisk.Clone(c.process(node).fs, vfs.CrashCloneCfg{})
}

// powerOff stops a node and returns what its disk kept.
func (c *cluster) powerOff(node string) *vfs.MemFS {
	p := c.process(node)
	p.off.Store(true)
	disk := c.copyDisk(node)
	c.mu.Lock()
	delete(c.processes, node)
	c.mu.Unlock()
	p.shutDown()
	return disk
}

func (c *cluster) restart(node string) { c.boot(node, c.powerOff(node)) }

// restartProcess is restart on a machine that stays up.
func (c *cluster) restartProcess(node string) {
	lockID := c.process(node).host.config.LockID
	c.start(node, c.powerOff(node), lockID)
}

func (c *cluster) cut(from, to string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cuts[[2]string{from, to}] = true
}

func (c *cluster) isolate(node string) {
	for _, other := range c.nodes {
		c.cut(node, other)
		c.cut(other, node)
	}
}

func (c *cluster) heal() {
	c.mu.Lock()
	defer c.mu.Unlock()
	clear(c.cuts)
}

func (c *cluster) isCut(from, to string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.cuts[[2]string{from, to}]
}

// membersOn gives the one-letter nodes the ids 1, 2 and so on.
func membersOn(nodes string) (members []Member) {
	for i, node := range strings.Split(nodes, "") {
		members = append(members, Member{uint64(i + 1), node})
	}
	return members
}

// found starts a group that the first of its nodes is to lead.
func (c *cluster) found(group uint64, keys keyRange, nodes string) {
	members := membersOn(nodes)
	machines, groups := make([]*testMachine, len(members)), make([]*Group, len(members))
	for i, member := range members {
		p := c.process(member.Node)
		machines[i] = &testMachine{name: name{group, member.ID}, p: p, keys: keys}
		g, err := p.host.Found(Founding{
			Group: group, Replica: member.ID, Gen: 1, Members: members, State: keys.state(), Machine: machines[i], Campaign: i == 0, Fresh: true,
			LogOnly: strings.Contains(c.logOnly, member.Node),
		})
		c.check(err)
		groups[i] = g
	}
	c.mu.Lock()
	c.records[group] = &record{want: &Want{Gen: 1, Members: members, Leader: 1}, keys: keys, settled: true}
	c.mu.Unlock()
	for i, m := range machines {
		m.p.adopt(m, groups[i])
	}
}

func (c *cluster) want(group uint64) *Want { return c.wants()[group] }

func (c *cluster) wants() map[uint64]*Want {
	c.mu.Lock()
	defer c.mu.Unlock()
	wants := map[uint64]*Want{}
	for group, r := range c.records {
		wants[group] = r.want
	}
	return wants
}

// edit changes a group's order.
func (c *cluster) edit(group uint64, change func(*Want)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	want := *c.records[group].want
	change(&want)
	c.records[group].want = &want
}

// replace orders a replica moved to a node, under a new id.
func (c *cluster) replace(group, replica uint64, node string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.replaceLocked(c.records[group], replica, node)
}

func (c *cluster) replaceLocked(r *record, replica uint64, node string) {
	i := slices.IndexFunc(r.want.Members, func(m Member) bool { return m.ID == replica })
	if i < 0 || r.splitting {
		return
	}
	want := *r.want
	want.Gen++
	want.Leaving = append(slices.Clone(want.Leaving), want.Members[i])
	want.Members = slices.Clone(want.Members)
	c.lastID++
	want.Members[i] = Member{c.lastID, node}
	r.want, r.settled = &want, false
	c.replaced.Add(1)
}

func (c *cluster) report(n name, node string, status Status) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch r := c.records[n.group]; {
	case r == nil:
	case status.Phase == Broken && c.mend:
		c.replaceLocked(r, n.replica, node)
	case status.Settled == r.want.Gen && !r.settled:
		want := *r.want
		want.Leaving = nil
		r.want, r.settled = &want, true
	}
}

func (c *cluster) recordSplit(parent, child uint64, keys keyRange) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if r := c.records[parent]; c.records[child] == nil {
		c.records[child] = &record{want: &Want{Gen: 1, Members: r.want.Members}, keys: keys}
		r.keys.hi, r.splitting = keys.lo, false
	}
}

// replica returns a node's newest replica of a group, or nil.
func (c *cluster) replica(node string, group uint64) (found *testMachine) {
	if p := c.process(node); p != nil {
		for _, m := range p.started() {
			if m.group == group && (found == nil || m.replica > found.replica) {
				found = m
			}
		}
	}
	return found
}

func (c *cluster) status(node string, group uint64) Status {
	if m := c.replica(node, group); m != nil {
		return m.handle.Status()
	}
	return Status{Phase: Stopped}
}

func (c *cluster) describe() string {
	var text strings.Builder
	for group, want := range c.wants() {
		fmt.Fprintf(&text, "\ngroup %d wants %+v", group, *want)
		for _, p := range c.running() {
			for _, m := range p.started() {
				if m.group == group {
					fmt.Fprintf(&text, "\n  %s/%d %v %+v %v", p.node, m.replica, m.span(), m.handle.Status(), positionOf(m.handle.answer()))
				}
			}
		}
	}
	return text.String()
}

func (c *cluster) eventually(what string, done func() bool) {
	c.t.Helper()
	if err := c.await(what, done); err != nil {
		c.t.Fatal(err)
	}
}

// await waits until done returns true, and returns an error if it never does.
func (c *cluster) await(what string, done func() bool) error {
	for deadline := time.Now().Add(testTimeout); !done(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			return fmt.Errorf("never happened: %s%s", what, c.describe())
		}
	}
	return nil
}

// always checks that something holds for long enough that many timers have run.
func (c *cluster) always(what string, holds func() bool) {
	c.t.Helper()
	for end := time.Now().Add(25 * c.beat); time.Now().Before(end); time.Sleep(2 * time.Millisecond) {
		if !holds() {
			c.t.Fatalf("did not hold: %s%s", what, c.describe())
		}
	}
}

func (c *cluster) awaitLeader(group uint64, among string) (leader string) {
	c.t.Helper()
	c.eventually("a leader among "+among, func() bool {
		for _, leader = range strings.Split(among, "") {
			status := c.status(leader, group)
			succeeded := func(node string) bool { s := c.status(node, group); return s.Leading && s.Term > status.Term }
			if status.Leading && !slices.ContainsFunc(c.nodes, succeeded) {
				return true
			}
		}
		return false
	})
	return leader
}

func (c *cluster) awaitPhase(node string, group uint64, phase Phase) {
	c.t.Helper()
	c.eventually(node+" is "+phase.String(), func() bool { return c.status(node, group).Phase == phase })
}

func (c *cluster) awaitValue(node string, group uint64, key byte, value string) {
	c.t.Helper()
	c.eventually(node+" applies the write", func() bool {
		m := c.replica(node, group)
		return m != nil && m.get(key) == value
	})
}

// whole reports whether every group has just its members, all running, under one leader.
func (c *cluster) whole() bool {
	for group, want := range c.wants() {
		leaders := 0
		for _, member := range want.Members {
			m := c.replica(member.Node, group)
			if m == nil || m.replica != member.ID {
				return false
			}
			status := m.handle.Status()
			if status.Phase != Running || status.Settled != want.Gen || status.Leader.ID == 0 {
				return false
			}
			if status.Leading {
				leaders++
			}
		}
		if leaders != 1 || len(want.Leaving) > 0 {
			return false
		}
	}
	return true
}

var errNoEffect = errors.New("the request had no effect")

// leaderFor returns a replica that claims to lead and to hold the key. Stale leaders qualify.
func (c *cluster) leaderFor(key byte) *testMachine {
	for _, p := range c.running() {
		for _, m := range p.started() {
			if m.span().has(key) && m.handle.Status().Leader.ID == m.replica {
				return m
			}
		}
	}
	return nil
}

// tryPropose makes one attempt. Its error is errNoEffect or ErrUnknown.
func (c *cluster) tryPropose(ctx context.Context, command []byte, key byte) error {
	m := c.leaderFor(key)
	if m == nil {
		return errNoEffect
	}
	result, err := m.handle.Propose(ctx, command)
	switch {
	case m.p.off.Load() || errors.Is(err, ErrUnknown):
		return ErrUnknown
	case err != nil || result != true:
		return errNoEffect
	}
	return nil
}

func (c *cluster) tryGet(ctx context.Context, key byte) (value string, ok bool) {
	m := c.leaderFor(key)
	if m == nil || m.handle.Read(ctx) != nil || !m.p.host.enter() {
		return "", false
	}
	defer m.p.host.running.Done()
	value = m.get(key)
	return value, m.span().has(key) && !m.p.off.Load()
}

func (c *cluster) retry(what string, try func(context.Context) bool) {
	c.t.Helper()
	c.eventually(what, func() bool {
		ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
		defer cancel()
		return try(ctx)
	})
}

func (c *cluster) put(key byte, value string) {
	c.t.Helper()
	c.retry("a write", func(ctx context.Context) bool { return c.tryPropose(ctx, putCommand(key, value), key) == nil })
}

// putLong waits for each attempt's outcome, since a second copy would only queue behind the first.
func (c *cluster) putLong(key byte, value string) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	defer cancel()
	command := putCommand(key, value)
	c.eventually("a long write", func() bool { return c.tryPropose(ctx, command, key) == nil })
}

func (c *cluster) expect(key byte, want string) {
	c.t.Helper()
	var got string
	c.retry("a read", func(ctx context.Context) (ok bool) {
		got, ok = c.tryGet(ctx, key)
		return ok
	})
	if got != want {
		c.t.Fatalf("key %d holds %.40q, want %.40q%s", key, got, want, c.describe())
	}
}

func (c *cluster) split(at, child byte) {
	c.t.Helper()
	c.retry("a split", func(ctx context.Context) bool {
		return c.want(uint64(child)) != nil || c.tryPropose(ctx, splitCommand(at, child), at) == nil
	})
}
