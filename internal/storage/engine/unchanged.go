package engine

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/rangekey"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
)

// unchangedFiles returns, in key order, attached files in span within whose bounds the view holds just what the
// file does. It may leave out any of them, and returns none if it cannot tell.
//
// It asks about the database as it is now, which is later than the view. That is sound because a write
// within a file's bounds stays above the file until a compaction replaces both. So a file with nothing
// above it now had nothing above it then, provided that the lease's contents have not been replaced.
func (v *View) unchangedFiles(ctx context.Context, span keys.Span) []*pebble.ExternalFile {
	e := v.engine
	if v.lease == nil || bytes.Compare(span.Start, span.End) >= 0 || e.enter() != nil {
		return nil
	}
	defer e.leave()
	v.lease.drain()
	failures := e.readFailures.Load() + e.packs.readFailures.Load()
	var files, unchanged []*pebble.ExternalFile // files holds those that the scan has yet to pass
	last, unpaid := slices.Clone(span.Start), 0
	err := e.data.ScanInternal(context.Background(), block.CategoryUnknown, span.Start, span.End,
		func(key *pebble.InternalKey, value pebble.LazyValue, _ pebble.IteratorLevel) error {
			for ; len(files) > 0 && bytes.Compare(files[0].StartKey, key.UserKey) <= 0; files = files[1:] {
				if bytes.Compare(files[0].EndKey, key.UserKey) < 0 {
					unchanged = append(unchanged, files[0])
				}
			}
			if len(files) == 0 {
				return errEnough
			}
			last = append(last[:0], key.UserKey...)
			if unpaid += len(key.UserKey) + value.Len(); unpaid < checkEvery {
				return nil
			}
			defer func() { unpaid = 0 }()
			return errors.Join(e.budget.Wait(ctx, int64(unpaid)), e.interrupted(ctx))
		},
		func(_, _ []byte, _ pebble.SeqNum) error { return errNeedsMerging },
		func(_, _ []byte, _ []rangekey.Key) error { return errNeedsMerging },
		nil,
		func(file *pebble.ExternalFile) error { // Pebble names all the files before any key
			if file.EndKeyIsInclusive && int64(file.Size) == parseExtent(file.ObjName).size { // or else it has been divided
				files = append(files, file)
			}
			return nil
		})
	// A read error ends Pebble's scan as if no key were left. One that lasts is met again by an
	// ordinary iterator at the same place, and one that does not has been counted.
	ended := err == nil && e.canPass(keys.Span{Start: last, End: span.End})
	if !ended && !errors.Is(err, errEnough) || failures != e.readFailures.Load()+e.packs.readFailures.Load() || v.lease.changes.Load() != v.changes {
		return nil
	}
	return append(unchanged, files...)
}

// canPass reports whether an iterator can read the first key of span and the one after it.
func (e *Engine) canPass(span keys.Span) bool {
	iter, err := e.data.NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	if err != nil {
		return false
	}
	if iter.First() {
		iter.Next()
	}
	return iter.Close() == nil
}

// Open counts the failures to open and read a database's files.
func (f databaseFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil {
		f.disk.readFailures.Add(1)
		return nil, err
	}
	watched := watchedFile{File: file, failures: &f.disk.readFailures}
	if strings.HasSuffix(name, ".sst") {
		watched.large = &largeBlocks{damage: &f.disk.damage}
	}
	return f.wholeRecords(name, watched)
}

type watchedFile struct {
	vfs.File
	failures *atomic.Int64
	large    *largeBlocks // nil unless it is a table
}

func (f watchedFile) ReadAt(p []byte, offset int64) (n int, err error) {
	err = readTable(func() (err error) {
		n, err = f.File.ReadAt(p, offset)
		return err
	})
	if err != nil {
		f.failures.Add(1)
		return n, err
	}
	if f.large == nil {
		return n, nil
	}
	// Pebble reads a local table block by block. The engine's own scans read a window at once, or up to the end.
	rotten := len(p) != scanWindow && !isSoundBlock(p) && !f.endsAt(offset+int64(n))
	f.large.failQuickly(f.section, p, offset, rotten)
	return n, nil
}

