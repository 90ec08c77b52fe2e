package cli

import (
	"context"
	"math/rand/v2"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

func newJobCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:     "job",
		Short:   "Show, follow or steer one job",
		Example: "  longshore job wait monday\n  longshore job limit monday 200MB/s",
	}
	command.AddCommand(
		newJobShowCommand(env),
		newJobTablesCommand(env),
		newJobWaitCommand(env),
		env.controlsJob(&api.ControlJobRequest{Action: api.ControlJobRequest_ACTION_PAUSE}, &cobra.Command{
			Use:     "pause ID",
			Short:   "Pause a job until it is resumed",
			Example: "  longshore job pause monday",
			Args:    cobra.ExactArgs(1),
		}),
		newJobResumeCommand(env),
		newJobCancelCommand(env),
		newJobPromoteCommand(env),
		newJobLimitCommand(env),
		newJobPreferCommand(env),
		newJobFirstCommand(env),
	)
	return command
}

func newJobShowCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:     "show ID",
		Short:   "Describe a job as it stands",
		Example: "  longshore job show monday --json",
		Args:    cobra.ExactArgs(1),
		RunE: env.withAdmin(func(ctx context.Context, a *admin, args []string) error {
			job, err := ask(ctx, reachTimeout, a.GetJob, &api.GetJobRequest{Id: args[0]})
			if err != nil {
				return err
			}
			return env.printJob(job)
		}),
	}
}

func newJobWaitCommand(env *environment) *cobra.Command {
	var follow followFlags
	command := &cobra.Command{
		Use:     "wait ID",
		Short:   "Follow a job to its end; exit with 0 only if it succeeds",
		Example: "  longshore job wait monday --report monday.json",
		Args:    cobra.ExactArgs(1),
		PreRunE: func(*cobra.Command, []string) error { return follow.check() },
		RunE: env.withAdmin(func(ctx context.Context, a *admin, args []string) error {
			job, err := ask(ctx, reachTimeout, a.GetJob, &api.GetJobRequest{Id: args[0]})
			if err != nil {
				return err
			}
			return env.follow(ctx, a, job, follow)
		}),
	}
	follow.addReport(command)
	return command
}

func newJobResumeCommand(env *environment) *cobra.Command {
	request := &api.ControlJobRequest{Action: api.ControlJobRequest_ACTION_RESUME}
	command := env.controlsJob(request, &cobra.Command{
		Use:   "resume ID",
		Short: "Go on with a paused job, or a failed one whose backup is repaired",
		Long: `Go on with a paused job, or a failed one whose backup is repaired.

With --from, a restore goes on from another copy of the same backup. It keeps its progress and its
waiting clients, and uses its earlier URLs for the files that the new one does not serve.`,
		Example: "  longshore job resume monday && longshore job wait monday\n  longshore job resume monday --from s3://replica/monday",
		Args:    cobra.ExactArgs(1),
		PreRunE: func(command *cobra.Command, _ []string) (err error) {
			if command.Flags().Changed("from") {
				request.From, err = objstore.NormalizeTyped(request.From)
			}
			return err
		},
	})
	command.Flags().StringVar(&request.From, "from", "", "`URL` of another copy of a restore's backup, to read first from now on")
	command.Flags().BoolVar(&request.AllowMissingRevocations, "allow-missing-revocations", false, "with --from, go ahead even if the list of revoked credentials there cannot be read")
	command.Flags().BoolVar(&request.WithoutHold, "without-hold", false, "with --from, go ahead even if the recovery point cannot be held there; stop all its prunes first")
	return command
}

func newJobCancelCommand(env *environment) *cobra.Command {
	request := &api.ControlJobRequest{Action: api.ControlJobRequest_ACTION_CANCEL}
	command := env.controlsJob(request, &cobra.Command{
		Use:   "cancel ID",
		Short: "End a job: restored tables stay, and the rest are removed",
		Long: `End a job: restored tables stay, and the rest are removed.

A standby may be the last copy of its data, so its tables stay hidden. It can still be resumed or promoted.`,
		Example: "  longshore job cancel monday\n  longshore job cancel standby --discard",
		Args:    cobra.ExactArgs(1),
	})
	command.Flags().BoolVar(&request.Discard, "discard", false, "delete a standby's tables; open those that a restore has half changed")
	return command
}

