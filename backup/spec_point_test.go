package backup_test

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/backup/backuptest"
)

// This file follows version 2 in docs/backup-format.md, as spec_test.go does version 1.

func specTotals(prefix string, pairs map[string]string) string {
	var size, checksum uint64
	for key, value := range pairs {
		size, checksum = size+uint64(len(key)+len(value)), checksum+xxh3.Hash(specPair(key, value))
	}
	return fmt.Sprintf(`"%[1]skeys":%[2]d,"%[1]sbytes":%[3]d,"%[1]schecksum":"%016[4]x"`, prefix, len(pairs), size, checksum)
}

func specCompress(plain []byte) []byte { return must(zstd.NewWriter(nil)).EncodeAll(plain, nil) }

// specList has a record for each key, which is a deletion unless puts has the key.
func specList(keys []string, puts map[string]string) []byte {
	var heads, values []byte
	before := ""
	for _, key := range keys {
		shared, kind := 0, 0
		for shared < len(before) && before[shared] == key[shared] {
			shared++
		}
		if value, put := puts[key]; put {
			kind, values = 1+len(value), append(values, value...)
		}
		for _, n := range []int{shared, len(key) - shared, kind} {
			heads = binary.AppendUvarint(heads, uint64(n))
		}
		heads, before = append(heads, key[shared:]...), key
	}
	return specCompress(slices.Concat(binary.AppendUvarint(nil, uint64(len(heads))), heads, values))
}

func TestAnEncryptedPointWrittenFromThePageIsValid(t *testing.T) {
	var store backuptest.Memory
	secret, b64 := bytes.Repeat([]byte{7}, 32), base64.StdEncoding.EncodeToString
	derive := func(key []byte, text string) []byte { return must(hkdf.Expand(sha256.New, key, text, 32)) }
	describe := func(name string, plain []byte) string {
		return fmt.Sprintf(`"name":%q,"size":%d,"sha256":"%x"`, name, len(plain), sha256.Sum256(plain))
	}
	put := func(name string, plain []byte) {
		stored := make([]byte, len(plain))
		cipher.NewCTR(must(aes.NewCipher(derive(derive(secret, "objects"), name))), make([]byte, aes.BlockSize)).XORKeyStream(stored, plain)
		check(t, store.Put(t.Context(), name, bytes.NewReader(stored)))
	}
	const writer = "3fa9c01b00000000/1/0123456789abcdef/"
	page := func(name, lines string) string {
		name, plain := "pages/"+writer+name, specCompress([]byte(lines+"\n"))
		put(name, plain)
		return describe(name, plain)
	}

	base, want := map[string]string{"apple": "red", "apricot": "", "fig": "blue"}, map[string]string{"apricot": "orange", "fig": "blue", "pear": ""}
	keys, hashes := slices.Sorted(maps.Keys(base)), map[string]string{}
	for key, value := range base {
		hashes[key] = string(le.AppendUint64(nil, xxh3.Hash(specPair(key, value))))
	}
	changes, file, hashList := specList([]string{"apple", "apricot", "pear"}, want), backuptest.ByHand{}.File(keys, base), specList(keys, hashes)
	bundle := "data/" + writer + "00/0000000.bundle"
	put(bundle, slices.Concat(changes, file, hashList))

	bounds := func(prefix, last string) string {
		return fmt.Sprintf(`"%sfirst_key_base64":%q,"%slast_key_base64":%q`, prefix, b64([]byte("apple")), prefix, b64([]byte(last)))
	}
	data := fmt.Sprintf(`%s,"offset":%d,"hashes":{%s,"offset":%d}`, describe(bundle, file), len(changes), describe(bundle, hashList), len(changes)+len(file))
	earlier := fmt.Sprintf(`{%s,%s,%s}`, data, bounds("", "fig"), specTotals("", base))
	entry := fmt.Sprintf(`{%s,%s,%s,"changes":{"lists":[{%s,"offset":0}],%s,%s}}`,
		data, bounds("", "pear"), specTotals("", want), describe(bundle, changes), bounds("base_", "fig"), specTotals("base_", base))
	sums := fmt.Sprintf(`"files":1,"stored_bytes":%d,%s`, len(file)+len(changes), specTotals("", want))
	root := fmt.Sprintf(`{"format":"longshore-backup","version":2,"tables":1,%s,
		"point":{"id":"20270108-093000.125-3fa9c01b","time":"2027-01-08T09:30:00.125Z","cluster":"another program","added_bytes":1000},
		"table_pages":[{%s,"entries":1,"first_table":"t","last_table":"t","files":1}],
		"file_pages":[{%s,"entries":1,"stored_entries":1}],"file_edits":[{%s,"entries":2}]}`,
		sums, page("tables.jsonl.zst", `{"name":"t","source_id":"7",`+sums+"}"), page("files.jsonl.zst", earlier),
		page("edits.jsonl.zst", `{"page":0,"line":0,"entry":`+entry+"}\n"+`{"page":0,"line":0}`))
	sealed := must(cipher.NewGCMWithRandomNonce(must(aes.NewCipher(derive(secret, "root"))))).Seal(nil, nil, []byte(root), nil)
	stored := fmt.Appendf(nil, `{"format":"longshore-backup","version":2,"key_id":"%x","sealed_base64":%q}`, derive(secret, "id")[:8], b64(sealed))
	check(t, store.Put(t.Context(), "manifest.json", bytes.NewReader(stored))) // as a reader is shown one point of a repository

	b := must(backup.OpenWithKey(t.Context(), &store, must(backup.ParseKey(fmt.Appendf(nil, "LONGSHORE-BACKUP-KEY-%x\n", secret)))))
	if got := backuptest.Contents(t, b)["t"]; !maps.Equal(got, want) {
		t.Errorf("the point holds %v", got)
	}
	check(t, b.Check(t.Context(), must(b.Tables(t.Context(), backup.Selection{})), func(_ int, _ backup.File, damage error) {
		if damage != nil {
			t.Error(damage)
		}
	}))
}
