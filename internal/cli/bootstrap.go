package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/units"
)

func newBootstrapCommand(env *environment) *cobra.Command {
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "bootstrap",
		Short: "Found a new cluster on started, empty processes",
		Long: `Found a new cluster, with no tables. It waits for the coordinators and at least two nodes, and
returns once every node that has joined has stored the cluster's id.

Processes that have lost their disks look like new ones, so they serve nothing until they get this
order. Give it once, and never from anything that runs again by itself, such as a service unit.

It refuses if any running process has belonged to a cluster; "longshore recover --catalog" brings
that one back. On a cluster that serves, it changes nothing and succeeds.`,
		Example: "  longshore nodes --wait 150 && longshore bootstrap",
		Args:    cobra.NoArgs,
	}
	command.Flags().DurationVar(&timeout, "timeout", 10*time.Minute, "how long to wait for the processes")
	command.RunE = env.withAdmin(func(ctx context.Context, a *admin, _ []string) error {
		if err := a.requireOperator(); err != nil {
			return err
		}
		reply, err := ask(ctx, timeout, a.Bootstrap, &api.BootstrapRequest{})
		if status.Code(err) == codes.Unimplemented {
			// In a rolling upgrade the leader may run the previous release.
			if _, err = a.reach(ctx); err != nil {
				return errors.Join(errors.New("nothing was changed: the leading coordinator's release lacks this command"), err)
			}
		}
		result := object{{"founded", reply.GetFounded()}}
		switch {
		case api.ReasonOf(err) == api.Reason_REASON_REFUSED:
			return fmt.Errorf("no cluster was founded: %w", err)
		case err != nil:
			return fmt.Errorf("outcome unknown: %w; it is safe to run the command again", err)
		case !reply.GetFounded():
			return env.result(result, "The cluster is founded already, and serves.")
		case len(reply.WaitingFor) > 0:
			return fmt.Errorf("the cluster is founded, but these nodes have joined and have yet to store its id: %s; start them, or remove them",
				printable(units.Some(reply.WaitingFor)))
		}
		return env.result(result, "Founded a new cluster.")
	})
	return command
}
