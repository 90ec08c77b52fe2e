package backups

import (
	"context"
	"slices"
	"time"

	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/coordinator/health"
	"github.com/longshore-db/longshore/internal/pb"
)

// awayGrace is how long a node that counts as away, such as one with a stuck disk, has to answer.
const awayGrace = 500 * time.Millisecond

// askNodes calls ask for every node with a session at once, and returns the cluster's nodes that have none or did not answer.
func (rn *Runner) askNodes(ctx context.Context, ask func(ctx context.Context, name string, node pb.BackupsClient) error) (silent []string, err error) {
	if err := rn.Informed(ctx); err != nil {
		return nil, err
	}
	var live []string
	rn.Read(func(v *health.View) {
		for _, n := range v.Nodes() {
			if v.Status(n.Name).Live {
				live = append(live, n.Name)
			}
		}
		silent = slices.DeleteFunc(v.Absent(), func(name string) bool { return v.Status(name).Live })
	})
	errs, ends := make([]error, len(live)), make([]context.CancelFunc, len(live))
	var calls, watching parallel.Tasks
	defer watching.Wait()
	asking, stop := context.WithCancel(ctx)
	defer stop()
	for i, name := range live {
		ctx, end := context.WithCancel(asking)
		ends[i] = end
		calls.Go(func() {
			ctx, node, cancel := rn.reach(ctx, name)
			defer cancel()
			errs[i] = ask(ctx, name, node)
		})
	}
	watching.Go(func() {
		for parallel.Sleep(asking, awayGrace) {
			rn.Read(func(v *health.View) {
				for i, name := range live {
					if v.Node(name) == nil || v.Away(name) > 0 {
						ends[i]()
					}
				}
			})
		}
	})
	calls.Wait()
	for i, name := range live {
		if errs[i] != nil {
			silent = append(silent, name)
		}
	}
	return silent, ctx.Err()
}
