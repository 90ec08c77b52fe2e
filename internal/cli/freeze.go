package cli

import (
	"context"
	"math/rand/v2"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/api"
)

const checkFreeze = "`longshore status` shows whether the cluster is frozen"

func newFreezeCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:   "freeze",
		Short: "Stop all writes, so that the next backup has every one",
		Long: `Stop all writes, and return once the cluster can acknowledge no more.

Reads and backups go on. No table can be created, dropped, renamed or restored. That lasts through restarts, until unfreeze.

First, while clients still write, each standing backup adds points until one has been quick, so that the next is too.
To freeze without that wait, pause the backup with job pause.`,
		Example: "  longshore freeze && longshore backup --repo s3://backups/main",
		Args:    cobra.NoArgs,
		RunE: env.withAdmin(func(ctx context.Context, a *admin, _ []string) error {
			reply, err := change(ctx, a, a.Freeze, &api.FreezeRequest{Token: rand.Uint64()}, checkFreeze)
			if err != nil {
				return err
			}
			return env.result(objectOf(reply), "The cluster is frozen, and has acknowledged no write since %s.", date(reply.FrozenUnixMs))
		}),
	}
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
