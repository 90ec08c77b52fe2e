package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/klauspost/compress/zstd"
)

// A Slice is what one recovery point changed in one range of a table's keys. A node stores the slices of a point side
// by side, in a segment. They apply on top of the table's files until a later point folds them into those.
type Slice struct {
	Extent
	// Start is included and End is not. An empty bound is the table's edge.
	Start, End []byte
	// Weight is the sum of its changes' [Change.Weight].
	Weight int64
	// Delta is what it adds to the table's totals. The fields wrap where it takes away.
	Delta Totals
}

// Fit reports whether all the slices have just the given bounds.
func Fit(all []Slice, start, end []byte) bool {
	return !slices.ContainsFunc(all, func(s Slice) bool { return !bytes.Equal(s.Start, start) || !bytes.Equal(s.End, end) })
}

// A Change is a put or a deletion, and what it replaces.
type Change struct {
	Record
	// Old sums up the pair that had the key, and is zero if none did.
	Old Totals
}

// Weight is about the bytes that the change takes in memory.
func (c *Change) Weight() int64 {
	const overhead = 32
	return int64(len(c.Key) + len(c.Value) + overhead)
}

// Delta returns what changes add to their table's totals.
func Delta(changes []Change) (delta Totals) {
	for i := range changes {
		c := &changes[i]
		if delta.Subtract(c.Old); !c.Deleted {
			delta.AddPair(c.Key, c.Value)
		}
	}
	return delta
}

// Net reduces changes, from the oldest to the newest, to one for each key, in key order. It overwrites its argument.
func Net(changes []Change) []Change {
	slices.SortStableFunc(changes, func(a, b Change) int { return bytes.Compare(a.Key, b.Key) })
	net := changes[:0]
	for _, c := range changes {
		if last := len(net) - 1; last >= 0 && bytes.Equal(net[last].Key, c.Key) {
			net[last].Record = c.Record
		} else {
			net = append(net, c)
		}
	}
	return net
}

// Between returns those of some changes, which are in key order, from start up to end. An empty bound is the table's edge.
func Between(changes []Change, start, end []byte) []Change {
	position := func(key []byte) int {
		i, _ := slices.BinarySearchFunc(changes, key, func(c Change, key []byte) int { return bytes.Compare(c.Key, key) })
		return i
	}
	if len(end) > 0 {
		changes = changes[:position(end)]
	}
	return changes[position(start):]
}

// EncodeSlice returns one or more changes, in strictly ascending key order, as they are stored. The caller gives the
// slice its extent and its bounds.
func EncodeSlice(changes []Change) (s Slice, stored []byte) {
	var list List
	var olds []byte
	for i := range changes {
		c := &changes[i]
		list.Add(&c.Record)
		if olds = binary.AppendUvarint(olds, c.Old.Bytes); c.Old.Bytes > 0 {
			olds = binary.LittleEndian.AppendUint64(olds, c.Old.Checksum)
		}
		s.Weight += c.Weight()
	}
	s.Delta = Delta(changes)
	encoder := hashEncoders.Get().(*zstd.Encoder)
	defer hashEncoders.Put(encoder)
	return s, encoder.EncodeAll(olds, list.Encode())
}

// Decode returns the changes in the slice's bytes, in key order, once it has checked them against its description.
func (s *Slice) Decode(stored []byte) ([]Change, error) {
	decoder := listDecoders.Get().(*zstd.Decoder)
	defer listDecoders.Put(decoder)
	data, err := decoder.DecodeAll(stored, nil)
	if err != nil {
		return nil, fmt.Errorf("decompress: %w", err)
	}
	r, err := openList(data)
	if err != nil {
		return nil, err
	}
	var changes []Change
	left := s.Weight
	for len(r.keys) > 0 && left > 0 {
		if !r.next() {
			return nil, errMalformed
		}
		c := Change{Record: Record{bytes.Clone(r.Key), r.Value, r.Deleted}}
		changes, left = append(changes, c), left-c.Weight()
	}
	if left != 0 || len(r.keys) > 0 || len(Between(changes, s.Start, s.End)) != len(changes) {
		return nil, errors.New("the slice has another weight or range than the manifest gives")
	}
	if !decodeOlds(changes, r.values) {
		return nil, errors.New("the slice does not say what each change replaces")
	}
	if Delta(changes) != s.Delta {
		return nil, errors.New("the slice's changes do not add up to what the manifest gives")
	}
	return changes, nil
}

