package engine

import (
	"context"
	"errors"
	"hash/maphash"
	"io"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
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
// blocks. A get reads at most two of those from a file, and so never reads ahead. An iterator that
// seeks several keys does, so a marked iterator seeks only one.

type lookupKey struct{}

// lookupContext marks the reads of a point lookup.
var lookupContext = context.WithValue(context.Background(), lookupKey{}, true)

// lookUp reads a key with marked reads. That takes an iterator, since Pebble's Get takes no context, and an
// iterator reads a block from every level even when a newer level has the key.
func lookUp(db *pebble.DB, key []byte) (value []byte, found bool, err error) {
	iter, err := db.NewIterWithContext(lookupContext, onlyKey(key))
	if err != nil {
		return nil, false, err
	}
	err = seekOnce(iter, key, func(stored []byte, present bool) {
		if found = present; found {
			value = append([]byte{}, stored...)
		}
	})
	return value, found, err
}

// lookUpAt is lookUp as of the moment that an iterator shows. use must not keep the value.
func lookUpAt(moment *pebble.Iterator, key []byte, use func(value []byte, found bool)) error {
	iter, err := moment.CloneWithContext(lookupContext, pebble.CloneOptions{IterOptions: onlyKey(key)})
	if err != nil {
		return err
	}
	return seekOnce(iter, key, use)
}

func onlyKey(key []byte) *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: key, UpperBound: successor(key)}
}

// seekOnce reads a key, calls use unless that fails, and closes iter.
func seekOnce(iter *pebble.Iterator, key []byte, use func(value []byte, found bool)) error {
	var value []byte
	found := iter.SeekPrefixGE(key)
	if found {
		value, _ = iter.ValueAndErr() // Close returns the error
	}
	if iter.Error() == nil {
		use(value, found)
	}
	return iter.Close()
}

// getNewest is lookUp for a key that has been put. It stops at the newest level that has the key,
// and so before any attached file.
func getNewest(db *pebble.DB, key []byte) (value []byte, found bool, err error) {
	stored, closer, err := db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	value = append([]byte{}, stored...)
	return value, true, closer.Close()
}

// writtenKeys holds the hashes of recently written keys. It forgets some and mistakes others, which costs
// only time, as lookUp and getNewest give the same answers.
type writtenKeys [1 << 16]atomic.Uint32

var writtenSeed = maphash.MakeSeed()

func (w *writtenKeys) slot(key []byte) (*atomic.Uint32, uint32) {
	hash := maphash.Bytes(writtenSeed, key)
	return &w[hash%uint64(len(w))], uint32(hash >> 32)
}

func (w *writtenKeys) add(key []byte) {
	slot, hash := w.slot(key)
	slot.Store(hash)
}

func (w *writtenKeys) remove(key []byte) {
	slot, hash := w.slot(key)
	slot.CompareAndSwap(hash, 0)
}

func (w *writtenKeys) has(key []byte) bool {
	slot, hash := w.slot(key)
	return slot.Load() == hash
}

// attachedReader is the reader of an attached file that Pebble keeps while it has the file open.
type attachedReader struct {
	extentReader
	dataEnd atomic.Pointer[int64] // where the data blocks end, once that has been looked up; 0 if it is unknown
	large   largeBlocks
}

func (s *packStore) attached(x extent) *attachedReader {
	return &attachedReader{extentReader: extentReader{s, x}, large: largeBlocks{damage: &s.damage}}
}

func (r *attachedReader) ReadAt(ctx context.Context, p []byte, offset int64) error {
	mayReadBefore := len(p) == objstorage.ReadBeforeForIndexAndFilter || offset == 0 && len(p) > objstorage.ReadBeforeForNewReader
	if mayReadBefore && ctx.Value(lookupKey{}) != nil {
		if unused := r.findDataEnd(ctx) - offset; unused > 0 && unused < int64(len(p)) {
			clear(p[:unused]) // should Pebble ever use these bytes, they fail their checksums
			p, offset = p[unused:], offset+unused
		}
	}
	err := r.extentReader.ReadAt(ctx, p, offset)
	if err == nil {
		end := offset + int64(len(p))
		oneBlock := ctx.Value(lookupKey{}) != nil && end < r.size
		rotten := oneBlock && !isSoundBlock(p) && (offset > 0 && !mayReadBefore || end <= r.findDataEnd(ctx))
		r.large.failQuickly(r.section, p, offset, rotten)
	}
	return err
}

func (r *attachedReader) section() (*io.SectionReader, error) {
	return io.NewSectionReader(packReader{r.store, r.pack}, r.offset, r.size), nil
}

// packReader is an io.ReaderAt for a whole pack.
type packReader struct {
	store *packStore
	id    uint64
}

func (r packReader) ReadAt(p []byte, offset int64) (int, error) {
	return r.store.readAt(r.id, p, offset)
}

func (r *attachedReader) NewReadHandle(objstorage.ReadBeforeSize) objstorage.ReadHandle {
	return new(objstorage.MakeNoopReadHandle(r))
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
	if writtenByPebble(reader) && !reader.Attributes.Has(sstable.AttributeValueBlocks) {
		end = int64(properties.DataSize)
	}
	r.dataEnd.Store(&end)
	return end
}

var (
	backupKeySchema  = backup.WriterOptions().KeySchema
	backupKeySchemas = sstable.MakeKeySchemas(backupKeySchema)
)
