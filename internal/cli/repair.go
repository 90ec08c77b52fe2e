package cli

import (
	"context"
	"math/rand/v2"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/units"
)

func newRepairCommand(env *environment) *cobra.Command {
	request := &api.LimitRepairRequest{Token: rand.Uint64()}
	command := &cobra.Command{Use: "repair", Short: "Steer the copying of replicas between nodes", Example: "  longshore repair limit 50MB/s"}
	command.AddCommand(&cobra.Command{
		Use:   "limit [RATE]",
		Short: "Show or change how fast each node may receive replicas from others; 0 lifts the limit",
		Long: `Show or change how fast each node may receive replicas from other nodes, in repair, drains and balancing.

With no limit, copies run as fast as links and disks allow, and still make room for clients.`,
		Example: "  longshore repair limit 50MB/s\n  longshore repair limit 0\n  longshore repair limit",
		Args:    cobra.MaximumNArgs(1),
		PreRunE: func(_ *cobra.Command, args []string) error {
			if len(args) == 0 {
				return nil
			}
			rate, err := units.ParseRate(args[0])
			request.RateLimit = &rate
			return err
		},
		RunE: env.withAdmin(func(ctx context.Context, a *admin, _ []string) (err error) {
			var reply *api.LimitRepairResponse
			if request.RateLimit == nil {
				reply, err = await(ctx, a, a.LimitRepair, request)
			} else {
				reply, err = change(ctx, a, a.LimitRepair, request, "`longshore repair limit` shows the limit")
			}
			if err != nil {
				return err
			}
			if reply.RateLimit == 0 {
				return env.result(objectOf(reply), "Repair has no limit.")
			}
			return env.result(objectOf(reply), "Each node receives replicas at up to %s.", units.Rate(float64(reply.RateLimit)))
		}),
	})
	return command
}
