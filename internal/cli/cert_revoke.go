package cli

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

func newCertRevokeCommand(env *environment) *cobra.Command {
	var force bool
	command := &cobra.Command{
		Use:   "revoke NAME",
		Short: "Shut out all credentials with a name, for good",
		Long: `Shut out all credentials with a name, within seconds and on open connections too.
It succeeds once every process refuses the name. Otherwise it names the rest, and exits with 1.

This cannot be undone, and also covers credentials that are issued under the name later.
To catch a misspelling, the name must have been issued from the folder in --cluster, or have
connected to a process that is still running. Any other is refused, unless --force is given.

A revoked node or coordinator is shut out until it starts with other credentials. "shared-node" stands
for all node credentials that have no name, and is refused while a process still uses those.`,
		Example: "  longshore cert revoke billing",
		Args:    cobra.ExactArgs(1),
		PreRunE: func(_ *cobra.Command, args []string) error { return trust.CheckName(args[0]) },
		RunE: env.withAdmin(func(ctx context.Context, a *admin, args []string) error {
			dir, err := env.clusterDir()
			if err != nil {
				return err
			}
			request := &api.RevokeRequest{Name: args[0], Token: rand.Uint64(), Force: force || trust.WasIssued(dir, args[0])}
			reply, err := change(ctx, a, a.Revoke, request, "it is safe to repeat the command")
			if err != nil {
				return err
			}
			if err := trust.RecordRevoked(dir, request.Name); err != nil {
				env.logf("The name was not recorded in this folder (%v), so `longshore cert issue` will not warn of it.", err)
			}
			if !reply.AskedAll {
				return fmt.Errorf("the name %q is revoked, but the leading coordinator's release cannot tell whether every process refuses it; "+
					"stop any that is cut off, and repeat this command once the coordinators are upgraded", request.Name)
			}
			if len(reply.WaitingFor) > 0 {
				return fmt.Errorf("the name %q is revoked, but these processes have not confirmed that, and may accept it until they reach the others: %s; "+
					"stop any that is cut off, and repeat this command once they are back", request.Name, printable(units.Some(reply.WaitingFor)))
			}
			return env.result(map[string]any{"name": request.Name, "revoked": true},
				"Revoked all credentials named %q. New ones need another name.", request.Name)
		}),
	}
	command.Flags().BoolVar(&force, "force", false, "revoke the name even if nothing shows that credentials have it, or if processes still share it")
	return command
}

func newCertRevocationsCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:     "revocations",
		Short:   "List the names that have been revoked",
		Example: "  longshore cert revocations",
		Args:    cobra.NoArgs,
		RunE: env.withAdmin(func(ctx context.Context, a *admin, _ []string) error {
			reply, err := ask(ctx, reachTimeout, a.ListRevocations, &api.ListRevocationsRequest{})
			if err != nil {
				return err
			}
			list := env.list("NAME", "TIME", "BY")
			for _, r := range reply.Revocations {
				at := time.UnixMilli(r.RevokedUnixMs).UTC().Format(time.RFC3339)
				if err := list.row(objectOf(r), r.Name, at, r.RevokedBy); err != nil {
					return err
				}
			}
			return list.flush()
		}),
	}
}
