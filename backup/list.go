package backup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// MaxListBytes bounds the decompressed size of a hash list, and of all of one file's change lists together.
const MaxListBytes = 32 << 20

// A List holds records in ascending key order, each a put or a deletion. The zero value is empty.
//
// A change list says how a data file's pairs have changed. A hash list has each pair's [SaltedHash] or [PairHash] in place of its
// value, so that changes can be found without reading the file.
type List struct {
	keys, values []byte
	last         []byte // the key that was added last
	hashes       bool   // the values are hashes, which cannot be compressed
}

// Put appends a pair, whose key must be greater than all before it. It keeps neither slice.
func (l *List) Put(key, value []byte) {
	l.addKey(key, len(value)+1)
	l.values = append(l.values, value...)
}

// PutHash appends a record of a hash list.
func (l *List) PutHash(key []byte, hash uint64) {
	l.addKey(key, hashSize+1)
	l.values, l.hashes = binary.LittleEndian.AppendUint64(l.values, hash), true
}

const hashSize = 8

// Add appends a put or a deletion.
func (l *List) Add(r *Record) {
	if r.Deleted {
		l.Delete(r.Key)
	} else {
		l.Put(r.Key, r.Value)
	}
}

// Delete appends a deletion, whose key must be greater than all before it.
func (l *List) Delete(key []byte) { l.addKey(key, 0) }

func (l *List) addKey(key []byte, kind int) {
	shared := sharedPrefix(l.last, key)
	heads := binary.AppendUvarint(l.keys, uint64(shared))
	heads = binary.AppendUvarint(heads, uint64(len(key)-shared))
	heads = binary.AppendUvarint(heads, uint64(kind))
	l.keys = append(heads, key[shared:]...)
	l.last = append(l.last[:0], key...)
}

// sharedPrefix returns the number of leading bytes in which a and b agree.
func sharedPrefix(a, b []byte) (n int) {
	most := min(len(a), len(b))
	for ; n+8 <= most; n += 8 {
		if differing := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); differing != 0 {
			return n + bits.TrailingZeros64(differing)/8
		}
	}
	for n < most && a[n] == b[n] {
		n++
	}
	return n
}

// Reset empties the list, and keeps its memory.
func (l *List) Reset() { *l = List{keys: l.keys[:0], values: l.values[:0], last: l.last[:0]} }

// Empty reports whether the list has no record.
func (l *List) Empty() bool { return len(l.keys) == 0 }

// Size returns the list's decompressed size.
func (l *List) Size() int { return (bits.Len(uint(len(l.keys)|1))+6)/7 + len(l.keys) + len(l.values) }

var listEncoders = sync.Pool{New: func() any {
	return must(zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithWindowSize(1<<20), zstd.WithAllLitEntropyCompression(true)))
}}

var hashEncoders = sync.Pool{New: func() any {
	return must(zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(64<<10)))
}}

var listDecoders = sync.Pool{New: func() any {
	return must(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxListBytes)))
}}

// Encode returns the list as it is stored.
func (l *List) Encode() []byte {
	encoder := listEncoders.Get().(*zstd.Encoder)
	defer listEncoders.Put(encoder)
	// Keys and values compress better in frames of their own.
	stored := encoder.EncodeAll(append(binary.AppendUvarint(nil, uint64(len(l.keys))), l.keys...), nil)
	if len(l.values) == 0 {
		return stored
	}
	if l.hashes {
		encoder = hashEncoders.Get().(*zstd.Encoder)
		defer hashEncoders.Put(encoder)
	}
	return encoder.EncodeAll(l.values, stored)
}

// ParseLists decodes one file's change lists, or its hash list, and checks every record. With an error, it
// returns the lists before the bad one.
func ParseLists(stored ...[]byte) ([]*List, error) { return new(ListParser).Parse(stored...) }

// A ListParser is [ParseLists] for many files in turn. The zero value is ready for use.
type ListParser struct {
	buffer []byte
	needed int // by the last file's lists
}

