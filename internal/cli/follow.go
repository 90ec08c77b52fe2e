package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/api"
)

const followInterval = 500 * time.Millisecond

// followFlags say what a command does once it has a job.
type followFlags struct {
	detach bool
	report string
	// wait is what to wait for: the whole "job", which is also the default, or only its "tables".
	wait string
	// firstPoint says not to wait for the end of a standing backup.
	firstPoint bool
	// caughtUp, if set, says when not to wait for the end of a standby.
	caughtUp func(*api.Job) bool
}

func (f *followFlags) addReport(command *cobra.Command) {
	command.Flags().StringVar(&f.report, "report", "", "also save the closing summary in this `file`, as JSON if its name ends in .json")
}

func (f *followFlags) add(command *cobra.Command) {
	f.addReport(command)
	command.Flags().BoolVar(&f.detach, "detach", false, "print the job and return once it is accepted")
	excludes(command, "detach", "report")
}

// addWait adds --wait to a command that also has the flags of add.
func (f *followFlags) addWait(command *cobra.Command) {
	command.Flags().StringVar(&f.wait, "wait", "job", "`what` to wait for: the whole job, or only its tables, which serve before the cluster is balanced")
	excludes(command, "detach", "wait")
}

// satisfied reports whether the command has nothing more to wait for.
func (f followFlags) satisfied(job *api.Job) bool {
	return job.Ended() || f.wait == "tables" && job.TablesDone == job.Tables || f.firstPoint && job.Points > 0 || f.caughtUp != nil && f.caughtUp(job)
}

// check finds a mistyped flag or report path before the job, and not hours later.
func (f *followFlags) check() error {
	if f.wait != "" && f.wait != "job" && f.wait != "tables" {
		return usagef("unknown --wait %q: use job or tables", f.wait)
	}
	if f.report == "" {
		return nil
	}
	if info, err := os.Stat(f.report); err == nil && !info.Mode().IsRegular() {
		return usagef("--report: %s is not an ordinary file", f.report)
	}
	file, err := renameio.NewPendingFile(f.report, renameio.WithTempDir(filepath.Dir(f.report)))
	if err != nil {
		return usagef("--report: cannot write %s: %w", f.report, errors.Unwrap(err))
	}
	return file.Cleanup()
}

// follow shows a job's progress until it ends, and then its summary. It outlasts any outage. The
// error is nil only if the job succeeded, or flags ask not to wait for one that may still.
func (env *environment) follow(ctx context.Context, a *admin, job *api.Job, flags followFlags) error {
	if flags.detach && !job.Ended() {
		env.logf("Follow it with `%s`.", env.jobCommand("wait", job))
		return env.result(objectOf(job), "%s", printable(job.Id))
	}
	job, err := env.awaitJob(ctx, a, job, flags.satisfied)
	if err != nil {
		return err
	}
	if job.EveryMs > 0 && job.State == api.JobPaused {
		return fmt.Errorf("job %s adds no points, since it is paused: %s; see `%s`", job.Id, printable(job.Reason), env.jobCommand("show", job))
	}
	if job.Following != nil && job.State == api.JobPaused {
		return fmt.Errorf("job %s applies no points, since it is paused: %s; see `%s`", job.Id, printable(job.Reason), env.jobCommand("show", job))
	}
	if !job.Ended() {
		if job.Following != nil {
			env.logf("The standby has caught up, and goes on applying new points; open its tables with `%s`.", env.jobCommand("promote", job))
		} else if job.EveryMs > 0 {
			env.logf("The job goes on adding a point every %s; end it with `%s`.", interval(job), env.jobCommand("cancel", job))
		} else {
			env.logf("Every table is ready. The job goes on; follow it with `%s`.", env.jobCommand("wait", job))
		}
		return errors.Join(env.printJob(job), saveReport(flags.report, job))
	}
	return errors.Join(env.printJob(job), saveReport(flags.report, job), env.outcome(job))
}

func (env *environment) awaitJob(ctx context.Context, a *admin, job *api.Job, satisfied func(*api.Job) bool) (*api.Job, error) {
	display := newProgress(env.stderr)
	defer display.close()
	for outage := error(nil); !satisfied(job); {
		display.show(job, outage, time.Now())
		latest, err := ask(ctx, pollTimeout, a.GetJob, &api.GetJobRequest{Id: job.Id, WaitMs: uint32(followInterval.Milliseconds())})
		switch outage = err; {
		case err == nil && latest.StartedUnixMs != job.StartedUnixMs:
			return nil, fmt.Errorf("job %s is gone, and another job has its id, as when the cluster is put back on a snapshot or replaced; see `longshore jobs`", job.Id)
		case err == nil:
			job = latest
		case ctx.Err() != nil && awaitsPromotion(job):
			return nil, fmt.Errorf("detached from job %s, whose promotion goes on and will open its tables; come back with `%s`, or call it off with `%s`",
				job.Id, env.jobCommand("wait", job), env.jobCommand("cancel", job))
		case ctx.Err() != nil:
			return nil, fmt.Errorf("detached from job %s, which goes on; come back with `%s`, or stop it with `%s`",
				job.Id, env.jobCommand("wait", job), env.jobCommand("cancel", job))
		case !unavailable(err):
			return nil, fmt.Errorf("cannot follow job %s, which may go on: %w; try `%s`", job.Id, err, env.jobCommand("wait", job))
		}
	}
	return job, nil
}

func (env *environment) outcome(job *api.Job) error {
	switch job.State {
	case api.JobSucceeded:
		return nil
	case api.JobFailed:
		// A restore's reason ends with its own advice, whose command may lack this cluster's flag.
		const advice = "run `longshore job resume "
		resume := env.jobCommand("resume", job)
		if i := strings.LastIndex(job.Reason, advice); i >= 0 {
			return fmt.Errorf("job %s failed: %srun `%s`", job.Id, printable(job.Reason[:i]), resume)
		}
		return fmt.Errorf("job %s failed: %s; once that is put right, run `%s`", job.Id, printable(job.Reason), resume)
	}
	if (job.Following != nil || job.InPlace != nil) && job.Reason != "" {
		return fmt.Errorf("job %s was %s: %s", job.Id, job.State, printable(job.Reason))
	}
	return fmt.Errorf("job %s was %s", job.Id, job.State)
}

// jobCommand returns a command line that acts on job, ready to paste.
func (env *environment) jobCommand(verb string, job *api.Job) string {
	line := "longshore job " + verb + " " + shellWord(job.Id)
	if env.cluster != "" {
		line += " --cluster " + shellWord(env.cluster)
	}
	return line
}

func saveReport(path string, job *api.Job) error {
	if path == "" {
		return nil
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(0o644))
	if err == nil {
		defer func() { _ = file.Cleanup() }()
		report := &environment{stdout: file, json: filepath.Ext(path) == ".json"}
		if err = report.printJob(job); err == nil {
			err = file.CloseAtomicallyReplace()
		}
	}
	if err != nil {
		return fmt.Errorf("save the report: %w", err)
	}
	return nil
}
