package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/units"
)

// statusTimeout outlasts an election and the time that nodes have to find its winner.
const statusTimeout = 12 * time.Second

func newStatusCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:   "status",
		Short: "Say whether anything is wrong, and what to do about it",
		Long: `Show the coordinators, nodes, running jobs and last good backup, then each problem with its next step.

The exit status is 1 if anything needs an operator. What the cluster is repairing by itself does not.`,
		Example: "  longshore status\n  longshore status --json | jq -r '.problems[].kind'",
		Args:    cobra.NoArgs,
		RunE: env.withAdmin(func(ctx context.Context, a *admin, _ []string) error {
			status, err := ask(ctx, statusTimeout, a.Status, &api.StatusRequest{})
			if ctx.Err() == nil && (unavailable(err) || grpcstatus.Code(err) == codes.DeadlineExceeded) {
				status, err = &api.StatusResponse{Problems: []*api.Problem{noLeader(a, err)}}, nil
			}
			if err != nil {
				return err
			}
			urgent := len(slices.DeleteFunc(slices.Clone(status.Problems), func(p *api.Problem) bool { return !p.NeedsOperator }))
			if err := env.result(append(object{{"ok", urgent == 0}}, objectOf(status)...), "%s", describeStatus(status, time.Now())); err != nil {
				return err
			}
			if urgent > 0 {
				return fmt.Errorf("the cluster needs an operator for %s", counted(urgent, "problem"))
			}
			return nil
		}),
	}
}

// noLeader is the one problem that the cluster cannot report itself.
func noLeader(a *admin, cause error) *api.Problem {
	return &api.Problem{
		Kind: "no_leader", Count: 1, Subjects: []string{"cluster"}, NeedsOperator: true,
		Summary: "No leading coordinator answers: " + describe(cause),
		NextStep: "If that names a step, take it. Otherwise start any of the coordinators (" + strings.Join(a.coordinators, ", ") +
			") that is down, and check that they can reach each other and this machine. Tables that are in use keep serving meanwhile, if their nodes run.",
	}
}

func describeStatus(status *api.StatusResponse, now time.Time) string {
	var text strings.Builder
	if len(status.Nodes) > 0 {
		columns := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
		row := func(title, value string) { _, _ = fmt.Fprintf(columns, "%s\t%s\n", title, value) }
		row("Coordinators", describeMembers(status.Nodes, api.RoleCoordinator))
		row("Nodes", describeMembers(status.Nodes, api.RoleNode))
		row("Data", counted(status.Tables, "table")+" in "+counted(status.Shards, "shard"))
		if status.SleepingShards > 0 {
			row("Asleep", counted(status.SleepingShards, "shard")+"; each elects a leader at its first request")
		}
		if upgrade := describeUnfinishedUpgrade(status); upgrade != "" {
			row("Upgrade", upgrade)
		}
		for _, job := range status.Jobs {
			progress := strings.TrimSpace(describeProgress(job))
			if job.Points > 0 && job.Following != nil {
				progress = describeFollowing(job, now)
			} else if job.Points > 0 {
				progress = describeStanding(job, now)
			}
			if lacks := job.BackupLacks.GetCount(); lacks > 0 {
				progress += "; partial, as it lacks " + counted(lacks, "table")
			}
			row("Job "+printable(job.Id), job.Kind+", "+progress+"; "+describeActivity(job, nil))
			if job.Keep != nil {
				row("Last prune", describeLastPrune(job, now))
			}
		}
		row("Last good backup", describeLastBackup(status.LastBackup, now))
		_ = columns.Flush() // a Builder cannot fail
		text.WriteString("\n")
	}
	for _, p := range status.Problems {
		label := map[bool]string{true: "PROBLEM", false: "Note"}[p.NeedsOperator]
		fmt.Fprintf(&text, "%s: %s\n  Next: %s\n", label, printable(p.Summary), printable(p.NextStep))
	}
	if len(status.Problems) == 0 {
		text.WriteString("Nothing is wrong.")
	}
	return strings.TrimSuffix(text.String(), "\n")
}

func describeMembers(members []*api.Node, role string) string {
	var live, all int
	var leader string
	for _, m := range members {
		if m.Role != role || m.State == api.NodeGone {
			continue
		}
		if all++; m.Live {
			live++
		}
		if m.Leader {
			leader = "; " + printable(m.Name) + " leads"
		}
	}
	return units.Count(live) + " of " + units.Count(all) + " live" + leader
}

// describeUnfinishedUpgrade is empty unless a process supports a later version than the cluster uses.
// That is no problem, since each step of an upgrade waits until there are none.
func describeUnfinishedUpgrade(status *api.StatusResponse) string {
	if slices.ContainsFunc(status.Problems, func(p *api.Problem) bool { return p.Kind == "catalog_missing" }) {
		return "" // a cluster has no version until it is founded
	}
	for _, m := range status.Nodes {
		if newest := m.Versions.GetNewest(); m.State != api.NodeGone && 0 < status.ClusterVersion && status.ClusterVersion < newest {
			return fmt.Sprintf("from version %d to %d, not finished; `longshore upgrade` gives the next step", status.ClusterVersion, newest)
		}
	}
	return ""
}

func describeLastBackup(job *api.Job, now time.Time) string {
	if job == nil {
		return "none that has every table"
	}
	return fmt.Sprintf("as of %s ago: %s to %s", ageOf(job, now), counted(job.Tables, "table"), printable(job.Url))
}
