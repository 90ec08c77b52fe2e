package engine

import (
	"bytes"
	"context"
	"errors"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
)

// TableTotals sums one table's pairs, with table-relative keys, as a backup does.
type TableTotals struct {
	Table uint64
	backup.Totals
}

// tableSums takes pairs in key order.
type tableSums []TableTotals

func (s *tableSums) add(key, value []byte) {
	table, userKey := keys.Decode(key)
	s.of(table).AddPair(userKey, value)
}

func (s *tableSums) addTotals(table uint64, totals backup.Totals) {
	if totals.Keys > 0 {
		s.of(table).Add(totals)
	}
}

func (s *tableSums) of(table uint64) *TableTotals {
	if len(*s) == 0 || (*s)[len(*s)-1].Table != table {
		*s = append(*s, TableTotals{Table: table})
	}
	return &(*s)[len(*s)-1]
}

// Totals reads span back and sums each table that has a pair in it, in order of id.
func (v *View) Totals(ctx context.Context, span keys.Span) ([]TableTotals, error) {
	var tables tableSums
	err := v.Each(ctx, span, func(key, value []byte) error {
		tables.add(key, value)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return tables, nil
}

// Totals is View.Totals over the whole lease, as it is now.
func (l *Lease) Totals(ctx context.Context) ([]TableTotals, error) {
	view, err := l.View()
	if err != nil {
		return nil, err
	}
	defer view.Close()
	return view.Totals(ctx, view.Span())
}

// Measurement describes a span's live pairs. It depends on them alone, so replicas agree on it.
type Measurement struct {
	// Size has in Stored what the pairs take once compacted. That is exact up to 4 MiB, and scaled up
	// from samples beyond.
	Size
	// Middle is a key with about half of the logical bytes before it, and at least one pair on each side.
	// It divides no key group, and is nil if there is no such key.
	Middle []byte
}

// Measure reads all of span, which is needed only to choose where to split it.
func (v *View) Measure(ctx context.Context, span keys.Span) (Measurement, error) {
	return v.measure(ctx, span, false)
}

// exactLength is the stored size up to which a measurement encodes every pair.
const exactLength = 4 << 20

// MeasureStart returns the size that Measure would, but stops reading once both figures have passed 4 MiB.
func (v *View) MeasureStart(ctx context.Context, span keys.Span) (Size, error) {
	size, err := v.measure(ctx, span, true)
	return size.Size, err
}

func (v *View) measure(ctx context.Context, span keys.Span, onlyStart bool) (Measurement, error) {
	const sampleLength, samplePeriod = 4 << 20, 32 << 20
	var size Measurement
	var middle middleFinder
	var exact Size    // of the first pairs, which are all encoded
	var sampled int64 // of the rest
	sample := newSampler(v.engine.tableOptions)
	err := v.Each(ctx, span, func(key, value []byte) error {
		_, userKey := keys.Decode(key)
		before, length := size.Logical, int64(len(userKey)+len(value))
		size.Logical += length
		middle.add(key, before)
		if sampled > 0 {
			if onlyStart && before >= exactLength {
				return errEnough
			}
			if (before-exact.Logical)%samplePeriod >= sampleLength {
				return nil
			}
			sampled += length
		}
		err := sample.set(key, value)
		if encoded := sample.sizeBefore(length); sampled == 0 && encoded >= exactLength {
			exact, sampled = Size{encoded, before}, length
		}
		return err
	})
	stored, closing := sample.close()
	if err = errors.Join(err, closing); err != nil || size.Logical == 0 {
		return Measurement{}, err
	}
	if size.Stored = stored; sampled > 0 {
		size.Stored = exact.Stored + int64(float64(max(size.Stored-exact.Stored, 0))*float64(size.Logical-exact.Logical)/float64(sampled))
	}
	size.Middle = middle.nearest(size.Logical / 2)
	return size, nil
}

// middleFinder remembers a bounded number of evenly spaced keys from a walk of unknown length.
type middleFinder struct {
	marks   []mark
	spacing int64
	group   []byte // the start of the last key group, as a cluster key
}

type mark struct {
	key    []byte
	before int64 // bytes before the key; positive
}

func (f *middleFinder) add(key []byte, before int64) {
	const maxMarks = 128
	if group := keys.Group(key[keys.PrefixLen:]); group != nil {
		if key = key[:keys.PrefixLen+len(group)]; bytes.Equal(key, f.group) {
			return
		}
		f.group = append(f.group[:0], key...)
	}
	if before == 0 || len(f.marks) > 0 && before < f.marks[len(f.marks)-1].before+f.spacing {
		return
	}
	f.marks = append(f.marks, mark{bytes.Clone(key), before})
	if len(f.marks) == maxMarks {
		for i := range maxMarks / 2 {
			f.marks[i] = f.marks[2*i+1]
		}
		f.marks = f.marks[:maxMarks/2]
		f.spacing = before / (maxMarks / 2)
	}
}

func (f *middleFinder) nearest(target int64) (key []byte) {
	var best int64
	for _, m := range f.marks {
		if distance := max(m.before-target, target-m.before); key == nil || distance < best {
			key, best = m.key, distance
		}
	}
	return key
}

// byteCounter is a table's destination that keeps only its length.
type byteCounter int64

func (c *byteCounter) Write(p []byte) error { *c += byteCounter(len(p)); return nil }
func (*byteCounter) Finish() error          { return nil }
func (*byteCounter) Abort()                 {}
