package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/lab/probe"
)

func newLabProbeCommand(env *environment) *cobra.Command {
	var p probe.Probe
	command := &cobra.Command{
		Use:   "probe PATTERN...",
		Short: "Get and put keys until interrupted, and check every answer",
		Long: `Each client gets a key of its own and puts a new value there, up to five times a second, in one of the
matching tables, which Zipf's law chooses. The keys begin with "~", and stay. A line gives the latencies of each 5 s.

Ctrl-C or SIGTERM makes it read every key once more and print the totals. It fails if an answer was wrong.`,
		Example: "  longshore lab probe 'live/*' --clients 60",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			if p.Clients < 1 {
				return usagef("--clients must be positive")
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
			for table, err := range c.Tables(command.Context(), args...) {
				if err != nil {
					return err
				}
				p.Tables = append(p.Tables, table.Name)
			}
			if len(p.Tables) == 0 {
				return fmt.Errorf("no table matches %q", args)
			}
			return p.Report(command.Context(), c, env.stdout)
		},
	}
	command.Flags().IntVar(&p.Clients, "clients", 60, "how many clients run side by side")
	return command
}
