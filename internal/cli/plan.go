package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/coordinator/balance"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/plan"
	"github.com/longshore-db/longshore/internal/plan/manifest"
	"github.com/longshore-db/longshore/internal/plan/probe"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// maxPlannedNodes is ten times the largest cluster that Longshore is built for.
const maxPlannedNodes = 10_000

func newPlanCommand(env *environment) *cobra.Command {
	var request manifest.Request
	var keys keyFlags
	zones, disk, emergency, noProbe := 1, int64(0), false, false
	command := &cobra.Command{
		Use:   "plan URL --nodes N",
		Short: "Plan a restore from the manifest alone, with no cluster",
		Long: `Split and scatter a backup as a restore into an empty cluster would, and print
the result. A skew is the most that any node gets, divided by the mean.

The expected time comes from reading a sample of the data files for two seconds.`,
		Example: `  longshore plan s3://backups/monday --nodes 150 --zones 3
  longshore plan ./backup --nodes 12 --tables 'billing/*' --disk 500GB --json`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			count := request.Split.Nodes
			if count < plan.Copies || count > maxPlannedNodes {
				return usagef("--nodes must be from %d, one for each replica, to %s", plan.Copies, units.Count(maxPlannedNodes))
			}
			if zones < 1 || zones > count {
				return usagef("--zones must be from 1 to the number of nodes")
			}
			nodes := make([]plan.Node, count)
			for i := range nodes {
				nodes[i] = plan.Node{Name: fmt.Sprint("node-", i+1), Zone: fmt.Sprint("zone-", i%zones+1), Free: plan.Unlimited}
				if command.Flags().Changed("disk") {
					nodes[i].Free = balance.RoomOn(space.Usage{Total: disk}, space.ForJob(emergency))
				}
			}
			key, err := keys.load()
			if err != nil {
				return err
			}
			request.URL, request.Key, request.Dial = args[0], key, env.dial
			if !noProbe && command.Flags().Changed("disk") { // so that a recovery point's changes are measured, as by a restore
				request.SpoolFS, request.SpoolPath, request.Room = vfs.NewMem(), "spool", nodes[0].Free
			}
			m, err := manifest.Load(command.Context(), request)
			if err != nil {
				return err
			}
			placement, err := plan.Scatter(m.Split.Shards, nodes, plan.ScatterOptions{})
			if err != nil && !errors.Is(err, plan.ErrNoRoom) {
				return err
			}
			summary := manifest.Summary(m, nodes, placement)
			if !command.Flags().Changed("disk") {
				summary.DiskFree = 0
			}
			if err != nil {
				summary.Refusals = []string{err.Error()}
			}
			if !noProbe && len(m.Sample.Pieces) > 0 {
				expectFromHere(command.Context(), summary, &pb.Probe{Url: request.URL, Sample: m.Sample.Pieces, MostBytes: probe.Share(summary)})
			}
			return env.printPlan(summary)
		},
	}
	flags := command.Flags()
	flags.IntVar(&request.Split.Nodes, "nodes", 0, "number of nodes")
	flags.IntVar(&zones, "zones", zones, "number of zones, which share the nodes evenly")
	flags.Var((*units.SizeFlag)(&disk), "disk", "size of each node's disk, of which a restore may fill 85% (default unlimited)")
	flags.BoolVar(&emergency, "emergency", false, "with --disk, plan as for restore --emergency, which may fill 93%")
	flags.Var((*units.SizeFlag)(&request.Split.ShardSize), "shard-size", "most stored bytes in a shard (default 256MiB, and less for a small backup)")
	addTablesFlags(command, &request.Selection.Include, "only tables")
	flags.StringArrayVar(&request.Selection.Exclude, "exclude", nil, "leave out tables that match this `glob` (repeatable)")
	flags.StringArrayVar(&request.First, "first", nil, "restore tables that match this `glob` before the others (repeatable; the most urgent first)")
	flags.StringVar(&request.GroupBy, "group-by", "", "keep together the tables whose names agree up to the first `separator`")
	flags.BoolVar(&noProbe, "no-probe", false, "read no data file, and give no expected time")
	keys.add(command)
	addPointFlags(command, &request.Point)
	return command
}

// expectFromHere gives a plan the time that it would take if every node were like this machine.
func expectFromHere(ctx context.Context, summary *api.Plan, order *pb.Probe) {
	rate, err := probe.Read(ctx, order, nil)
	if err != nil {
		summary.Notes = append(summary.Notes, "there is no expected time, because the probe failed: "+err.Error())
		return
	}
	probe.Expect(summary, probe.Rates{Alone: rate, Together: rate * float64(summary.Nodes)}, nil)
	summary.Notes = append(summary.Notes, "the time assumes that every node reads as fast as this machine did, and that the store, disks and processors keep up; "+
		"`restore --dry-run` measures them all")
}
