package engine

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
)

// exactSize is the number of logical bytes up to which Lease.Size counts the pairs themselves.
const exactSize = 4 << 20

// leastPerBlock is fewer logical bytes than a data block holds, unless it is its table's last. The smallest blocks
// are a flush's, which end at about 16 KiB with their overhead.
const leastPerBlock = 4 << 10

// Size is how much a lease holds.
type Size struct {
	// Stored is its bytes on this disk. For restored data that is the size of the backup's files.
	Stored int64
	// Logical is the bytes of its table-relative keys and of its values.
	Logical int64
}

// Size reads the lease's size from its tables' metadata. Both figures include overwritten and
// deleted pairs until a compaction removes them. If Logical could really be under 4 MiB, Size
// also reads up to that many bytes of pairs, and Logical is then exact.
func (l *Lease) Size(ctx context.Context) (Size, error) {
	l.drain()
	view, err := l.View() // keeps most of the tables on disk
	if err != nil {
		return Size{}, err
	}
	defer view.Close()
	e := l.engine
	unflushed, writes := l.recent.get(e.flushes.Load())
	levels, err := e.sizesByLevel(ctx, view.Span(), backing{})
	if err != nil {
		return Size{}, err
	}
	size := Size{Stored: unflushed, Logical: unflushed}
	var oldest, newer int64 // records in the lowest level, and records that may replace them
	for _, level := range levels {
		size.Stored += level.Stored
		size.Logical += level.Logical
		if level.records > 0 {
			oldest, newer = level.records, newer+oldest
		}
	}
	// Each of those may hide a pair of the largest size.
	if size.Stored > exactSize && size.Logical-(newer+writes)*(backup.MaxKey+backup.MaxValue) > exactSize {
		return size, nil
	}
	// But it touches only one of that level's blocks.
	if blocks := newer + writes + exactSize/leastPerBlock; size.Stored > exactSize && oldest > blocks && e.hasMoreBlocks(ctx, view.Span(), blocks) {
		return size, nil
	}
	var live int64
	err = view.Each(ctx, view.Span(), func(key, value []byte) error {
		if live += int64(len(key) - keys.PrefixLen + len(value)); live > exactSize {
			return errEnough
		}
		return nil
	})
	if live <= exactSize || live > size.Logical {
		size.Logical = live
	}
	return size, err
}

// hasMoreBlocks reports whether the lowest level that holds any of span is known to have more than so many full data blocks there.
func (e *Engine) hasMoreBlocks(ctx context.Context, span keys.Span, than int64) bool {
	if e.enter() != nil {
		return false
	}
	defer e.leave()
	levels, _ := e.tables.in(e.data, span) // without them nothing is known
	var lowest []pebble.SSTableInfo
	for _, tables := range levels {
		if len(tables) > 0 {
			lowest = tables
		}
	}
	for _, table := range lowest {
		file, err := e.fileOf(table)
		if err != nil {
			return false
		}
		part, err := e.readSizeIn(ctx, span, table, file)
		if than -= part.blocks; err != nil || than < 0 {
			return err == nil
		}
	}
	return false
}

// tableSize describes the part of some tables that lies in a span.
type tableSize struct {
	Size
	records int64
	blocks  int64 // full data blocks; only readSizeIn counts them
}

// sizesByLevel measures what lies in span. It leaves out the parts of one file, unless except is zero.
func (e *Engine) sizesByLevel(ctx context.Context, span keys.Span, except backing) ([]tableSize, error) {
	if err := e.enter(); err != nil {
		return nil, err
	}
	defer e.leave()
	measure := func() ([]tableSize, error) {
		levels, err := e.tables.in(e.data, span)
		sizes := make([]tableSize, len(levels))
		for i, tables := range levels {
			for _, table := range tables {
				file, err := e.fileOf(table)
				if err != nil {
					return nil, err
				}
				if b, _ := e.backingOf(table); b == except {
					continue
				}
				part, err := e.sizeIn(ctx, span, table, file)
				if err != nil {
					return nil, err
				}
				sizes[i].Stored += part.Stored
				sizes[i].Logical += part.Logical
				sizes[i].records += part.records
			}
		}
		return sizes, err
	}
	if sizes, err := measure(); !errors.Is(err, fs.ErrNotExist) {
		return sizes, err
	}
	e.tables.outdate() // a compaction has replaced one of them
	return measure()
}

// backingsOf returns the files of some tables, by number. A compaction may just have replaced some.
func (e *Engine) backingsOf(tables []pebble.SSTableInfo) map[uint64]objstorage.ObjectMetadata {
	files := map[uint64]objstorage.ObjectMetadata{}
	for _, table := range tables {
		if file, err := e.fileOf(table); err == nil {
			files[uint64(file.DiskFileNum)] = file
		}
	}
	return files
}

// sizeIn measures the part of a table that lies in span.
func (e *Engine) sizeIn(ctx context.Context, span keys.Span, table pebble.SSTableInfo, file objstorage.ObjectMetadata) (tableSize, error) {
	if stats := table.TableStats; holdsWholeFile(span, table, file) && stats.RawKeySize > 0 { // Pebble loads them in the background
		return shareOf(file, 1, table.Size, stats.RawKeySize+stats.RawValueSize, stats.NumEntries), nil
	}
	return e.readSizeIn(ctx, span, table, file)
}

