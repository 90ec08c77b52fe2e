package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"sync"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/coordinator"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/node/fromdisk"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/jsonl"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

// diskExport is `export --from-disk`.
type diskExport struct {
	dirs, globs        []string
	namesFile          string
	list, allowPartial bool
}

func (e diskExport) run(ctx context.Context, env *environment, out io.Writer) (err error) {
	globs, err := backup.CompileGlobs(e.globs)
	if err != nil {
		return err
	}
	folders, err := fromdisk.Open(e.dirs)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, folders.Close()) }()
	kept := env.keptCatalog(ctx, folders)
	names, err := env.readTableNames(e.namesFile, folders, kept)
	if err != nil {
		return err
	}
	env.noteLaterCatalogs(ctx, folders)
	tables := diskTables(folders, kept, names)
	if err := globs.CheckMatched(slices.Values(namesWhere(tables, func(fromdisk.Table) bool { return true }))); err != nil {
		return fmt.Errorf("%w; --list shows what the folders hold", err)
	}
	if len(e.globs) > 0 {
		tables = slices.DeleteFunc(tables, func(t fromdisk.Table) bool { return !globs.Match(t.Name) })
	}
	for _, warning := range slices.Concat(folders.Warnings, folders.Unread()) {
		env.logf("Warning: %s.", warning)
	}
	if unnamed := namesWhere(tables, func(t fromdisk.Table) bool { return !t.Named }); len(unnamed) > 0 {
		env.logf("Tables whose present names are not in the folders are called by their ids: %s. Add a keeper's folder, or --names from after their last rename.", units.Some(unnamed))
	}
	if len(e.globs) == 0 && e.namesFile == "" {
		env.logf("Unless a folder is a present keeper's, the cluster may have had other tables too.")
	}
	env.logf("A whole table has every write up to the time when these nodes stopped. It lacks later ones if the folders are old snapshots, or if `recover --shard` went on without them.")
	if e.list {
		return env.listDiskTables(tables)
	}
	lacking := namesWhere(tables, func(t fromdisk.Table) bool { return t.Held != fromdisk.Whole })
	switch {
	case len(lacking) > 0 && !e.allowPartial:
		return fmt.Errorf("the folders may lack keys of %s, or their latest values, and --list says why; add other nodes' folders, choose --tables, or pass --allow-partial", units.Some(lacking))
	case len(folders.Warnings) > 0 && !e.allowPartial:
		return errors.New("a folder is damaged; leave it out, or pass --allow-partial")
	case len(lacking) > 0:
		env.logf("Keys or acknowledged writes may be missing from %s.", units.Some(lacking))
	}
	env.logf("The pairs are as these nodes last stored them. Their last writes may never have been acknowledged.")
	return printDiskTables(ctx, out, folders, tables)
}

// keptCatalog returns the latest copy of the catalog that the folders have, or an empty one.
func (env *environment) keptCatalog(ctx context.Context, folders *fromdisk.Folders) *catalog.Catalog {
	latest := catalog.New()
	for dir, disk := range folders.Disks {
		if kept, err := coordinator.KeptCatalog(ctx, disk, folders.Lineage); err != nil {
			env.logf("Warning: the copy of the catalog in %s cannot be read: %v.", dir, err)
		} else if kept != nil && kept.Revision() > latest.Revision() {
			latest = kept
		}
	}
	return latest
}

// noteLaterCatalogs learns which replicas were left behind from the catalogs that have gone on from the nodes' own, as after a forced recovery.
func (env *environment) noteLaterCatalogs(ctx context.Context, folders *fromdisk.Folders) {
	for dir, disk := range folders.Disks {
		lineages, _ := coordinator.KeptLineages(ctx, disk) // keptCatalog reports the error
		for _, lineage := range slices.DeleteFunc(lineages, func(l uint64) bool { return l == folders.Lineage }) {
			if kept, err := coordinator.KeptCatalog(ctx, disk, lineage); err != nil {
				env.logf("Warning: a copy of the catalog in %s cannot be read: %v.", dir, err)
			} else if kept != nil && kept.Cluster() == folders.Cluster && kept.Includes(folders.Lineage, 0) {
				folders.NoteFormerMembers(kept.HasLeft)
			}
		}
	}
}

// diskTables lists the folders' tables under the catalog's names, or else the given ones.
// A table that the catalog had not opened is not whole, whatever its shards hold.
func diskTables(folders *fromdisk.Folders, kept *catalog.Catalog, given map[uint64]fromdisk.Record) []fromdisk.Table {
	unfinished := func(t *pb.TableRecord) bool {
		return t != nil && (t.State == pb.TableRecord_RESTORING || t.State == pb.TableRecord_FAILED)
	}
	records := map[uint64]fromdisk.Record{}
	for name, id := range kept.NamesFrom("") {
		t := kept.Table(id)
		record := fromdisk.Record{Name: name, Version: t.NamedVersion(), Opened: !unfinished(t), Ended: kept.PatchesEnded(t)}
		if t.Standby != 0 { // its patches raise fences, and its renames do not
			record.Version = kept.Revision()
		}
		records[id] = record
	}
	folders.NoteFormerMembers(kept.HasLeft)
	tables := folders.Tables(records, given)
	for i := range tables {
		t := &tables[i]
		switch record := kept.Table(t.ID); {
		case t.Held == fromdisk.Absent:
		case record.GetStaged():
			t.Held, t.Reason = fromdisk.Partial, fromdisk.Staged
		case unfinished(record):
			t.Held, t.Reason = fromdisk.Partial, fromdisk.Unfinished
		case record.GetDoubt() != pb.Doubt_DOUBT_NONE && record.Standby != 0:
			t.Held, t.Reason = fromdisk.Partial, fromdisk.Doubted
		case record.GetStandby() != 0 && catalog.Patching(kept.Job(record.Standby)):
			t.Held, t.Reason = fromdisk.Partial, fromdisk.Switching
		}
	}
	return tables
}

