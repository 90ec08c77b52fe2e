package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/base/parallel"
)

// Pace is called with the size of each read before it is made. It may wait, and its error ends the reading.
type Pace func(ctx context.Context, bytes int) error

// StoredFile is a table file that a database was using when it was listed: one of Pebble's own,
// or one that lies in a pack.
type StoredFile struct {
	// Number is higher for a newer file, and stays the same over a restart.
	Number uint64
	object objstorage.ObjectMetadata
	span   keys.Span // covers every part of the file that is in use
}

// StoredFiles lists the files that hold table data, by number.
func (e *Engine) StoredFiles() ([]StoredFile, error) {
	if err := e.enter(); err != nil {
		return nil, err
	}
	defer e.leave()
	return storedFiles(e.data)
}

func storedFiles(db *pebble.DB) ([]StoredFile, error) {
	levels, err := db.SSTables()
	if err != nil {
		return nil, err
	}
	spans := map[uint64]keys.Span{}
	for _, table := range slices.Concat(levels...) {
		number := uint64(table.BackingSSTNum)
		span := tableSpan(table)
		if other, ok := spans[number]; ok {
			span = hull(span, other)
		}
		spans[number] = span
	}
	files := map[uint64]StoredFile{}
	for _, object := range db.ObjProvider().List() {
		number := uint64(object.DiskFileNum)
		if span, ok := spans[number]; ok {
			files[number] = StoredFile{Number: number, object: object, span: span}
		}
	}
	return slices.SortedFunc(maps.Values(files), func(a, b StoredFile) int { return cmp.Compare(a.Number, b.Number) }), nil
}

// CheckFile reads the whole of a file, bypassing the block cache and the system's, and compares each block with its
// checksum. Damage goes to Config.OnDamage, for the leases whose parts of the file it affects, and is not an
// error. Neither is a file that has been deleted since it was listed.
func (e *Engine) CheckFile(ctx context.Context, file StoredFile, pace Pace) error {
	if err := e.enter(); err != nil {
		return err
	}
	defer e.leave()
	e.uncache(e.data, file)
	err := cmp.Or(checkBlocks(ctx, e.data, e.readerOptions, file, pace), e.packs.checkPresent(file.object))
	if ctx.Err() != nil || !isUnreadable(err) {
		return err
	}
	e.examine(file.span, e.data.ObjProvider().Path(file.object))
	return nil
}

// Uncache takes the files that hold span out of the system's cache, so that the next read of them meets any damage on the disk.
func (e *Engine) Uncache(ctx context.Context, span keys.Span) error {
	_, err := e.reread(ctx, span, func(_ context.Context, part filePart) error {
		e.uncache(e.data, StoredFile{object: part.file})
		return nil
	})
	return err
}

// Uncache is [Engine.Uncache] for the view's span.
func (v *View) Uncache(ctx context.Context) error { return v.engine.Uncache(ctx, v.span) }

// uncache takes one of db's files out of the system's cache, which would hide damage on the disk for as long as checks kept it there.
// The check reads it in again, and meets any error that this does.
func (d *Disk) uncache(db *pebble.DB, file StoredFile) {
	const largestPage = 2 << 20 // the system drops only pages that lie wholly in the range
	path, x := db.ObjProvider().Path(file.object), extent{}
	if file.object.IsExternal() {
		x = parseExtent(file.object.Remote.CustomObjectName)
		path, x.size = d.fs.PathJoin(d.path(packDir), packName(x.pack)), x.size+x.offset%largestPage+largestPage
	}
	if f, err := d.fs.Open(path); err == nil {
		if fd := f.Fd(); fd != vfs.InvalidFd {
			dropCached(fd, x.offset-x.offset%largestPage, x.size)
		}
		_ = f.Close() // read-only
	}
}