// Parse returns lists that last until its next call.
func (p *ListParser) Parse(stored ...[]byte) (lists []*List, _ error) {
	decoder := listDecoders.Get().(*zstd.Decoder)
	defer listDecoders.Put(decoder)
	if p.needed > len(p.buffer) {
		p.buffer = make([]byte, p.needed+p.needed/4)
	}
	p.needed = 0
	for _, data := range stored {
		data, err := decoder.DecodeAll(data, p.buffer[min(p.needed, len(p.buffer)):][:0])
		if err != nil {
			return lists, fmt.Errorf("decompress: %w", err)
		}
		list, err := parseList(data)
		if err != nil {
			return lists, err
		}
		if p.needed += len(data); p.needed > MaxListBytes {
			return lists, fmt.Errorf("a file's lists decompress to more than %d bytes", MaxListBytes)
		}
		lists = append(lists, list)
	}
	return lists, nil
}

var errMalformed = errors.New("the list has a malformed record, or one that is out of order")

// openList returns a reader before the first record of a decompressed list.
func openList(data []byte) (*listReader, error) {
	size, n := binary.Uvarint(data)
	if n <= 0 || size == 0 || size > uint64(len(data)-n) {
		return nil, errors.New("the list is empty or cut short")
	}
	return &listReader{keys: data[n : n+int(size)], values: data[n+int(size):]}, nil
}

func parseList(data []byte) (*List, error) {
	r, err := openList(data)
	if err != nil {
		return nil, err
	}
	l := &List{keys: r.keys, values: r.values}
	for len(r.keys) > 0 {
		if !r.next() {
			return nil, errMalformed
		}
	}
	if len(r.values) > 0 {
		return nil, errors.New("the list has bytes after its last value")
	}
	return l, nil
}

// A Record is a put or a deletion.
type Record struct {
	Key, Value []byte
	Deleted    bool
}

// Hash returns the value of a hash list's record, or 0 if it is not one.
func (r *Record) Hash() uint64 {
	if len(r.Value) != hashSize {
		return 0
	}
	return binary.LittleEndian.Uint64(r.Value)
}

// listReader steps through one list.
type listReader struct {
	Record
	keys, values []byte // unread
	position     int    // of the list among a cursor's
}

// next reports false at the end of the list, and at a record that breaks the format.
func (r *listReader) next() bool {
	var fields [3]uint64
	for i := range fields {
		value, n := binary.Uvarint(r.keys)
		if n <= 0 || value > MaxValue+1 {
			return false
		}
		fields[i], r.keys = value, r.keys[n:]
	}
	shared, rest, valueSize := int(fields[0]), int(fields[1]), max(int(fields[2])-1, 0)
	if shared > len(r.Key) || rest > len(r.keys) || shared+rest > MaxKey || valueSize > len(r.values) ||
		bytes.Compare(r.keys[:rest], r.Key[shared:]) <= 0 {
		return false
	}
	r.Record = Record{append(r.Key[:shared], r.keys[:rest]...), r.values[:valueSize], fields[2] == 0}
	r.keys, r.values = r.keys[rest:], r.values[valueSize:]
	return true
}

// A Cursor reads several lists as one. Of the records for one key, it gives that of the last list.
type Cursor struct {
	readers []*listReader // those that have a record left: by its key, and then from the newest list
	given   bool          // the first reader's record has been returned
}

// Merge returns a cursor before the first record of lists, which go from the oldest to the newest.
func Merge(lists ...*List) *Cursor {
	c := new(Cursor)
	for i, l := range lists {
		c.readers = slices.Insert(c.readers, 0, &listReader{keys: l.keys, values: l.values, position: i})
		c.advance(0)
	}
	return c
}

// Next returns the next record, which lasts until the next call, or nil at the end.
func (c *Cursor) Next() *Record {
	if c.given {
		for len(c.readers) > 1 && bytes.Equal(c.readers[1].Key, c.readers[0].Key) {
			c.advance(1)
		}
		c.advance(0)
	}
	if c.given = len(c.readers) > 0; !c.given {
		return nil
	}
	return &c.readers[0].Record
}

// advance steps the ith reader, and moves it back to its place among the later ones.
func (c *Cursor) advance(i int) {
	r := c.readers[i]
	if !r.next() {
		c.readers = slices.Delete(c.readers, i, i+1)
		return
	}
	for ; i+1 < len(c.readers); i++ {
		later := c.readers[i+1]
		if order := bytes.Compare(r.Key, later.Key); order < 0 || order == 0 && r.position > later.position {
			break
		}
		c.readers[i] = later
	}
	c.readers[i] = r
}
