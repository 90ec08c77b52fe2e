package diff

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/units"
	"github.com/longshore-db/longshore/internal/storage/increment"
)

// Read calls read with one mirror after another, until it succeeds, and at last with those together that lack something.
// It fails with [backup.ErrDamaged] only if each of them does.
func Read[T any](ctx context.Context, c *Comparer, read func(backup.DataReader) (T, error)) (T, error) {
	return readFor(ctx, &reader{Comparer: c}, read)
}

// A Suspect is an extent that one mirror lacks, or has given wrongly.
type Suspect struct {
	Mirror int
	Extent backup.Extent
}

// readFor is [Read] for a comparison, which keeps the suspects.
func readFor[T any](ctx context.Context, r *reader, read func(backup.DataReader) (T, error)) (result T, failure error) {
	c := r.Comparer
	first := int(c.preferred.Load())
	var lacking []backup.Source
	for n := range c.Mirrors {
		i := (first + n) % len(c.Mirrors)
		got, err := read(c.Mirrors[i])
		if err == nil {
			c.preferred.Store(int32(i))
		}
		if err == nil || ctx.Err() != nil {
			return got, err
		}
		if extent, wrong := backup.WrongExtent(err); wrong {
			r.suspects, lacking = append(r.suspects, Suspect{i, extent}), append(lacking, c.Mirrors[i].Source)
		}
		if failure == nil || errors.Is(failure, backup.ErrDamaged) {
			failure = err
		}
	}
	if len(lacking) > 1 { // each may lack another extent
		got, err := read(backup.DataReader{Source: lacking[0], Key: c.Mirrors[0].Key}.WithMirrors(lacking[1:]...))
		if err == nil || errors.Is(failure, backup.ErrDamaged) {
			return got, err
		}
	}
	return result, failure
}

// A reader reads the parts of one comparison.
type reader struct {
	*Comparer
	// The last data file is kept, since two points often share it.
	last backup.Extent
	data []byte

	suspects []Suspect
}

// An openPart is a part whose slices have been read.
type openPart struct {
	*Part
	sliced []backup.Change
}

func (r *reader) open(ctx context.Context, p *Part) (*openPart, error) {
	sliced, err := readFor(ctx, r, func(from backup.DataReader) ([]backup.Change, error) { return from.ReadSlices(ctx, p.Slices) })
	return &openPart{p, backup.Between(sliced, p.Start, p.End)}, err
}

// errNoHashes says that a hash list is damaged, which no restore would mind. No record has been visited.
var errNoHashes = errors.New("the hash list cannot be read")

// A depth says what to read of an entry's data file.
type depth int

const (
	noPairs     depth = iota
	hashedPairs       // each with its salted hash for a value
	allPairs
)

// partRecords is [reader.records] for all of a part's entries and slices.
func (r *reader) partRecords(ctx context.Context, p *openPart, of depth, start, end []byte, visit func(_ *backup.Record, inFile bool) error) error {
	for _, f := range p.filesIn(start, end) {
		next := lowerEnd(After(f.LastKey), end)
		if err := r.records(ctx, &f, of, backup.Between(p.sliced, start, next), start, next, visit); err != nil {
			return err
		}
		start = next
	}
	return r.records(ctx, nil, of, backup.Between(p.sliced, start, end), start, end, visit)
}

// records visits, in key order, the records from start up to end of an entry, which may be nil, with its change lists and
// some changes on top. inFile says that a record is the data file's.
func (r *reader) records(ctx context.Context, f *backup.File, of depth, top []backup.Change, start, end []byte, visit func(_ *backup.Record, inFile bool) error) error {
	var own backup.Record
	sliced := backup.Overlay{
		More: func() (all []backup.Change, _ error) {
			all, top = top, nil
			return all, nil
		},
		Emit: func(record *backup.Record) error {
			if bytes.Compare(record.Key, start) < 0 || !before(record.Key, end) {
				return nil
			}
			return visit(record, record == &own)
		},
	}
	if f == nil {
		return sliced.Add(nil)
	}
	lists, err := r.lists(ctx, f.ChangeLists()...)
	if err != nil {
		return err
	}
	changes, next := backup.Merge(lists...), make([]backup.Change, 1)
	listed := backup.Overlay{Emit: sliced.Add, More: func() ([]backup.Change, error) {
		record := changes.Next()
		if record == nil {
			return nil, nil
		}
		next[0].Record = *record
		return next, nil
	}}
	var failed error
	add := func(key, value []byte) {
		if failed == nil {
			own = backup.Record{Key: key, Value: value}
			failed = listed.Add(&own)
		}
	}
	switch of {
	case hashedPairs:
		hashes, err := r.lists(ctx, *f.Hashes)
		if errors.Is(err, backup.ErrDamaged) {
			return errNoHashes
		} else if err != nil {
			return err
		}
		all := backup.Merge(hashes...)
		for record := all.Next(); record != nil && failed == nil; record = all.Next() {
			add(record.Key, record.Value)
		}
	case allPairs:
		err = r.scan(ctx, f.Base(), add)
	}
	if err := cmp.Or(failed, err); err != nil {
		return err
	}
	if err := listed.Add(nil); err != nil {
		return err
	}
	return sliced.Add(nil)
}

func (r *reader) lists(ctx context.Context, extents ...backup.Extent) ([]*backup.List, error) {
	if len(extents) == 0 {
		return nil, nil
	}
	return readFor(ctx, r, func(from backup.DataReader) ([]*backup.List, error) { return from.ReadLists(ctx, extents...) })
}

// ErrMemory means that a comparison needs a data file that [Comparer.Memory] has no room for.
var ErrMemory = errors.New("the node is short of memory to compare the data file")

// memoryFor returns the memory of a process that may hold a whole file. The heap gets half of that. A large file
// is read into a buffer that grows as its bytes come.
func memoryFor(size int64) int64 {
	const readInPlace = 256 << 20
	if size > readInPlace {
		return 4 * size
	}
	return 2 * size
}

// scan visits the pairs of a data file.
func (r *reader) scan(ctx context.Context, f backup.File, visit func(key, value []byte)) error {
	if e := f.Extent(); e != r.last {
		if need := memoryFor(e.Size); r.Memory > 0 && need > r.Memory {
			return fmt.Errorf("%w %s: that takes %s, and it has %s; give the nodes more", ErrMemory, e.Name, units.BinarySize(need), units.BinarySize(r.Memory))
		}
		r.last, r.data = backup.Extent{}, nil
		data, err := readFor(ctx, r, func(from backup.DataReader) ([]byte, error) { return from.ReadExtent(ctx, e) })
		if err != nil {
			return err
		}
		r.last, r.data = e, data
	}
	return f.Scan(ctx, r.data, visit)
}

// storedSource is a part as an [increment.Source].
type storedSource struct {
	ctx context.Context
	*reader
	part *openPart
}

func (s storedSource) Each(start, end []byte, visit func(key, value []byte) error) error {
	return s.partRecords(s.ctx, s.part, allPairs, start, end, func(r *backup.Record, _ bool) error {
		if r.Deleted {
			return nil
		}
		return visit(r.Key, r.Value)
	})
}

func (storedSource) Files(_, _ []byte) []increment.LocalFile { return nil }
