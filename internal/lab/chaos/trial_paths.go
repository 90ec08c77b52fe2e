package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/chaos/history"
	"github.com/longshore-db/longshore/internal/lab/chaos/workload"
	"github.com/longshore-db/longshore/internal/lab/links"
	"github.com/longshore-db/longshore/internal/process/local"
)

// These are the trials of a network that is only partly broken.

const (
	largePackets = "large packets"
	storeName    = "store" // of the store's host
	// nameLag is how long two nodes' addresses lead to each other after they have restarted.
	nameLag = 5 * time.Second
)

// running returns the members of a role that have been neither lost nor removed.
func (n *nemesis) running(role string) []string {
	return n.matching(func(p local.Process) bool { return p.Role == role && !n.gone[p.Name] })
}

// choosePath returns the two ends of a path: a node and the leading coordinator, another node or the
// store; or two of any other kind.
func (n *nemesis) choosePath(ctx context.Context, random *rand.Rand) (a, b string) {
	nodes, leading := n.running(local.Node), n.choose(ctx, &fault{aim: leader, choice: random.Uint64()})[0]
	random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	followers := slices.DeleteFunc(n.running(local.Coordinator), func(name string) bool { return name == leading })
	paths := [][2]string{
		{nodes[0], leading}, {nodes[0], leading}, {nodes[0], nodes[1]}, {nodes[0], nodes[1]}, {nodes[0], storeName}, {nodes[0], storeName},
		{nodes[0], followers[0]}, {leading, followers[0]},
	}
	path, first := paths[random.IntN(len(paths))], random.IntN(2)
	return path[first], path[1-first]
}

// breakPath breaks one path, in one direction or both, for good.
func (n *nemesis) breakPath(ctx context.Context, random *rand.Rand, w *workload.Workload) {
	loss, what := links.AllPackets, "all packets"
	if n.trial.name == largePackets {
		loss, what = links.LargePackets, largePackets
	}
	a, b := n.choosePath(ctx, random)
	w.StorePathBroken.Store(a == storeName || b == storeName)
	n.broken = [2]links.Host{n.hosts[a], n.hosts[b]}
	n.network.SetLoss(n.hosts[a], n.hosts[b], loss)
	both := random.IntN(2) == 0
	if both {
		n.network.SetLoss(n.hosts[b], n.hosts[a], loss)
	}
	n.record.Addf(history.Fault, "lose %s from %s to %s (and back: %v)", what, a, b, both)
}

func (n *nemesis) breakPathSometime(ctx context.Context, random *rand.Rand, w *workload.Workload) error {
	parallel.Sleep(ctx, upTo(random, n.length/2))
	n.breakPath(ctx, random, w)
	return nil
}

// restoreOverBrokenPath begins once the jobs have ended over the first broken path. It mends that one
// and breaks another, which stays broken through the run's last checks.
func (n *nemesis) restoreOverBrokenPath(ctx context.Context, random *rand.Rand, w *workload.Workload) error {
	n.network.SetLoss(n.broken[0], n.broken[1], links.NoPackets)
	n.network.SetLoss(n.broken[1], n.broken[0], links.NoPackets)
	n.record.Addf(history.Note, "the path is mended")
	if err := w.Settle(ctx); err != nil {
		return err
	}
	n.breakPath(ctx, random, w)
	return w.RestoreLate(ctx)
}

func (n *nemesis) restoreAfterForgetting(ctx context.Context, _ *rand.Rand, w *workload.Workload) error {
	if err := w.Settle(ctx); err != nil {
		return err
	}
	if err := n.inflict(ctx, &fault{kind: forget}); err != nil {
		return err
	}
	return w.RestoreLate(ctx)
}

func (n *nemesis) restoreAfterSwap(ctx context.Context, random *rand.Rand, w *workload.Workload) error {
	if err := w.Settle(ctx); err != nil {
		return err
	}
	if err := n.swapAddresses(ctx, &fault{choice: random.Uint64(), lasts: nameLag}); err != nil {
		return fmt.Errorf("the lab could not swap addresses: %w", err)
	}
	return w.RestoreLate(ctx)
}

// swapAddresses restarts two nodes, each at the address that the other's name still leads to. The names
// are right again once the fault ends, but connections that were made meanwhile stay open.
func (n *nemesis) swapAddresses(ctx context.Context, f *fault) error {
	nodes := n.running(local.Node)
	first := int(f.choice % uint64(len(nodes)))
	pair := n.hold([]string{nodes[first], nodes[(first+1)%len(nodes)]})
	defer n.release(pair)
	if len(pair) < 2 {
		return nil
	}
	a, b := n.hosts[pair[0]], n.hosts[pair[1]]
	err := n.crash(pair, nil, func() error {
		n.record.Addf(history.Fault, "%s %v for %v", swap, pair, f.lasts)
		n.network.Redirect(a, b)
		n.network.Redirect(b, a)
		return nil
	})
	parallel.Sleep(ctx, f.lasts)
	n.network.Redirect(a, a)
	n.network.Redirect(b, b)
	return err
}
