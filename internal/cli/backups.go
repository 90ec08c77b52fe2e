package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

func newBackupsCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "backups",
		Short: "List, prune and copy recovery points, with no cluster",
		Example: `  longshore backups list s3://backups/main
  longshore backups prune s3://backups/main --keep-within 2d --keep-daily 30`,
	}
	command.AddCommand(newBackupsListCommand(env), newBackupsHistoryCommand(env), newBackupsPruneCommand(env), newBackupsCopyCommand(env))
	return command
}

// runWithRepository makes a command call run with the store that its first argument names, and with the key if there is one.
func runWithRepository(command *cobra.Command, run func(ctx context.Context, store objstore.RetryingStore, key *backup.Key, args []string) error) {
	var keys keyFlags
	keys.add(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		key, err := keys.load()
		if err != nil {
			return err
		}
		return withBackupStore(command.Context(), args[0], func(store objstore.RetryingStore, url string) error {
			if err := run(command.Context(), store, key, args); err != nil {
				return fmt.Errorf("%s: %w", url, err)
			}
			return nil
		})
	}
}

// pointReport is the JSON form of a recovery point.
type pointReport struct {
	ID         string   `json:"id"`
	Time       string   `json:"time"`
	Tables     int64    `json:"tables"`
	Keys       uint64   `json:"keys"`
	Bytes      int64    `json:"bytes"`
	AddedBytes int64    `json:"added_bytes"`
	Encrypted  bool     `json:"encrypted"`
	Full       bool     `json:"full"`
	Partial    bool     `json:"partial"`
	SetAside   bool     `json:"set_aside,omitempty"`
	Disputed   bool     `json:"disputed,omitempty"`
	Cluster    string   `json:"cluster"`
	Include    []string `json:"include,omitempty"`
	Exclude    []string `json:"exclude,omitempty"`
	Digest     string   `json:"digest"`
}

func (r pointReport) notes() string {
	var notes []string
	for i, applies := range []bool{r.Full, r.Partial, r.Encrypted, r.SetAside, r.Disputed} {
		if applies {
			notes = append(notes, []string{"full", "partial", "encrypted", "set aside", "disputed"}[i])
		}
	}
	if len(r.Include)+len(r.Exclude) > 0 {
		notes = append(notes, describeSelection(&api.Selection{Tables: r.Include, Exclude: r.Exclude}, "cluster"))
	}
	return strings.Join(notes, ", ")
}

func newBackupsListCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:     "list URL",
		Short:   "List a repository's recovery points",
		Long:    `List a repository's recovery points, oldest first. SIZE is what a restore of the point reads, and ADDED what its backup stored.`,
		Example: `  longshore backups list s3://backups/main --json`,
		Args:    cobra.ExactArgs(1),
	}
	runWithRepository(command, func(ctx context.Context, store objstore.RetryingStore, key *backup.Key, _ []string) error {
		if err := repository.Check(ctx, store, key); err != nil {
			return err
		}
		state, damaged := repository.ReadState(ctx, store) // one bad entry or root must not hide the points
		if damaged == nil {
			damaged = state.InferTerms(ctx, store, key)
		}
		if damaged != nil && !errors.Is(damaged, repository.ErrHistory) {
			return damaged
		}
		list := env.list("ID", "TIME", "TABLES", "SIZE", "ADDED", "CLUSTER", "NOTES")
		err := repository.Each(ctx, store, key, func(b *backup.Backup, err error) error {
			if errors.Is(err, backup.ErrInvalid) || errors.Is(err, backup.ErrKey) {
				damaged = errors.Join(damaged, err)
				return nil
			} else if err != nil {
				return err
			}
			p, s := b.Point, b.Summary
			r := pointReport{
				ID: p.ID, Time: p.Time.UTC().Format(repository.TimeLayout), Tables: s.Tables, Keys: s.Keys, Bytes: s.StoredBytes, AddedBytes: p.AddedBytes,
				Encrypted: key != nil, Full: p.Parent == "", Partial: b.Missing.Count > 0, SetAside: state != nil && state.SetAside(p.ID),
				Disputed: state != nil && state.Disputed(p.ID),
				Cluster:  p.Cluster, Include: p.Include, Exclude: p.Exclude, Digest: fmt.Sprintf("%x", b.Digest),
			}
			return list.row(r, r.ID, r.Time, units.Count(r.Tables), units.Size(r.Bytes), units.Size(r.AddedBytes), r.Cluster, r.notes())
		})
		return cmp.Or(list.flush(), err, damaged)
	})
	return command
}

