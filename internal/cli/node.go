package cli

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/base/units"
)

func newNodeCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:     "node",
		Short:   "Retire a node or coordinator, or announce maintenance",
		Example: "  longshore node drain node-7\n  longshore node remove node-7",
	}
	command.AddCommand(&cobra.Command{
		Use:     "drain NAME",
		Short:   "Move all of a node's replicas to other nodes, and wait until it is empty",
		Example: "  longshore node drain node-7",
		Args:    cobra.ExactArgs(1),
		RunE:    env.changesNode(api.ChangeNodeRequest_ACTION_DRAIN, "drained"),
	}, &cobra.Command{
		Use:     "remove NAME",
		Short:   "Take a node or coordinator out of the cluster for good",
		Example: "  longshore node remove node-7",
		Args:    cobra.ExactArgs(1),
		RunE:    env.changesNode(api.ChangeNodeRequest_ACTION_REMOVE, "removed"),
	}, newNodeMaintainCommand(env))
	return command
}

// changesNode returns a RunE that repeats an action until nothing needs the node.
func (env *environment) changesNode(action api.ChangeNodeRequest_Action, done string) func(*cobra.Command, []string) error {
	return env.withAdmin(func(ctx context.Context, a *admin, args []string) error {
		name, request := args[0], &api.ChangeNodeRequest{Action: action, Name: args[0], Token: rand.Uint64()}
		reply, err := change(ctx, a, a.ChangeNode, request, "`longshore nodes` shows the state of "+printable(name))
		for said := (time.Time{}); err == nil && reply.ReplicasLeft > 0; {
			if time.Since(said) > pollTimeout {
				env.logf("%s", drainProgress(printable(name), reply))
				said = time.Now()
			}
			parallel.Sleep(ctx, retryPause)
			if reply, err = a.ChangeNode(ctx, request); err != nil {
				return fmt.Errorf("stopped waiting for %s, whose replicas go on moving; repeat the command to finish: %w", name, err)
			}
		}
		if err != nil {
			return err
		} else if reply.ActiveAgain {
			return fmt.Errorf("%s has meanwhile started on another disk, and is active again; repeat the command if it is still to be %s", printable(name), done)
		}
		if reply.Keeps != "" {
			env.logf("Warning: %s keeps data that may be the last copy (%s). Save what you need before you erase its disk.", printable(name), printable(reply.Keeps))
		}
		return env.result(object{{"name", name}, {"state", done}}, "%s is %s.", printable(name), done)
	})
}

func drainProgress(name string, reply *api.ChangeNodeResponse) string {
	if reply.NeededByCatalog {
		return neededByCatalog(name)
	}
	if len(reply.Backups) > 0 {
		return neededByBackups(name, reply.Backups)
	}
	if reply.HeldUpBy != "" {
		return fmt.Sprintf("%s still holds %s, and waits for %s.", name, counted(reply.ReplicasLeft, "replica"), printable(reply.HeldUpBy))
	}
	if len(reply.WaitingFor) == 0 {
		return fmt.Sprintf("%s still holds %s.", name, counted(reply.ReplicasLeft, "replica"))
	}
	return fmt.Sprintf("Do not stop %s yet: it may still witness the disks of %s. Start or remove any of those that are away.",
		name, printable(units.Some(reply.WaitingFor)))
}
