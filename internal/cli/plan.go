package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/manifest"
	"github.com/longshore-db/longshore/internal/plan"
	"github.com/longshore-db/longshore/internal/units"
)

// mostPlannedNodes is ten times the largest cluster that Longshore is built for.
const mostPlannedNodes = 10_000

func newPlanCommand(env *environment) *cobra.Command {
	var request manifest.Request
	zones, disk := 1, int64(0)
	command := &cobra.Command{
		Use:   "plan URL --nodes N",
		Short: "Plan a restore from the manifest alone, with no cluster",
		Long: `Split and scatter a backup as a restore into an empty cluster would, and print
the result. A skew is the most that any node gets, divided by the mean.`,
		Example: `  longshore plan s3://backups/monday --nodes 150 --zones 3
  longshore plan ./backup --nodes 12 --tables 'billing/*' --disk 500GB --json`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			count := request.Split.Nodes
			if count < plan.Copies || count > mostPlannedNodes {
				return usagef("--nodes must be from %d, one for each replica, to %s", plan.Copies, units.Count(mostPlannedNodes))
			}
			if zones < 1 || zones > count {
				return usagef("--zones must be from 1 to the number of nodes")
			}
			nodes := make([]plan.Node, count)
			for i := range nodes {
				nodes[i] = plan.Node{Name: fmt.Sprint("node-", i+1), Zone: fmt.Sprint("zone-", i%zones+1), Free: plan.Unlimited}
				if command.Flags().Changed("disk") {
					nodes[i].Free = disk
				}
			}
			request.URL = args[0]
			m, err := manifest.Load(command.Context(), request)
			if err != nil {
				return err
			}
			placement, err := plan.Scatter(m.Split.Shards, nodes, plan.ScatterOptions{})
			if err != nil {
				return err
			}
			return printPlan(env, manifest.Summary(m, nodes, placement))
		},
	}
	flags := command.Flags()
	flags.IntVar(&request.Split.Nodes, "nodes", 0, "number of nodes")
	flags.IntVar(&zones, "zones", zones, "number of zones, which share the nodes evenly")
	flags.Var((*units.SizeFlag)(&disk), "disk", "room for data on each node (default unlimited)")
	flags.Var((*units.SizeFlag)(&request.Split.ShardSize), "shard-size", "most stored bytes in a shard (default 256MiB, and less for a small backup)")
	flags.StringArrayVar(&request.Selection.Include, "tables", nil, "only tables that match this `glob` (repeatable)")
	flags.StringArrayVar(&request.Selection.Exclude, "exclude", nil, "leave out tables that match this `glob` (repeatable)")
	flags.StringArrayVar(&request.First, "first", nil, "restore tables that match this `glob` before the others (repeatable)")
	return command
}

// planRow is a plan under --json.
type planRow struct {
	Tables          int64    `json:"tables"`
	Files           int64    `json:"files"`
	Bytes           int64    `json:"bytes"`
	Shards          int64    `json:"shards"`
	SmallShards     int64    `json:"small_shards"`
	ShardSize       int64    `json:"shard_size"`
	Nodes           int32    `json:"nodes"`
	ReplicaSkew     float64  `json:"replica_skew"`
	LeaderSkew      float64  `json:"leader_skew"`
	ByteSkew        float64  `json:"byte_skew"`
	DoubledUp       int64    `json:"doubled_up"`
	DiskNeeded      int64    `json:"disk_needed"`
	DiskFree        *int64   `json:"disk_free,omitempty"`
	ExpectedSeconds float64  `json:"expected_seconds,omitempty"`
	Notes           []string `json:"notes,omitempty"`
}

// printPlan prints the plan of a restore that has not run.
func printPlan(env *environment, p *api.Plan) error {
	row := planRow{
		Tables: p.Tables, Files: p.Files, Bytes: p.Bytes, Shards: p.Shards, SmallShards: p.SmallShards, ShardSize: p.ShardSize,
		Nodes: p.Nodes, ReplicaSkew: p.Balance.GetReplicaSkew(), LeaderSkew: p.Balance.GetLeaderSkew(), ByteSkew: p.Balance.GetByteSkew(),
		DoubledUp: p.DoubledUp, DiskNeeded: p.DiskNeeded, ExpectedSeconds: p.ExpectedSeconds, Notes: p.Notes,
	}
	var text strings.Builder
	line := func(label, format string, args ...any) {
		fmt.Fprintf(&text, "%-9s %s\n", label, fmt.Sprintf(format, args...))
	}
	line("Tables", "%s", units.Count(p.Tables))
	line("Files", "%s, %s", units.Count(p.Files), units.Size(p.Bytes))
	line("Shards", "%s of up to about %s, %s small", units.Count(p.Shards), units.BinarySize(p.ShardSize), units.Count(p.SmallShards))
	line("Nodes", "%s, with %.1f replicas each", units.Count(p.Nodes), float64(plan.Copies*p.Shards)/float64(p.Nodes))
	line("Skew", "replicas %.3f, leaders %.3f, bytes %.3f (most / mean)", row.ReplicaSkew, row.LeaderSkew, row.ByteSkew)
	if p.DiskFree == plan.Unlimited {
		line("Disk", "%s on the fullest node", units.Size(p.DiskNeeded))
	} else {
		row.DiskFree = &p.DiskFree
		line("Disk", "%s on the fullest node, which has room for %s", units.Size(p.DiskNeeded), units.Size(p.DiskFree))
	}
	if p.ExpectedSeconds > 0 {
		line("Time", "about %.0f s, from a short probe of the store", p.ExpectedSeconds)
	}
	for _, note := range p.Notes {
		line("Note", "%s", printable(note))
	}
	return env.result(row, "%s", strings.TrimSuffix(text.String(), "\n"))
}
