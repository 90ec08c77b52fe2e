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
}

func (f *followFlags) addReport(command *cobra.Command) {
	command.Flags().StringVar(&f.report, "report", "", "also save the closing summary in this `file`, as JSON if its name ends in .json")
}

func (f *followFlags) add(command *cobra.Command) {
	f.addReport(command)
	command.Flags().BoolVar(&f.detach, "detach", false, "print the job and return once it is accepted")
	command.MarkFlagsMutuallyExclusive("detach", "report")
}

// check finds a mistyped report path before the job, and not hours later.
func (f *followFlags) check() error {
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
	job, err := env.awaitEnd(ctx, a, job)
	if err != nil {
		return err
	}
	return errors.Join(env.printJob(job), saveReport(flags.report, job), env.outcome(job))
}

func (env *environment) awaitEnd(ctx context.Context, a *admin, job *api.Job) (*api.Job, error) {
	display := newProgress(env.stderr)
	defer display.close()
	for outage := false; !job.Ended(); {
		display.show(job, outage, time.Now())
		latest, err := ask(ctx, pollTimeout, a.GetJob, &api.GetJobRequest{Id: job.Id, WaitMs: uint32(followInterval.Milliseconds())})
		switch outage = unavailable(err); {
		case err == nil:
			job = latest
		case ctx.Err() != nil:
			return nil, fmt.Errorf("detached from job %s, which goes on; come back with `%s`, or stop it with `%s`",
				job.Id, env.jobCommand("wait", job), env.jobCommand("cancel", job))
		case !outage:
			return nil, fmt.Errorf("cannot follow job %s: %w; try `%s`", job.Id, err, env.jobCommand("wait", job))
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
