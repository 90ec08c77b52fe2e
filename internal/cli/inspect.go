package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/storage/objstore"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// largestTablesShown is how many tables a backup's description lists.
const largestTablesShown = 10

func newInspectCommand(env *environment) *cobra.Command {
	var i inspection
	command := &cobra.Command{
		Use:   "inspect URL",
		Short: "Describe a backup, and verify it",
		Long: `Describe a backup, after checking its manifest.

With --check, also read every data file and verify its SHA-256, its order, its first and last key,
its totals, and that it holds only pairs. Each damaged file is named, and the exit status is then 1.`,
		Example: `  longshore inspect s3://backups/monday
  longshore inspect s3://backups/monday --list --tables 'orders/*'
  longshore inspect backups/monday --check`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			if _, err := backup.CompileGlobs(i.selection.Include); err != nil {
				return usageError{err}
			}
			return withBackupStore(command.Context(), args[0], func(store objstore.RetryingStore, url string) error {
				if err := i.run(command.Context(), env, store, url); err != nil {
					return fmt.Errorf("%s: %w", url, err)
				}
				return nil
			})
		},
	}
	flags := command.Flags()
	flags.BoolVar(&i.check, "check", false, "read and verify every data file")
	flags.BoolVar(&i.list, "list", false, "list the tables instead of describing the backup")
	addTablesFlags(command, &i.selection.Include, "only the tables")
	i.keys.add(command)
	addPointFlags(command, &i.point)
	return command
}

type inspection struct {
	check, list bool
	selection   backup.Selection
	point       repository.Choice
	keys        keyFlags
}

type inspectReport struct {
	backupReport
	Point   string          `json:"point,omitempty"`
	Time    string          `json:"time,omitempty"`
	Key     string          `json:"key_id,omitempty"`
	Missing *backup.Missing `json:"missing_tables,omitempty"`
	// Selection is set with --tables. All the other fields but the digest are then about those tables only.
	Selection object          `json:"selection,omitempty"`
	Checked   bool            `json:"checked"`
	Damaged   []damagedReport `json:"damaged,omitempty"`

	selection *api.Selection
}

type damagedReport struct {
	Table  string `json:"table"`
	File   string `json:"file"`
	Reason string `json:"reason"`
}

func (i inspection) run(ctx context.Context, env *environment, store repository.Store, url string) error {
	key, err := i.keys.load()
	if err != nil {
		return err
	}
	i.point.URL = url
	b, err := repository.Choose(ctx, store, key, i.point)
	if err != nil {
		return err
	}
	tables, err := b.Tables(ctx, i.selection)
	if err != nil {
		return err
	}
	report := inspectReport{backupReport: reportBackup(url, b, backup.Summarize(tables)), Checked: i.check, Key: key.ID()}
	if scope := b.Point.Scope(); scope != "" {
		env.logf("Note: %s.", printable(scope))
	}
	if b.Point != nil {
		report.Point, report.Time = b.Point.ID, b.Point.Time.UTC().Format(repository.TimeLayout)
	}
	if patterns := i.selection.Include; len(patterns) > 0 {
		report.selection = &api.Selection{Tables: patterns, BackupTables: b.Summary.Tables, NotSelected: b.Summary.Tables - int64(len(tables))}
		report.Selection = objectOf(report.selection)
	}
	if b.Missing.Count > 0 {
		report.Missing = &b.Missing
		env.logf("%s", partialBackup(b.Missing))
	}
	if i.check {
		err = b.Check(ctx, tables, func(table int, f backup.File, damage error) {
			if damage != nil {
				env.logf("table %q: %s", tables[table].Name, describe(damage))
				report.Damaged = append(report.Damaged, damagedReport{tables[table].Name, f.Name, damage.Error()})
			}
		})
	} else if !i.list {
		err = b.InUse(ctx, tables, func(backup.Extent) error { return nil })
	}
	if err != nil {
		return err
	}
	if i.list {
		err = env.listBackupTables(tables)
	} else {
		err = env.describeBackup(report, tables)
	}
	if err == nil && len(report.Damaged) > 0 {
		return fmt.Errorf("found damage in %s of %s; put the right bytes back from another copy",
			counted(len(report.Damaged), "file"), units.Count(report.Files))
	}
	return err
}

// describeBackup prints the report and the largest tables. It reorders tables.
func (env *environment) describeBackup(r inspectReport, tables []backup.Table) error {
	manifest, files := "the manifest", "every data file"
	if r.selection.GetNotSelected() > 0 {
		manifest, files = "the selected tables' entries in the manifest", "their data files"
	}
	verified := manifest + " only (--check reads the data files too)"
	if len(r.Damaged) > 0 {
		verified = "no: " + counted(len(r.Damaged), "damaged file")
	} else if r.Checked {
		verified = manifest + " and " + files
	}
	if s := r.selection; s.GetNotSelected() > 0 {
		verified += fmt.Sprintf("\nLeft out  %s of the backup's %s, not matched by %s",
			units.Count(s.NotSelected), counted(s.BackupTables, "table"), printable(describeSelection(s, "backup")))
	}
	if r.Point != "" {
		verified += "\nPoint     " + printable(describePoint(r.Point))
	}
	verified += "\nEncrypted " + describeEncryption(r.Key)
	if r.Missing != nil {
		verified += fmt.Sprintf("\nPartial   lacks %v", *r.Missing)
	}
	err := env.result(r, "Backup    %s\nDigest    %s\nTables    %s\nFiles     %s (%s stored)\nKeys      %s (%s with their values)\nChecksum  %s\nVerified  %s",
		printable(r.URL), r.Digest, units.Count(r.Tables), units.Count(r.Files), units.Size(r.StoredBytes),
		units.Count(r.Keys), units.Size(int64(r.Bytes)), r.Checksum, verified)
	if err != nil || env.json || len(tables) == 0 {
		return err
	}
	heading := ""
	if len(tables) > largestTablesShown {
		slices.SortFunc(tables, func(a, b backup.Table) int {
			return cmp.Or(cmp.Compare(b.StoredBytes, a.StoredBytes), cmp.Compare(a.Name, b.Name))
		})
		tables, heading = tables[:largestTablesShown], "\nThe largest tables (--list shows all):"
	}
	if err := env.printf("%s", heading); err != nil {
		return err
	}
	return env.listBackupTables(tables)
}

func (env *environment) listBackupTables(tables []backup.Table) error {
	type tableReport struct {
		Name string `json:"name"`
		totalsReport
	}
	list := env.list("NAME", "FILES", "STORED", "KEYS", "BYTES", "CHECKSUM")
	for _, t := range tables {
		r := tableReport{t.Name, reportTotals(t.Files, t.StoredBytes, t.Totals)}
		if err := list.row(r, t.Name, units.Count(t.Files), units.Size(t.StoredBytes), units.Count(t.Keys), units.Size(int64(t.Bytes)), r.Checksum); err != nil {
			return err
		}
	}
	return list.flush()
}

// partialBackup warns that a backup does not hold all that it was asked for.
func partialBackup(m backup.Missing) string {
	return fmt.Sprintf("This backup is partial: it lacks %v that the cluster had not restored, or that were too new to be stored, when it was taken.", m)
}
