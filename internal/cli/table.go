package cli

import (
	"context"
	"math/rand/v2"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/transport/access"
)

func newTableCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:     "table",
		Short:   "Create, drop, rename or wait for a table",
		Example: "  longshore table create users\n  longshore table rename check/orders orders",
	}
	command.AddCommand(&cobra.Command{
		Use:     "create NAME",
		Short:   "Create an empty table",
		Example: "  longshore table create users",
		Args:    cobra.ExactArgs(1),
		RunE:    env.changesTable(api.ChangeTableRequest_ACTION_CREATE, "Created"),
	}, newTableDropCommand(env), newTableWaitCommand(env), &cobra.Command{
		Use:     "rename OLD NEW",
		Short:   "Give a table a name that is free, atomically",
		Example: "  longshore table rename orders old/orders\n  longshore table rename check/orders orders",
		Args:    cobra.ExactArgs(2),
		RunE:    env.changesTable(api.ChangeTableRequest_ACTION_RENAME, "Renamed"),
	})
	return command
}

func (env *environment) changesTable(action api.ChangeTableRequest_Action, done string) func(*cobra.Command, []string) error {
	return env.withRight(access.ManageTables, func(ctx context.Context, a *admin, args []string) error {
		request := &api.ChangeTableRequest{Action: action, Name: args[0], Token: rand.Uint64()}
		result, subject := object{{"name", request.Name}}, request.Name
		if action == api.ChangeTableRequest_ACTION_RENAME {
			request.NewName = args[1]
			result, subject = append(result, member{"new_name", request.NewName}), subject+" to "+request.NewName
		}
		if _, err := change(ctx, a, a.ChangeTable, request, "`longshore tables` shows whether the change was made"); err != nil {
			return err
		}
		return env.result(result, "%s %s.", done, printable(subject))
	})
}
