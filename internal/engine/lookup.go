package engine

import (
	"context"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/longshore-db/longshore/backup"
)

// Pebble takes attached files for objects in a distant store, where requests cost more than bytes.
// To read an index that is not in its cache, it asks for the 512 KiB that end with that index, in
// case it needs a filter or a lower index from there. Nearly all of that is data blocks, which it
// never takes from this buffer. A get therefore marks its context, and its reads leave them out.
//
// A scan cannot do the same: its read-ahead may have the same length and place, and needs the data
// blocks. A get reads at most two of those from a file, and so never reads ahead.

type lookupKey struct{}

// lookupContext marks the reads of a point lookup.
var lookupContext = context.WithValue(context.Background(), lookupKey{}, true)

// attachedReader is the reader of an attached file that Pebble keeps while it has the file open.
type attachedReader struct {
	extentReader
	dataEnd atomic.Pointer[int64] // where the data blocks end, once that has been looked up; 0 if it is unknown
}

func (r *attachedReader) ReadAt(ctx context.Context, p []byte, offset int64) error {
	mayReadBefore := len(p) == objstorage.ReadBeforeForIndexAndFilter || offset == 0 && len(p) > objstorage.ReadBeforeForNewReader
	if mayReadBefore && ctx.Value(lookupKey{}) != nil {
		if unused := r.findDataEnd(ctx) - offset; unused > 0 && unused < int64(len(p)) {
			clear(p[:unused]) // should Pebble ever use these bytes, they fail their checksums
			p, offset = p[unused:], offset+unused
		}
	}
	return r.extentReader.ReadAt(ctx, p, offset)
}

func (r *attachedReader) findDataEnd(ctx context.Context) int64 {
	if known := r.dataEnd.Load(); known != nil {
		return *known
	}
	reader, err := sstable.NewReader(ctx, r.extentReader, sstable.ReaderOptions{KeySchemas: backupKeySchemas})
	if err != nil {
		return 0 // Pebble meets the error itself
	}
	defer func() { _ = reader.Close() }()
	properties, err := reader.ReadPropertiesBlock(ctx, nil)
	if err != nil {
		return 0
	}
	var end int64
	// Only Pebble writes columns. Another program's properties may say anything.
	if format, _ := reader.TableFormat(); format.BlockColumnar() && !reader.Attributes.Has(sstable.AttributeValueBlocks) {
		end = int64(properties.DataSize)
	}
	r.dataEnd.Store(&end)
	return end
}

var (
	backupKeySchema  = backup.WriterOptions().KeySchema
	backupKeySchemas = sstable.MakeKeySchemas(backupKeySchema)
)
