package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/storage/diff"
	"github.com/longshore-db/longshore/internal/storage/jsonl"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

func newDiffCommand(env *environment) *cobra.Command {
	var (
		request     = &api.DiffRequest{Token: rand.Uint64()}
		point, from repository.Choice
		keys        keyFlags
		keyRange    keyRangeFlags
		timeout     time.Duration
	)
	command := &cobra.Command{
		Use:   "diff URL",
		Short: "Print the writes that would turn live tables into a backup's",
		Long: `Print the writes that would turn the live tables into those of a backup or recovery point, in order
of table and key, as JSON Lines that load accepts. A deletion has "delete": true and no value.

The nodes compare, and change nothing. Each key is taken as it was at some moment while the command
ran, so the output accounts for every earlier write, and may or may not for those made meanwhile.
A table that the backup lacks is named on stderr, and gets no writes. One that only the backup has is printed whole.
The exit status is 0 whether or not anything differs. If nothing does, the output is one tab, which load accepts.

With --from, an earlier or later point takes the place of the live tables, and this machine compares the two with no cluster.`,
		Example: `  longshore diff s3://backups/main --as-of 2027-01-08T09:30Z --count
  longshore diff s3://backups/main --as-of 2027-01-08T09:30Z --tables orders --key-prefix acme/ > undo.jsonl
  longshore diff s3://backups/main --from 2027-01-08T09:35Z --as-of 2027-01-08T09:30Z --tables orders`,
		Args: cobra.ExactArgs(1),
	}
	flags := command.Flags()
	addPointFlags(command, &point)
	addTablesFlags(command, &request.Tables, "compare only tables")
	flags.StringArrayVar(&request.Exclude, "exclude", nil, "leave out tables that match this `glob` (repeatable)")
	keyRange.add(command, "compare")
	flags.BoolVar(&request.CountOnly, "count", false, "print how many keys differ in each table, and no writes")
	flags.Func("from", "start from the recovery point with this `id or time`, and not from the live tables", func(text string) (err error) {
		if from.ID = text; repository.CheckID(text) != nil {
			from = repository.Choice{}
			from.AsOf, err = parseMoment(text)
		}
		if err != nil {
			return fmt.Errorf("name a point by its id, or %w", err)
		}
		return nil
	})
	flags.StringVar(&request.Prefix, "prefix", "", "the live tables have this before their names in the backup")
	flags.StringArrayVar(&request.Mirrors, "mirror", nil, "`URL` of another copy of the backup, for the files that the first does not serve (repeatable)")
	flags.Var((*units.RateFlag)(&request.RateLimit), "rate-limit", "most that the whole cluster reads from the store, such as 500MB/s")
	flags.DurationVar(&timeout, "timeout", exportTimeout, "how long to keep trying a shard, or the coordinators")
	keys.add(command)
	excludes(command, "from", "prefix", "mirror", "rate-limit", "timeout")

	command.RunE = func(command *cobra.Command, args []string) (err error) {
		if request.Start, request.End, err = keyRange.bounds(); err != nil {
			return err
		} else if _, err := (backup.Selection{Include: request.Tables, Exclude: request.Exclude}).Matcher(); err != nil {
			return usageError{err}
		}
		p := &diffPrinter{env: env, countOnly: request.CountOnly, out: jsonl.NewGuard(env.stdout), from: "the cluster"}
		switch {
		case from != repository.Choice{}:
			return p.finish(p.comparePoints(command.Context(), args[0], keys, from, point, request))
		case keys.file != "":
			return usagef("--backup-key needs --from, since the cluster compares with the coordinators' key")
		case timeout <= 0:
			return usagef("--timeout must be positive, such as 30s")
		}
		request.Plaintext, request.TimeoutMs = keys.plaintext, max(timeout.Milliseconds(), 1)
		if request.Point = point.ID; !point.AsOf.IsZero() {
			request.AsOfUnixMs = point.AsOf.UnixMilli()
		}
		if request.Url, err = normalizeLocations(args[0], request.Mirrors); err != nil {
			return err
		}
		return p.finish(env.withAdmin(func(ctx context.Context, a *admin, _ []string) error { return p.compareLive(ctx, a, request, timeout) })(command, args))
	}
	return command
}