// decodeOlds reports whether data has exactly the changes' [Change.Old].
func decodeOlds(changes []Change, data []byte) bool {
	for i := range changes {
		size, n := binary.Uvarint(data)
		if n <= 0 || size > 0 && len(data) < n+hashSize {
			return false
		}
		if data = data[n:]; size > 0 {
			changes[i].Old, data = Totals{1, size, binary.LittleEndian.Uint64(data)}, data[hashSize:]
		}
	}
	return len(data) == 0
}

// ReadSlices returns the [Net] changes of some slices, which go from the oldest to the newest.
func (r DataReader) ReadSlices(ctx context.Context, all []Slice) ([]Change, error) {
	extents := make([]Extent, len(all))
	for i := range all {
		extents[i] = all[i].Extent
	}
	r, err := r.Prefetch(ctx, extents)
	if err != nil {
		return nil, err
	}
	var changes []Change
	for i := range all {
		stored, err := r.ReadExtent(ctx, all[i].Extent)
		if err != nil {
			return nil, err
		}
		more, err := all[i].Decode(stored)
		if err != nil {
			return nil, damaged(all[i].Name, err)
		}
		changes = append(changes, more...)
	}
	return Net(changes), nil
}

// An Overlay lays changes over a run of records in key order.
type Overlay struct {
	// More returns the next changes in key order, and none at their end.
	More func() ([]Change, error)
	// Emit gets the records that no change replaces, and all the changes, in key order.
	Emit func(*Record) error

	pending []Change
	ended   bool
}

// Add takes the next record, or nil at their end.
func (o *Overlay) Add(r *Record) (err error) {
	for !o.ended {
		if len(o.pending) == 0 {
			if o.pending, err = o.More(); err != nil {
				return err
			}
			o.ended = len(o.pending) == 0
			continue
		}
		next, order := &o.pending[0].Record, -1
		if r != nil {
			order = bytes.Compare(next.Key, r.Key)
		}
		if order > 0 {
			break
		}
		if o.pending, err = o.pending[1:], o.Emit(next); err != nil || order == 0 {
			return err
		}
	}
	if r == nil {
		return nil
	}
	return o.Emit(r)
}

// ReadTable calls each for every pair of a table, in key order, and verifies all that it reads. The pairs last only for the call.
// Damage may come to light after some calls: act on what each received only once ReadTable has returned nil.
func (b *Backup) ReadTable(ctx context.Context, t Table, each func(key, value []byte)) error {
	index, err := b.Slices(ctx, []Table{t})
	if err != nil {
		return err
	}
	var found Totals
	ranges := index.overlapping(t.Name, keyRange{})
	overlay := Overlay{
		More: func() ([]Change, error) {
			if len(ranges) == 0 {
				return nil, nil
			}
			defer func() { ranges = ranges[1:] }()
			return b.Data().ReadSlices(ctx, ranges[0].appendTo(nil))
		},
		Emit: func(r *Record) error {
			if !r.Deleted {
				found.AddPair(r.Key, r.Value)
				each(r.Key, r.Value)
			}
			return nil
		},
	}
	err = b.BaseFiles(ctx, []Table{t}, func(_ int, f File) (failed error) {
		err := b.Data().ReadFile(ctx, f, func(key, value []byte) {
			if failed == nil {
				failed = overlay.Add(&Record{Key: key, Value: value})
			}
		})
		return cmp.Or(err, failed)
	})
	if err == nil {
		err = overlay.Add(nil)
	}
	if err == nil && found != t.Totals {
		return fmt.Errorf("%w: table %q holds %s, but the manifest gives %s", ErrDamaged, t.Name, found.describe(), t.describe())
	}
	return err
}
