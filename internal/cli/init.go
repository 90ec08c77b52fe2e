package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/internal/transport/trust"
)

func newInitCommand(env *environment) *cobra.Command {
	var (
		dir          string
		coordinators []string
	)
	command := &cobra.Command{
		Use:   "init --dir DIR --coordinators A,B,C",
		Short: "Make the authority for a cluster on real machines",
		Long: `Make a new cluster's certificate authority, and operator credentials, in DIR.

DIR holds the authority's key. Keep it safe, and off the cluster's machines: they get folders of
their own from "longshore cert issue".

Start the coordinators within an hour. Later, empty processes may as well have lost their disks,
so they wait for "longshore recover --catalog --force".`,
		Example: `  longshore init --dir authority --coordinators c1.example:7400,c2.example:7400,c3.example:7400
  longshore cert issue --cluster authority --role node --to node-credentials`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			dir, err := env.dirOrCluster(dir)
			if err != nil {
				return err
			}
			for i, address := range coordinators {
				coordinators[i] = strings.TrimSpace(address)
			}
			if err := trust.CheckCoordinators(coordinators); err != nil {
				return usagef("--coordinators: %w", err)
			}
			if len(coordinators) != 3 {
				return usagef("--coordinators needs three addresses, and has %d; on one machine, give them different ports", len(coordinators))
			}
			if err := trust.Init(dir, coordinators); err != nil {
				return err
			}
			return env.result(map[string]any{"dir": dir, "coordinators": coordinators},
				"Made the authority. Next: longshore cert issue --cluster %s --role node --to DIR", shellWord(dir))
		},
	}
	command.Flags().StringVar(&dir, "dir", "", "`folder` for the authority and the operator's credentials")
	command.Flags().StringSliceVar(&coordinators, "coordinators", nil, "the three coordinators' `addresses`, each HOST:PORT")
	return command
}
