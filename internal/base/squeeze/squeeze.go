// Package squeeze compresses the entries of shards' logs. A bulk write crosses two links and is written to three logs,
// which costs several times as much as compressing it once.
//
// The start of a compressed entry tells its full size. Replication counts that against every limit, since applying
// the entry takes that much room, memory and time.
package squeeze

import (
	"bytes"
	"encoding/binary"
	"errors"
	"sync"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/encoding/protowire"
)

// largest bounds the entries that are compressed, and so the memory that expanding one takes.
const largest = 4 << 20

// A compressed entry is this tag, a length, and an S2 block. No message has the field, so an earlier release stops at it.
var tag = protowire.AppendTag(nil, 9997, protowire.BytesType)

var errMalformed = errors.New("a compressed entry is malformed")

// Compress returns a shorter form of an entry, or the entry itself if that would save less than a quarter.
func Compress(entry []byte) []byte {
	if len(entry) > largest {
		return entry
	}
	scratch := scratches.Get().(*[]byte)
	defer scratches.Put(scratch)
	if *scratch = s2.Encode(*scratch, entry); len(*scratch) > len(entry)*3/4 {
		return entry
	}
	compressed := make([]byte, 0, len(tag)+protowire.SizeBytes(len(*scratch)))
	return protowire.AppendBytes(append(compressed, tag...), *scratch)
}

var scratches = sync.Pool{New: func() any { return new([]byte) }}

// Expand undoes [Compress].
func Expand(entry []byte) ([]byte, error) { return expand(nil, entry) }

// WithExpanded calls use with what [Expand] would return. use must keep no part of that.
func WithExpanded(entry []byte, use func(expanded []byte) error) (err error) {
	if !bytes.HasPrefix(entry, tag) {
		return use(entry)
	}
	scratch := scratches.Get().(*[]byte)
	defer scratches.Put(scratch)
	if *scratch, err = expand(*scratch, entry); err != nil {
		return err
	}
	return use(*scratch)
}

func expand(scratch, entry []byte) ([]byte, error) {
	field, found := bytes.CutPrefix(entry, tag)
	if !found {
		return entry, nil
	}
	block, size := protowire.ConsumeBytes(field)
	if full, err := s2.DecodedLen(block); size != len(field) || err != nil || full > largest {
		return nil, errMalformed
	}
	return s2.Decode(scratch, block)
}

// Saved returns how much shorter [Compress] has made an entry. It needs only the entry's first 16 bytes.
func Saved(entry []byte) int {
	field, found := bytes.CutPrefix(entry, tag)
	stored, lengthSize := binary.Uvarint(field)
	if !found || lengthSize <= 0 || stored > largest {
		return 0
	}
	full, _ := s2.DecodedLen(field[lengthSize:]) // Expand reports an error
	return max(min(full, largest)-len(tag)-lengthSize-int(stored), 0)
}