// A diffPrinter prints the answer to one request.
type diffPrinter struct {
	env       *environment
	countOnly bool
	out       *jsonl.Guard
	from      string // names that side

	lines            []byte
	list             *listing
	tables, differ   int64
	sum              api.TableDiff
	downloaded       int64
	onlyFrom, onlyTo []string
}

func (p *diffPrinter) comparePoints(ctx context.Context, url string, keys keyFlags, from, to repository.Choice, request *api.DiffRequest) error {
	key, err := keys.load()
	if err != nil {
		return err
	}
	return withBackupStore(ctx, url, func(store objstore.RetryingStore, url string) error {
		hold := repository.Hold{Kind: repository.DiffHold, Owner: backup.NewID()}
		defer func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), reachTimeout)
			defer cancel()
			_ = hold.Release(ctx, store) // a prune names any that is left
		}()
		var points [2]*backup.Backup
		for i, choice := range []repository.Choice{from, to} {
			choice.URL = url
			if points[i], err = repository.Choose(ctx, store, key, choice); err != nil {
				return fmt.Errorf("%s: %w", url, err)
			}
			if err := hold.Take(ctx, store, points[i]); err != nil {
				p.env.logf("Warning: point %s cannot be held, so a prune could make this command fail: %s.", points[i].Point.ID, describe(err))
			}
			if scope := points[i].Point.Scope(); scope != "" {
				p.env.logf("Warning: %s.", printable(scope))
			}
			if missing := points[i].Missing; missing.Count > 0 {
				p.env.logf("Warning: point %s is partial, and lacks %s.", points[i].Point.ID, printable(missing.String()))
			}
		}
		p.from = "point " + points[0].Point.ID
		p.env.logf("Comparing point %s, with point %s.", describePoint(points[0].Point.ID), describePoint(points[1].Point.ID))
		return diff.Points(ctx, request, points[0], points[1], p.print)
	})
}

// compareLive has each leading coordinator in turn go on from the last response.
func (p *diffPrinter) compareLive(ctx context.Context, a *admin, request *api.DiffRequest, timeout time.Duration) error {
	if err := cmp.Or(a.requireOperator(), a.checkKey(ctx, request.Plaintext)); err != nil {
		return err
	} else if _, err := a.reach(ctx); err != nil {
		return err
	}
	warned, moved := map[string]bool{}, time.Now()
	take := func(response *api.DiffResponse) error {
		if request.Position == nil && response.Point != "" {
			p.env.logf("Comparing with point %s.", printable(describePoint(response.Point)))
		}
		for _, warning := range response.Warnings {
			if !warned[warning] {
				warned[warning] = true
				p.env.logf("Warning: %s.", printable(warning))
			}
		}
		request.Position, p.downloaded = response.Position, p.downloaded+response.DownloadedBytes
		return p.print(response.Tables)
	}
	for {
		progress, err := receiveDiff(ctx, a, request, timeout, take)
		if progress {
			moved = time.Now()
		}
		if !unavailable(err) || time.Since(moved) > timeout || !parallel.Sleep(ctx, retryPause) {
			return err
		}
	}
}

// receiveDiff makes one call, and reports whether that got any further than its first response.
func receiveDiff(ctx context.Context, a *admin, request *api.DiffRequest, timeout time.Duration, take func(*api.DiffResponse) error) (progress bool, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if _, err := ask(ctx, timeout, a.ListJobs, &api.ListJobsRequest{From: math.MaxUint64}); err != nil {
		return false, err
	}
	stream, err := a.Diff(ctx, proto.CloneOf(request))
	for received := 0; err == nil; received++ {
		var response *api.DiffResponse
		if response, err = stream.Recv(); err == nil {
			progress, err = received > 0, take(response)
		} else if errors.Is(err, io.EOF) {
			return progress, nil
		}
	}
	return progress, err
}

