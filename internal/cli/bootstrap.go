package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

const foundedAlready = "The cluster is founded already, and serves."

func newBootstrapCommand(env *environment) *cobra.Command {
	var timeout time.Duration
	var again string
	command := &cobra.Command{
		Use:   "bootstrap",
		Short: "Found a new cluster on started, empty processes",
		Long: `Found a new cluster, with no tables. It waits for the coordinators and at least two nodes, and
returns once every node that has joined has stored the cluster's id.

Processes that have lost their disks look like new ones, so they serve nothing until they get this
order. Give it once, and never from anything that runs again by itself, such as a service unit.

It refuses if any running process, or the --cluster folder, has belonged to a cluster;
"longshore recover --catalog" brings that one back. On a cluster that serves, it changes nothing and succeeds.`,
		Example: "  longshore nodes --wait 150 && longshore bootstrap",
		Args:    cobra.NoArgs,
	}
	command.Flags().DurationVar(&timeout, "timeout", 10*time.Minute, "how long to wait for the processes")
	addFoundAgain(command, &again)
	command.RunE = env.withAdmin(func(ctx context.Context, a *admin, _ []string) error {
		if err := a.requireOperator(); err != nil {
			return err
		}
		if refusal := a.folder.CheckMayFound(again); refusal != nil {
			// No order is sent, since the processes might be emptied while it is being repeated.
			if !command.Flags().Changed("timeout") {
				timeout = reachTimeout
			}
			switch listed, err := ask(ctx, timeout, a.ListNodes, &api.ListNodesRequest{}); {
			case err != nil:
				return fmt.Errorf("no cluster was founded, and none serves: %w\nBesides, %w", err, refusal)
			case !listed.Founded():
				return fmt.Errorf("no cluster was founded: %w", refusal)
			}
			return env.result(object{{"founded", false}}, foundedAlready)
		}
		reply, err := ask(ctx, timeout, a.Bootstrap, &api.BootstrapRequest{})
		if err == nil {
			env.recordFounded(a.folder)
		}
		result := object{{"founded", reply.GetFounded()}}
		switch {
		case api.ReasonOf(err) == api.Reason_REASON_REFUSED:
			return fmt.Errorf("no cluster was founded: %w", err)
		case err != nil:
			return fmt.Errorf("outcome unknown: %w; it is safe to run the command again", err)
		case !reply.GetFounded():
			return env.result(result, foundedAlready)
		case len(reply.WaitingFor) > 0:
			return fmt.Errorf("the cluster is founded, but these nodes have joined and have yet to store its id: %s; start them, or remove them",
				printable(units.Some(reply.WaitingFor)))
		}
		return env.result(result, "Founded a new cluster.")
	})
	return command
}

func addFoundAgain(command *cobra.Command, code *string) {
	command.Flags().StringVar(code, "found-again", "", "found an empty cluster although the folder has had one; the refusal gives this `code`, which works once")
}

func (env *environment) recordFounded(folder *trust.Folder) {
	if err := folder.RecordFounded(); err != nil {
		env.logf("Warning: %v.", err)
	}
}

// noteFounded tells a new folder that its cluster is founded, if that is so. Another folder may have given the order.
func (a *admin) noteFounded(ctx context.Context) {
	if !a.folder.IsNew() {
		return
	}
	if listed, _ := ask(ctx, pollTimeout, a.ListNodes, &api.ListNodesRequest{}); listed.Founded() {
		_ = a.folder.RecordFounded() // a folder that cannot be written to founds nothing
	}
}
