package backup_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/backup/backuptest"
)

// This file follows docs/backup-format.md as another program would, with no help
// from Pebble or this package.

var le = binary.LittleEndian

func specPair(key, value string) []byte {
	return append(le.AppendUint32(append(le.AppendUint32(nil, uint32(len(key))), key...), uint32(len(value))), value...)
}

func TestWorkedChecksum(t *testing.T) {
	page := string(must(os.ReadFile("../docs/backup-format.md")))
	var totals backup.Totals
	for _, pair := range [][2]string{{"apple", "red"}, {"fig", ""}, {"pear", "green"}} {
		totals.AddPair([]byte(pair[0]), []byte(pair[1]))
		input := specPair(pair[0], pair[1])
		if row := fmt.Sprintf("| `% x` | `%016x` |", input, xxh3.Hash(input)); !strings.Contains(page, row) {
			t.Errorf("the page lacks %s", row)
		}
	}
	if want := fmt.Sprintf(`"keys":%d,"bytes":%d,"checksum":"%016x"`, totals.Keys, totals.Bytes, totals.Checksum); !strings.Contains(page, want) {
		t.Errorf("the page lacks %s", want)
	}
}

func TestChecksumAtEverySize(t *testing.T) {
	text := strings.Repeat("0123456789abcdefg", 8000)
	for _, keySize := range []int{1, 8183, 8184, 8185, 8190, backup.MaxKey} {
		for _, valueSize := range []int{0, 1, 240, 8182, 8183, 8184, 100_000} {
			key, value := text[:keySize], text[3:][:valueSize]
			var totals backup.Totals
			if totals.AddPair([]byte(key), []byte(value)); totals.Checksum != xxh3.Hash(specPair(key, value)) {
				t.Errorf("wrong for a key of %d bytes and a value of %d", keySize, valueSize)
			}
		}
	}
}

// specBlock appends a block of keys and values, given in turn, and returns its handle.
func specBlock(file *[]byte, entries ...string) string {
	var block, offsets []byte
	for entry := range slices.Chunk(entries, 2) {
		offsets = le.AppendUint32(offsets, uint32(len(block)))
		block = append(block, "\x00"+varint(len(entry[0]))+varint(len(entry[1]))+entry[0]+entry[1]...)
	}
	block = le.AppendUint32(append(block, offsets...), uint32(len(entries)/2))
	handle := varint(len(*file)) + varint(len(block))
	block = append(block, 0)
	crc := crc32.Checksum(block, crc32.MakeTable(crc32.Castagnoli))
	*file = le.AppendUint32(append(*file, block...), (crc>>15|crc<<17)+0xa282ead8)
	return handle
}

func varint(n int) string { return string(binary.AppendUvarint(nil, uint64(n))) }

func specFile(pairs map[string]string) (file []byte) {
	const set = "\x01\x00\x00\x00\x00\x00\x00\x00"
	var index []string
	for keys := range slices.Chunk(slices.Sorted(maps.Keys(pairs)), 100) {
		var entries []string
		for _, key := range keys {
			entries = append(entries, key+set, pairs[key])
		}
		index = append(index, keys[len(keys)-1]+set, specBlock(&file, entries...))
	}
	indexHandle := specBlock(&file, index...)
	properties := specBlock(&file, "rocksdb.comparator", "leveldb.BytewiseComparator", "rocksdb.num.entries", varint(len(pairs)))
	footer := make([]byte, 41)
	copy(footer, "\x01"+specBlock(&file, "rocksdb.properties", properties)+indexHandle)
	return append(append(file, footer...), "\x01\x00\x00\x00\xf0\x9f\xaa\xb3\xf0\x9f\xaa\xb3"...)
}

func TestABackupWrittenFromThePageIsValid(t *testing.T) {
	pairs := map[string]string{}
	var size, checksum uint64
	for i := range 1000 {
		key, value := fmt.Sprintf("k%03d", i), strings.Repeat("v", i)
		pairs[key] = value
		size += uint64(len(key) + len(value))
		checksum += xxh3.Hash(specPair(key, value))
	}
	file, b64 := specFile(pairs), base64.StdEncoding.EncodeToString
	totals := fmt.Sprintf(`"keys":1000,"bytes":%d,"checksum":"%016x"`, size, checksum)
	stored := fmt.Sprintf(`"files":1,"stored_bytes":%d,%s`, len(file), totals)
	store := manifestText{
		root: `{"format":"longshore-backup","version":1,"tables":1,` + stored + `,"file_pages":[{"name":"f.zst",$files,"entries":1}],
			"table_pages":[{"name":"t.zst",$tables,"entries":1,"first_table":"t","last_table":"t","files":1}]}`,
		tables: `{"name":"t",` + stored + "}\n",
		files: fmt.Sprintf(`{"name":"one.sst","size":%d,"sha256":"%x","first_key_base64":%q,"last_key_base64":%q,%s}`+"\n",
			len(file), sha256.Sum256(file), b64([]byte("k000")), b64([]byte("k999")), totals),
	}.store(t)
	check(t, store.Put(t.Context(), "one.sst", bytes.NewReader(file)))
	if !maps.Equal(backuptest.Read(t, store)["t"], pairs) {
		t.Error("the backup does not hold its pairs")
	}
	checkAttached(t, store, pairs)
}
