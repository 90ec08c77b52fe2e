package cli

import (
	"cmp"
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/units"
)

func newShardsCommand(env *environment) *cobra.Command {
	var busiest bool
	command := &cobra.Command{
		Use:     "shards",
		Short:   "List shards, with their sizes, replicas and leaders",
		Example: "  longshore shards\n  longshore shards --busiest\n  longshore shards --json | jq -r .leader | sort | uniq -c",
		Args:    cobra.NoArgs,
		RunE: env.withAdmin(func(ctx context.Context, a *admin, args []string) error {
			if busiest {
				return env.printBusiestShards(ctx, a, args)
			}
			pages, err := collect(ctx, a, a.ListShards, &api.ListShardsRequest{})
			if err != nil {
				return listUnconfirmed(ctx, err, func(ctx context.Context) error {
					pages, err := receiveAll(ctx, a.ListShards, &api.ListShardsRequest{AcceptUnconfirmed: true})
					if err != nil {
						return err
					}
					return env.printShards(pages)
				})
			}
			return env.printShards(pages)
		}),
	}
	command.Flags().BoolVar(&busiest, "busiest", false, busiestUsage)
	return command
}

func (env *environment) printShards(pages []*api.ListShardsResponse) error {
	list := env.list("ID", "STATE", "STORED", "LOGICAL", "LEADER", "REPLICAS", "NOTE")
	for _, page := range pages {
		for _, shard := range page.Shards {
			err := list.row(objectOf(shard), shard.Id, shard.State, units.Size(shard.StoredBytes), units.Size(shard.LogicalBytes),
				cmp.Or(shard.Leader, "-"), strings.Join(shard.Replicas, ","), shard.Note)
			if err != nil {
				return err
			}
		}
	}
	return list.flush()
}
