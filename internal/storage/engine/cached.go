package engine

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/longshore-db/longshore/internal/base/keys"
)

// Pebble checks a block when it reads it from the disk, and never again in its cache. So a sum of what clients would get must
// pass through the cache, wherever that may hold a block. Pebble does not tell, but all its reads of attached files come here.

const (
	// endingBytes covers a file's footer and its list of other blocks. Pebble opens every file and reads the properties, which come
	// just before those. No read of pairs ends so late.
	endingBytes = 256
	// After mostNoted reads, any block of a file may be cached. A restore takes a few, at the file's edges.
	mostNoted = 8
)

// A cachedRead is a range of an attached file's bytes that Pebble has read in this run.
type cachedRead struct{ start, end int64 }

type pastCacheKey struct{}

// openPastCache opens one of db's files for a reader that has no block cache.
func openPastCache(ctx context.Context, db *pebble.DB, file objstorage.ObjectMetadata) (objstorage.Readable, error) {
	return db.ObjProvider().OpenForReading(context.WithValue(ctx, pastCacheKey{}, true), file.FileType, file.DiskFileNum, objstorage.OpenOptions{})
}

func (r *attachedReader) noteCached(read cachedRead) {
	if read.end >= r.size-endingBytes || !r.noting.Load() {
		return
	}
	r.store.mu.Lock()
	defer r.store.mu.Unlock()
	if file := r.store.files[r.pack]; file == nil || len(file.cached[r.offset]) == mostNoted {
		r.noting.Store(false)
	} else if file.cached == nil {
		file.cached = map[int64][]cachedRead{r.offset: {read}}
	} else if !slices.Contains(file.cached[r.offset], read) {
		file.cached[r.offset] = append(file.cached[r.offset], read)
	}
}

// cachedReads returns Pebble's reads of an attached file, if it knows them all.
func (s *packStore) cachedReads(x extent) (_ []cachedRead, all bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if pack := s.files[x.pack]; pack != nil {
		return pack.cached[x.offset], len(pack.cached[x.offset]) < mostNoted
	}
	return nil, false
}

// cacheAgrees reports whether the cache is known to hold no other pairs than the disk, for a part of an unchanged file.
func (v *View) cacheAgrees(ctx context.Context, file *pebble.ExternalFile, part keys.Span) bool {
	spans, err := v.engine.cachedSpans(ctx, file)
	return err == nil && !slices.ContainsFunc(spans, func(span keys.Span) bool {
		if span = span.Intersect(part); isEmpty(span) {
			return false
		}
		served, err := v.Totals(ctx, span)
		stored, diskErr := v.engine.sumFromDisk(ctx, file, span)
		return err != nil || diskErr != nil || !slices.Equal(served, stored)
	})
}

// cachedSpans returns the keys of an attached file's blocks that may be in the cache, or errNeedsMerging if those may be many.
func (e *Engine) cachedSpans(ctx context.Context, file *pebble.ExternalFile) (spans []keys.Span, err error) {
	x := parseExtent(file.ObjName)
	reads, all := e.packs.cachedReads(x)
	if !all {
		return nil, errNeedsMerging
	} else if len(reads) == 0 {
		return nil, nil
	} else if err := e.enter(); err != nil {
		return nil, err
	}
	defer e.leave()
	defer catchMalformed(&err)
	scan := newScanReader(extentReader{e.packs, x})
	defer func() { _ = scan.Close() }()
	blocks := blockReaders.Get().(*blockReader)
	defer blockReaders.Put(blocks)
	if err := blocks.open(ctx, scan); err != nil {
		return nil, err
	}
	for _, read := range reads {
		first := slices.IndexFunc(blocks.handles, func(h block.HandleWithProperties) bool { return endOf(h.Handle) > read.start })
		if first < 0 || read.end == blocks.indexEnd { // Pebble takes no pairs from what it reads before an index
			continue
		}
		last := first
		for last+1 < len(blocks.handles) && int64(blocks.handles[last+1].Offset) < read.end {
			last++
		}
		if err := blocks.load(ctx, first); err != nil {
			return nil, err
		}
		start := slices.Concat(file.SyntheticPrefix, blocks.iter.First().K.UserKey)
		if err := blocks.load(ctx, last); err != nil {
			return nil, err
		}
		spans = append(spans, keys.Span{Start: start, End: successor(slices.Concat(file.SyntheticPrefix, blocks.iter.Last().K.UserKey))})
	}
	return spans, nil
}

// endOf returns the offset that follows a block and its trailer.
func endOf(h block.Handle) int64 { return int64(h.Offset+h.Length) + block.TrailerLen }
