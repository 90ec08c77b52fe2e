package backupjob

import (
	"bytes"
	"sort"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

// Successors returns, for each table of a parent point, the ids of the cut's tables that are to be compared with it.
// A wrong match only costs bytes, since changes are found by comparison. Each table takes the first there is of:
//
//  1. the table with its id, if the parent is from this cluster, which follows a rename
//  2. the table with its name, if that also has the totals with which it was restored
//  3. any table with those totals, which follows a restore under another name
//  4. the table with its name
//
// record returns a table's record in the catalog, or nil.
func Successors(parent []backup.Table, sameCluster bool, tables []*pb.PieceTable, record func(id uint64) *pb.TableRecord) [][]uint64 {
	byID, byName, byTotals := map[uint64]int{}, map[string]int{}, map[backup.Totals]int{}
	for i, t := range parent {
		if byName[t.Name] = i; sameCluster {
			byID[t.SourceID] = i
		}
		if t.Keys > 0 {
			byTotals[t.Totals] = i
		}
	}
	successors := make([][]uint64, len(parent))
	for _, t := range tables {
		r := record(t.Id)
		restored := backup.Totals{Keys: r.GetKeys(), Bytes: r.GetBytes(), Checksum: r.GetChecksum()}
		i, found := byName[t.Name]
		if j, ok := byTotals[restored]; ok && (!found || parent[i].Totals != restored) {
			i, found = j, true
		}
		if j, ok := byID[t.Id]; ok {
			i, found = j, true
		}
		if found {
			successors[i] = append(successors[i], t.Id)
		}
	}
	return successors
}

// FormerNames is [Successors] for the tables that are new since the last point of the same job. It gives each one's
// name in that point, or "". It calls parent for the point's tables only if one of them has been restored.
func FormerNames(changes *TableChanges, parent func() []backup.Table) map[uint64]string {
	names, records := map[uint64]string{}, map[uint64]*pb.TableRecord{}
	gone := map[uint64]string{}
	for _, t := range changes.Gone {
		gone[t.Id] = t.Name
	}
	var restored []*pb.PieceTable
	for _, t := range changes.New {
		if names[t.Id] = gone[t.Id]; names[t.Id] == "" && t.Keys > 0 {
			restored, records[t.Id] = append(restored, &pb.PieceTable{Id: t.Id, Name: t.Name}), t
		}
	}
	if len(restored) > 0 {
		tables := parent()
		for i, ids := range Successors(tables, true, restored, func(id uint64) *pb.TableRecord { return records[id] }) {
			for _, id := range ids {
				names[id] = tables[i].Name
			}
		}
	}
	return names
}

// PieceWith returns the piece that holds the whole range of a table's file, or nil if a shard ends within it.
func PieceWith(held []*Held, table uint64, f *backup.File) *Held {
	last := keys.Encode(table, f.LastKey)
	i := sort.Search(len(held), func(i int) bool { return bytes.Compare(held[i].End, last) > 0 })
	if i == len(held) || bytes.Compare(held[i].Start, keys.Encode(table, f.FirstKey)) > 0 {
		return nil
	}
	return held[i]
}
