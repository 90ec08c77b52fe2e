package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/client"
)

func newTableWaitCommand(env *environment) *cobra.Command {
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "wait GLOB...",
		Short: "Wait until tables are ready",
		Long: `Wait until each glob matches a table, and all the tables that match are ready.

It may be run before the restore has begun, and with the client role. It rides out failures of the
cluster. The exit status is 1 if one of the tables fails, its restore is cancelled, or time runs out.`,
		Example: "  longshore table wait orders\n  longshore table wait 'acme/*' --timeout 10m && start-acme",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, globs []string) error {
			ctx := command.Context()
			if timeout < 0 {
				return usagef("--timeout cannot be negative")
			} else if timeout > 0 {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, timeout)
				defer cancel()
			}
			folder, err := env.folder()
			if err != nil {
				return err
			}
			ctx = env.explainWaits(ctx, folder.Expires)
			flags := dataFlags{timeout: client.DefaultTimeout}
			return flags.withClient(env, func(c *client.Client) error {
				tables, err := c.WaitTables(ctx, globs...)
				if errors.Is(err, context.DeadlineExceeded) {
					return fmt.Errorf("gave up after %v: %w; `longshore tables` shows how far they are", timeout, err)
				} else if err != nil {
					return err
				}
				return env.result(object{{"tables", tables}}, "Ready: %s.", counted(tables, "table"))
			})
		},
	}
	command.Flags().DurationVar(&timeout, "timeout", 0, "give up after this long (default: never)")
	return command
}
