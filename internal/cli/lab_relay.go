package cli

import (
	"strconv"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/internal/lab/rig"
)

func newLabRelayCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:     "relay DIR INDEX",
		Short:   "Carry a share of a large benchmark's connections; lab bench starts these itself",
		Example: "  longshore lab relay /tmp/longshore-lab-123 0",
		Hidden:  true,
		Args:    cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, args []string) error {
			index, err := strconv.ParseUint(args[1], 10, 32)
			if err != nil {
				return usageError{err}
			}
			return rig.Relay(args[0], index, env.stdin, env.stdout)
		},
	}
}
