package backuptest

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// ByHand writes a data file as docs/backup-format.md tells another program to, with no help from
// Pebble. Its fields are mistakes that such a program could make.
type ByHand struct {
	IndexFirstKeys bool   // the index has each block's first key in place of its last
	Compression    byte   // what the data blocks claim, although they are not compressed
	Comparer       string // in place of the bytewise one's name
}

// File returns a file with the pairs of the keys, in the order given.
func (h ByHand) File(keys []string, pairs map[string]string) (file []byte) {
	const set = "\x01\x00\x00\x00\x00\x00\x00\x00"
	var index []string
	for keys := range slices.Chunk(keys, 100) {
		var entries []string
		for _, key := range keys {
			entries = append(entries, key+set, pairs[key])
		}
		bound := keys[len(keys)-1]
		if h.IndexFirstKeys {
			bound = keys[0]
		}
		index = append(index, bound+set, block(&file, h.Compression, entries...))
	}
	if h.Comparer == "" {
		h.Comparer = "leveldb.BytewiseComparator"
	}
	indexHandle := block(&file, 0, index...)
	properties := block(&file, 0, "rocksdb.comparator", h.Comparer, "rocksdb.num.entries", varint(len(keys)))
	footer := make([]byte, 41)
	copy(footer, "\x01"+block(&file, 0, "rocksdb.properties", properties)+indexHandle)
	return append(append(file, footer...), "\x01\x00\x00\x00\xf0\x9f\xaa\xb3\xf0\x9f\xaa\xb3"...)
}

// block appends a block of keys and values, given in turn, and returns its handle.
func block(file *[]byte, compression byte, entries ...string) string {
	le := binary.LittleEndian
	var body, offsets []byte
	for entry := range slices.Chunk(entries, 2) {
		offsets = le.AppendUint32(offsets, uint32(len(body)))
		body = append(body, "\x00"+varint(len(entry[0]))+varint(len(entry[1]))+entry[0]+entry[1]...)
	}
	body = le.AppendUint32(append(body, offsets...), uint32(len(entries)/2))
	handle := varint(len(*file)) + varint(len(body))
	body = append(body, compression)
	crc := crc32.Checksum(body, crc32.MakeTable(crc32.Castagnoli))
	*file = le.AppendUint32(append(*file, body...), (crc>>15|crc<<17)+0xa282ead8)
	return handle
}

func varint(n int) string { return string(binary.AppendUvarint(nil, uint64(n))) }
