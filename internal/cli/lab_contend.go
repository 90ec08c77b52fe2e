package cli

import (
	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/internal/lab/bench"
)

func newLabContendCommand(env *environment) *cobra.Command {
	var contender bench.Contender
	command := &cobra.Command{
		Use:     "contend",
		Short:   "Take part of a node's core in bursts; lab bench starts these itself",
		Example: "  taskset --cpu-list 0 longshore lab contend --node 1234 --share 0.5",
		Hidden:  true,
		Args:    cobra.NoArgs,
		RunE:    func(*cobra.Command, []string) error { return contender.Run(env.stdin) },
	}
	command.Flags().IntVar(&contender.Node, "node", 0, "the `id` of the node's process")
	command.Flags().Float64Var(&contender.Share, "share", 0, "the `share` of the core to take")
	command.Flags().Int64Var(&contender.Rate, "rate", 0, "take it in proportion to the node's writes, and in full at so many `bytes` a second")
	return command
}
