package engine

import (
	"bytes"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"

	"github.com/longshore-db/longshore/internal/base/keys"
)

// A keySample stands for so many logical bytes, which end at its key.
type keySample struct {
	key   []byte
	bytes int64
}

// Divide is [View.Divide] for the lease as it is now.
func (l *Lease) Divide(ctx context.Context, span keys.Span, count int, size int64) (edges [][]byte) {
	view, err := l.View() // keeps most of the tables on disk
	if err != nil {
		return nil
	}
	defer view.Close()
	return view.Divide(ctx, span, count, size)
}

// Divide returns ascending keys that divide the start of span into up to count parts, of about size logical bytes each.
// They lie strictly inside both span and the view, and need not be keys of pairs. Divide reads only the indexes of the present tables,
// and overlooks memtables and any table that it cannot read, so a part may have any size. Once ctx ends, it returns what it has found.
func (v *View) Divide(ctx context.Context, span keys.Span, count int, size int64) (edges [][]byte) {
	e := v.engine
	if span = span.Intersect(v.span); isEmpty(span) || e.enter() != nil {
		return nil
	}
	defer e.leave()
	levels, _ := e.tables.in(e.data, span)
	tables := slices.Concat(levels...)
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	var samples []keySample
	// Each part passes its size by some of its last sample.
	for left := int64(count) * size * 5 / 4; left > 0 && len(tables) > 0 && ctx.Err() == nil; tables = tables[1:] {
		some, _ := e.sampleTable(ctx, tables[0])
		for _, sample := range some {
			// Between two tables' pairs, an index may have a key that is shorter than a table id.
			if len(sample.key) > keys.PrefixLen && span.Contains(sample.key) && !bytes.Equal(sample.key, span.Start) {
				samples, left = append(samples, sample), left-sample.bytes
			}
		}
	}
	slices.SortFunc(samples, func(a, b keySample) int { return bytes.Compare(a.key, b.key) })
	var part int64
	for _, sample := range samples {
		if part += sample.bytes; part >= size && len(edges) < count {
			edges, part = append(edges, sample.key), 0
		}
	}
	return slices.CompactFunc(edges, bytes.Equal)
}

// sampleTable returns a sample for each data block of a table, or one for the whole of a small table.
func (e *Engine) sampleTable(ctx context.Context, table pebble.SSTableInfo) (samples []keySample, _ error) {
	const smallTable = 128 << 10
	if stats := table.TableStats; table.Size <= smallTable {
		return []keySample{{bytes.Clone(table.Largest.UserKey), int64(max(table.Size, stats.RawKeySize+stats.RawValueSize))}}, nil
	}
	file, err := e.fileOf(table)
	if err != nil {
		return nil, err
	}
	reader, err := e.openTable(ctx, file)
	if err != nil {
		return nil, err
	}
	defer func() { _ = reader.Close() }()
	properties, err := reader.ReadPropertiesBlock(ctx, nil)
	if err != nil || !writtenByPebble(reader) {
		return nil, err
	}
	var prefix []byte
	if file.IsExternal() {
		prefix = table.Smallest.UserKey[:keys.PrefixLen]
	}
	shown, perBlock := tableSpan(table), (properties.RawKeySize+properties.RawValueSize)/max(properties.NumDataBlocks, 1)
	err = eachSeparator(ctx, reader, func(separator []byte) {
		if key := slices.Concat(prefix, separator); shown.Contains(key) {
			samples = append(samples, keySample{key, int64(perBlock)})
		}
	})
	return samples, err
}

// eachSeparator visits the keys that a columnar file's index has between its data blocks. visit must not keep them.
func eachSeparator(ctx context.Context, reader *sstable.Reader, visit func([]byte)) error {
	layout, err := reader.Layout() // this also shows that the index can be decoded
	if err != nil {
		return err
	}
	for _, handle := range layout.Index {
		index, err := reader.BlockReader().Read(ctx, block.NoReadEnv, nil, handle, blockkind.SSTableIndex, func(*block.Metadata, []byte) error { return nil })
		if err != nil {
			return err
		}
		var iter colblk.IndexIter
		_ = iter.Init(reader.Comparer, index.BlockData(), sstable.NoTransforms) // never fails
		for valid := iter.First(); valid; valid = iter.Next() {
			visit(iter.Separator())
		}
		index.Release()
	}
	return nil
}
