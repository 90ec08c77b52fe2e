package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/rangekey"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/storage/space"
)

// Overlay durably applies puts and deletions on top of the lease's contents, as one run of tables, and leaves the
// files below as they are. records passes them to add, with cluster keys, in ascending order.
//
// No digest in a backup covers the new tables, so they are read back before Pebble gets them.
//
// Every replica pays for their compression, so they get the fastest if they then take no more than planned bytes.
// Otherwise records is called again, and they get the backup's. What they take beyond planned must fit within limit, or
// else Overlay fails with ErrDiskFull.
func (l *Lease) Overlay(planned int64, limit space.Limit, records func(add func(*backup.Record) error) error) error {
	fastest := l.engine.fastOptions
	fastest.Compression = sstable.FastestCompression
	planned += convertSlack
	if err := l.overlay(fastest, &conversion{most: planned, planned: planned}, records); !errors.Is(err, errOutgrown) {
		return err
	}
	return l.overlay(l.engine.tableOptions, &conversion{most: math.MaxInt64, planned: planned, limit: limit}, records)
}

// overlay fails with errOutgrown, and changes nothing, if the tables would take over c.most bytes.
func (l *Lease) overlay(options sstable.WriterOptions, c *conversion, records func(add func(*backup.Record) error) error) error {
	e, span := l.engine, l.Span()
	if err := e.enter(); err != nil {
		return err
	}
	defer e.leave()
	c.staging.engine = e
	defer c.staging.discard()
	defer func() { e.promised.Add(-c.unwritten.Load()) }()
	tables := rollingWriter{options: options, create: c.create}
	var written, found recordSums
	err := records(func(r *backup.Record) error {
		if !span.Contains(r.Key) {
			return fmt.Errorf("apply a change: %w %x", ErrOutside, span)
		}
		written.add(r)
		return tables.addRecord(r.Key, r.Value, r.Deleted)
	})
	if err = errors.Join(err, tables.finish()); c.written.Load() > c.most {
		return errOutgrown
	} else if c.outgrown.Load() {
		return fmt.Errorf("%w: a shard's changes do not fit", ErrDiskFull)
	}
	for _, path := range c.staging.paths {
		if err == nil {
			err = e.sumStaged(path, &found)
		}
	}
	switch {
	case err != nil || len(c.staging.paths) == 0:
		return err
	case found != written:
		return errors.New("a table of changes does not read back as it was written; check the disk")
	}
	return l.exclusively(func() error {
		l.untouched.Store(false)
		return e.localIngests.do(c.staging.paths...)
	})
}

type recordSums struct{ puts, deletions backup.Totals }

func (s *recordSums) add(r *backup.Record) {
	if r.Deleted {
		s.deletions.AddPair(r.Key, nil)
	} else {
		s.puts.AddPair(r.Key, r.Value)
	}
}

// sumStaged adds up the records that Pebble's readers will find in a table.
func (e *Engine) sumStaged(path string, sums *recordSums) error {
	file, err := e.fs.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := e.newReader(context.Background(), readable)
	if err != nil {
		return err
	}
	iter, err := reader.NewIter(block.IterTransforms{HideObsoletePoints: true}, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return errors.Join(err, reader.Close())
	}
	for kv := iter.First(); kv != nil && err == nil; kv = iter.Next() {
		r := backup.Record{Key: kv.K.UserKey, Deleted: kv.Kind() != sstable.InternalKeyKindSet}
		r.Value, _, err = kv.Value(nil)
		sums.add(&r)
	}
	return errors.Join(err, iter.Error(), iter.Close(), reader.Close())
}

// sumOverlaid sums a span of attached files with puts and deletions above them. It fails with errNeedsMerging on any other.
func (e *Engine) sumOverlaid(ctx context.Context, span keys.Span) (tableSums, error) {
	const maxHiddenBytes = 32 << 20
	if isEmpty(span) || e.enter() != nil {
		return nil, errNeedsMerging
	}
	defer e.leave()
	var (
		files        []*pebble.ExternalFile
		hidden       [][]byte
		hiddenBytes  []byte
		above, below tableSums
	)
	failures, last := e.readFailures.Load()+e.packs.readFailures.Load(), span.Start
	err := e.data.ScanInternal(e.ctx, block.CategoryUnknown, span.Start, span.End,
		func(key *pebble.InternalKey, lazy pebble.LazyValue, _ pebble.IteratorLevel) error {
			value, _, err := lazy.Value(nil)
			put := key.Kind() == sstable.InternalKeyKindSet
			if err != nil || len(files) == 0 || len(hiddenBytes) > maxHiddenBytes || !put && key.Kind() != sstable.InternalKeyKindDelete {
				return errNeedsMerging
			}
			hiddenBytes = append(hiddenBytes, key.UserKey...)
			last = hiddenBytes[len(hiddenBytes)-len(key.UserKey):]
			if hidden = append(hidden, last); put {
				above.add(key.UserKey, value)
			}
			return backup.CheckPair(key.UserKey[keys.PrefixLen:], value)
		},
		func(_, _ []byte, _ pebble.SeqNum) error { return errNeedsMerging },
		func(_, _ []byte, _ []rangekey.Key) error { return errNeedsMerging },
		nil,
		func(file *pebble.ExternalFile) error { files = append(files, file); return nil }) // all before any key
	// As in unchangedFiles, a read error ends the scan silently.
	if err != nil || !e.canPass(keys.Span{Start: last, End: span.End}) || failures != e.readFailures.Load()+e.packs.readFailures.Load() {
		return nil, errNeedsMerging
	}
	for _, file := range files {
		if err := e.sumFile(ctx, file, span, hidden, &below, e.computing(ctx)); err != nil {
			return nil, err
		}
	}
	var sums tableSums
	for _, t := range slices.SortedFunc(slices.Values(append(above, below...)), func(a, b TableTotals) int { return cmp.Compare(a.Table, b.Table) }) {
		sums.addTotals(t.Table, t.Totals)
	}
	return sums, nil
}
