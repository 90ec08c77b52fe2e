package cli

import "github.com/spf13/cobra"

func newLabCommand(env *environment) *cobra.Command {
	lab := &cobra.Command{
		Use:   "lab",
		Short: "Generate backups, emulate a store, and run benchmarks and fault tests",
		Example: `  longshore lab gen --to store/backups/one --tables 100 --files 500 --bytes 100MB --seed 1
  longshore lab store --dir store --listen 127.0.0.1:9000 --latency 30ms
  longshore lab bench even --scale 0.1`,
	}
	lab.AddCommand(newLabGenCommand(env), newLabDiskCommand(env))
	lab.AddCommand(newLabStoreCommand(env), newLabBenchCommand(env), newLabChartCommand(env), newLabRelayCommand(env))
	lab.AddCommand(newLabChaosCommand(env), newLabSoakCommand(env), newLabCompareCommand(env), newLabServeCommand(env))
	lab.AddCommand(newLabFetchCommand(env), newLabCheckCommand(env), newLabProbeCommand(env), newLabContendCommand(env))
	return lab
}
