package cli

import (
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/lab/compare"
)

func newLabCompareCommand(env *environment) *cobra.Command {
	options := compare.Options{Bytes: 1e9, Report: func(r compare.Result) error {
		return env.result(r, "%-10s%-9s%7.0f %-8s servers: %5.1f s of CPU, %5.0f MB written, peak %.0f MB",
			r.System, r.Workload, r.Rate, r.Unit, r.ServerCPU, r.WrittenMB, r.PeakMB)
	}}
	command := &cobra.Command{
		Use:   "compare FILE",
		Short: "Time loads, gets and puts, beside etcd",
		Long: `Start three nodes, and load the paragraphs of a text file, repeated as needed. Then time export, scan,
YCSB's workloads C and A, values of 1 MiB, and dropping 1,000 tables. With --etcd, repeat the loads,
gets and puts on three members of etcd.`,
		Example: "  longshore lab compare Packages --etcd /usr/bin/etcd",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) (err error) {
			if options.Duration <= 0 || options.Bytes <= 0 {
				return usagef("--duration and --bytes must be positive")
			}
			if options.Text = args[0]; options.Program == "" {
				if options.Program, err = os.Executable(); err != nil {
					return err
				}
			}
			return compare.Run(command.Context(), options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Etcd, "etcd", "", "the etcd `program` (default: leave etcd out)")
	flags.StringVar(&options.Program, "program", "", "the longshore `program` that the cluster runs (default: this one)")
	flags.Var((*units.SizeFlag)(&options.Bytes), "bytes", "how much to load")
	flags.DurationVar(&options.Duration, "duration", 4*time.Second, "how long each YCSB workload lasts")
	flags.StringVar(&options.Dir, "dir", "", "`folder` in which to put the data (default: the temporary folder)")
	return command
}
