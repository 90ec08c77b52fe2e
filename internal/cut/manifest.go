package cut

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/pb"
)

// A job's objects are named data/FOLDER/ATTEMPT/WRITER/... and pages/FOLDER/ATTEMPT/WRITER/...
// Every copy of a piece and every try at the manifest is a writer of its own,
// so no object is ever replaced, whoever is late.

// DataFolder returns the folder of a job's data files.
func DataFolder(b *pb.BackupRecord) string { return "data/" + b.Folder }

// PageFolder returns the folder of a job's manifest pages.
func PageFolder(b *pb.BackupRecord) string { return "pages/" + b.Folder }

// WriterID returns a new writer's id, for backup.DataName or backup.Create.
func WriterID(b *pb.BackupRecord) string {
	return fmt.Sprintf("%s/%d/%s", b.Folder, b.Attempt, backup.NewID())
}

// Later reports whether an object in the job's folders is from an attempt after b's.
func Later(b *pb.BackupRecord, name string) bool {
	parts := strings.Split(name, "/")
	if len(parts) < 3 {
		return false
	}
	attempt, err := strconv.ParseUint(parts[2], 10, 64)
	return err == nil && attempt > b.Attempt
}

// Table is one table of the finished backup.
type Table struct {
	Name   string
	Totals backup.Totals // as its pairs left the engines
	Files  []backup.File
}

// Join returns the backup's tables in order of name. copied[i] is the result for held[i].
func Join(held []*Held, copied [][]*pb.CopiedTable) []*Table {
	tables := map[uint64]*Table{}
	for i, piece := range held {
		for _, t := range piece.Tables {
			if tables[t.Id] == nil {
				tables[t.Id] = &Table{Name: t.Name}
			}
		}
		for _, part := range copied[i] {
			t := tables[part.Id]
			t.Totals.Add(part.Totals.Plain())
			for _, f := range part.Files {
				t.Files = append(t.Files, backup.File{
					Name: f.File.Name, Size: f.File.Size, SHA256: [32]byte(f.File.Sha256),
					FirstKey: f.File.FirstKey, LastKey: f.File.LastKey, Totals: f.Totals.Plain(),
				})
			}
		}
	}
	return slices.SortedFunc(maps.Values(tables), func(a, b *Table) int { return strings.Compare(a.Name, b.Name) })
}
