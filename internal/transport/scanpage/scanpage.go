// Package scanpage keeps the pairs of an [api.ScanResponse] as they are on the wire. A page has thousands, and a message
// for each costs more than reading it from the disk's cache, sending it and printing it together.
//
// Such a page has its pairs among the message's unknown fields, which the library sends unchanged, so any client reads it
// as usual. Within the process its Pairs are empty: use [Pairs].
package scanpage

import (
	"bytes"
	"errors"
	"iter"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/longshore-db/longshore/api"
)

// The tags of api.ScanResponse's pairs, and of api.Pair's fields.
const (
	pairTag  = 1<<3 | byte(protowire.BytesType)
	keyTag   = 1<<3 | byte(protowire.BytesType)
	valueTag = 2<<3 | byte(protowire.BytesType)
)

// A Builder gathers the pairs of one page.
type Builder struct{ encoded []byte }

var builders = sync.Pool{New: func() any { return new(Builder) }}

// NewBuilder returns an empty Builder.
func NewBuilder() *Builder { return builders.Get().(*Builder) }

// Add copies a pair.
func (b *Builder) Add(key, value []byte) {
	size := 1 + protowire.SizeBytes(len(key))
	if len(value) > 0 {
		size += 1 + protowire.SizeBytes(len(value))
	}
	out := protowire.AppendVarint(append(b.encoded, pairTag), uint64(size))
	if out = protowire.AppendBytes(append(out, keyTag), key); len(value) > 0 {
		out = protowire.AppendBytes(append(out, valueTag), value)
	}
	b.encoded = out
}

// Page returns a page with the pairs. The Builder must not be used again.
func (b *Builder) Page() *api.ScanResponse {
	const largestKept = 2 << 20
	page, encoded := new(api.ScanResponse), b.encoded
	if cap(encoded) <= largestKept {
		encoded, b.encoded = bytes.Clone(encoded), encoded[:0]
		builders.Put(b)
	}
	page.ProtoReflect().SetUnknown(encoded)
	return page
}

// Pairs yields the keys and values of any page, which may be nil. They share its memory.
func Pairs(page *api.ScanResponse) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for _, pair := range page.GetPairs() {
			if !yield(pair.Key, pair.Value) {
				return
			}
		}
		for rest := []byte(page.ProtoReflect().GetUnknown()); ; {
			key, value, size := next(rest)
			if size == 0 || !yield(key, value) {
				return
			}
			rest = rest[size:]
		}
	}
}

// Len returns how many pairs [Pairs] yields.
func Len(page *api.ScanResponse) (n int) {
	for range Pairs(page) {
		n++
	}
	return n
}

// Size returns the encoded length of the pairs of a page from a [Builder], or 0 for nil.
func Size(page *api.ScanResponse) int { return len(page.ProtoReflect().GetUnknown()) }

// next decodes the pair at the start of data, and returns its size. That is 0 unless there is one in the form that Add writes.
func next(data []byte) (key, value []byte, size int) {
	pair, rest, ok := field(data, pairTag)
	if !ok {
		return nil, nil, 0
	}
	if key, pair, ok = field(pair, keyTag); ok && len(pair) > 0 {
		value, pair, ok = field(pair, valueTag)
	}
	if !ok || len(pair) > 0 {
		return nil, nil, 0
	}
	return key, value, len(data) - len(rest)
}

// field takes the field at the start of data, if it has the tag.
func field(data []byte, tag byte) (content, rest []byte, ok bool) {
	if len(data) < 2 || data[0] != tag {
		return nil, nil, false
	}
	length, n := uint64(data[1]), 1
	if length >= 0x80 {
		length, n = protowire.ConsumeVarint(data[1:])
	}
	if n < 0 || length > uint64(len(data)-1-n) {
		return nil, nil, false
	}
	return data[1+n:][:length:length], data[1+n:][length:], true
}

// Encoded is an option for a call of Scan, which leaves its pairs encoded if they are in the usual form.
var Encoded = grpc.ForceCodecV2(codec{encoding.GetCodecV2(protocodec.Name)})

type codec struct{ encoding.CodecV2 }

func (codec) Unmarshal(data mem.BufferSlice, into any) error {
	page, ok := into.(*api.ScanResponse)
	if !ok {
		return errors.New("only a scan's page can keep its pairs encoded")
	}
	parts := make([][]byte, len(data))
	for i, buffer := range data {
		parts[i] = buffer.ReadOnlyData()
	}
	return decode(bytes.Join(parts, nil), page) // which does not clear the memory first
}

// decode is proto.Unmarshal, but the page may keep data. The pairs stay encoded if they are all in one run.
func decode(data []byte, page *api.ScanResponse) error {
	start := 0
	for start < len(data) && data[start] != pairTag {
		_, _, size := protowire.ConsumeField(data[start:])
		if size < 0 {
			return proto.Unmarshal(data, page)
		}
		start += size
	}
	end := start
	for size := -1; size != 0; end += size {
		_, _, size = next(data[end:])
	}
	err := proto.Unmarshal(append(data[:start:start], data[end:]...), page)
	if err != nil || len(page.Pairs) > 0 || len(page.ProtoReflect().GetUnknown()) > 0 {
		return proto.Unmarshal(data, page)
	}
	page.ProtoReflect().SetUnknown(data[start:end])
	return nil
}
