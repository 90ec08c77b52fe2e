package cli

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
)

const checkFreeze = "`longshore status` shows whether the cluster is frozen"

func newFreezeCommand(env *environment) *cobra.Command {
	var now bool
	command := &cobra.Command{
		Use:   "freeze",
		Short: "Stop all writes, so that the next backup has every one",
		Long: `Stop all writes, and return once the cluster can acknowledge no more.

Reads and backups go on. No table can be created, dropped, renamed or restored. That lasts through restarts, until unfreeze.

First, while clients still write, each standing backup adds points until one has been quick, so that the next is too.
If one cannot add a point, the freeze is refused.`,
		Example: "  longshore freeze && longshore backup --repo s3://backups/main",
		Args:    cobra.NoArgs,
		RunE: env.withAdmin(func(ctx context.Context, a *admin, _ []string) error {
			stopExplaining := func() {}
			if !now {
				stopExplaining = env.explainFreeze(ctx, a)
			}
			reply, err := change(ctx, a, a.Freeze, &api.FreezeRequest{Token: rand.Uint64(), Now: now}, checkFreeze)
			stopExplaining()
			if err != nil {
				return err
			}
			return env.result(objectOf(reply), "The cluster is frozen, and has acknowledged no write since %s.", date(reply.FrozenUnixMs))
		}),
	}
	command.Flags().BoolVar(&now, "now", false, "do not wait for standing backups first, even if they fail")
	return command
}

// explainFreeze names the standing backups if a freeze takes a while, unless stop is called first.
func (env *environment) explainFreeze(ctx context.Context, a *admin) (stop func()) {
	const patience = 3 * time.Second
	ctx, cancel := context.WithCancel(ctx)
	var explaining sync.WaitGroup
	explaining.Go(func() {
		if !parallel.Sleep(ctx, patience) {
			return
		}
		jobs, _ := a.jobs(ctx, reachTimeout, &api.ListJobsRequest{}) // the freeze meets any failure too
		for _, job := range jobs {
			if job.EveryMs > 0 && job.State == api.JobRunning {
				env.logf("The freeze first waits for a quick point of job %s, and clients can write meanwhile. To freeze at once, interrupt this and add --now.", printable(job.Id))
			}
		}
	})
	return func() { cancel(); explaining.Wait() }
}

func newUnfreezeCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:     "unfreeze",
		Short:   "Let a frozen cluster take writes again",
		Example: "  longshore unfreeze",
		Args:    cobra.NoArgs,
		RunE: env.withAdmin(func(ctx context.Context, a *admin, _ []string) error {
			reply, err := change(ctx, a, a.Freeze, &api.FreezeRequest{Unfreeze: true, Token: rand.Uint64()}, checkFreeze)
			if err != nil {
				return err
			}
			return env.result(objectOf(reply), "The cluster takes writes.")
		}),
	}
}
