package backupjob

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

// MountProof names what shows a process that a job's share is mounted. A mount point is there without its share, but a
// repository's marker is not, and nor is a single backup's data folder. Only an operator's command makes those, and no prune removes them.
func MountProof(b *pb.BackupRecord) string {
	switch {
	case b.Request.GetRepository():
		return backup.RootName
	case !b.FolderMade:
		return "."
	}
	return DataFolder(b)
}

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

// Tables returns the tables of a cut's pieces, each once, in order of name.
func Tables(held []*Held) []*pb.PieceTable {
	tables := map[uint64]*pb.PieceTable{}
	for _, piece := range held {
		for _, t := range piece.Tables {
			tables[t.Id] = t
		}
	}
	return slices.SortedFunc(maps.Values(tables), func(a, b *pb.PieceTable) int { return strings.Compare(a.Name, b.Name) })
}
