package cli

import (
	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/lab/rig"
)

func newLabCheckCommand(env *environment) *cobra.Command {
	var (
		config datasetFlags
		prefix string
	)
	part := partFlag{Count: 1}
	command := &cobra.Command{
		Use:   "check",
		Short: "Read a restored synthetic backup back, and compare it with its seed",
		Long: `Read the tables of a backup from "lab gen" through the client, and compare every key and value with
what the seed gives. Pass the flags that made the backup. With --part, many machines share the work.

It reads from leaders only; "longshore verify" compares the replicas.`,
		Example: "  longshore lab check --tables 100 --files 500 --bytes 100MB --seed 1 --part 7/150",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			dataset, err := config.dataset()
			if err != nil {
				return err
			}
			dir, err := env.clusterDir()
			if err != nil {
				return err
			}
			c, err := client.Open(dir)
			if err != nil {
				return err
			}
			defer c.Close()
			keys, err := rig.ReadBack(command.Context(), c, dataset, prefix, rig.Part(part))
			if err != nil {
				return err
			}
			return env.result(map[string]int64{"keys": keys}, "%s read back exactly.", counted(keys, "key"))
		},
	}
	flags := command.Flags()
	config.register(flags)
	flags.StringVar(&prefix, "prefix", "", "the restore's --prefix")
	flags.Var(&part, "part", "read only the Ith of N even parts of the keys")
	return command
}
