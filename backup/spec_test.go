package backup_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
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
		for _, valueSize := range []int{0, 1, 240, 503, 504, 8182, 8183, 8184, 100_000} {
			key, value := text[:keySize], text[3:][:valueSize]
			var totals backup.Totals
			if totals.AddPair([]byte(key), []byte(value)); totals.Checksum != xxh3.Hash(specPair(key, value)) {
				t.Errorf("wrong for a key of %d bytes and a value of %d", keySize, valueSize)
			}
		}
	}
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
	file, b64 := backuptest.ByHand{}.File(slices.Sorted(maps.Keys(pairs)), pairs), base64.StdEncoding.EncodeToString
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

func TestAWrongIndexIsDamage(t *testing.T) {
	file := backuptest.ByHand{IndexFirstKeys: true}.File([]string{"a", "b"}, nil)
	f := backup.File{Name: "f.sst", Size: int64(len(file)), SHA256: sha256.Sum256(file), FirstKey: []byte("a"), LastKey: []byte("b")}
	f.AddPair(f.FirstKey, nil)
	f.AddPair(f.LastKey, nil)
	var store backuptest.Memory
	check(t, store.Put(t.Context(), f.Name, bytes.NewReader(file)))
	if err := backup.ReadFile(t.Context(), &store, f, nil); !errors.Is(err, backup.ErrDamaged) || !strings.Contains(err.Error(), "index") {
		t.Errorf("got %v", err)
	}
}