func (f watchedFile) endsAt(offset int64) bool {
	info, err := f.File.Stat()
	return err == nil && info.Size() == offset
}

func (f watchedFile) section() (*io.SectionReader, error) {
	info, err := f.File.Stat()
	if err != nil {
		return nil, err
	}
	return io.NewSectionReader(f.File, 0, info.Size()), nil
}

func (f watchedFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	if err != nil {
		f.failures.Add(1)
	}
	return info, err
}

// An UnchangedFile is a backup's data file, within whose bounds a view holds just what the file does.
type UnchangedFile struct {
	// First and Last are cluster keys of one table. The file may have more pairs beyond them, which are hidden.
	First, Last []byte
	Size        int64
	// Summary may be nil. With one, no pair is hidden.
	Summary *Summary

	engine *Engine
	extent extent
}

// UnchangedFiles returns, in key order, some of the unchanged files in a part of the view's span. They can be read until it is closed.
func (v *View) UnchangedFiles(ctx context.Context, span keys.Span) (files []UnchangedFile) {
	for _, f := range v.unchangedFiles(ctx, span) {
		if span.Contains(f.EndKey) { // Pebble does not divide a file whose last key is the span's end
			files = append(files, UnchangedFile{f.StartKey, f.EndKey, int64(f.Size), summaryOf(f), v.engine, parseExtent(f.ObjName)})
		}
	}
	return files
}

// Read fills data, which has the file's size, within the disk's budget. It checks the bytes only if the file has a summary.
func (f UnchangedFile) Read(ctx context.Context, data []byte) error {
	e := f.engine
	if err := e.enter(); err != nil {
		return err
	}
	defer e.leave()
	var sum xxh3.Hasher
	for at := int64(0); at < f.Size; at += checkEvery {
		chunk := data[at:min(at+checkEvery, f.Size)]
		if err := cmp.Or(e.budget.Wait(ctx, int64(len(chunk))), e.interrupted(ctx), extentReader{e.packs, f.extent}.ReadAt(ctx, chunk, at)); err != nil {
			return err
		}
		_, _ = sum.Write(chunk) // hashing cannot fail
	}
	if f.Summary != nil && sum.Sum64() != f.Summary.XXH3 {
		return fmt.Errorf("%s has changed on the disk", f.extent.name())
	}
	return nil
}

// Each visits each pair, given the bytes of a file that has a summary. It fails unless they add up to its totals.
func (f UnchangedFile) Each(ctx context.Context, data []byte, visit func(key, value []byte)) (err error) {
	defer func() {
		if cause := recover(); cause != nil { // as in sumFile
			err = fmt.Errorf("%s is malformed: %v", f.extent.name(), cause)
		}
	}()
	blocks := blockReaders.Get().(*blockReader)
	defer blockReaders.Put(blocks)
	if err := blocks.open(ctx, memoryFile{bytes.NewReader(data), data}); err != nil {
		return err
	}
	totals, err := blocks.sum(ctx, backup.Summer{Each: visit}, 0, f.First[keys.PrefixLen:], successor(f.Last)[keys.PrefixLen:], nil, func(stored int64) error {
		f.engine.budget.Compute(ctx, stored)
		return ctx.Err()
	})
	if err == nil && totals != f.Summary.Totals {
		return fmt.Errorf("%s does not have the totals that it was restored with", f.extent.name())
	}
	return err
}

// memoryFile is peekable.
type memoryFile struct {
	*bytes.Reader
	data []byte
}

func (f memoryFile) peek(_ context.Context, offset int64, size int) ([]byte, error) {
	if offset < 0 || offset > int64(len(f.data)-size) {
		return nil, io.ErrUnexpectedEOF
	}
	return f.data[offset:][:size], nil
}

func (f memoryFile) ReadAt(_ context.Context, p []byte, offset int64) error {
	_, err := f.Reader.ReadAt(p, offset)
	return err
}

func (memoryFile) Close() error { return nil }

func (f memoryFile) NewReadHandle(objstorage.ReadBeforeSize) objstorage.ReadHandle {
	return new(objstorage.MakeNoopReadHandle(f))
}
