package replication

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/cockroachdb/pebble/v2/vfs"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of TestFaults")
	seeds     = flag.Uint64("seeds", 4, "how many seeds TestFaults runs")
)

var faultKeys = []byte{10, 50, 90, 130, 170, 210}

type keyAccess struct {
	key   byte
	write bool
	value string
	// A conditional write takes effect only on the expected value. If its outcome is unknown, it may find another.
	conditional, unknown bool
	expected             string
}

var registers = porcupine.Model{
	Partition: func(history []porcupine.Operation) [][]porcupine.Operation {
		byKey := map[byte][]porcupine.Operation{}
		for _, op := range history {
			key := op.Input.(keyAccess).key
			byKey[key] = append(byKey[key], op)
		}
		return slices.Collect(maps.Values(byKey))
	},
	Init: func() any { return "" },
	Step: func(state, input, _ any) (bool, any) {
		a := input.(keyAccess)
		if a.conditional && a.expected != state {
			return a.unknown, state
		}
		return a.write || a.value == state, a.value
	},
}

type history struct {
	began time.Time
	mu    sync.Mutex
	ops   []porcupine.Operation
}

// try makes one request and records it. A write that had no effect is left out, so
// reading its value fails the check.
func (h *history) try(c *cluster, a keyAccess) bool {
	ctx, cancel := context.WithTimeout(context.Background(), 10*c.beat)
	defer cancel()
	op := porcupine.Operation{Call: int64(time.Since(h.began))}
	var err error
	if a.write {
		err = c.tryPropose(ctx, putCommand(a.key, a.value), a.key)
	} else if value, ok := c.tryGet(ctx, a.key); ok {
		a.value = value
	} else {
		err = errNoEffect
	}
	if op.Input, op.Return = a, int64(time.Since(h.began)); errors.Is(err, ErrUnknown) {
		op.Return = math.MaxInt64
	}
	if !errors.Is(err, errNoEffect) {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.ops = append(h.ops, op)
	}
	return err == nil
}

func (h *history) check(t *testing.T) {
	acknowledged := 0
	for _, op := range h.ops {
		if op.Input.(keyAccess).write && op.Return != math.MaxInt64 {
			acknowledged++
		}
	}
	t.Logf("%d operations, %d acknowledged writes", len(h.ops), acknowledged)
	if result := h.judge(); result != porcupine.Ok || acknowledged == 0 {
		t.Errorf("the history is %v", result)
	}
}

// judge drops the open writes that nobody read, which fit at the end of any history.
func (h *history) judge() porcupine.CheckResult {
	seen := map[string]bool{}
	for _, op := range h.ops {
		if a := op.Input.(keyAccess); !a.write {
			seen[a.value] = true
		} else if a.conditional {
			seen[a.expected] = true
		}
	}
	h.ops = slices.DeleteFunc(h.ops, func(op porcupine.Operation) bool {
		return op.Return == math.MaxInt64 && !seen[op.Input.(keyAccess).value]
	})
	return porcupine.CheckOperationsTimeout(registers, h.ops, testTimeout)
}

// A nemesis injects any mix of faults, with at most one disk old at a time.
type nemesis struct {
	*cluster
	random    *rand.Rand
	off, old  map[string]*vfs.MemFS
	lastGroup byte
}

func (n *nemesis) anyNode() string { return n.nodes[n.random.IntN(len(n.nodes))] }

func (n *nemesis) anyGroup() uint64 { return 1 + n.random.Uint64N(uint64(n.lastGroup)) }

func (n *nemesis) bootAll() {
	for _, node := range slices.Sorted(maps.Keys(n.off)) {
		n.boot(node, n.off[node])
	}
	clear(n.off)
}

func (n *nemesis) stop(node string) {
	if n.off[node] == nil {
		n.off[node] = n.powerOff(node)
	}
}

func (n *nemesis) strike() {
	node := n.anyNode()
	switch n.random.IntN(12) {
	case 0:
		n.isolate(node)
	case 1:
		n.cut(node, n.anyNode())
		n.cut(n.anyNode(), n.anyNode())
	case 2, 3:
		n.heal()
	case 4:
		n.stop(node)
	case 5, 6:
		n.bootAll()
	case 7:
		for _, node := range n.nodes {
			n.stop(node)
		}
		n.bootAll()
	case 8:
		group := n.anyGroup()
		if want := n.want(group); want != nil && !slices.ContainsFunc(slices.Concat(want.Members, want.Leaving), func(m Member) bool { return m.Node == node }) {
			n.replace(group, want.Members[n.random.IntN(3)].ID, node)
		}
	case 9:
		if group := n.anyGroup(); n.want(group) != nil {
			n.edit(group, func(w *Want) { w.Leader = w.Members[n.random.IntN(3)].ID })
		}
	case 10:
		if n.off[node] == nil {
			n.old[node] = n.copyDisk(node)
		}
	case 11:
		n.stop(node)
		n.bootAll()
	}
}

