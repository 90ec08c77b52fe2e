// Package keys defines the cluster's key space: an 8-byte big-endian table id
// followed by the user's key.
package keys

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// PrefixLen is the length of the table id that begins every key.
const PrefixLen = 8

// Encode returns the cluster key for a table's key. An empty key gives the table's start.
func Encode(table uint64, key []byte) []byte {
	return append(binary.BigEndian.AppendUint64(make([]byte, 0, PrefixLen+len(key)), table), key...)
}

// Decode splits a cluster key. The returned key shares memory with k.
func Decode(k []byte) (table uint64, key []byte) {
	return binary.BigEndian.Uint64(k), k[PrefixLen:]
}

// Write is a put or a delete of a cluster key.
type Write struct {
	Key, Value []byte
	Delete     bool
}

// Span is the cluster keys from Start up to, but not including, End. Both
// begin with a whole table id.
type Span struct{ Start, End []byte }

// TableSpan returns the span of one table.
func TableSpan(table uint64) Span { return TablesSpan(table, 1) }

// RangeSpan returns the span of a table's keys from start up to end. An empty bound is the table's edge.
func RangeSpan(table uint64, start, end []byte) Span {
	if len(end) == 0 {
		return Span{Encode(table, start), TableSpan(table).End}
	}
	return Span{Encode(table, start), Encode(table, end)}
}

// TablesSpan returns the span of count tables, from first on.
func TablesSpan(first, count uint64) Span {
	return Span{Encode(first, nil), Encode(first+count, nil)}
}

// Around returns the least span that contains some cluster keys, of which there is at least one.
func Around(keys ...[]byte) Span {
	return Span{slices.MinFunc(keys, bytes.Compare), append(slices.Clip(slices.MaxFunc(keys, bytes.Compare)), 0)}
}

// Contains reports whether key lies in s.
func (s Span) Contains(key []byte) bool {
	return bytes.Compare(s.Start, key) <= 0 && bytes.Compare(key, s.End) < 0
}

// Overlaps reports whether s and o share a key.
func (s Span) Overlaps(o Span) bool {
	return bytes.Compare(s.Start, o.End) < 0 && bytes.Compare(o.Start, s.End) < 0
}

// Intersect returns the keys in both s and o, which must overlap.
func (s Span) Intersect(o Span) Span {
	if bytes.Compare(o.Start, s.Start) > 0 {
		s.Start = o.Start
	}
	if bytes.Compare(o.End, s.End) < 0 {
		s.End = o.End
	}
	return s
}

// Tables returns the first and the last table id that s touches.
func (s Span) Tables() (first, last uint64) {
	first, _ = Decode(s.Start)
	last, key := Decode(s.End)
	if len(key) == 0 {
		last--
	}
	return first, last
}

// Within returns the part of table that s covers, as the table's own keys.
// An empty bound is the table's edge.
func (s Span) Within(table uint64) (start, end []byte) {
	s = s.Intersect(TableSpan(table))
	return s.Start[PrefixLen:], s.End[PrefixLen:]
}
