package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/internal/process/local"
)

func newUpCommand(env *environment) *cobra.Command {
	var (
		dir     string
		options local.Options
		timeout time.Duration
	)
	command := &cobra.Command{
		Use:   "up --dir DIR [--nodes N] [--zones Z]",
		Short: "Start a cluster on this machine",
		Long: `Start 3 coordinators and N nodes as separate processes on loopback, and return when they are
ready. Run again, it starts whichever are not running, or more nodes.

DIR is the folder to give to --cluster. A process keeps its state in DIR/node-1/, its pid in
DIR/node-1.pid and its log in DIR/node-1.log. The processes take their store credentials from this
command's environment.`,
		Example: `  longshore up --dir cluster --nodes 6 --zones 3
  export LONGSHORE_CLUSTER=$PWD/cluster
  longshore nodes`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringVar(&dir, "dir", "", "`folder` for the cluster's data, logs and credentials")
	flags.IntVar(&options.Nodes, "nodes", 0, "how many nodes to run (default: as many as before, or 3)")
	flags.IntVar(&options.Zones, "zones", 0, "how many zones to deal new processes into (default: as before, or 1)")
	flags.DurationVar(&timeout, "timeout", 2*time.Minute, "how long to wait for the cluster to be ready")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if flags.Changed("nodes") && (options.Nodes < 1 || options.Nodes > local.MaxNodes) {
			return usagef("--nodes must be from 1 to %d", local.MaxNodes)
		}
		if flags.Changed("zones") && options.Zones < 1 {
			return usagef("--zones must be at least 1")
		}
		dir, err := env.dirOrCluster(dir)
		if err != nil {
			return err
		}
		cluster, err := local.Open(dir, options)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), timeout)
		defer cancel()
		removed, err := cluster.UpAloud(ctx, func(what string) { env.logf("Waiting for %s", printable(what)) })
		if err != nil {
			return err
		}
		coordinators, nodes := len(cluster.Coordinators()), len(cluster.Nodes())
		for _, p := range removed {
			env.logf("%s was removed from the cluster. To have it join afresh, stop it, delete %s and run this again.", p.Name, cluster.DataDir(p.Name))
			if p.Role == local.Node {
				nodes--
			} else {
				coordinators--
			}
		}
		return env.result(map[string]any{"dir": cluster.Dir(), "coordinators": coordinators, "nodes": nodes},
			"%s and %s are started, and the cluster is ready. Use it with --cluster %s",
			counted(coordinators, "coordinator"), counted(nodes, "node"), shellWord(dir))
	}
	return command
}

// dirOrCluster returns a command's --dir flag, or else the cluster folder.
func (env *environment) dirOrCluster(dir string) (string, error) {
	if dir != "" {
		return dir, nil
	}
	dir, err := env.clusterDir()
	if err != nil {
		return "", usagef("no folder is named: pass --dir DIR")
	}
	return dir, nil
}
