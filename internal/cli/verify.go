package cli

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/units"
)

func newVerifyCommand(env *environment) *cobra.Command {
	request := new(api.VerifyRequest)
	command := &cobra.Command{
		Use:   "verify",
		Short: "Recompute tables' checksums on every replica, and compare them",
		Long: `Have every replica read its tables back, and compare the replicas' checksums with each other.

The exit status is 1 if a replica disagrees or does not answer, or if a table is dropped or replaced
while the command runs, so that it cannot be verified. A table that clients have written to since it
was restored no longer equals its backup, which is shown and is not a fault.
Damage that is found is shown too, even if it has been repaired by the end. Copies that a running
restore has yet to load are left out, and named.`,
		Example: "  longshore verify\n  longshore verify --tables 'orders*' --json",
		Args:    cobra.NoArgs,
		RunE: env.withAdmin(func(ctx context.Context, a *admin, _ []string) error {
			pages, err := collect(ctx, a, a.Verify, request)
			if err != nil {
				return err
			}
			return env.printVerified(pages)
		}),
	}
	addTablesFlags(command, &request.Tables, "verify only tables")
	return command
}

func (env *environment) printVerified(pages []*api.VerifyResponse) error {
	var total, bad, asRestored, repaired, short int
	var notRestored int64
	list := env.list("TABLE", "KEYS", "BYTES", "CHECKSUM", "RESULT")
	for _, page := range pages {
		notRestored += page.NotRestored
		for _, table := range page.Tables {
			total++
			result := "replicas agree"
			if table.Problem != "" {
				bad++
			} else if table.MatchesBackup {
				asRestored++
				result = "replicas agree, and equal the backup"
			}
			if len(table.Damage) > 0 && table.Problem == "" {
				repaired++
				result += "; damage was found and repaired in " + units.Some(table.Damage)
			}
			if len(table.LateNodes) > 0 {
				short++
				result += "; copies have yet to be loaded on " + units.Some(table.LateNodes)
			}
			err := list.row(append(objectOf(table), member{"ok", table.Problem == ""}), table.Name, units.Count(table.Keys),
				units.Size(int64(table.Bytes)), fmt.Sprintf("%016x", table.Checksum), cmp.Or(table.Problem, result))
			if err != nil {
				return err
			}
		}
	}
	if err := list.flush(); err != nil {
		return err
	}
	if notRestored > 0 {
		env.logf("Tables left out because they are not restored: %s. See `longshore tables`.", units.Count(notRestored))
	}
	if repaired > 0 {
		env.logf("Damaged copies of %s were found, and have been repaired. Check the disks that the rows name.", counted(repaired, "table"))
	}
	if bad > 0 {
		return fmt.Errorf("%s of %s could not be verified; each row says why, and `longshore shards` shows the replicas",
			units.Count(bad), counted(total, "table"))
	}
	where := "every replica"
	if short > 0 {
		where += fmt.Sprintf(" that has been loaded, which for %s is fewer than three", units.Count(short))
	}
	env.logf("Verified %s on %s; %s unchanged since the restore.", counted(total, "table"), where, units.Count(asRestored))
	return nil
}
