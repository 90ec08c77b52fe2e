package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/units"
)

// printPlan prints a restore's plan, and fails if the restore would be refused. As JSON, the skews
// stand beside the other fields.
func (env *environment) printPlan(plan *api.Plan) error {
	fields := slices.DeleteFunc(objectOf(plan), func(m member) bool { return m.name == "balance" })
	err := env.result(append(fields, objectOf(plan.Balance)...), "%s", summarizePlan(plan))
	if err == nil && len(plan.Refusals) > 0 {
		return fmt.Errorf("the restore would be refused or fail:\n  %s", strings.Join(plan.Refusals, "\n  "))
	}
	return err
}

func summarizePlan(plan *api.Plan) facts {
	var f facts
	f.add("Backup", "%s, %s, %s", counted(plan.Tables, "table"), counted(plan.Files, "file"), units.Size(plan.Bytes))
	if plan.Point != "" {
		f.add("Point", "%s", describePoint(plan.Point))
	}
	summarizeInPlace(&f, plan.InPlace)
	const shownGroups = 20
	for _, g := range plan.Groups[:min(shownGroups, len(plan.Groups))] {
		way := "in place, closed for about " + span(g.PauseSeconds)
		if !g.InPlace {
			way = "not in place, since " + g.Reason
		}
		if g.Added+g.Changed+g.Deleted > 0 {
			way = fmt.Sprintf("%s to add, %s to change and %s to delete; %s", counted(g.Added, "key"), units.Count(g.Changed), units.Count(g.Deleted), way)
		}
		f.add("Differs", "%s: %s", g.Name, way)
	}
	if more := len(plan.Groups) - shownGroups; more > 0 {
		f.add("Differs", "%s more, which --json lists", units.Count(more))
	}
	if plan.InPlace == nil || plan.Shards > 0 {
		f.add("Shards", "%s of about %s on %s; %s small",
			units.Count(plan.Shards), units.BinarySize(plan.ShardSize), counted(plan.Nodes, "node"), units.Count(plan.SmallShards))
		f.add("Balance", "%s", describeBalance(plan.Balance))
	}
	if plan.DoubledUp > 0 {
		f.add("Zones", "%s with two replicas in one zone", counted(plan.DoubledUp, "shard"))
	}
	if plan.DiskFree > 0 {
		f.add("Disk", "%s needed and %s free, on the node with the least to spare", units.Size(plan.DiskNeeded), units.Size(plan.DiskFree))
	} else if plan.DiskNeeded > 0 {
		f.add("Disk", "%s needed on the fullest node", units.Size(plan.DiskNeeded))
	}
	if plan.ExpectedSeconds > 0 {
		f.add("Time", "about %s, as %s (from a short probe)", span(max(1, plan.ExpectedSeconds)), plan.ExpectedLimit)
	}
	if opensEarly(plan.ReadyCopies) {
		f.add("Open", "after about %s; %s", span(max(1, plan.ExpectedReadySeconds)), keepBackup(plan.ReadyCopies))
	}
	if plan.Reload != nil {
		f.add("Risk", "%s", describeReload(plan.Reload))
	}
	for _, note := range plan.Notes {
		f.add("Note", "%s", note)
	}
	return f
}

func describeBalance(b *api.Balance) string {
	return fmt.Sprintf("max / mean per node: replicas %.2f, leaders %.2f, bytes %.2f", b.GetReplicaSkew(), b.GetLeaderSkew(), b.GetByteSkew())
}

// facts is a block of labelled lines.
type facts []string

func (f *facts) add(label, format string, args ...any) {
	*f = append(*f, fmt.Sprintf("%-10s %s", label, printable(fmt.Sprintf(format, args...))))
}

func (f facts) String() string { return strings.Join(f, "\n") }
