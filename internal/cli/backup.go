package cli

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/mounts"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

func newBackupCommand(env *environment) *cobra.Command {
	var (
		request = &api.BackupRequest{Token: rand.Uint64()}
		follow  followFlags
		repo    string
		every   time.Duration
		keep    repository.Retention
	)
	command := &cobra.Command{
		Use:   "backup (--to URL | --repo URL)",
		Short: "Back up live tables",
		Long: `Back up tables as of one moment, while clients keep writing, and follow the job to its end.

Every node and coordinator must be able to write to URL. An existing backup is never overwritten.

--to writes a backup that stands alone. --repo adds a recovery point to a repository: the first holds
everything, and later ones store only what has changed. If the coordinators have a backup key, either is encrypted.

With --every, the job keeps adding points until it is cancelled. The command returns once it has the first.
With a --keep flag too, it prunes the whole repository by those rules, as "longshore backups prune" would.`,
		Example: `  longshore backup --to s3://backups/tuesday
  longshore backup --repo s3://backups/main
  longshore backup --repo s3://backups/main --every 1m --keep-within 2d --keep-daily 30 --keep-monthly 12
  longshore backup --to ./orders-backup --tables 'orders*' --rate-limit 100MB/s`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringVar(&request.Url, "to", "", "`URL` of the new backup")
	flags.StringVar(&repo, "repo", "", "`URL` of a repository to add a recovery point to; it is made if need be")
	flags.DurationVar(&every, "every", 0, "with --repo, keep adding a point at this `interval`, such as 1m")
	addKeepFlags(command, &keep, "with --every, prune, and ")
	flags.BoolVar(&request.Full, "full", false, "with --repo, store everything anew and share nothing with earlier points")
	flags.BoolVar(&request.TakeOver, "take-over", false, "with --repo, make this cluster the repository's owner, as the first backup after a disaster must; never put it in a schedule")
	flags.BoolVar(&request.Plaintext, "plaintext", false, "do not encrypt, although the coordinators have a backup key")
	excludes(command, "to", "repo")
	addTablesFlags(command, &request.Tables, "back up only tables")
	flags.StringArrayVar(&request.Exclude, "exclude", nil, "leave out tables that match this `glob` (repeatable)")
	flags.Var((*units.RateFlag)(&request.RateLimit), "rate-limit", "most that the whole cluster writes to the store, such as 500MB/s")
	flags.BoolVar(&request.AllowPartial, "allow-partial", false, "leave out selected tables that are not restored yet, and record that in the backup")
	flags.StringVar(&request.Id, "id", "", "the job's `name`; the same name attaches to that job")
	follow.add(command)

	command.PreRunE = func(*cobra.Command, []string) (err error) {
		if request.Url, request.Repository = cmp.Or(repo, request.Url), repo != ""; request.Url == "" {
			return usagef("no destination is named: pass --to URL or --repo URL")
		}
		if request.EveryMs = every.Milliseconds(); flags.Changed("every") && every < time.Second {
			return usagef("--every must be at least 1s")
		}
		if slices.ContainsFunc(keepFlags, flags.Changed) {
			if err := checkKeepFlags(keep, true); err != nil {
				return err
			}
			count := func(n int) uint32 { return uint32(min(n, math.MaxInt32)) }
			request.Keep = &api.Retention{Last: count(keep.Last), Daily: count(keep.Daily), Monthly: count(keep.Monthly), WithinMs: keep.Within.Milliseconds()}
		}
		follow.firstPoint = true
		if objstore.InWorkingFolder(request.Url) {
			path, _ := filepath.Abs(request.Url) // an error comes again below
			request.InEmptyFolder = mounts.CheckMounted(path, false) != nil
		}
		if request.Url, err = objstore.NormalizeTyped(request.Url); err != nil {
			return err
		}
		return follow.check()
	}
	command.RunE = env.withAdmin(func(ctx context.Context, a *admin, _ []string) error {
		if err := a.checkKey(ctx, request.Plaintext); err != nil {
			return err
		}
		job, err := change(ctx, a, a.Backup, request, checkJobs)
		if err != nil {
			return err
		}
		switch {
		case job.Repeated:
			env.logf("Job %s ended at %s. This command backed up nothing, and that backup lacks any later writes.", printable(job.Id), date(job.EndedUnixMs))
		case job.Attached && job.EveryMs == 0 && request.Id != "":
			env.logf("Attached to job %s, which was running already. Its backup may lack writes from after %s.", printable(job.Id), date(cmp.Or(job.AsOfUnixMs, job.StartedUnixMs)))
		case job.Attached:
			env.logf("Attached to job %s, which was running already.", printable(job.Id))
		default:
			env.logf("Job %s backs up %s.", printable(job.Id), counted(job.Tables, "table"))
		}
		if request.RateLimit != 0 && request.RateLimit != job.RateLimit && !job.Ended() {
			env.logf("Note: the job was running already, and keeps its own rate limit. To change that, run `%s RATE`.", env.jobCommand("limit", job))
		}
		return env.follow(ctx, a, job, follow)
	})
	return command
}
