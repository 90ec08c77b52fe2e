package cli

import (
	"context"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/internal/base/limits"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/coordinator"
	"github.com/longshore-db/longshore/internal/lab/powercut"
	"github.com/longshore-db/longshore/internal/lab/slowdisk"
	"github.com/longshore-db/longshore/internal/node"
	"github.com/longshore-db/longshore/internal/process"
)

// newLabServeCommand is `serve` on a disk that can lose power, for lab chaos, or on a weak machine, for lab bench.
func newLabServeCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:     "serve",
		Short:   "Run a process whose unsynced writes can be lost; the lab starts these itself",
		Example: "  longshore lab serve node --cluster credentials --data node-1 --advertise 127.0.0.1:7400",
		Hidden:  true,
	}
	var diskRate, memory int64
	command.PersistentFlags().Var((*units.SizeFlag)(&memory), "memory", "behave as on a machine with this much memory instead")
	command.PersistentFlags().Var((*units.RateFlag)(&diskRate), "disk-rate", "cap writes at this `rate` instead")
	for role, run := range map[string]runner{"node": node.Run, "coordinator": coordinator.Run} {
		command.AddCommand(newServeRoleCommand(env, role, "Run a "+role, func(ctx context.Context, config process.Config) (err error) {
			if memory > 0 {
				limits.Assume(memory)
			}
			if diskRate > 0 {
				config.FS = slowdisk.New(config.FS, diskRate)
			}
			if diskRate > 0 || memory > 0 {
				return run(ctx, config)
			}
			if config.Data, err = filepath.Abs(config.Data); err != nil {
				return err
			}
			if config.FS, err = powercut.Open(config.Data); err != nil {
				return err
			}
			return run(ctx, config)
		}))
	}
	return command
}
