package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

// Files are checked in memory, as many at once as fit the budget. A larger file
// is checked alone.
const (
	checkBudget    = 512 << 20
	parallelChecks = 128
)

// Check reads and verifies every data file of the given tables, many at once. It
// calls report once per file, one call at a time and in no set order, with nil or
// an [ErrDamaged] error. It fails itself only if the manifest is bad or the
// store cannot be read.
func (b *Backup) Check(ctx context.Context, tables []Table, report func(table int, f File, damage error)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	checks, checkCtx := errgroup.WithContext(ctx)
	budget := semaphore.NewWeighted(checkBudget)
	var reporting sync.Mutex
	err := b.Files(ctx, tables, func(table int, f File) error {
		cost := min(max(f.Size, checkBudget/parallelChecks), checkBudget)
		if budget.Acquire(checkCtx, cost) != nil {
			return context.Cause(checkCtx)
		}
		checks.Go(func() error {
			defer budget.Release(cost)
			err := ReadFile(checkCtx, b.src, f, nil)
			if err != nil && !errors.Is(err, ErrDamaged) {
				return err
			}
			reporting.Lock()
			defer reporting.Unlock()
			report(table, f, err)
			return nil
		})
		return nil
	})
	if err != nil {
		cancel()
		_ = checks.Wait() // err is the cause
		return err
	}
	return checks.Wait()
}

// ReadFile reads a data file into memory and verifies it against its entry: size,
// SHA-256, order, bounds, totals, and that it holds plain pairs and nothing else.
// A missing or wrong file is an [ErrDamaged] error. If each is not nil, it
// receives the pairs, which last only for the call.
func ReadFile(ctx context.Context, src Source, f File, each func(key, value []byte)) error {
	damaged := func(cause error) error { return fmt.Errorf("%w %s: %w", ErrDamaged, f.Name, cause) }
	data, err := readVerified(ctx, src, f.Name, f.Size, f.SHA256)
	if _, wrong := errors.AsType[mismatch](err); wrong {
		return damaged(err)
	} else if err != nil {
		return fmt.Errorf("read data file %s: %w", f.Name, err)
	}
	found, err := scanFile(ctx, data, each)
	switch {
	case err != nil:
		return damaged(err)
	case found.Totals != f.Totals:
		return damaged(fmt.Errorf("it holds %s, but the manifest gives %s", found.describe(), f.describe()))
	case !bytes.Equal(found.FirstKey, f.FirstKey) || !bytes.Equal(found.LastKey, f.LastKey):
		return damaged(fmt.Errorf("its keys run from %.64q to %.64q, but the manifest gives %.64q to %.64q", found.FirstKey, found.LastKey, f.FirstKey, f.LastKey))
	}
	return nil
}

// scanFile returns the bounds and totals of a file's pairs.
func scanFile(ctx context.Context, data []byte, each func(key, value []byte)) (found File, err error) {
	// Pebble trusts a block whose checksum is right, and panics if it is malformed.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("it is malformed: %v", cause)
		}
	}()
	table, err := sstable.NewReader(ctx, memoryFile(data), sstable.ReaderOptions{KeySchemas: sstable.MakeKeySchemas(&keySchema)})
	if err != nil {
		return File{}, err
	}
	defer table.Close()
	if err := checkLayout(table); err != nil {
		return File{}, err
	}
	pairs, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return File{}, err
	}
	defer pairs.Close()
	for pair := pairs.First(); pair != nil; pair = pairs.Next() {
		key := pair.K.UserKey
		if pair.Kind() != sstable.InternalKeyKindSet || pair.SeqNum() != 0 {
			return File{}, fmt.Errorf("key %.64q is a %s at sequence number %d, not a SET at 0", key, pair.Kind(), uint64(pair.SeqNum()))
		}
		value, _, err := pair.Value(nil)
		if err == nil {
			err = CheckPair(key, value)
		}
		if err == nil {
			err = found.addPair(key, value)
		}
		if err != nil {
			return File{}, err
		}
		if each != nil {
			each(key, value)
		}
	}
	return found, pairs.Error()
}

// checkLayout refuses a file that a node cannot attach, or that would reach
// beyond its own pairs.
func checkLayout(table *sstable.Reader) error {
	format, err := table.TableFormat()
	if err != nil {
		return err
	}
	if format < sstable.TableFormatPebblev1 || format > sstable.TableFormatPebblev7 {
		return fmt.Errorf("its table format is %s, not one of Pebble's v1 to v7", format)
	}
	layout, err := table.Layout()
	if err != nil {
		return err
	}
	if layout.RangeDel.Length > 0 || layout.RangeKey.Length > 0 || table.Attributes.Intersects(sstable.AttributeBlobValues) {
		return errors.New("it holds range deletions, range keys or blob references, and not only pairs")
	}
	return table.ValidateBlockChecksums()
}

// A memoryFile is an objstorage.Readable that shares its bytes.
type memoryFile []byte

func (m memoryFile) ReadAt(_ context.Context, p []byte, offset int64) error {
	if offset < 0 || offset > m.Size() || copy(p, m[offset:]) < len(p) {
		return io.ErrUnexpectedEOF
	}
	return nil
}

func (m memoryFile) Size() int64 { return int64(len(m)) }
func (memoryFile) Close() error  { return nil }

func (m memoryFile) NewReadHandle(objstorage.ReadBeforeSize) objstorage.ReadHandle {
	handle := objstorage.MakeNoopReadHandle(m)
	return &handle
}
