package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/longshore-db/longshore/internal/keys"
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
		span := keys.Span{Start: table.Smallest.UserKey, End: successor(table.Largest.UserKey)}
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

// CheckFile reads the whole of a file, bypassing the block cache, and compares each block with its
// checksum. Damage goes to Config.OnDamage, for the leases that still use the file, and is not an
// error. Neither is a file that has been deleted since it was listed.
func (e *Engine) CheckFile(ctx context.Context, file StoredFile, pace Pace) error {
	if err := e.enter(); err != nil {
		return err
	}
	defer e.leave()
	err := checkBlocks(ctx, e.data, e.readerOptions, file, pace)
	if ctx.Err() != nil || !isDamage(err) && !errors.Is(err, syscall.EIO) {
		return err
	}
	e.reportDamage(file.span, e.data.ObjProvider().Path(file.object), err)
	return nil
}

// CheckLog is CheckFile for all of the log database's files. A failed checksum there closes Broken.
func (d *Disk) CheckLog(ctx context.Context, pace Pace) error {
	files, err := storedFiles(d.db)
	if err != nil {
		return err
	}
	options := d.logOptions().MakeReaderOptions()
	for _, file := range files {
		err := checkBlocks(ctx, d.db, options, file, pace)
		if pebble.IsCorruptionError(err) {
			d.logDamaged(pebble.DataCorruptionInfo{Path: d.db.ObjProvider().Path(file.object), Details: err})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkBlocks returns nil for a file that db has let go of, whatever reading it gave.
func checkBlocks(ctx context.Context, db *pebble.DB, options sstable.ReaderOptions, file StoredFile, pace Pace) (err error) {
	objects, kind, number := db.ObjProvider(), file.object.FileType, file.object.DiskFileNum
	defer func() {
		if _, deleted := objects.Lookup(kind, number); deleted != nil && !errors.Is(err, ctx.Err()) {
			err = nil
		}
	}()
	readable, err := objects.OpenForReading(ctx, kind, number, objstorage.OpenOptions{})
	if err != nil {
		return err
	}
	// Pebble reads the blocks with a context of its own.
	return validateBlocks(ctx, pacedReader{readable, func(bytes int) error { return pace(ctx, bytes) }}, options)
}

// validateBlocks compares each block of a table with its checksum, and closes the file.
func validateBlocks(ctx context.Context, file objstorage.Readable, options sstable.ReaderOptions) (err error) {
	defer func() {
		if cause := recover(); cause != nil { // Pebble panics on some malformed tables
			err = fmt.Errorf("it is malformed: %v", cause)
		}
	}()
	ahead := newScanReader(file)
	reader, err := sstable.NewReader(ctx, ahead, options)
	if err != nil {
		return errors.Join(err, ahead.Close())
	}
	defer func() { _ = reader.Close() }()
	return reader.ValidateBlockChecksums()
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
