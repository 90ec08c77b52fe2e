package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

// tableRow is a table under --json. A checksum is text, because 64 bits do not fit every reader's numbers.
// The three figures are null for a table that came from no backup.
type tableRow struct {
	Name     string  `json:"name"`
	ID       uint64  `json:"id"`
	StoredID uint64  `json:"stored_id"`
	Version  uint64  `json:"version"`
	State    string  `json:"state"`
	Keys     *uint64 `json:"keys"`
	Bytes    *uint64 `json:"bytes"`
	Checksum *string `json:"checksum"`
	Reason   string  `json:"reason,omitempty"`
	// SecondsLeft is about how long a restoring table will take to open, if that is known.
	SecondsLeft float64 `json:"seconds_left,omitempty"`
	// Copies is set while a ready table has fewer than three.
	Copies int `json:"copies,omitempty"`
	idSource
}

// An idSource says whose table ids a listing has, if a coordinator has said. Ids recur in other clusters, and after a rollback of all disks.
type idSource struct {
	Cluster  string `json:"cluster,omitempty"` // see tagText
	Term     string `json:"term,omitempty"`
	Revision uint64 `json:"revision,omitempty"`
}

func sourceOf(cluster string, servers *api.ListServersResponse) idSource {
	return idSource{cluster, tagText(servers.GetTerm()), servers.GetRevision()}
}

func newTablesCommand(env *environment) *cobra.Command {
	var flags dataFlags
	var globs []string
	var busiest bool
	command := &cobra.Command{
		Use:   "tables",
		Short: "List tables, with their state and their size in the backup",
		Long: `List tables. Keys, bytes and checksum are the backup's: later writes do not change them, and a
table that began empty shows none. "longshore verify" counts what a table holds now.`,
		Example: `  longshore tables
  longshore tables --tables 'billing/*' --json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, args []string) error {
			if busiest {
				return env.withAdmin(env.printBusiestTables)(command, args)
			}
			return flags.withClient(env, func(c *client.Client) error {
				list := env.list("NAME", "STATE", "BACKUP KEYS", "BACKUP BYTES", "BACKUP CHECKSUM")
				onlyCatalog := sync.OnceValues(func() (idSource, error) { return env.checkOnlyCatalog(command.Context()) })
				listed := false
				for t, err := range c.Tables(command.Context(), globs...) {
					if err != nil && !listed {
						return listUnconfirmed(command.Context(), err, func(ctx context.Context) error { return env.printUnconfirmedTables(ctx, list, globs) })
					} else if err != nil {
						return err
					}
					listed = true
					source, _ := onlyCatalog()
					if err := addTable(list, t, source); err != nil {
						return err
					}
				}
				if err := list.flush(); err != nil {
					return err
				}
				if _, err := onlyCatalog(); err != nil {
					env.logf("Warning: %v.", err)
				}
				return nil
			})
		},
	}
	flags.addTimeout(command, client.DefaultTimeout)
	addTablesFlags(command, &globs, "only tables")
	command.Flags().BoolVar(&busiest, "busiest", false, busiestUsage)
	command.MarkFlagsMutuallyExclusive("busiest", "tables")
	command.MarkFlagsMutuallyExclusive("busiest", "timeout")
	return command
}

// withDirectory calls use with the leading coordinator.
// It also returns the tag of its cluster, if known.
func (env *environment) withDirectory(use func(api.DirectoryClient) error) (cluster string, _ error) {
	folder, err := env.folder()
	if err != nil {
		return "", err
	}
	pool := rpc.NewPool(folder, env.dial)
	defer pool.Close()
	err = use(api.NewDirectoryClient(rpc.NewLeader(pool, folder.Coordinators)))
	return tagText(pool.ClusterTag()), err
}

// tagText writes a result of [rpc.TagOf], or a term. It is empty for zero.
func tagText(tag uint64) string {
	if tag == 0 {
		return ""
	}
	return fmt.Sprintf("%016x", tag)
}

var errOtherCatalog = errors.New("running nodes belong to another catalog, whose tables are left out; `longshore status` names them")

// checkOnlyCatalog returns errOtherCatalog if the coordinators know of one. Their silence fails no listing that they have given.
func (env *environment) checkOnlyCatalog(ctx context.Context) (idSource, error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	var servers *api.ListServersResponse
	cluster, err := env.withDirectory(func(leader api.DirectoryClient) error {
		if servers, _ = leader.ListServers(ctx, &api.ListServersRequest{}); servers.GetOtherCatalog() {
			return errOtherCatalog
		}
		return nil
	})
	return sourceOf(cluster, servers), err
}

func (env *environment) printUnconfirmedTables(ctx context.Context, list *listing, globs []string) error {
	tables, source, err := env.unconfirmedTables(ctx, globs)
	if err != nil {
		return err
	}
	for _, table := range tables {
		if err := addTable(list, table, source); err != nil {
			return err
		}
	}
	return list.flush()
}

// unconfirmedTables asks the leading coordinator directly, since the client takes no list that may be out of date.
func (env *environment) unconfirmedTables(ctx context.Context, globs []string) (tables []client.Table, _ idSource, _ error) {
	var pages []*api.ListTablesResponse
	var servers *api.ListServersResponse
	cluster, err := env.withDirectory(func(leader api.DirectoryClient) (err error) {
		if pages, err = receiveAll(ctx, leader.ListTables, &api.ListTablesRequest{Patterns: globs, AcceptUnconfirmed: true}); err == nil {
			servers, _ = leader.ListServers(ctx, &api.ListServersRequest{})
		}
		return err
	})
	for _, page := range pages {
		for _, t := range page.Tables {
			tables = append(tables, client.Table{
				Name: t.Name, ID: t.Id, StoredID: t.StoredId, Version: t.Version, State: t.State, Reason: t.Reason, Copies: int(t.Copies),
				Keys: t.Keys, Bytes: t.Bytes, Checksum: t.Checksum, Created: t.Created,
			})
		}
	}
	return tables, sourceOf(cluster, servers), err
}

func addTable(list *listing, t client.Table, source idSource) error {
	row := tableRow{Name: t.Name, ID: t.ID, StoredID: cmp.Or(t.StoredID, t.ID), State: t.State, Reason: t.Reason, SecondsLeft: t.OpensIn.Round(time.Millisecond).Seconds()}
	row.Version, row.Copies, row.idSource = t.Version, t.Copies, source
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
	return list.row(row, cells...)
}
