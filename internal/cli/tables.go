package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/units"
)

// tableRow is a table under --json. A checksum is text, because 64 bits do not fit every reader's numbers.
// The three figures are null for a table that came from no backup.
type tableRow struct {
	Name     string  `json:"name"`
	ID       uint64  `json:"id"`
	State    string  `json:"state"`
	Keys     *uint64 `json:"keys"`
	Bytes    *uint64 `json:"bytes"`
	Checksum *string `json:"checksum"`
	Reason   string  `json:"reason,omitempty"`
	// SecondsLeft is about how long a restoring table will take to open, if that is known.
	SecondsLeft float64 `json:"seconds_left,omitempty"`
	// Copies is set while a ready table has fewer than three.
	Copies int `json:"copies,omitempty"`
}

func newTablesCommand(env *environment) *cobra.Command {
	var flags dataFlags
	var globs []string
	command := &cobra.Command{
		Use:   "tables",
		Short: "List tables, with their state and their size in the backup",
		Long: `List tables. Keys, bytes and checksum are the backup's: later writes do not change them, and a
table that began empty shows none. "longshore verify" counts what a table holds now.`,
		Example: `  longshore tables
  longshore tables --tables 'billing/*' --json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return flags.withClient(env, func(c *client.Client) error {
				list := env.list("NAME", "STATE", "BACKUP KEYS", "BACKUP BYTES", "BACKUP CHECKSUM")
				for t, err := range c.Tables(command.Context(), globs...) {
					if err != nil {
						return err
					}
					row := tableRow{Name: t.Name, ID: t.ID, State: t.State, Reason: t.Reason, SecondsLeft: t.OpensIn.Round(time.Millisecond).Seconds()}
					row.Copies = t.Copies
					if !t.Created {
						row.Keys, row.Bytes, row.Checksum = &t.Keys, &t.Bytes, new(fmt.Sprintf("%016x", t.Checksum))
					}
					cells := []any{t.Name, t.State, "-", "-", "-"}
					if t.Keys > 0 {
						cells = []any{t.Name, t.State, units.Count(t.Keys), units.Size(int64(t.Bytes)), *row.Checksum}
					}
					if t.Reason != "" {
						cells = append(cells, t.Reason)
					} else if t.OpensIn > 0 {
						cells = append(cells, "opens in about "+span(t.OpensIn.Seconds()))
					} else if t.Copies > 0 {
						cells = append(cells, fmt.Sprintf("has %d of 3 copies", t.Copies))
					}
					if err := list.row(row, cells...); err != nil {
						return err
					}
				}
				return list.flush()
			})
		},
	}
	flags.addTimeout(command, client.DefaultTimeout)
	addTablesFlags(command, &globs, "only tables")
	return command
}
