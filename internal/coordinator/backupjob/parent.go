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
//  5. the table with the name that it was restored from
//
// record returns a table's record in the catalog, or nil, and that last name if it is known.
func Successors(parent []backup.Table, sameCluster bool, tables []*pb.PieceTable, record func(id uint64) (*pb.TableRecord, string)) [][]uint64 {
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
		r, former := record(t.Id)
		restored := backup.Totals{Keys: r.GetKeys(), Bytes: r.GetBytes(), Checksum: r.GetChecksum()}
		i, found := byName[t.Name]
		if !found {
			i, found = byName[former]
		}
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

// PieceWith returns the piece that holds the whole range of a table's file, or nil if a shard ends within it.
func PieceWith(held []*Held, table uint64, f *backup.File) *Held {
	last := keys.Encode(table, f.LastKey)
	i := sort.Search(len(held), func(i int) bool { return bytes.Compare(held[i].End, last) > 0 })
	if i == len(held) || bytes.Compare(held[i].Start, keys.Encode(table, f.FirstKey)) > 0 {
		return nil
	}
	return held[i]
}
