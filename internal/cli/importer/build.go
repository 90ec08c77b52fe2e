package importer

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/limits"
)

// heldChunks is how much input, in chunks, must be in order before any is stored. Most input that is not sorted shows it by then.
const heldChunks = 4

// A builder makes the data files of an import. While the input is in order, it goes straight into files. From the first
// chunk that is not, the rest is spilled, and is merged with those files at the end. Only the files that it falls into are written again.
type builder struct {
	lanes  lanes
	sorter sorter
	out    output

	held    *chunk // the start of the input; nil once that is stored or spilled
	lastKey []byte // the greatest sort key that was in order

	// In the merge: the entries of the input that was in order, and what is left of one that was read back.
	early    []*entry
	readBack chunk
	next     int
	replaced []string // names of files
}

// build stores the pairs that r reads, and returns their entries in order.
func build(ctx context.Context, r *reader, a *attempt) ([]*entry, error) {
	b := &builder{
		sorter: sorter{dir: r.TempDir, fanIn: cmp.Or(r.fanIn, mergeFanIn())},
		held:   new(chunk),
		out: output{
			inputs: r.inputs, onDuplicate: r.OnDuplicate,
			attempt: a, key: r.Key.ObjectKey(), fileSize: limits.Buffer(cmp.Or(r.FileSize, DefaultFileSize)),
		},
	}
	b.lanes.sorter, b.lanes.chunkSize = &b.sorter, cmp.Or(r.chunkSize, int(limits.Buffer(heldChunks*chunkSize)/heldChunks))
	defer b.sorter.close()

	b.out.begin(ctx)
	err := b.lanes.readInOrder(b.out.ctx, r.startAll, b.collect)
	if err == nil && b.held != nil {
		err = b.held.each(b.out.add)
	}
	if err = b.out.end(err); err == nil && len(b.sorter.runs) > 0 {
		b.early = b.out.entries
		b.out.begin(ctx)
		err = b.out.end(b.merge())
	}
	if err != nil {
		return nil, err
	}
	stored := b.out.dropped
	for _, e := range b.out.entries {
		stored.Add(e.Totals)
	}
	if stored != b.sorter.totals {
		return nil, fmt.Errorf("sorting changed the data (%v became %v); check the disk that holds temporary files", b.sorter.totals, stored)
	}
	for _, name := range b.replaced {
		if err := a.Delete(ctx, name); err != nil {
			r.warn(fmt.Errorf("unused files remain under data/%s, since the input was sorted only at its start: %w", a.id, err))
			break
		}
	}
	return b.out.entries, nil
}

// collect takes the next sorted chunk of the input.
func (b *builder) collect(c *chunk) error {
	if b.lanes.unordered.Load() || bytes.Compare(c.at(0).sortKey(), b.lastKey) < 0 {
		b.lanes.unordered.Store(true)
		if held := b.held; held != nil {
			b.held = nil
			held.sort() // a key that two chunks share may be out of the order of ranks
			if err := b.sorter.spillChunk(held); err != nil {
				return err
			}
		}
		return b.sorter.spillChunk(c)
	}
	defer c.free()
	b.lastKey = append(b.lastKey[:0], c.at(len(c.order)-1).sortKey()...)
	if b.held == nil {
		return c.each(b.out.add)
	}
	if b.held.addAll(c); b.held.size() < heldChunks*b.lanes.chunkSize {
		return nil
	}
	held := b.held
	b.held = nil
	return held.each(b.out.add)
}

// merge passes the spilled records and the early entries to the output, in order.
func (b *builder) merge() error {
	if err := b.sorter.each(b.out.ctx, func(r record) error {
		if err := b.passEarly(r.sortKey()); err != nil {
			return err
		}
		return b.out.add(r)
	}); err != nil {
		return err
	}
	return b.passEarly([]byte{0xff}) // after every table's name, which begins with a byte below 0xf5
}

// passEarly passes on what was in order, up to and with a sort key. It reads back the file whose range has that key.
func (b *builder) passEarly(limit []byte) error {
	for {
		for ; b.next < len(b.readBack.order); b.next++ {
			r := b.readBack.at(b.next)
			if bytes.Compare(r.sortKey(), limit) > 0 {
				return nil
			}
			if err := b.out.add(r); err != nil {
				return err
			}
		}
		if len(b.early) == 0 {
			return nil
		}
		e := b.early[0]
		if b.lastKey = appendSortKey(b.lastKey[:0], e.Table, e.FirstKey); bytes.Compare(b.lastKey, limit) > 0 {
			return nil
		}
		b.early = b.early[1:]
		pass := b.readEarly
		if e.Keys == 0 || bytes.Compare(appendSortKey(b.lastKey[:0], e.Table, e.LastKey), limit) < 0 {
			pass = b.out.keep
		}
		if err := pass(e); err != nil {
			return err
		}
	}
}

// readEarly reads a file back. Its pairs came before all that were spilled, so its own rank orders any of them against those.
func (b *builder) readEarly(e *entry) error {
	b.readBack, b.next = chunk{arena: b.readBack.arena[:0], order: b.readBack.order[:0]}, 0
	b.replaced = append(b.replaced, e.Name)
	return backup.DataReader{Source: b.out.attempt, Key: b.out.key}.ReadFile(b.out.ctx, e.File, func(key, value []byte) {
		b.readBack.add(e.rank|inexactRank, e.Table, key, value)
	})
}