// forget rolls a disk back or wipes it, just after cutting some other node off.
func (n *nemesis) forget() {
	node := n.anyNode()
	if n.old[node] == nil && n.off[node] == nil && n.random.IntN(3) > 0 {
		n.old[node] = n.copyDisk(node)
	}
	n.isolate(n.anyNode())
	time.Sleep(8 * n.beat)
	n.stop(node)
	if n.off[node] = n.old[node]; n.off[node] == nil {
		n.off[node] = vfs.NewCrashableMem()
	}
	delete(n.old, node)
	n.heal()
	n.isolate(n.anyNode())
	n.bootAll()
}

// splitOne starts a split and leaves it to the faults. It returns a wait for the split.
func (n *nemesis) splitOne(ctx context.Context) (wait func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	r := n.records[n.anyGroup()]
	if !r.settled || r.keys.hi-r.keys.lo < 2 {
		return func() {}
	}
	r.splitting = true
	n.lastGroup++
	at, child := r.keys.lo+(r.keys.hi-r.keys.lo)/2, n.lastGroup
	delay := float64(n.random.IntN(20))
	var splitter sync.WaitGroup
	splitter.Go(func() {
		for time.Sleep(time.Duration(delay * float64(n.beat))); n.want(uint64(child)) == nil && ctx.Err() == nil; time.Sleep(n.beat) {
			try, cancel := context.WithTimeout(ctx, 10*n.beat)
			_ = n.tryPropose(try, splitCommand(at, child), at-1)
			cancel()
		}
	})
	return func() {
		n.eventually("the split happens", func() bool { return n.want(uint64(child)) != nil })
		splitter.Wait()
	}
}

func TestFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runFaults(t, seed)
		})
	}
}

func runFaults(t *testing.T, seed uint64) {
	c := newCluster(t, 4, func(c *cluster) { c.mend, c.syncTime = true, time.Duration(seed%3)*time.Millisecond })
	c.found(1, keyRange{0, 128}, "abc")
	c.found(2, keyRange{128, 255}, "bcd")
	h := &history{began: time.Now()}
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer cancel()
	for client := range uint64(6) {
		clients.Go(func() {
			random := rand.New(rand.NewPCG(seed, client+1))
			for i := 0; ctx.Err() == nil; i++ {
				h.try(c, keyAccess{key: faultKeys[random.IntN(len(faultKeys))], write: random.IntN(3) == 0, value: fmt.Sprint(client, "-", i)})
				time.Sleep(time.Duration(random.IntN(6000)) * time.Microsecond)
			}
		})
	}

	n := &nemesis{cluster: c, random: rand.New(rand.NewPCG(seed, 0)), off: map[string]*vfs.MemFS{}, old: map[string]*vfs.MemFS{}, lastGroup: 2}
	for range 3 {
		awaitSplit := n.splitOne(ctx)
		forgetAt := n.random.IntN(8)
		for i := range 8 {
			if i == forgetAt {
				n.forget()
			} else {
				n.strike()
			}
			time.Sleep(time.Duration(n.random.IntN(8)) * c.beat)
		}
		c.heal()
		n.bootAll()
		awaitSplit()
		c.eventually("every group is whole", c.whole)
	}
	cancel()
	clients.Wait()
	for _, key := range faultKeys {
		c.eventually("a last read", func() bool { return h.try(c, keyAccess{key: key}) })
	}
	h.check(t)
	c.expectReplicasAgree()
	t.Logf("%d replicas replaced, %d snapshots", c.replaced.Load(), c.installs.Load())
}

func (c *cluster) expectReplicasAgree() {
	c.eventually("the replicas agree", func() bool {
		for group, want := range c.wants() {
			var first testImage
			for i, member := range want.Members {
				m := c.replica(member.Node, group)
				if m == nil {
					return false
				}
				image, _ := m.Capture()
				if i == 0 {
					first = image.(testImage)
				} else if !maps.Equal(first, image.(testImage)) {
					return false
				}
			}
		}
		return true
	})
}