func namesWhere(tables []fromdisk.Table, wanted func(fromdisk.Table) bool) (names []string) {
	for _, t := range tables {
		if wanted(t) {
			names = append(names, t.Name)
		}
	}
	return names
}

func printDiskTables(ctx context.Context, to io.Writer, folders *fromdisk.Folders, tables []fromdisk.Table) error {
	out := bufio.NewWriterSize(to, 256<<10)
	for _, t := range tables {
		empty := t.Held == fromdisk.Whole
		printPair := func(key, value []byte) error {
			line, err := jsonl.Append(out.AvailableBuffer(), jsonl.Record{Table: t.Name, Key: key, Value: value})
			if empty = false; err == nil {
				_, err = out.Write(line)
			}
			return errors.Join(err, ctx.Err())
		}
		err := folders.Read(t.ID, printPair)
		if err == nil && empty {
			err = printPair(nil, nil)
		}
		if err != nil {
			return errors.Join(fmt.Errorf("export table %q %w", t.Name, err), out.Flush())
		}
	}
	return out.Flush()
}

// readTableNames reads the output of `tables --json`, unless path is empty. It refuses one that names another cluster than the folders',
// or a history that they do not know. A row that names neither is taken on the operator's word.
func (env *environment) readTableNames(path string, folders *fromdisk.Folders, kept *catalog.Catalog) (map[uint64]fromdisk.Record, error) {
	names, cluster := map[uint64]fromdisk.Record{}, tagText(rpc.TagOf(folders.Cluster))
	if path == "" {
		return names, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	warn := sync.OnceFunc(func() {
		env.logf("Warning: nothing shows that %s is of these folders' cluster and history. Another's would give their tables the wrong names.", printable(path))
	})
	for decoder := json.NewDecoder(file); ; {
		var row tableRow
		if err := decoder.Decode(&row); errors.Is(err, io.EOF) {
			return names, nil
		} else if err != nil || row.ID == 0 || row.Name == "" {
			return nil, fmt.Errorf("%s: object %d is not a table with an id and a name, as `longshore tables --json` prints it", path, len(names)+1)
		}
		switch term, _ := strconv.ParseUint(row.Term, 16, 64); {
		case row.Cluster != "" && cluster != "" && row.Cluster != cluster:
			return nil, fmt.Errorf("%s lists the tables of another cluster than these folders', where the same ids mean other tables; give this cluster's list, or leave --names out", path)
		case row.Term == "":
			warn()
		case !folders.Includes(kept.Terms(), term, row.Revision):
			return nil, fmt.Errorf("%s is from after these nodes stopped, or from a history that a rollback has undone, where the same ids mean other tables; "+
				"add a later folder, or if all the disks have not gone back to snapshots since, pass it through `jq -c 'del(.term)'`", path)
		}
		record := fromdisk.Record{Name: row.Name, Version: row.Version, Opened: row.State == "ready"}
		if record.Opened {
			record.Ended = max(row.Version, 1) - 1
		}
		names[cmp.Or(row.StoredID, row.ID)] = record
	}
}

func (env *environment) listDiskTables(tables []fromdisk.Table) error {
	type keyRange struct {
		Start []byte `json:"start_base64,omitempty"`
		End   []byte `json:"end_base64,omitempty"`
	}
	type row struct {
		Name    string     `json:"name"`
		ID      uint64     `json:"id"`
		Held    string     `json:"held"`
		Missing []keyRange `json:"missing"`
		Reason  string     `json:"reason,omitempty"`
	}
	bound := func(key []byte, open string) string {
		if len(key) == 0 {
			return open
		}
		return fmt.Sprintf("%.40q", key)
	}
	list := env.list("NAME", "ID", "HELD", "MISSING KEYS", "REASON")
	for _, t := range tables {
		r, texts := row{t.Name, t.ID, t.Held, []keyRange{}, t.Reason}, []string{}
		for _, span := range t.Missing {
			start, end := span.Within(t.ID)
			r.Missing, texts = append(r.Missing, keyRange{start, end}), append(texts, bound(start, "the start")+" to "+bound(end, "the end"))
		}
		if err := list.row(r, t.Name, t.ID, t.Held, units.Some(texts), t.Reason); err != nil {
			return err
		}
	}
	return list.flush()
}