// CheckLog is CheckFile for all of the log database's files. Damage there, or a file that stays unreadable, closes Broken.
func (d *Disk) CheckLog(ctx context.Context, pace Pace) error {
	var path string
	check := func() (err error) {
		path, err = d.checkLogFiles(ctx, pace)
		return err
	}
	err := check()
	if errors.Is(err, syscall.EIO) {
		err = d.retryReads(ctx, check)
	}
	if pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) {
		d.logDamaged(pebble.DataCorruptionInfo{Path: path, Details: err})
	} else if errors.Is(err, ErrUnreadable) {
		d.ReadFailed(err)
	}
	return err
}

// checkLogFiles returns the first of the log database's files that fails its check, and why.
func (d *Disk) checkLogFiles(ctx context.Context, pace Pace) (path string, _ error) {
	files, err := storedFiles(d.db)
	if err != nil {
		return "", err
	}
	options := d.logOptions().MakeReaderOptions()
	for _, file := range files {
		d.uncache(d.db, file)
		err := checkBlocks(ctx, d.db, options, file, pace)
		if errors.Is(err, fs.ErrNotExist) {
			// Pebble deletes a file that it has compacted a moment before it forgets it.
			now, listErr := storedFiles(d.db)
			if !slices.ContainsFunc(now, func(f StoredFile) bool { return f.Number == file.Number }) {
				err = listErr
			}
		}
		if err != nil {
			return d.db.ObjProvider().Path(file.object), err
		}
	}
	return "", nil
}

// unpaced is the Pace of a check that something is waiting for.
func unpaced(ctx context.Context, _ int) error { return ctx.Err() }

// retryReads repeats work that has met an I/O error. The result is ErrUnreadable if it does so again
// and again, with a successful write and sync before and after each try.
func (d *Disk) retryReads(ctx context.Context, work func() error) (err error) {
	const tries, apart = 3, time.Second
	for range tries {
		if err := d.testWrite(); err != nil {
			return err
		}
		if !parallel.Sleep(ctx, apart) {
			return ctx.Err()
		}
		if err = work(); !errors.Is(err, syscall.EIO) {
			return err
		}
	}
	return cmp.Or(d.testWrite(), fmt.Errorf("%w: %w", ErrUnreadable, err))
}

// checkBlocks returns nil for a file that db has let go of, whatever reading it gave.
func checkBlocks(ctx context.Context, db *pebble.DB, options sstable.ReaderOptions, file StoredFile, pace Pace) (err error) {
	objects, kind, number := db.ObjProvider(), file.object.FileType, file.object.DiskFileNum
	defer func() {
		if _, deleted := objects.Lookup(kind, number); deleted != nil && !errors.Is(err, ctx.Err()) {
			err = nil
		}
	}()
	readable, err := openPastCache(ctx, db, file.object)
	if err != nil {
		return err
	}
	// Pebble reads the blocks with a context of its own.
	return validateBlocks(ctx, pacedReader{readable, func(bytes int) error { return pace(ctx, bytes) }}, options)
}

// validateBlocks compares each block of a table with its checksum, and closes the file.
func validateBlocks(ctx context.Context, file objstorage.Readable, options sstable.ReaderOptions) (err error) {
	defer catchMalformed(&err)
	ahead := newScanReader(file)
	if file.Size() <= scanWindow { // which makes one read of five
		if err := ahead.fill(ctx, 0); err != nil {
			return errors.Join(err, ahead.Close())
		}
	}
	reader, err := sstable.NewReader(ctx, ahead, options)
	if err != nil {
		return errors.Join(err, ahead.Close())
	}
	defer func() { _ = reader.Close() }()
	return reader.ValidateBlockChecksums()
}

// catchMalformed is deferred to turn Pebble's panic on some malformed tables into an error.
func catchMalformed(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("it is malformed: %v", cause)
	}
}

type pacedReader struct {
	objstorage.Readable
	pace func(bytes int) error
}

func (r pacedReader) ReadAt(ctx context.Context, p []byte, offset int64) error {
	if err := r.pace(len(p)); err != nil {
		return err
	}
	return r.Readable.ReadAt(ctx, p, offset)
}
