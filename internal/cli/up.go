package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/process/local"
	"github.com/longshore-db/longshore/internal/transport/rpc"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

func newUpCommand(env *environment) *cobra.Command {
	var (
		dir     string
		options local.Options
		timeout time.Duration
		keys    keyFlags
	)
	command := &cobra.Command{
		Use:   "up --dir DIR [--nodes N] [--zones Z]",
		Short: "Start a cluster on this machine",
		Long: `Start 3 coordinators and N nodes as separate processes on loopback, and return when they are
ready. Run again, it starts whichever are not running, or more nodes.

DIR is the folder to give to --cluster. A process keeps its state in DIR/node-1/, its pid in
DIR/node-1.pid and its log in DIR/node-1.log. The processes take their store credentials from this
command's environment. The path of a backup key is kept in DIR/backup-key-path for later runs.`,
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
	keys.addFile(command)
	addFoundAgain(command, &options.FoundAgain)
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
		cluster, err := env.openWithKey(command.Context(), dir, options, keys)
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
			env.logf("%s was removed from the cluster. To have it join afresh, stop it, delete %s and run this again. If a shard was lost meanwhile, first save that folder's tables with `longshore export --from-disk`.", p.Name, cluster.DataDir(p.Name))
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

// openWithKey opens a local cluster whose coordinators get the named backup key, or else the one that they had before.
func (env *environment) openWithKey(ctx context.Context, dir string, options local.Options, keys keyFlags) (*local.Cluster, error) {
	if err := keys.checkNotEmpty(); err != nil {
		return nil, err
	}
	note := filepath.Join(dir, "backup-key-path")
	before, err := os.ReadFile(note)
	if keys.file = cmp.Or(keys.path(), string(before)); keys.file == "" {
		if errors.Is(err, fs.ErrPermission) {
			return nil, err
		}
		return local.Open(dir, options)
	}
	key, err := keys.load()
	if err == nil {
		err = env.checkRunningKeys(ctx, dir, key)
	}
	if err != nil {
		return nil, err
	}
	path, err := filepath.Abs(keys.file)
	if err != nil {
		return nil, err
	}
	options.Launch = func(_ local.Process, command *exec.Cmd) { command.Env = append(command.Env, keyVariable+"="+path) }
	cluster, err := local.Open(dir, options)
	if err != nil || path == string(before) {
		return cluster, err
	}
	return cluster, renameio.WriteFile(note, []byte(path), 0o600)
}

// checkRunningKeys refuses a key that would be ignored, because a local coordinator already runs without it.
func (env *environment) checkRunningKeys(ctx context.Context, dir string, key *backup.Key) error {
	folder, err := trust.Load(dir)
	if errors.Is(err, fs.ErrNotExist) { // a new cluster
		return nil
	} else if err != nil {
		return err
	}
	a := &admin{pool: rpc.NewPool(folder, env.dial)}
	defer a.pool.Close()
	for _, address := range folder.Coordinators {
		if running, err := a.identify(ctx, address); err == nil && running.BackupKey != key.ID() {
			return fmt.Errorf("nothing was changed: %w; first stop it with `longshore down --dir %s`", otherKey(key, running), shellWord(dir))
		}
	}
	return nil
}

// dirOrCluster returns a command's --dir flag, or else the cluster folder.
func (env *environment) dirOrCluster(dir string) (string, error) {
	if dir != "" {
		if env.usesCluster = true; env.cluster != "" && filepath.Clean(env.cluster) != filepath.Clean(dir) {
			return "", usagef("--dir and --cluster name different folders; pass only one")
		}
		return dir, nil
	}
	dir, err := env.clusterDir()
	if err != nil {
		return "", usagef("no folder is named: pass --dir DIR")
	}
	return dir, nil
}