func (p *diffPrinter) print(rows []*api.TableDiff) (err error) {
	for _, row := range rows {
		p.lines = p.lines[:0]
		for _, w := range row.Writes {
			if p.lines, err = jsonl.Append(p.lines, jsonl.Record{Table: row.Name, Key: w.Key, Value: w.Value, Delete: w.Delete}); err != nil {
				return err
			}
		}
		if row.Done && row.OnlyIn == api.TableDiff_SIDE_TO && row.Added == 0 && !p.countOnly {
			p.lines, err = jsonl.Append(p.lines, jsonl.Record{Table: row.Name})
		}
		if err == nil {
			_, err = p.out.Write(p.lines)
		}
		if err == nil && row.Done {
			err = p.count(row)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// count takes a table's last row.
func (p *diffPrinter) count(row *api.TableDiff) error {
	note, side := "", any(nil)
	switch row.OnlyIn {
	case api.TableDiff_SIDE_FROM:
		p.onlyFrom, note, side = append(p.onlyFrom, row.Name), "only in "+p.from, "from"
	case api.TableDiff_SIDE_TO:
		p.onlyTo, note, side = append(p.onlyTo, row.Name), "not in "+p.from, "to"
	}
	s := &p.sum
	s.Added, s.Changed, s.Deleted = s.Added+row.Added, s.Changed+row.Changed, s.Deleted+row.Deleted
	s.Bytes, s.SkippedBytes = s.Bytes+row.Bytes, s.SkippedBytes+row.SkippedBytes
	if p.tables++; note != "" || row.Added+row.Changed+row.Deleted > 0 {
		p.differ++
	}
	if !p.countOnly {
		return nil
	} else if p.list == nil {
		p.list = p.env.list("TABLE", "TO ADD", "TO CHANGE", "TO DELETE", "SIZE", "NOTE")
	}
	report := object{{"name", row.Name}, {"added", row.Added}, {"changed", row.Changed}, {"deleted", row.Deleted}, {"write_bytes", row.WriteBytes}, {"only_in", side}}
	return p.list.row(report, row.Name, units.Count(row.Added), units.Count(row.Changed), units.Count(row.Deleted), units.Size(row.WriteBytes), note)
}

// finish ends the output, so that load refuses it unless cause is nil.
func (p *diffPrinter) finish(cause error) error {
	if p.list != nil {
		cause = cmp.Or(cause, p.list.flush())
	} else if !p.countOnly && (cause != nil || p.out.Begun()) {
		cause = p.out.Finish(cause)
	} else if !p.countOnly && !isTerminal(p.env.stdout) {
		cause = p.out.FinishNone()
	}
	if cause != nil {
		return cause
	}
	if len(p.onlyFrom) > 0 {
		p.env.logf("Only %s has %s, for which there are no writes: %s.", p.from, counted(len(p.onlyFrom), "table"), printable(units.Some(p.onlyFrom)))
	}
	if len(p.onlyTo) > 0 {
		p.env.logf("There are writes for %s that %s lacks, and that `load` does not create: %s.", counted(len(p.onlyTo), "table"), p.from, printable(units.Some(p.onlyTo)))
	}
	s, cost := &p.sum, ""
	if p.from == "the cluster" {
		cost = fmt.Sprintf(" The nodes read %s of %s, and downloaded %s.", units.Size(int64(s.Bytes)-s.SkippedBytes), units.Size(int64(s.Bytes)), units.Size(p.downloaded))
	}
	p.env.logf("Tables that differ: %s of %s. Keys to add: %s; to change: %s; to delete: %s.%s",
		units.Count(p.differ), units.Count(p.tables), units.Count(s.Added), units.Count(s.Changed), units.Count(s.Deleted), cost)
	return nil
}
