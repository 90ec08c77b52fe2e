package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/cli/export"
	"github.com/longshore-db/longshore/internal/storage/jsonl"
)

// exportTimeout lets a long export ride out a restart.
const exportTimeout = time.Minute

func newExportCommand(env *environment) *cobra.Command {
	var flags dataFlags
	var options export.Options
	var allowPartial bool
	var disk diskExport
	command := &cobra.Command{
		Use:   "export",
		Short: "Print the pairs of ready tables, in the form that import reads",
		Long: `Print the pairs of ready tables as JSON Lines, in order of table and key.

The command fails if a selected table is not restored yet (unless --allow-partial is
given), or cannot be read to its end. Import refuses the output of an export that failed,
was killed or was cut short. Writes made meanwhile may or may not appear.

With --from-disk it needs no cluster. It reads the data folders of stopped nodes, takes the
latest copy of each shard, and changes nothing. Unless --allow-partial is given, it fails if
a selected table's restore had not finished, or the folders lack a majority of the replicas
of any of its shards.`,
		Example: `  longshore export > all.jsonl
  longshore export --tables 'billing/*' | longshore import - --to s3://backups/billing
  longshore export --from-disk /var/lib/longshore/node --list`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			out := jsonl.NewGuard(env.stdout)
			if len(disk.dirs) > 0 {
				disk.globs, disk.allowPartial = options.Tables, allowPartial
				err := disk.run(command.Context(), env, out)
				if disk.list {
					return err
				}
				return out.Finish(err)
			}
			skipped, example := 0, ""
			if allowPartial {
				options.Skipped = func(t client.Table) { skipped, example = skipped+1, t.Name }
			}
			err := flags.withClient(env, func(c *client.Client) error { return export.Write(command.Context(), c, out, options) })
			if err == nil {
				err = env.checkExportedAll(command.Context(), flags.timeout, allowPartial || len(options.Tables) > 0)
			}
			err = out.Finish(err)
			if skipped > 0 {
				env.logf("Tables left out because they are not restored: %s, such as %q. See `longshore tables`.", units.Count(skipped), example)
			}
			return err
		},
	}
	flags.addTimeout(command, exportTimeout)
	addTablesFlags(command, &options.Tables, "only tables")
	command.Flags().BoolVar(&allowPartial, "allow-partial", false, "leave out selected tables that are not restored yet, and count them on stderr")
	command.Flags().StringArrayVar(&disk.dirs, "from-disk", nil, "read this stopped node's data `folder` instead of a cluster (repeatable)")
	command.Flags().BoolVar(&disk.list, "list", false, "with --from-disk: only list the tables, and which of their keys are missing")
	command.Flags().StringVar(&disk.namesFile, "names", "", "with --from-disk: take the tables' names from this `file`, which \"tables --json\" wrote")
	excludes(command, "from-disk", "timeout")
	excludes(command, "list", "allow-partial")
	return command
}

// checkExportedAll fails an export, or only warns, if another catalog may have more tables. That doubt outlasts
// its nodes by some seconds, so it is waited for.
func (env *environment) checkExportedAll(ctx context.Context, timeout time.Duration, onlyWarn bool) error {
	for deadline := time.Now().Add(timeout); ; {
		switch _, err := env.checkOnlyCatalog(ctx); {
		case err == nil:
			return nil
		case onlyWarn:
			env.logf("Warning: %v.", err)
			return nil
		case time.Now().After(deadline) || !parallel.Sleep(ctx, retryPause):
			return fmt.Errorf("%w; stop them, choose --tables, or pass --allow-partial", err)
		}
	}
}
