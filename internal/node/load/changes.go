package load

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

// A recovery point's data files may have change lists. They are fetched, checked and shared like the files. Each replica
// then folds them into one run of tables on top of its attached files, so that reads cost the same however many there were.

// addLists appends the entries of the change lists, once all the data files are listed.
func (c *content) addLists() {
	for i, e := range c.entries {
		for n, list := range e.Changes.GetLists() {
			c.entries = append(c.entries, entry{File: list, table: e.table, owner: i, list: n + 1})
			c.lists, c.size = c.lists+1, c.size+list.Size
		}
	}
}

// dataFiles returns the entries of the data files.
func (c *content) dataFiles() []entry { return c.entries[:len(c.entries)-c.lists] }

// baseTotals returns what a table's data files hold without their changes.
func (c *content) baseTotals(t table) backup.Totals {
	totals := t.expected
	for _, e := range c.entries[t.first:t.end] {
		changed := e.Changes.GetChanged().Plain()
		totals.Add(backup.Totals{Keys: -changed.Keys, Bytes: -changed.Bytes, Checksum: -changed.Checksum})
		totals.Add(e.Changes.GetBase().Plain())
	}
	return totals
}

// listsOf returns the change lists of the data files from first up to end.
func (d *download) listsOf(first, end int) []file {
	lists := d.files[len(d.files)-d.lists:]
	position := func(owner int) int {
		i, _ := slices.BinarySearchFunc(d.entries[len(d.files)-d.lists:], owner, func(e entry, owner int) int { return e.owner - owner })
		return i
	}
	return lists[position(first):position(end)]
}

// listDamage returns what the store has shown to be wrong with a table's change lists.
func (d *download) listDamage(t table) (reasons []string) {
	lists := d.listsOf(t.first, t.end)
	for i := range lists {
		if lists[i].damage != "" {
			reasons = append(reasons, lists[i].damage)
		}
	}
	return reasons
}

// applyChanges folds a download's change lists onto its attached files.
func (l *Loader) applyChanges(ctx context.Context, lease *engine.Lease, d *download) error {
	if d.lists == 0 {
		return nil
	}
	return l.reading.do(ctx, func() error {
		return lease.Overlay(func(add func(*backup.Record) error) (err error) {
			for i := 0; i < len(d.dataFiles()) && err == nil; i++ {
				if err = ctx.Err(); err == nil {
					err = d.foldLists(i, add)
				}
			}
			return err
		})
	})
}

var listParsers = sync.Pool{New: func() any { return new(backup.ListParser) }}

// foldLists passes the newest change of each key of one data file to add.
func (d *download) foldLists(owner int, add func(*backup.Record) error) error {
	e, files := d.entries[owner], d.listsOf(owner, owner+1)
	stored := make([][]byte, len(files))
	for i := range files {
		f := &files[i]
		stored[i] = make([]byte, f.Size)
		if _, err := d.pack.file.ReadAt(stored[i], f.offset); err != nil {
			return fmt.Errorf("%w: %w", errLocalCopy, err)
		}
		if xxh3.Hash(stored[i]) != f.xxh3 {
			return errLocalCopy
		}
	}
	invalid := func(why any) error {
		return mismatch{&pb.Damage{Table: e.table, Reason: fmt.Sprintf("the changes to %s have the right hashes but are not valid: %v", e.Name, why)}}
	}
	parser := listParsers.Get().(*backup.ListParser)
	defer listParsers.Put(parser)
	lists, err := parser.Parse(stored...)
	if err != nil {
		return invalid(err)
	}
	changes, prefixed := backup.Merge(lists...), backup.Record{Key: keys.Encode(e.table, nil)}
	for r := changes.Next(); r != nil; r = changes.Next() {
		if bytes.Compare(r.Key, e.Changes.FirstKey) < 0 || bytes.Compare(r.Key, e.Changes.LastKey) > 0 {
			return invalid("a key is outside the entry's bounds")
		}
		prefixed = backup.Record{Key: append(prefixed.Key[:keys.PrefixLen], r.Key...), Value: r.Value, Deleted: r.Deleted}
		if err := add(&prefixed); err != nil {
			return err
		}
	}
	return nil
}
