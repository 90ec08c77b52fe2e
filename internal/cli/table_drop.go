package cli

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/transport/access"
)

// dropBatch is how many tables one request drops.
const dropBatch = 4096

func newTableDropCommand(env *environment) *cobra.Command {
	var yes bool
	var patterns []string
	command := &cobra.Command{
		Use:   "drop (NAME | --tables GLOB | --tables-from FILE)",
		Short: "Remove tables and all their data",
		Long: `Remove tables and all their data. On a terminal, the command asks first.
Without one, --tables and --tables-from only say what they would drop, unless --yes is given.`,
		Example: "  longshore table drop users\n  longshore table drop --tables 'old/*' --yes",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			switch {
			case (len(args) == 0) == (len(patterns) == 0):
				return usagef("name one table, or else pass --tables or --tables-from")
			case len(patterns) > 0:
				drop := func(ctx context.Context, a *admin, _ []string) error { return env.dropMatching(ctx, a, patterns, yes) }
				return env.withRight(access.ManageTables, drop)(command, args)
			case !yes && isTerminal(env.stdin) && isTerminal(env.stderr):
				if err := env.agree(command.Context(), "Dropping "+printable(args[0])+" deletes all its data, and cannot be undone.", false); err != nil {
					return err
				}
			}
			return env.changesTable(api.ChangeTableRequest_ACTION_DROP, "Dropped")(command, args)
		},
	}
	command.Flags().BoolVar(&yes, "yes", false, "do not ask")
	addTablesFlags(command, &patterns, "drop the tables")
	return command
}

// dropMatching drops the tables that match now. It sends their ids, so that it never drops one that the user was not told of.
func (env *environment) dropMatching(ctx context.Context, a *admin, patterns []string, yes bool) error {
	globs, err := backup.CompileGlobs(patterns)
	if err != nil {
		return usagef("%w", err)
	}
	var tables []*api.NamedTable
	var names []string
	flags := dataFlags{timeout: client.DefaultTimeout}
	err = flags.withClient(env, func(c *client.Client) error {
		for t, err := range c.Tables(ctx, patterns...) {
			if err != nil {
				return err
			}
			if t.State == api.TableRestoring || t.State == api.TableFailed {
				return fmt.Errorf("table %q is being restored, so nothing was dropped; wait for its job or cancel it", t.Name)
			}
			tables, names = append(tables, &api.NamedTable{Id: t.ID, Name: t.Name}), append(names, t.Name)
		}
		return globs.CheckMatched(slices.Values(names))
	})
	if err != nil {
		return err
	}
	const shown = 10
	report := fmt.Sprintf("Dropping %s deletes all their data, and cannot be undone: %s.",
		counted(len(names), "table"), quoteNames(names[:min(shown, len(names))], int64(len(names))))
	if err := env.agree(ctx, report, yes); err != nil {
		return err
	}
	dropped := 0
	for batch := range slices.Chunk(tables, dropBatch) {
		request := &api.ChangeTableRequest{Action: api.ChangeTableRequest_ACTION_DROP, Tables: batch, Token: rand.Uint64()}
		if _, err := change(ctx, a, a.ChangeTable, request, "`longshore tables` shows which are left"); err != nil {
			return fmt.Errorf("after dropping %d of %s: %w", dropped, counted(len(tables), "table"), err)
		}
		dropped += len(batch)
	}
	if err := flags.withClient(env, func(c *client.Client) error { return checkGone(ctx, c, patterns, names) }); err != nil {
		return err
	}
	return env.result(object{{"tables", dropped}}, "Dropped %s.", counted(dropped, "table"))
}

// checkGone fails if another table has taken one of some names, which are in order. The drop has then passed over it, or was too early for it.
func checkGone(ctx context.Context, c *client.Client, patterns, names []string) error {
	var left []string
	for t, err := range c.Tables(ctx, patterns...) {
		if err != nil {
			return fmt.Errorf("the tables that were listed are gone, but others may have their names: %w", err)
		}
		if _, listed := slices.BinarySearch(names, t.Name); listed {
			left = append(left, t.Name)
		}
	}
	if len(left) > 0 {
		return fmt.Errorf("these tables have been replaced or created again since they were listed, and were not dropped: %s", units.Some(left))
	}
	return nil
}