func newBackupsPruneCommand(env *environment) *cobra.Command {
	var o repository.PruneOptions
	command := &cobra.Command{
		Use:   "prune URL [--keep-last N] [--keep-daily N] [--keep-monthly N] [--keep-within D]",
		Short: "Delete old recovery points",
		Long: `Delete the recovery points that no --keep flag keeps, and every object that no other point needs.

A point goes only if the kept one that replaces it is as sound, so a prune reads the data in which they differ.
The newest point always stays, and so does any that a running backup or restore holds. The last point of
each former owner stays until --delete names it. With no --keep flag, no other point goes. Points that were
made with different --tables are counted apart. It is safe to interrupt a prune, and to run it beside
backups, restores, copies and other prunes.`,
		Example: `  longshore backups prune s3://backups/main --keep-within 2d --keep-daily 30 --dry-run
  longshore backups prune s3://backups/main --keep-last 10`,
		Args: cobra.ExactArgs(1),
		PreRunE: func(*cobra.Command, []string) error {
			return checkKeepFlags(o.Retention, len(o.Release)+len(o.Delete) == 0)
		},
	}
	flags := command.Flags()
	addKeepFlags(command, &o.Retention, "")
	flags.StringArrayVar(&o.Release, "release", nil, "first delete this `hold` of a job or command that has gone for good (repeatable)")
	flags.StringArrayVar(&o.Delete, "delete", nil, "delete the point with this `id`, unless it is the newest or a job holds it (repeatable)")
	flags.BoolVar(&o.DryRun, "dry-run", false, "print what would be deleted, changing nothing")
	runWithRepository(command, func(ctx context.Context, store objstore.RetryingStore, key *backup.Key, _ []string) error {
		if o.Retention == (repository.Retention{}) {
			if o.Last = math.MaxInt; len(o.Delete) == 0 {
				if err := repository.Release(ctx, store, key, o.Release, o.DryRun); err != nil {
					return err
				}
				return env.result(map[string]any{"released": o.Release, "dry_run": o.DryRun},
					"%s %s.", map[bool]string{false: "Released", true: "Would release"}[o.DryRun], counted(len(o.Release), "hold"))
			}
		}
		pruned, err := repository.Prune(ctx, store, key, o)
		if err != nil {
			return err
		}
		return env.printPruned(pruned, o.DryRun)
	})
	return command
}

var keepFlags = []string{"keep-last", "keep-daily", "keep-monthly", "keep-within"}

// addKeepFlags adds keepFlags, whose help begins with when.
func addKeepFlags(command *cobra.Command, r *repository.Retention, when string) {
	flags := command.Flags()
	flags.IntVar(&r.Last, "keep-last", 0, when+"keep the newest `N` points")
	flags.IntVar(&r.Daily, "keep-daily", 0, when+"keep the newest point of each of the last `N` days (UTC) that have one")
	flags.IntVar(&r.Monthly, "keep-monthly", 0, when+"keep the newest point of each of the last `N` months (UTC) that have one")
	flags.Func("keep-within", when+"keep the points that are at most this `duration` older than the newest, such as 36h or 7d", func(text string) (err error) {
		r.Within, err = parseRetention(text)
		return err
	})
}

func checkKeepFlags(r repository.Retention, needed bool) error {
	if min(r.Last, r.Daily, r.Monthly) < 0 || needed && r == (repository.Retention{}) {
		return usagef("say what to keep, with a positive --keep-last, --keep-daily, --keep-monthly or --keep-within")
	}
	return nil
}

// parseRetention is [parseAge], but refuses minutes alone, which other backup tools take for months.
func parseRetention(text string) (time.Duration, error) {
	if number, found := strings.CutSuffix(text, "m"); found && !strings.ContainsFunc(number, unicode.IsLetter) {
		return 0, fmt.Errorf("m can mean minutes or months: write 0h%s for minutes, or a number of days such as 180d", text)
	}
	return parseAge(text)
}

// parseAge reads a duration that may begin with a number of days.
func parseAge(text string) (time.Duration, error) {
	digits, rest, found := strings.Cut(text, "d")
	if !found {
		digits, rest = "0", text
	} else if rest == "" {
		rest = "0"
	}
	days, badDays := strconv.ParseUint(digits, 10, 16)
	age, err := time.ParseDuration(rest)
	if sum := age + time.Duration(days)*24*time.Hour; badDays == nil && err == nil && age >= 0 && sum >= 0 {
		return sum, nil
	}
	return 0, errors.New("write a duration such as 1h30m, 36h or 7d")
}