func newJobLimitCommand(env *environment) *cobra.Command {
	request := &api.ControlJobRequest{Action: api.ControlJobRequest_ACTION_LIMIT}
	return env.controlsJob(request, &cobra.Command{
		Use:     "limit ID RATE",
		Short:   "Change a job's limit on store traffic; 0 lifts it",
		Example: "  longshore job limit monday 200MB/s\n  longshore job limit monday 0",
		Args:    cobra.ExactArgs(2),
		PreRunE: func(_ *cobra.Command, args []string) (err error) {
			request.RateLimit, err = units.ParseRate(args[1])
			return err
		},
	})
}

func newJobFirstCommand(env *environment) *cobra.Command {
	request, undo := &api.ControlJobRequest{Action: api.ControlJobRequest_ACTION_FIRST}, false
	command := env.controlsJob(request, &cobra.Command{
		Use:     "first ID GLOB...",
		Short:   "Load the matching tables of a restore before all others, earlier priorities included",
		Example: "  longshore job first monday 'orders*' customers\n  longshore job first monday customers --undo",
		Args:    cobra.MinimumNArgs(2),
		PreRun: func(_ *cobra.Command, args []string) {
			if request.First = args[1:]; undo {
				request.Action = api.ControlJobRequest_ACTION_UNDO_FIRST
			}
		},
	})
	command.Flags().BoolVar(&undo, "undo", false, "take back the priority of these patterns, written as job show lists them")
	return command
}

// controlsJob makes command send request for the job that its first argument names.
func (env *environment) controlsJob(request *api.ControlJobRequest, command *cobra.Command) *cobra.Command {
	command.RunE = env.withAdmin(func(ctx context.Context, a *admin, args []string) error {
		request.Id, request.Token = args[0], rand.Uint64()
		var before *api.Job
		control := func(ctx context.Context, r *api.ControlJobRequest, options ...grpc.CallOption) (*api.Job, error) {
			if r.Action == api.ControlJobRequest_ACTION_CANCEL && !r.Discard {
				before, _ = ask(ctx, reachTimeout, a.GetJob, &api.GetJobRequest{Id: r.Id}) // it only chooses the words below
			}
			return a.ControlJob(ctx, r, options...)
		}
		job, err := change(ctx, a, control, request, "`"+env.jobCommand("show", &api.Job{Id: args[0]})+"` shows whether the job was changed")
		if err != nil {
			return err
		}
		limit := ""
		if job.RateLimit > 0 && !job.Ended() {
			limit = ", with a limit of " + units.Rate(job.RateLimit)
		}
		if request.From != "" {
			for _, warning := range job.Warnings {
				env.logf("Warning: %s.", printable(warning))
			}
		}
		if request.Action == api.ControlJobRequest_ACTION_PREFER {
			limit += ", preferring " + preferenceNames[job.Prefer]
		}
		if job.Ended() && job.Reason != "" {
			env.logf("Note: %s.", printable(job.Reason))
		}
		if request.Action == api.ControlJobRequest_ACTION_RESUME && job.State == api.JobPaused {
			env.logf("Note: the job is resumed, and goes on by itself as soon as it can. Until then it shows its last trouble: %s.", printable(job.Reason))
		}
		if before.GetState() == api.JobCancelled && job.State == api.JobCancelled {
			return env.result(objectOf(job), "Job %s was already cancelled. `longshore jobs` shows which are running.", printable(job.Id))
		}
		if awaitsPromotion(job) {
			limit += ", and being promoted"
		}
		return env.result(objectOf(job), "Job %s: %s%s.", printable(job.Id), job.State, limit)
	})
	return command
}
