package restore

import (
	"math"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/pb"
)

// One [pb.ApplyPoint] must fit a log entry. Tables that would take it past these bounds are loaded again.
const (
	renameBytes = 4 << 20
	mostPatched = 150_000
)

// A Held table is one of a standby's.
type Held struct {
	*pb.TableRecord
	// Point is the recovery point that it is at, or empty if that is in doubt.
	Point string
}

// HeldBy returns a standby's tables, in order of id.
func HeldBy(layout *catalog.Catalog, standby *pb.JobRecord) (held []Held) {
	for t := range layout.TablesIn(keys.TablesSpan(0, math.MaxInt64)) {
		switch {
		case t.Standby != standby.Number || t.State != pb.TableRecord_READY:
		case t.Doubt != pb.Doubt_DOUBT_NONE:
			held = append(held, Held{t, ""})
		case t.Id > standby.Following.LastTable:
			held = append(held, Held{t, t.LoadedPoint})
		default:
			held = append(held, Held{t, standby.Point})
		}
	}
	return held
}

// A Match is a table of a point, and the one of the standby's that is to become it.
type Match struct {
	Held
	Want backup.Table
}

// A Difference says which of a standby's tables are to become those of a point.
type Difference struct {
	// Matches are in order of the point's names.
	Matches []Match
	// Lacking has the names of the point's tables that must be loaded.
	Lacking map[string]bool
	// Apply renames and discards the rest, and has the totals that must be left.
	Apply *pb.ApplyPoint
}

// Compare matches tables by their ids in the source, or by name if they have none. Of several, the one that was loaded last counts.
// A match proves nothing about the pairs.
func Compare(held []Held, prefix string, point []backup.Table) Difference {
	byID, byName := map[uint64]Held{}, map[string]Held{}
	for _, h := range held {
		if h.SourceId != 0 {
			byID[h.SourceId] = h
		} else {
			byName[h.Name] = h
		}
	}
	d := Difference{Lacking: map[string]bool{}, Apply: &pb.ApplyPoint{Tables: int64(len(point)), Totals: &pb.Totals{}, Renamed: map[uint64]string{}}}
	kept, room := map[uint64]bool{}, renameBytes
	for _, t := range point {
		d.Apply.Totals.Add(pb.TotalsOf(t.Totals))
		name := prefix + t.Name
		h, found := byID[t.SourceID]
		if !found {
			h, found = byName[name]
		}
		if !found || kept[h.Id] || h.Doubt == pb.Doubt_DOUBT_RELOAD {
			d.Lacking[t.Name] = true
			continue
		}
		renamed, changed := h.Name != name, h.Point == "" || h.Totals().Plain() != t.Totals || h.SourceId != t.SourceID
		if renamed && len(name) > room || changed && len(d.Apply.Patched) == mostPatched {
			d.Lacking[t.Name] = true
			continue
		}
		if renamed {
			d.Apply.Renamed[h.Id], room = name, room-len(name)
		}
		if changed {
			d.Apply.Patched = append(d.Apply.Patched, &pb.PatchedTable{Id: h.Id, Totals: pb.TotalsOf(t.Totals), StoredBytes: t.StoredBytes, SourceId: t.SourceID, Compared: h.Point == ""})
		}
		kept[h.Id], d.Matches = true, append(d.Matches, Match{h, t})
	}
	for _, h := range held {
		if !kept[h.Id] {
			d.Apply.Leaving = append(d.Apply.Leaving, h.Id)
		}
	}
	return d
}

// TooChanged reports whether a table is better loaded again than patched with so many bytes. A patch writes each about six
// times, through logs and compactions, and a load writes the table once, but takes seconds to begin and end.
func TooChanged(t *backup.Table, patchBytes int64) bool {
	return patchBytes > max(int64(t.Bytes/10), 64<<20)
}