// holdsWholeFile reports whether a table is all of its file, and lies in span.
func holdsWholeFile(span keys.Span, table pebble.SSTableInfo, file objstorage.ObjectMetadata) bool {
	whole := !table.Virtual
	if file.IsExternal() {
		whole = parseExtent(file.Remote.CustomObjectName).size == int64(table.Size)
	}
	return whole && span.Contains(table.Smallest.UserKey) && span.Contains(table.Largest.UserKey)
}

// shareOf returns the size of a share of a file, given the file's properties.
func shareOf(file objstorage.ObjectMetadata, share float64, stored, raw, records uint64) tableSize {
	const trailerLen = 8 // Pebble counts it as part of each key
	overhead := uint64(trailerLen + keys.PrefixLen)
	if file.IsExternal() {
		overhead = trailerLen
	}
	logical := raw - min(raw, records*overhead)
	return tableSize{Size: Size{int64(share * float64(stored)), int64(share * float64(logical))}, records: int64(share * float64(records))}
}

// readSizeIn is sizeIn from the file's own properties and index. Pebble's estimate for part of an
// attached file is wrong, because it looks keys up there with their table's prefix.
func (e *Engine) readSizeIn(ctx context.Context, span keys.Span, table pebble.SSTableInfo, file objstorage.ObjectMetadata) (tableSize, error) {
	first, last, whole := table.Smallest.UserKey, table.Largest.UserKey, holdsWholeFile(span, table, file)
	reader, err := e.openTable(ctx, file)
	if err != nil {
		return tableSize{}, err
	}
	defer func() { _ = reader.Close() }()
	part := span.Intersect(keys.Span{Start: first, End: successor(last)})
	if file.IsExternal() {
		prefix := first[:keys.PrefixLen]
		part = keys.Span{Start: bytes.TrimPrefix(part.Start, prefix), End: bytes.TrimPrefix(part.End, prefix)}
		if !writtenByPebble(reader) {
			return e.foreignSize(ctx, reader, part, whole)
		}
	}
	properties, err := reader.ReadPropertiesBlock(ctx, nil)
	if err != nil {
		return tableSize{}, err
	}
	share := 1.0
	if !whole {
		blocks, err := reader.EstimateDiskUsage(part.Start, part.End, sstable.NoReadEnv)
		if err != nil {
			return tableSize{}, err
		}
		share = min(float64(blocks)/float64(max(properties.DataSize, 1)), 1)
	}
	stored := reader.BlockReader().Readable().Size()
	size := shareOf(file, share, uint64(stored), properties.RawKeySize+properties.RawValueSize, properties.NumEntries)
	const partial = 2 // the blocks at its ends
	size.blocks = max(int64(share*float64(properties.NumDataBlocks))-partial, 0)
	return size, nil
}

// foreignSize measures part of an attached file of another program's, as earlier releases left them. It believes none
// of its properties: a whole file is taken to be uncompressed, and a part is read.
func (e *Engine) foreignSize(ctx context.Context, reader *sstable.Reader, part keys.Span, whole bool) (size tableSize, _ error) {
	stored := reader.BlockReader().Readable().Size()
	if whole {
		return tableSize{Size: Size{stored, stored}}, nil
	}
	iter, err := reader.NewIter(sstable.NoTransforms, part.Start, part.End, sstable.AssertNoBlobHandles)
	if err != nil {
		return size, err
	}
	for kv := iter.SeekGE(part.Start, 0); kv != nil && ctx.Err() == nil; kv = iter.Next() {
		size.Logical += int64(len(kv.K.UserKey) + kv.V.Len())
		size.records++
	}
	size.Stored = min(size.Logical, stored)
	return size, errors.Join(iter.Error(), iter.Close(), e.interrupted(ctx))
}

// recentWrites counts a lease's writes that may be only in a memtable. Time is measured in flushes.
type recentWrites struct {
	mu           sync.Mutex
	flushes      int64 // at the last write
	bytes, count int64
}

func (w *recentWrites) add(flushes, bytes, count int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.age(flushes)
	w.flushes, w.bytes, w.count = max(w.flushes, flushes), w.bytes+bytes, w.count+count
}

func (w *recentWrites) get(flushes int64) (bytes, count int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.age(flushes)
	return w.bytes, w.count
}

// age forgets flushed writes. The first flush to end may have begun before the last write. The bytes
// are dropped all the same, so as not to count twice; the count may only err upwards.
func (w *recentWrites) age(flushes int64) {
	if flushes > w.flushes {
		w.bytes = 0
	}
	if flushes > w.flushes+1 {
		w.count = 0
	}
}

// moveTo gives other a share of the bytes, and all of the count, since it is not known where the writes went.
func (w *recentWrites) moveTo(other *recentWrites, flushes int64, share float64) {
	bytes, count := w.get(flushes)
	moved := int64(share * float64(bytes))
	w.add(flushes, -moved, 0)
	other.add(flushes, moved, count)
}

// rewriteOptions returns how to write span's pairs so that they keep about their size. Data that
// came with snappy stays so, since otherwise a shard's size would depend on which replica leads.
func (e *Engine) rewriteOptions(span keys.Span) sstable.WriterOptions {
	levels, _ := e.tables.in(e.data, span) // without them, the smaller format is the safe one
	var snappy, other uint64
	for _, table := range slices.Concat(levels...) {
		if c := table.TableStats.CompressionType; c == sstable.SnappyCompression || c == sstable.FastestCompression {
			snappy += table.Size
		} else {
			other += table.Size
		}
	}
	if snappy > 20*other {
		return e.fastOptions
	}
	return e.tableOptions
}
