package importer

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"github.com/cockroachdb/crlib/crbytes"

	"github.com/longshore-db/longshore/backup"
)

// A record is a pair or a declaration, in the form that is sorted. Chunks, runs and batches all hold these bytes:
// its rank (see [OnDuplicate.rank]), the lengths of its sort key and value, and then those two.
//
// The sort key is the table name with 1 added to each byte, a zero, and the key. UTF-8 has no byte 0xff, so the name
// has no zero, and bytewise order is by table and then by key. A declaration has no key and leads its table.
type record []byte

const headerSize = 8 + 4 + 4

func recordSize(table string, key, value []byte) int {
	return headerSize + len(table) + 1 + len(key) + len(value)
}

func appendRecord(dst []byte, rank int64, table string, key, value []byte) []byte {
	dst = binary.LittleEndian.AppendUint64(dst, uint64(rank))
	dst = binary.LittleEndian.AppendUint32(dst, uint32(len(table)+1+len(key)))
	dst = binary.LittleEndian.AppendUint32(dst, uint32(len(value)))
	return append(appendSortKey(dst, table, key), value...)
}

func appendSortKey(dst []byte, table string, key []byte) []byte {
	for i := range len(table) {
		dst = append(dst, table[i]+1)
	}
	return append(append(dst, 0), key...)
}

// firstRecord returns the record with which data begins.
func firstRecord(data []byte) record { return data[:record(data).size()] }

// These need only the header.
func (r record) rank() int64 { return int64(binary.LittleEndian.Uint64(r)) }
func (r record) keyEnd() int { return headerSize + int(binary.LittleEndian.Uint32(r[8:])) }
func (r record) size() int   { return r.keyEnd() + int(binary.LittleEndian.Uint32(r[12:])) }

func (r record) sortKey() []byte { return r[headerSize:r.keyEnd()] }
func (r record) value() []byte   { return r[r.keyEnd():] }

// split returns the parts of the sort key: see [tableName].
func (r record) split() (table, key []byte) {
	sortKey := r.sortKey()
	end := bytes.IndexByte(sortKey, 0)
	return sortKey[:end], sortKey[end+1:]
}

// tableName decodes the table part of a sort key.
func tableName(table []byte) string {
	name := make([]byte, len(table))
	for i, b := range table {
		name[i] = b - 1
	}
	return string(name)
}

// compare needs no values.
func (r record) compare(other record) int {
	if order := bytes.Compare(r.sortKey(), other.sortKey()); order != 0 {
		return order
	}
	return cmp.Compare(r.rank(), other.rank())
}

// A chunk holds the records of one run. It has no pointers for the garbage collector to follow.
type chunk struct {
	arena  []byte
	order  []uint32 // where each record begins
	totals backup.Totals
}

var freeChunks sync.Pool

func newChunk(size int) *chunk {
	if c, ok := freeChunks.Get().(*chunk); ok {
		return c
	}
	return &chunk{arena: make([]byte, 0, size)}
}

// free makes the chunk's memory available to later ones.
func (c *chunk) free() {
	if cap(c.arena) <= chunkSize {
		*c = chunk{arena: c.arena[:0], order: c.order[:0]}
		freeChunks.Put(c)
	}
}

func (c *chunk) size() int { return len(c.arena) + 4*len(c.order) }

func (c *chunk) add(rank int64, table string, key, value []byte) {
	c.order = append(c.order, uint32(len(c.arena)))
	if c.arena = appendRecord(c.arena, rank, table, key, value); len(key) > 0 {
		c.totals.AddPair(key, value)
	}
}

// addAll adds the records of another chunk, in its order.
func (c *chunk) addAll(other *chunk) {
	for _, start := range other.order {
		c.order = append(c.order, uint32(len(c.arena))+start)
	}
	c.arena = append(c.arena, other.arena...)
}

// at returns record i, in the chunk's present order.
func (c *chunk) at(i int) record { return firstRecord(c.arena[c.order[i]:]) }

// An abbreviation stands for a record in a sort. From the top, it has a few bytes of the sort key,
// three bits for how many of those the key has, and the record's number.
type abbreviation = uint64

var freeAbbreviations = sync.Pool{New: func() any { return new([]abbreviation) }}

func (c *chunk) sort() {
	if slices.IsSortedFunc(c.order, func(a, b uint32) int { return record(c.arena[a:]).compare(c.arena[b:]) }) {
		return
	}
	pooled := freeAbbreviations.Get().(*[]abbreviation)
	defer freeAbbreviations.Put(pooled)
	all, numberBits := (*pooled)[:0], bits.Len(uint(len(c.order)))
	for i := range c.order {
		all = append(all, abbreviation(i))
	}
	c.sortFrom(0, all, numberBits)
	for i, a := range all {
		all[i] = uint64(c.order[a&(1<<numberBits-1)])
	}
	for i, start := range all {
		c.order[i] = uint32(start)
	}
	*pooled = all
}

// sortFrom sorts records whose sort keys agree up to a depth. It goes on a few bytes at a time, so most comparisons
// are of two numbers that lie side by side, and no prefix that keys share is compared twice.
func (c *chunk) sortFrom(depth int, records []abbreviation, numberBits int) {
	const lengthBits, few, deepest = 3, 3, 512
	step, numberMask := (64-lengthBits-numberBits)/8, uint64(1)<<numberBits-1
	head := func(a abbreviation) record { return c.arena[c.order[a&numberMask]:] }
	compare := func(a, b abbreviation) int { return head(a).compare(head(b)) }
	if len(records) <= few || depth > deepest {
		slices.SortFunc(records, compare)
		return
	}
	shared := head(records[0]).sortKey()[depth:]
	for i := len(records) - 1; i > 0 && len(shared) > 0; i-- {
		shared = shared[:crbytes.CommonPrefix(shared, head(records[i]).sortKey()[depth:])]
	}
	depth += len(shared)
	for i, a := range records {
		key := head(a).sortKey()[depth:]
		length := min(len(key), step)
		if len(key) < 8 {
			key = append(make([]byte, 0, 8), key...)[:8]
		}
		records[i] = binary.BigEndian.Uint64(key)&^(1<<(64-8*step)-1) | uint64(length)<<numberBits | a&numberMask
	}
	slices.Sort(records)
	for len(records) > 0 {
		n := 1
		for n < len(records) && records[n]>>numberBits == records[0]>>numberBits {
			n++
		}
		if length := int(records[0] >> numberBits % (1 << lengthBits)); n > 1 && length < step { // one key, so only the ranks differ
			slices.SortFunc(records[:n], compare)
		} else if n > 1 {
			c.sortFrom(depth+step, records[:n], numberBits)
		}
		records = records[n:]
	}
}

// each passes every record to use, in the chunk's present order.
func (c *chunk) each(use func(record) error) error {
	for i := range c.order {
		if err := use(c.at(i)); err != nil {
			return err
		}
	}
	return nil
}
