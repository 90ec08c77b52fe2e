package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

func newBackupsHistoryCommand(env *environment) *cobra.Command {
	var upTo repository.Choice
	var limit int
	command := &cobra.Command{
		Use:   "history URL TABLE",
		Short: "List the recovery points at which a table appeared, changed or went",
		Long: `List the recovery points at which a table appeared, changed or went, newest first, from the manifests alone.
PREVIOUS is the point to restore in order to undo that. "rewritten" means that the table was stored or compared
anew and has the same totals; ` + "`diff --from`" + ` shows whether a pair differs. With --point or --as-of, the list begins there.`,
		Example: `  longshore backups history s3://backups/main acme/orders
  longshore backups history s3://backups/main acme/orders --as-of 2027-01-08T09:30Z --limit 10`,
		Args: cobra.ExactArgs(2),
		PreRunE: func(_ *cobra.Command, args []string) error {
			if limit < 1 {
				return usagef("--limit must be at least 1")
			} else if err := backup.CheckTableName(args[1]); err != nil {
				return usageError{err}
			}
			return nil
		},
	}
	addPointFlags(command, &upTo)
	command.Flags().IntVar(&limit, "limit", 100, "list at most this many points")
	runWithRepository(command, func(ctx context.Context, store objstore.RetryingStore, key *backup.Key, args []string) error {
		if upTo != (repository.Choice{}) {
			upTo.URL, _ = objstore.Normalize(args[0]) // the store has reported a bad one
			b, err := repository.Choose(ctx, store, key, upTo)
			if err != nil {
				return err
			}
			upTo.ID = b.Point.ID
		}
		return env.printTableEvents(ctx, store, key, args[1], upTo.ID, limit)
	})
	return command
}

func (env *environment) printTableEvents(ctx context.Context, store repository.Store, key *backup.Key, table, upTo string, limit int) error {
	list, listed, more := env.list("ID", "TIME", "EVENT", "KEYS", "KEYS ADDED", "BYTES", "PREVIOUS"), 0, ""
	err := repository.TableEvents(ctx, store, key, table, upTo, func(e repository.TableEvent) (enough bool, _ error) {
		at, added := repository.TimeOf(e.Point).Format(repository.TimeLayout), int64(e.After.Keys-e.Before.Keys)
		if listed++; listed == limit {
			more = e.Previous
		}
		report := object{{"id", e.Point}, {"time", at}, {"event", e.Kind}, {"keys", e.After.Keys}, {"keys_added", added}, {"bytes", e.After.Bytes}, {"previous", e.Previous}, {"previous_contested", e.Contested}}
		previous := e.Previous
		if e.Contested {
			previous += " (another cluster may have served then)"
		}
		return listed == limit, list.row(report, e.Point, at, e.Kind, units.Count(e.After.Keys), fmt.Sprintf("%+d", added), units.Size(int64(e.After.Bytes)), previous)
	})
	if err == nil && listed == 0 {
		return errors.New("no point has that table; name one exactly, as `longshore inspect URL --list` shows it")
	} else if err := cmp.Or(list.flush(), err); err != nil {
		return err
	}
	if more != "" {
		env.logf("For earlier ones, raise --limit, or pass --point %s.", more)
	}
	return nil
}
