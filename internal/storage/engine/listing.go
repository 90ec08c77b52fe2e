package engine

import (
	"bytes"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"

	"github.com/longshore-db/longshore/internal/base/keys"
)

// listingLife times as long as a listing took, it may be used. It has to expire because Pebble adds
// statistics to tables in the background, and does not say when.
const listingLife = 200

// tableListing is a recent list of the data database's tables. Pebble walks all of them to find those of
// one span, so measurements share one walk and search its result.
type tableListing struct {
	changes atomic.Int64 // counts flushes, compactions, ingests and excises

	mu     sync.Mutex
	levels [][]pebble.SSTableInfo // never changed, only replaced
	seen   int64                  // changes, just before levels was made
	until  time.Time
}

// outdate makes the next use list the tables again.
func (t *tableListing) outdate() { t.changes.Add(1) }

// all returns the tables by level. A compaction may just have replaced some of them.
func (t *tableListing) all(db *pebble.DB) ([][]pebble.SSTableInfo, error) {
	changes := t.changes.Load()
	t.mu.Lock()
	defer t.mu.Unlock()
	if began := time.Now(); t.seen < changes || began.After(t.until) {
		changes = t.changes.Load()
		levels, err := db.SSTables()
		if err != nil {
			return nil, err
		}
		t.levels, t.seen, t.until = levels, changes, began.Add(listingLife*time.Since(began))
	}
	return t.levels, nil
}

// in is like all, for the tables that overlap span.
func (t *tableListing) in(db *pebble.DB, span keys.Span) ([][]pebble.SSTableInfo, error) {
	levels, err := t.all(db)
	found := make([][]pebble.SSTableInfo, len(levels))
	for level, tables := range levels {
		if level > 0 { // their tables are in key order
			tables = tables[:sort.Search(len(tables), func(i int) bool { return bytes.Compare(tables[i].Smallest.UserKey, span.End) >= 0 })]
			tables = tables[sort.Search(len(tables), func(i int) bool { return bytes.Compare(tables[i].Largest.UserKey, span.Start) >= 0 }):]
		}
		for _, table := range tables {
			if tableSpan(table).Overlaps(span) {
				found[level] = append(found[level], table)
			}
		}
	}
	return found, err
}

// fileOf returns the file that a table is part of. It fails if that has been deleted.
func (e *Engine) fileOf(table pebble.SSTableInfo) (objstorage.ObjectMetadata, error) {
	const tableFile = 2 // Pebble does not export the names of its file types
	return e.data.ObjProvider().Lookup(tableFile, table.BackingSSTNum)
}
