package load

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// A recovery point's data files may have change lists, and on top of those its tables may have slices. They are fetched, checked and shared like the files. Each replica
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
func (c *content) dataFiles() []entry { return c.entries[:len(c.entries)-c.lists-len(c.slices)] }

// baseTotals returns what a table's data files hold without their changes.
func (c *content) baseTotals(t table) backup.Totals {
	totals := t.expected
	totals.Subtract(t.sliced)
	for _, e := range c.entries[t.first:t.end] {
		totals.Subtract(e.Changes.GetChanged().Plain())
		totals.Add(e.Changes.GetBase().Plain())
	}
	return totals
}

// listsOf returns the change lists of the data files from first up to end.
func (d *download) listsOf(first, end int) []file {
	lists := d.files[len(d.dataFiles()):][:d.lists]
	position := func(owner int) int {
		i, _ := slices.BinarySearchFunc(d.entries[len(d.dataFiles()):][:d.lists], owner, func(e entry, owner int) int { return e.owner - owner })
		return i
	}
	return lists[position(first):position(end)]
}

// sliceFiles returns the states of the slices.
func (d *download) sliceFiles() []file { return d.files[len(d.files)-len(d.slices):] }

// listDamage returns what the store has shown to be wrong with a table's change lists and slices.
func (d *download) listDamage(t table) (reasons []string) {
	position := func(id uint64) int {
		i, _ := slices.BinarySearchFunc(d.slices, id, func(e entry, id uint64) int { return cmp.Compare(e.table, id) })
		return i
	}
	for _, files := range [][]file{d.listsOf(t.first, t.end), d.sliceFiles()[position(t.id):position(t.id+1)]} {
		for i := range files {
			if files[i].damage != "" {
				reasons = append(reasons, files[i].damage)
			}
		}
	}
	return reasons
}

// applyChanges folds a download's change lists and slices onto its attached files. It returns what the slices add to the
// totals outside the lease. Only those of a shard that is a piece of one table reach there.
func (l *Loader) applyChanges(ctx context.Context, lease *engine.Lease, o order, d *download) (outside backup.Totals, _ error) {
	if d.lists+len(d.slices) == 0 {
		return outside, nil
	}
	planned := d.size/100 + max(o.shard.StoredBytes-d.size, 0) // what placement leaves spare, and the growth that the plan counts
	for _, e := range d.entries[len(d.dataFiles()):] {
		planned += e.Size
	}
	unread := new(sliceReader)
	err := l.reading.do(ctx, func() error {
		return lease.Overlay(planned, l.DiskLimit(d.job.id), func(add func(*backup.Record) error) (err error) {
			unread = &sliceReader{download: d, span: lease.Span(), left: d.sliceFiles()}
			overlay := &backup.Overlay{More: unread.next, Emit: add}
			for i := 0; i < len(d.dataFiles()) && err == nil; i++ {
				if err = ctx.Err(); err == nil {
					err = d.foldLists(i, overlay.Add)
				}
			}
			if err != nil {
				return err
			}
			return overlay.Add(nil)
		})
	})
	return unread.outside, err
}

// A sliceReader goes through a download's slices, one range at a time.
type sliceReader struct {
	*download
	span    keys.Span
	left    []file
	outside backup.Totals
}

// next returns the net changes of the next range that has any within the span, with cluster keys.
func (r *sliceReader) next() (changes []backup.Change, _ error) {
	for len(r.left) > 0 && len(changes) == 0 {
		table, rangeStart := r.left[0].table, r.left[0].slice.Start
		start, end := r.span.Within(table)
		for ; len(r.left) > 0 && r.left[0].table == table && bytes.Equal(r.left[0].slice.Start, rangeStart); r.left = r.left[1:] {
			stored, err := r.readChecked(&r.left[0])
			if err != nil {
				return nil, err
			}
			slice := repository.SliceOf(r.left[0].slice)
			all, err := slice.Decode(stored)
			if err != nil {
				return nil, mismatch{&pb.Damage{Table: table, Reason: fmt.Sprintf("a slice in %s has the right hash but is not valid: %v", slice.Name, err)}}
			}
			own := backup.Between(all, start, end)
			if changes = append(changes, own...); len(own) < len(all) {
				r.outside.Add(slice.Delta)
				r.outside.Subtract(backup.Delta(own))
			}
		}
		changes = backup.Net(changes)
		for i := range changes {
			changes[i].Key = keys.Encode(table, changes[i].Key)
		}
	}
	return changes, nil
}

// readChecked returns the bytes of a list or slice from the pack.
func (d *download) readChecked(f *file) ([]byte, error) {
	stored := make([]byte, f.Size)
	if _, err := d.pack.file.ReadAt(stored, f.offset); err != nil {
		return nil, fmt.Errorf("%w: %w", errLocalCopy, err)
	}
	if xxh3.Hash(stored) != f.xxh3 {
		return nil, errLocalCopy
	}
	return stored, nil
}

var listParsers = sync.Pool{New: func() any { return new(backup.ListParser) }}

// foldLists passes the newest change of each key of one data file to add.
func (d *download) foldLists(owner int, add func(*backup.Record) error) error {
	e, files := d.entries[owner], d.listsOf(owner, owner+1)
	stored := make([][]byte, len(files))
	for i := range files {
		var err error
		if stored[i], err = d.readChecked(&files[i]); err != nil {
			return err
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
