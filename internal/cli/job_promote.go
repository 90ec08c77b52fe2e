package cli

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/units"
)

func newJobPromoteCommand(env *environment) *cobra.Command {
	request := &api.ControlJobRequest{Action: api.ControlJobRequest_ACTION_PROMOTE}
	var follow followFlags
	command := &cobra.Command{
		Use:   "promote ID",
		Short: "Open a standby's tables at the repository's newest point",
		Long: `Open a standby's tables at the repository's newest point, and exit with 0 once they all serve.

The standby first takes the repository over, so that the old cluster can add no more points, and this one's
next backup needs no flag. A rehearsal takes nothing over, and nor does a standby of only some tables.
A standby that can read only a copy of the repository needs --from-copy, since the copy may lag.
In a planned move, --frozen waits for a point that the source took while frozen.
If the store is lost too, --now opens the last point that the standby has applied.`,
		Example: "  longshore job promote standby\n  longshore job promote standby --frozen\n  longshore job promote standby --now\n  longshore job promote drill --rehearsal",
		Args:    cobra.ExactArgs(1),
		PreRunE: func(*cobra.Command, []string) error {
			if request.Force && !request.Now {
				return usagef("--force needs --now")
			} else if request.Frozen && request.Now {
				return usagef("--frozen waits for the source's last point, so it cannot go with --now")
			}
			return follow.check()
		},
		RunE: env.withAdmin(func(ctx context.Context, a *admin, args []string) error {
			request.Id, request.Token = args[0], rand.Uint64()
			job, err := change(ctx, a, a.ControlJob, request, "`"+env.jobCommand("show", &api.Job{Id: args[0]})+"` shows whether the job was promoted")
			if err != nil {
				return err
			}
			if err := env.follow(ctx, a, job, follow); err != nil || !request.Frozen || follow.detach && !job.Ended() {
				return err
			}
			return checkOpenedFrozen(ctx, a, job.Id)
		}),
	}
	command.Flags().BoolVar(&request.Now, "now", false, "ask no store, and open the last point that the standby has applied")
	command.Flags().BoolVar(&request.Force, "force", false, "with --now, open the tables even if some may not be at that point")
	command.Flags().BoolVar(&request.Rehearsal, "rehearsal", false, "this is a drill: leave the repository to its owner")
	command.Flags().BoolVar(&request.FromCopy, "from-copy", false, "if only copies of the repository can be read, open their newest point and take the first over")
	command.Flags().BoolVar(&request.Frozen, "frozen", false, "this is a planned move: open only a point that the source took while frozen")
	follow.add(command)
	return command
}

// checkOpenedFrozen is for a promotion that may not have waited: one that had ended before.
func checkOpenedFrozen(ctx context.Context, a *admin, id string) error {
	job, err := await(ctx, a, a.GetJob, &api.GetJobRequest{Id: id})
	if err == nil && !job.Following.GetFrozen() {
		return fmt.Errorf("job %s has opened point %s, at which the source was not frozen, so later writes may be missing; keep the applications on the source",
			printable(id), printable(job.Point))
	}
	return err
}

// standbySteps words the phases in which a standby has no count of bytes.
var standbySteps = map[string]string{
	"plan": "reads the point's manifest", "stage": "downloads the point's changes", "compare": "compares its tables with the point",
	"patch": "writes the point's changes", "promote": "opens its tables",
}

// awaitsPromotion reports whether a job is a standby that has been told to open its tables, and has yet to begin.
func awaitsPromotion(job *api.Job) bool {
	return job.Following.GetPromoted() && job.TablesDone == 0 && !job.Ended()
}

// describeFollowing says how old a standby's data is, and how far the repository is ahead.
func describeFollowing(job *api.Job, now time.Time) string {
	f := job.Following
	if job.Points == 0 {
		return "it has no whole point yet"
	}
	text := fmt.Sprintf("%s applied; its data is %s old", counted(job.Points, "point"), ageOf(job, now))
	switch looked := span(now.Sub(time.UnixMilli(f.LookedUnixMs)).Seconds()); {
	case job.State == api.JobSucceeded && f.Now:
		return "opened without a look at the repository, which may have later points"
	case job.Ended() || f.NewestPoint == "":
	case f.NewestPoint == job.Point:
		text += fmt.Sprintf(", and the repository had no later point %s ago", looked)
	default:
		text += fmt.Sprintf(", and %s behind point %s, the newest %s ago", span(f.BehindSeconds), f.NewestPoint, looked)
	}
	if f.OnlyCopies {
		text += "; it follows a copy, which may lag"
	}
	if awaitsPromotion(job) {
		text += "; it is being promoted"
	}
	return text
}

// summarizeFollowing says what a standby has, and what its read-back has found.
func summarizeFollowing(f *facts, job *api.Job) {
	following := job.Following
	f.add("Standby", "%s", describeFollowing(job, time.Now()))
	if step := standbySteps[job.Phase]; step != "" {
		f.add("", "it %s", step)
	}
	if following.Scope != "" {
		f.add("Warning", "%s", following.Scope)
	}
	if following.Doubt != "" && following.Promoted && (following.Now || job.Ended()) {
		f.add("Warning", "some tables may not be at that point, as %s; `longshore verify` shows which match it, until they are written", following.Doubt)
	} else if following.Doubt != "" {
		f.add("Warning", "it has no whole point until it has compared some tables, as %s", following.Doubt)
	}
	if following.ReadBacks+following.Flaws > 0 {
		f.add("Read back", "every replica %s, which found %s wrong", counted(following.ReadBacks, "time"), counted(following.Flaws, "table"))
	}
}

// summarizePromotion says what is not known of the copies, whether writes may have been left behind, and who owns the repository.
func summarizePromotion(f *facts, job *api.Job) {
	following := job.Following
	if len(following.NodesBehind) > 0 {
		f.add("Warning", "replicas on %s were not known to have the point when the job ended; "+
			"their shards have fewer than three copies of it until `longshore status` shows none short of a copy, so keep the repository until then",
			units.Some(following.NodesBehind))
	}
	if since := following.ReadSinceUnixMs; since > 0 && following.Doubt == "" {
		f.add("Last read", "each pair at most %s before the job ended, so later damage would not show; `longshore verify` reads them all again",
			span(job.Seconds-float64(since-job.StartedUnixMs)/1000))
	}
	if following.Frozen {
		f.add("Source", "frozen at that point, which has every write that it had acknowledged to these tables, unless it has been unfrozen since")
	} else {
		f.add("Source", "not frozen at that point, so any later writes are not here")
	}
	switch {
	case following.TookOver && following.OnlyCopies:
		f.add("Backups", "the promotion took over what may be only a copy of the repository, so the old cluster may still add points to its own")
	case following.TookOver:
		f.add("Backups", "the promotion took the repository over, so only this cluster can add points there")
	case following.TakesOver:
		f.add("Backups", "the promotion did not take the repository over, so the old cluster could still add points; "+
			"this cluster's next `backup --repo` there takes it over, unless it has had another owner since")
	default:
		f.add("Backups", "the repository keeps its owner")
	}
}

// catchesUp returns a test of whether a standby has caught up, and has the point that was the newest when the test first heard of one.
// One that has caught up before, and is paused now, is not waited for.
func catchesUp() func(*api.Job) bool {
	var wanted string
	return func(job *api.Job) bool {
		wanted = cmp.Or(wanted, job.Following.GetNewestPoint())
		return job.Following.GetCaughtUp() && (wanted != "" && job.Point >= wanted || job.State == api.JobPaused)
	}
}
