package engine

import (
	"bytes"
	"context"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/longshore-db/longshore/internal/base/keys"
)

// mayTravel reports whether an attached file can be attached elsewhere as it is: Pebble wrote it, and
// every key of it is shown and lies in span. Only the file can tell. Pebble gives a file that span
// divides its whole size, and does not divide one at all whose last key is span's end.
func (e *Engine) mayTravel(ctx context.Context, file *pebble.ExternalFile, span keys.Span) bool {
	if !span.Contains(file.EndKey) {
		return false
	}
	reader, err := sstable.NewReader(ctx, extentReader{e.packs, parseExtent(file.ObjName)}, e.readerOptions)
	if err != nil {
		return false // reading its pairs reports the trouble
	}
	defer func() { _ = reader.Close() }()
	if !writtenByPebble(reader) {
		return false
	}
	iter, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return false
	}
	defer func() { _ = iter.Close() }()
	if first := iter.First(); first == nil || !bytes.Equal(first.K.UserKey, file.StartKey[keys.PrefixLen:]) {
		return false
	}
	last := iter.Last()
	return last != nil && bytes.Equal(last.K.UserKey, file.EndKey[keys.PrefixLen:])
}

// writtenByPebble reports whether a file's properties can be believed. Only Pebble writes columns. A file of
// rows may come from any program, and need not record its sizes.
func writtenByPebble(reader *sstable.Reader) bool {
	format, err := reader.TableFormat()
	return err == nil && format.BlockColumnar()
}
