package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/base/units"
)

func newJobTablesCommand(env *environment) *cobra.Command {
	var failedOnly bool
	command := &cobra.Command{
		Use:   "tables ID",
		Short: "List a restore's tables, with each one's checksum and the time that it opened",
		Long: `List a restore's tables by their names in the backup.

A restored table was read back from the engine, and had the keys, bytes and checksum shown, which are
the backup's. Failed tables stay on the list after the job is cancelled. Dropped tables leave it.`,
		Example: "  longshore job tables monday --json > monday-tables.jsonl\n  longshore job tables monday --failed",
		Args:    cobra.ExactArgs(1),
		RunE: env.withAdmin(func(ctx context.Context, a *admin, args []string) error {
			pages, err := collect(ctx, a, a.ListJobTables, &api.ListJobTablesRequest{Id: args[0]})
			if err != nil {
				return err
			}
			list := env.list("NAME", "STATE", "KEYS", "BYTES", "CHECKSUM", "OPENED", "NOTE")
			for _, page := range pages {
				for _, t := range page.Tables {
					if failedOnly && t.State != "failed" {
						continue
					}
					note := t.Reason
					if note == "" && t.ClusterName != t.Name {
						note = "named " + t.ClusterName
					}
					err := list.row(objectOf(t), t.Name, t.State, units.Count(t.Keys), units.Size(int64(t.Bytes)),
						fmt.Sprintf("%016x", t.Checksum), date(t.OpenedUnixMs), note)
					if err != nil {
						return err
					}
				}
			}
			return list.flush()
		}),
	}
	command.Flags().BoolVar(&failedOnly, "failed", false, "list only the tables that failed")
	return command
}
