package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/lab/chaos/history"
	"github.com/longshore-db/longshore/internal/lab/chaos/workload"
)

// These change the set of nodes, each at some time during the faults.

func (n *nemesis) addNode(ctx context.Context, random *rand.Rand, w *workload.Workload) error {
	parallel.Sleep(ctx, time.Duration(random.Int64N(int64(n.length))))
	return n.add(ctx, w)
}

// add starts the spare node.
func (n *nemesis) add(ctx context.Context, w *workload.Workload) error {
	spare := n.Nodes()[n.nodes]
	n.record.Addf(history.Note, "add %s", spare.Name)
	if err := n.Start(spare.Name); err != nil {
		return err
	}
	n.mu.Lock()
	n.members = append(n.members, spare)
	n.mu.Unlock()
	return workload.Retry(ctx, func() error { return w.FindNodes(ctx, spare.Name) })
}

// removeNode drains the last of the first nodes, and retires it.
func (n *nemesis) removeNode(ctx context.Context, random *rand.Rand) error {
	parallel.Sleep(ctx, time.Duration(random.Int64N(int64(n.length))))
	return n.retire(ctx, n.Nodes()[n.nodes-1].Name)
}

func (n *nemesis) retire(ctx context.Context, name string) error {
	n.record.Addf(history.Note, "drain %s", name)
	change := func(action api.ChangeNodeRequest_Action) error {
		return workload.Retry(ctx, func() error {
			reply, err := n.admin.ChangeNode(ctx, &api.ChangeNodeRequest{Action: action, Name: name})
			if reply.GetReplicasLeft() > 0 {
				return fmt.Errorf("%s still holds %d replicas", name, reply.ReplicasLeft)
			}
			return err
		})
	}
	if err := change(api.ChangeNodeRequest_ACTION_DRAIN); err != nil {
		return err
	}
	n.holdForGood(ctx, name)
	defer n.record.Addf(history.Note, "removed %s", name)
	return errors.Join(change(api.ChangeNodeRequest_ACTION_REMOVE), n.Kill(name))
}

// loseNode kills the node whose disk may be lost, and gives it up as an operator would.
func (n *nemesis) loseNode(ctx context.Context, random *rand.Rand) error {
	parallel.Sleep(ctx, time.Duration(random.Int64N(int64(n.length))))
	name := n.Nodes()[n.victim%zones].Name
	n.holdForGood(ctx, name)
	if err := n.Kill(name); err != nil {
		return err
	}
	n.record.Addf(history.Fault, "lose %s for good", name)
	parallel.Sleep(ctx, time.Duration(random.Int64N(int64(3*time.Second))))
	return n.giveUp(ctx, name)
}

// giveUp declares a dead node gone.
func (n *nemesis) giveUp(ctx context.Context, name string) error {
	defer n.record.Addf(history.Note, "gave up %s", name)
	return workload.Retry(ctx, func() error {
		_, err := n.admin.Recover(ctx, &api.RecoverRequest{Gone: name})
		return err
	})
}

// holdForGood keeps all later faults, and the watch for crashes, away from a process.
func (n *nemesis) holdForGood(ctx context.Context, name string) {
	for len(n.hold([]string{name})) == 0 && ctx.Err() == nil {
		parallel.Sleep(ctx, 50*time.Millisecond)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.gone[name] = true
}
