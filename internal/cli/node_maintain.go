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

func newNodeMaintainCommand(env *environment) *cobra.Command {
	length, end := time.Hour, false
	command := &cobra.Command{
		Use:   "maintain NAME",
		Short: "Announce that a node will be away for a while, and wait until it is safe to stop",
		Long: `Announce that a node will be away for a while, so that its replicas are not replaced meanwhile.

The command returns once each of the node's shards has two other running replicas, on nodes that are not
under maintenance, every other process has three such witnesses, and no running backup would have to
start again without it. If the node is still away when the time is up, its replicas are replaced at once.`,
		Example: "  longshore node maintain node-7 --for 2h\n  longshore node maintain node-7 --end",
		Args:    cobra.ExactArgs(1),
		PreRunE: func(*cobra.Command, []string) error {
			if length < time.Second {
				return usagef("--for must be at least 1s; --end ends a node's maintenance")
			}
			return nil
		},
	}
	command.Flags().DurationVar(&length, "for", length, "how long from now the node may be away")
	command.Flags().BoolVar(&end, "end", false, "end the maintenance now")
	excludes(command, "for", "end")
	command.RunE = env.withAdmin(func(ctx context.Context, a *admin, args []string) error {
		name := printable(args[0])
		request := &api.ChangeNodeRequest{Action: api.ChangeNodeRequest_ACTION_MAINTAIN, Name: args[0], Token: rand.Uint64()}
		if !end {
			request.MaintenanceMs = length.Milliseconds()
		}
		reply, err := change(ctx, a, a.ChangeNode, request, "`longshore nodes` shows the maintenance of "+name)
		request.CheckOnly = true
		for said := (time.Time{}); err == nil && reply.ShardsAtRisk > 0; {
			if time.Since(said) > pollTimeout {
				env.logf("%s", maintainProgress(name, reply))
				said = time.Now()
			}
			parallel.Sleep(ctx, retryPause)
			if reply, err = a.ChangeNode(ctx, request); err != nil {
				return fmt.Errorf("%s is not yet safe to stop: %w", name, err)
			}
		}
		switch {
		case err != nil:
			return err
		case end:
			return env.result(object{{"name", args[0]}, {"state", api.NodeActive}}, "%s is not under maintenance.", name)
		}
		return env.result(object{{"name", args[0]}, {"state", "maintenance"}},
			"%s is safe to stop. When it is back, run `longshore node maintain %[1]s --end`.", name)
	})
	return command
}

func maintainProgress(name string, reply *api.ChangeNodeResponse) string {
	shards := reply.ShardsAtRisk - int64(len(reply.Backups))
	if reply.NeededByCatalog {
		shards--
	}
	if shards == 0 && reply.NeededByCatalog {
		return neededByCatalog(name)
	} else if shards == 0 {
		return neededByBackups(name, reply.Backups)
	}
	return fmt.Sprintf("Do not stop %s yet: %s could stop serving. Waiting for %s to run and have their copies, and for any maintenance there to end.",
		name, counted(shards, "shard"), printable(units.Some(reply.WaitingFor)))
}

func neededByCatalog(name string) string {
	return fmt.Sprintf("Do not stop %s yet: it keeps the catalog's log, and no other process has taken its place. "+
		"Start the nodes and coordinators that are down, end any maintenance, or add a node.", name)
}

func neededByBackups(name string, jobs []string) string {
	return fmt.Sprintf("Do not stop %s yet: it has the last copy of a running backup's snapshot (job %s), which would have to start again. "+
		"Waiting for that to end; `longshore job cancel` ends it now.", name, printable(units.Some(jobs)))
}
