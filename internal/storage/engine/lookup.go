package engine

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"io"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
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

// A lookupMark is the value of a marked context.
type lookupMark struct {
	void atomic.Bool // the iterator has gone on to further keys
	read atomic.Bool // it has read an attached file
}

// lookupContext marks the reads of a point lookup.
var lookupContext = context.WithValue(context.Background(), lookupKey{}, new(lookupMark))

// noteRead notes a read of an attached file, and reports whether it is marked.
func noteRead(ctx context.Context) (marked bool) {
	mark, _ := ctx.Value(lookupKey{}).(*lookupMark)
	if mark != nil && !mark.read.Load() {
		mark.read.Store(true)
	}
	return mark != nil && !mark.void.Load()
}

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

// A seeker looks keys up as of the moment that an iterator shows. Each key gets a clone with marked reads, which costs
// more than a seek in cached blocks. So once cachedRun keys in a row have read no attached file, the last clone
// goes on without its mark, until a key does read one.
type seeker struct {
	moment *pebble.Iterator
	iter   *pebble.Iterator // the last clone, or nil
	mark   lookupMark
	marked context.Context
	cached int // keys in a row
	end    []byte
}

const cachedRun = 16

// lookUp calls use with a key's value, unless it fails. use must not keep the value.
func (s *seeker) lookUp(key []byte, use func(value []byte, found bool)) (err error) {
	if s.mark.read.Load() {
		s.mark.read.Store(false)
		s.cached = 0
	}
	if s.cached++; s.cached > cachedRun {
		s.mark.void.Store(true)
		s.end = append(append(s.end[:0], key...), 0)
		s.iter.SetBounds(key, s.end)
		return seek(s.iter, key, use)
	}
	if err := s.close(); err != nil {
		return err
	}
	if s.mark.void.Store(false); s.marked == nil {
		s.marked = context.WithValue(context.Background(), lookupKey{}, &s.mark)
	}
	if s.iter, err = s.moment.CloneWithContext(s.marked, pebble.CloneOptions{IterOptions: onlyKey(key)}); err != nil {
		return err
	}
	return seek(s.iter, key, use)
}

func (s *seeker) close() error {
	iter := s.iter
	if s.iter = nil; iter == nil {
		return nil
	}
	return iter.Close()
}

func onlyKey(key []byte) *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: key, UpperBound: successor(key)}
}

// seekOnce is seek, and closes iter.
func seekOnce(iter *pebble.Iterator, key []byte, use func(value []byte, found bool)) error {
	return cmp.Or(seek(iter, key, use), iter.Close())
}

// seek reads a key, and calls use unless that fails.
func seek(iter *pebble.Iterator, key []byte, use func(value []byte, found bool)) (err error) {
	var value []byte
	found := iter.SeekPrefixGE(key)
	if found {
		value, err = iter.ValueAndErr()
	}
	if err = cmp.Or(err, iter.Error()); err == nil {
		use(value, found)
	}
	return err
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

// note takes in a batch of writes. It passes over the puts of a bulk load, which would only push out the keys that clients are using.
func (w *writtenKeys) note(writes []keys.Write) {
	const bulk = 256
	for _, write := range writes {
		if write.Delete { // Pebble's Get goes on past a deletion
			slot, hash := w.slot(write.Key)
			slot.CompareAndSwap(hash, 0)
		} else if len(writes) < bulk {
			slot, hash := w.slot(write.Key)
			slot.Store(hash)
		}
	}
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
	noting  atomic.Bool // its reads fill the block cache, and are few enough to be noted
}

func (s *packStore) attached(x extent) *attachedReader {
	return &attachedReader{extentReader: extentReader{s, x}, large: largeBlocks{damage: &s.damage}}
}

func (r *attachedReader) ReadAt(ctx context.Context, p []byte, offset int64) error {
	r.noteCached(cachedRead{offset, offset + int64(len(p))})
	marked := noteRead(ctx)
	if !marked && r.noting.Load() && offset >= 0 && offset+int64(len(p)) <= r.size && r.store.tails.read(r.pack, p, r.offset+offset, true) {
		return nil
	}
	mayReadBefore := len(p) == objstorage.ReadBeforeForIndexAndFilter || offset == 0 && len(p) > objstorage.ReadBeforeForNewReader
	if mayReadBefore && marked {
		if unused := r.findDataEnd(ctx) - offset; unused > 0 && unused < int64(len(p)) {
			clear(p[:unused]) // should Pebble ever use these bytes, they fail their checksums
			p, offset = p[unused:], offset+unused
		}
	}
	err := r.extentReader.ReadAt(ctx, p, offset)
	if err == nil {
		end := offset + int64(len(p))
		oneBlock := marked && end < r.size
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
