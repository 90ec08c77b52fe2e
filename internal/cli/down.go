package cli

import (
	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/internal/process/local"
)

func newDownCommand(env *environment) *cobra.Command {
	var dir string
	command := &cobra.Command{
		Use:     "down --dir DIR",
		Short:   "Stop a cluster on this machine, and keep its data",
		Example: "  longshore down --dir cluster",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			dir, err := env.dirOrCluster(dir)
			if err != nil {
				return err
			}
			cluster, err := local.Existing(dir)
			if err != nil {
				return err
			}
			if err := cluster.Down(command.Context()); err != nil {
				return err
			}
			return env.result(map[string]any{"dir": cluster.Dir()},
				"The cluster is stopped. Start it again with `longshore up --dir %s`.", shellWord(dir))
		},
	}
	command.Flags().StringVar(&dir, "dir", "", "the `folder` that was given to up")
	return command
}
