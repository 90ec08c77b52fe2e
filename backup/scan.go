package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
)

// ScanFile checks every rule of a data file's format, and returns the bounds and
// totals of its pairs. If each is not nil, it receives them as in [ReadFile].
func ScanFile(ctx context.Context, data io.ReaderAt, size int64, each func(key, value []byte)) (found File, err error) {
	err = withTable(ctx, data, size, func(table *sstable.Reader, format sstable.TableFormat) error {
		if err := checkLayout(ctx, table, format); err != nil {
			return err
		}
		pairs, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
		if err != nil {
			return err
		}
		defer pairs.Close()
		lookups, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
		if err != nil {
			return err
		}
		defer lookups.Close()
		var lost uint64 // the number of the first key that the index does not lead to
		for pair := pairs.First(); pair != nil; pair = pairs.Next() {
			key := pair.K.UserKey
			if err := checkRecord(pair.K); err != nil {
				return err
			}
			value, _, err := pair.Value(nil)
			if err == nil {
				err = CheckPair(key, value)
			}
			if err == nil {
				err = found.addPair(key, value)
			}
			if err != nil {
				return err
			}
			if lost == 0 && !format.BlockColumnar() { // only Pebble writes columns
				if hit := lookups.SeekGE(key, 0); hit == nil || !bytes.Equal(hit.K.UserKey, key) {
					lost = found.Keys
				}
			}
			if each != nil {
				each(key, value)
			}
		}
		if err := pairs.Error(); err != nil || lost == 0 {
			return err
		}
		return fmt.Errorf("its index does not lead to key number %d", lost)
	})
	return found, err
}

func checkRecord(key sstable.InternalKey) error {
	if key.Kind() != sstable.InternalKeyKindSet || key.SeqNum() != 0 {
		return fmt.Errorf("a record is a %s at sequence number %d, not a SET at 0", key.Kind(), uint64(key.SeqNum()))
	}
	return nil
}

// ScanEnds returns a data file's first and last key. It checks the file's layout and those two records, and decodes no other.
func ScanEnds(ctx context.Context, data io.ReaderAt, size int64) (first, last []byte, err error) {
	err = withTable(ctx, data, size, func(table *sstable.Reader, format sstable.TableFormat) error {
		if err := checkLayout(ctx, table, format); err != nil {
			return err
		}
		pairs, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
		if err != nil {
			return err
		}
		defer pairs.Close()
		if pair := pairs.First(); pair != nil {
			first, err = bytes.Clone(pair.K.UserKey), checkRecord(pair.K)
		}
		if err = errors.Join(err, pairs.Error()); err != nil {
			return err
		}
		if pair := pairs.Last(); pair != nil {
			last, err = bytes.Clone(pair.K.UserKey), checkRecord(pair.K)
		}
		return errors.Join(err, pairs.Error())
	})
	return first, last, err
}

// CountRecords reads only a data file's properties, and returns how many records it
// has, older versions and deletions included. It reports false unless the file is
// columnar, and so from Pebble's own writer, whose order, index and count can be trusted.
func CountRecords(ctx context.Context, data io.ReaderAt, size int64) (records uint64, ok bool) {
	err := withTable(ctx, data, size, func(table *sstable.Reader, format sstable.TableFormat) error {
		properties, err := table.ReadPropertiesBlock(ctx, nil)
		records, ok = properties.NumEntries, format.BlockColumnar()
		return err
	})
	return records, ok && err == nil
}

func withTable(ctx context.Context, data io.ReaderAt, size int64, use func(*sstable.Reader, sstable.TableFormat) error) (err error) {
	// Pebble trusts a block whose checksum is right. It panics if the block is malformed,
	// or has a compression or key schema that it does not know.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("it is malformed: %v", cause)
		}
	}()
	table, err := sstable.NewReader(ctx, readable{data, size}, sstable.ReaderOptions{KeySchemas: keySchemas})
	if err != nil {
		return err
	}
	defer table.Close()
	format, err := table.TableFormat()
	if err != nil {
		return err
	}
	return use(table, format)
}

var keySchemas = sstable.MakeKeySchemas(&keySchema)

// checkLayout refuses a file that a node cannot attach, or that would reach
// beyond its own pairs.
func checkLayout(ctx context.Context, table *sstable.Reader, format sstable.TableFormat) error {
	if format < sstable.TableFormatPebblev1 || format > sstable.TableFormatPebblev7 {
		return fmt.Errorf("its table format is %s, not one of Pebble's v1 to v7", format)
	}
	layout, err := table.Layout()
	if err != nil {
		return err
	}
	const notPairs = sstable.AttributeRangeDels | sstable.AttributeRangeKeySets | sstable.AttributeRangeKeyUnsets |
		sstable.AttributeRangeKeyDels | sstable.AttributeBlobValues
	if layout.RangeDel.Length > 0 || layout.RangeKey.Length > 0 || table.Attributes.Intersects(notPairs) {
		return errors.New("it holds range deletions, range keys or blob references, and not only pairs")
	}
	if !format.BlockColumnar() || len(layout.ValueBlock) > 0 {
		return table.ValidateBlockChecksums()
	}
	for _, filter := range layout.Filter { // reading the pairs checks every other block that is left
		read, err := table.BlockReader().Read(ctx, block.NoReadEnv, nil, filter.Handle, blockkind.Filter, func(*block.Metadata, []byte) error { return nil })
		if err != nil {
			return err
		}
		read.Release()
	}
	return nil
}

// readable is an objstorage.Readable.
type readable struct {
	data io.ReaderAt
	size int64
}

func (r readable) ReadAt(_ context.Context, p []byte, offset int64) error {
	n, err := r.data.ReadAt(p, offset)
	switch {
	case n == len(p):
		return nil
	case errors.Is(err, io.EOF):
		return io.ErrUnexpectedEOF
	}
	return err
}

func (r readable) Size() int64 { return r.size }
func (readable) Close() error  { return nil }

func (r readable) NewReadHandle(objstorage.ReadBeforeSize) objstorage.ReadHandle {
	return new(objstorage.MakeNoopReadHandle(r))
}
