package cli

import (
	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/client"
)

func newDeleteCommand(env *environment) *cobra.Command {
	var flags dataFlags
	command := &cobra.Command{
		Use:     "delete TABLE KEY",
		Short:   "Remove a key, if it is there",
		Example: "  longshore delete orders 1001\n  longshore delete locks nightly --if-value worker-7",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, args []string) error {
			key, err := flags.decode("KEY", args[1])
			if err != nil {
				return err
			}
			condition, err := flags.ifValue(command)
			if err != nil {
				return err
			}
			return flags.withClient(env, func(c *client.Client) error {
				if condition != nil {
					return c.DeleteIf(command.Context(), args[0], key, *condition)
				}
				return c.Delete(command.Context(), args[0], key)
			})
		},
	}
	flags.addTo(command)
	addIfValue(command)
	return command
}
