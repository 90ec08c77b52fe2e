package engine

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"

	"github.com/longshore-db/longshore/internal/base/keys"
)

// Verify returns the same as Totals, and fails like [Engine.Reread] if anything that the files hold in span cannot be read.
//
// The database's iterator may take its blocks from the cache, so the files that it has summed are read again, and their blocks
// compared with their checksums. An attached file with nothing above it, and only a few sound blocks in the cache, is read only once, as a restore reads it back.
func (v *View) Verify(ctx context.Context, span keys.Span) ([]TableTotals, error) {
	var files []*pebble.ExternalFile
	if part := span.Intersect(v.span); v.engine.attachedBytes(part) >= worthAsking {
		files = v.unchangedFiles(ctx, part)
	}
	return v.verify(ctx, span, files)
}

// attachedBytes returns the size of the attached files that overlap span, or 0 if it cannot tell.
func (e *Engine) attachedBytes(span keys.Span) (size uint64) {
	if isEmpty(span) || e.enter() != nil {
		return 0
	}
	defer e.leave()
	tables, _ := e.tablesIn(span)
	for _, table := range tables {
		if table.BackingType == pebble.BackingTypeExternal {
			size += table.Size
		}
	}
	return size
}

// verify is Verify, given some of the unchanged files in span.
func (v *View) verify(ctx context.Context, span keys.Span, files []*pebble.ExternalFile) ([]TableTotals, error) {
	var tables tableSums
	var summed []keys.Span // in order, each from one file
	rest := span.Intersect(v.span)
	iterateTo := func(end []byte) error {
		return v.Each(ctx, keys.Span{Start: rest.Start, End: end}, func(key, value []byte) error {
			tables.add(key, value)
			return nil
		})
	}
	for _, file := range files {
		part := rest.Intersect(keys.Span{Start: file.StartKey, End: successor(file.EndKey)})
		if !v.cacheAgrees(ctx, file, part) {
			continue
		}
		own, err := v.engine.sumFromDisk(ctx, file, part)
		if stopped := v.engine.interrupted(ctx); stopped != nil {
			return nil, stopped
		} else if err != nil || isEmpty(part) {
			continue // the two passes find out what is wrong, if anything
		}
		if err := iterateTo(part.Start); err != nil {
			return nil, err
		}
		for _, t := range own {
			tables.addTotals(t.Table, t.Totals)
		}
		summed, rest.Start = append(summed, part), part.End
	}
	if err := iterateTo(rest.End); err != nil {
		return nil, err
	}
	if err := v.checkFiles(ctx, span, summed); err != nil {
		return nil, err
	}
	return tables, nil
}

// CheckFiles is the part of [View.Verify] that reads past the block cache, for a caller that walks the pairs itself.
func (v *View) CheckFiles(ctx context.Context, span keys.Span) error {
	return v.checkFiles(ctx, span, nil)
}

// checkFiles passes over the pairs in summed, which have just been read from their files.
func (v *View) checkFiles(ctx context.Context, span keys.Span, summed []keys.Span) error {
	return v.engine.rereadAndReport(ctx, span, func(ctx context.Context, part filePart) error {
		i, found := slices.BinarySearchFunc(summed, part.Start, func(s keys.Span, key []byte) int { return bytes.Compare(s.Start, key) })
		if found && part.file.IsExternal() && bytes.Equal(summed[i].End, part.End) || part.whole && v.engine.checkDataBlocks(ctx, part.file) == nil {
			part.End = successor(part.Start) // which still reads the properties and the filter
		}
		return v.engine.readPart(ctx, part)
	})
}

// sumFromDisk sums a part of an attached file, within the disk's budget.
func (e *Engine) sumFromDisk(ctx context.Context, file *pebble.ExternalFile, part keys.Span) (tables tableSums, err error) {
	if err := e.enter(); err != nil {
		return nil, err
	}
	defer e.leave()
	pay, settle := e.paying(ctx)
	err = e.sumFile(ctx, file, part, nil, &tables, pay)
	return tables, cmp.Or(err, settle())
}

// checkDataBlocks compares the blocks that hold a file's pairs with their checksums, within the disk's budget.
// Unlike Pebble's own check, it does not decompress them.
func (e *Engine) checkDataBlocks(ctx context.Context, object objstorage.ObjectMetadata) (err error) {
	defer catchMalformed(&err)
	file, err := openPastCache(ctx, e.data, object)
	if err != nil {
		return err
	}
	scan := newScanReader(file)
	table, err := e.newReader(ctx, scan)
	if err != nil {
		return err
	}
	defer func() { _ = table.Close() }()
	layout, err := table.Layout()
	if err != nil || len(layout.ValueBlock) > 0 {
		return cmp.Or(err, errNeedsMerging)
	}
	blocks := blockReaders.Get().(*blockReader)
	defer blockReaders.Put(blocks)
	blocks.file, blocks.checksum = scan, table.BlockReader().ChecksumType()
	pay, settle := e.paying(ctx)
	for _, data := range layout.Data {
		if _, err := blocks.read(ctx, data.Handle); err != nil {
			return err
		}
		if err := pay(int64(data.Length)); err != nil {
			return err
		}
	}
	return settle()
}

// paying returns a function that pays the disk's budget for blocks, several at a time, and one that pays what is left.
func (e *Engine) paying(ctx context.Context) (pay func(stored int64) error, settle func() error) {
	var unpaid int64
	settle = func() (err error) {
		err, unpaid = cmp.Or(e.budget.Wait(ctx, unpaid), e.interrupted(ctx)), 0
		return err
	}
	return func(stored int64) error {
		if unpaid += stored; unpaid < scanWindow {
			return nil
		}
		return settle()
	}, settle
}
