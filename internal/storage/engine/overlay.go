package engine

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/longshore-db/longshore/backup"
)

// Overlay durably applies puts and deletions on top of the lease's contents, as one run of tables, and leaves the
// files below as they are. records passes them to add, with cluster keys, in ascending order.
//
// No digest in a backup covers the new tables, so they are read back before Pebble gets them.
func (l *Lease) Overlay(records func(add func(*backup.Record) error) error) error {
	e, span := l.engine, l.Span()
	if err := e.enter(); err != nil {
		return err
	}
	defer e.leave()
	c := &conversion{staging: staging{engine: e}, grows: true}
	defer c.staging.discard()
	defer func() { e.promised.Add(-c.unwritten.Load()) }()
	tables := tableCutter{options: e.fastOptions, create: c.create}
	var written, found recordSums
	err := records(func(r *backup.Record) error {
		if !span.Contains(r.Key) {
			return fmt.Errorf("apply a change: %w %x", ErrOutside, span)
		}
		written.add(r)
		return tables.addRecord(r.Key, r.Value, r.Deleted)
	})
	if err = errors.Join(err, tables.finish()); c.outgrown.Load() {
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
	iter, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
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