func (env *environment) printPruned(p repository.Pruned, dryRun bool) error {
	verb := "Deleted"
	if dryRun {
		verb = "Would delete"
	}
	var text strings.Builder
	for _, id := range p.Points {
		fmt.Fprintf(&text, "%s %s\n", verb, id)
	}
	for _, id := range p.Future {
		fmt.Fprintf(&text, "Left %s, which is dated after this machine's clock or the store's. No rule has counted it.\n", id)
	}
	for _, id := range p.Outside {
		fmt.Fprintf(&text, "Left %s, which is disputed or not part of the repository's history. No rule has counted it.\n", id)
	}
	for _, id := range p.Former {
		fmt.Fprintf(&text, "Left %s, which is a former owner's last point, or the last before a recovery, or may be since its history was lost. Once you are sure that it is not needed, name it with --delete.\n", id)
	}
	holds := []string{}
	for _, h := range p.Holds {
		holds = append(holds, h.String())
		fmt.Fprintf(&text, "Left the hold %s. If its owner has gone for good, name it with --release.\n", h)
	}
	report := map[string]any{
		"deleted": append([]string{}, p.Points...), "kept": p.Kept, "objects": p.Objects, "bytes": p.Bytes, "holds": holds,
		"former_owners": append([]string{}, p.Former...), "dry_run": dryRun,
	}
	return env.result(report, "%s%s %s and %s (%s), leaving %s.", &text, verb,
		counted(len(p.Points), "point"), counted(p.Objects, "object"), units.Size(p.Bytes), counted(p.Kept, "point"))
}

// sameStore reports whether two valid URLs, as they were typed, plainly name one place. A repository's copy finds out any other way.
func sameStore(from, to string) bool {
	from, _ = objstore.NormalizeTyped(from)
	to, _ = objstore.NormalizeTyped(to)
	if !objstore.IsFolder(from) || !objstore.IsFolder(to) {
		return from == to
	}
	a, errA := os.Stat(from)
	b, errB := os.Stat(to)
	return errA == nil && errB == nil && os.SameFile(a, b)
}

func newBackupsCopyCommand(env *environment) *cobra.Command {
	var o repository.CopyOptions
	command := &cobra.Command{
		Use:   "copy FROM TO",
		Short: "Copy a backup or repository",
		Long: `Copy to TO whatever it lacks of the backup or repository at FROM, through this machine. Every byte is
checked on the way, and each root goes last, so TO only ever shows whole backups. What TO already has is
read too, and mended if it is damaged. It is safe to interrupt a copy, and to repeat it.
TO can then be a --mirror of FROM.`,
		Example: `  longshore backups copy s3://backups/main gs://offsite/main`,
		Args:    cobra.ExactArgs(2),
	}
	command.Flags().BoolVar(&o.TakeOver, "take-over", false, "replace TO's history or owner with FROM's if they differ, so that restores choose FROM's points")
	command.Flags().BoolVar(&o.SkipExisting, "skip-existing", false, "do not read the data of the backups that TO already has, and so miss damage to it")
	runWithRepository(command, func(ctx context.Context, from objstore.RetryingStore, key *backup.Key, args []string) error {
		return env.withDestination(ctx, args[1], func(to objstore.RetryingStore, url string) error {
			if sameStore(args[0], args[1]) {
				return repository.ErrOntoItself
			}
			caveat := ""
			if o.SkipExisting {
				caveat = " What it already had was not checked."
			}
			c, err := repository.CopyWith(ctx, from, to, key, o)
			if c.SetAside > 0 {
				env.logf("The take-over has set aside %s in %s. `longshore backups list` marks them, and only --point chooses them.", counted(c.SetAside, "point"), printable(url))
			}
			if err != nil {
				return fmt.Errorf("copy to %s: %w", url, err)
			}
			return env.result(map[string]int64{"backups": c.Backups, "objects": c.Objects, "bytes": c.Bytes, "set_aside": c.SetAside},
				"Copied %s and %s (%s) to %s.%s", counted(c.Backups, "backup"), counted(c.Objects, "object"), units.Size(c.Bytes), printable(url), caveat)
		})
	})
	return command
}
