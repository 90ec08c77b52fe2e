package backup_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/backup/backuptest"
)

// A manifestText is a manifest as another program might write it. In root,
// $tables and $files stand for the size and digest of those pages.
type manifestText struct{ root, tables, files string }

var digest = strings.Repeat("ab", 32)

var validManifest = manifestText{
	root: `{"format":"longshore-backup","version":1,"tables":3,"files":3,"stored_bytes":3000,"keys":6,"bytes":60,"checksum":"0000000000000007",
		"table_pages":[{"name":"t.zst",$tables,"entries":3,"first_table":"a","last_table":"c","files":3}],
		"file_pages":[{"name":"f.zst",$files,"entries":3}]}`,
	tables: `{"name":"a","files":2,"stored_bytes":2000,"keys":4,"bytes":40,"checksum":"0000000000000003"}
{"name":"b","files":0,"stored_bytes":0,"keys":0,"bytes":0,"checksum":"0000000000000000"}
{"name":"c","files":1,"stored_bytes":1000,"keys":2,"bytes":20,"checksum":"0000000000000004"}
`,
	files: `{"name":"1.sst","size":1000,"sha256":"` + digest + `","first_key_base64":"YQ==","last_key_base64":"Yg==","keys":2,"bytes":20,"checksum":"0000000000000001"}
{"name":"2.sst","size":1000,"sha256":"` + digest + `","first_key_base64":"Yw==","last_key_base64":"ZA==","keys":2,"bytes":20,"checksum":"0000000000000002"}
{"name":"3.sst","size":1000,"sha256":"` + digest + `","first_key_base64":"YQ==","last_key_base64":"eg==","keys":2,"bytes":20,"checksum":"0000000000000004"}
`,
}

var encoder = must(zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1)))

func (m manifestText) store(t testing.TB) *backuptest.Memory {
	store, root := new(backuptest.Memory), m.root
	for name, text := range map[string]string{"tables": m.tables, "files": m.files} {
		page := encoder.EncodeAll([]byte(text), nil)
		check(t, store.Put(t.Context(), name[:1]+".zst", bytes.NewReader(page)))
		root = strings.ReplaceAll(root, "$"+name, fmt.Sprintf(`"size":%d,"sha256":"%x"`, len(page), sha256.Sum256(page)))
	}
	check(t, store.Put(t.Context(), backup.RootName, strings.NewReader(root)))
	return store
}

func TestBadManifestsAreRefused(t *testing.T) {
	mustRead(t, validManifest.store(t), backup.Selection{})
	secondFile := strings.SplitAfter(validManifest.files, "\n")[1]
	for _, c := range []struct{ part, old, new, want string }{
		{"root", `"version":1`, `"version":3,"later":1`, "version 3"},
		{"root", `longshore-backup`, `other`, "check the backup's URL"},
		{"root", `"version":1`, `"version":1,"extra":1`, "extra"},
		{"root", `"version":1`, `"version":1,"version":1`, "duplicate"},
		{"root", `"entries":3}]}`, `"entries":3}]`, "EOF"},
		{"root", `"entries":3}]}`, `"entries":3}]}` + strings.Repeat(" ", 16<<20), "larger than the limit"},
		{"root", `"tables":3`, `"tables":4`, "counts 4 tables"},
		{"root", `"files":3,`, `"files":2,`, "counts 2 files"},
		{"root", `"keys":6`, `"keys":7`, "tables add up"},
		{"root", `t.zst`, `../t.zst`, "inside the backup"},
		{"root", `f.zst`, `t.zst`, "listed twice"},
		{"root", `f.zst`, `g.zst`, "missing"},
		{"root", `$files`, `$tables`, "longer than"},
		{"root", `$files`, `"size":99999999999`, "outside 1 to"},
		{"root", `"entries":3}`, `"entries":99999999999}`, "outside 1 to"},
		{"root", `"last_table":"c"`, `"last_table":"d"`, "first and last table"},
		{"root", `"first_table":"a"`, `"first_table":"d"`, "out of order"},
		{"tables", `"name":"b"`, `"name":"a"`, "listed twice"},
		{"tables", `"name":"b"`, `"name":"d"`, "out of order"},
		{"tables", `"name":"b"`, `"name":""`, "empty"},
		{"tables", `"name":"b"`, `"name":"b\ud800"`, "surrogate"},
		{"tables", `"name":"b"`, "\"name\":\"b\xff\"", "UTF-8"},
		{"tables", `"name":"b"`, `"name":"` + strings.Repeat("b", 513) + `"`, "limit is 512"},
		{"tables", `"name":"b"`, `"Name":"b"`, "Name"},
		{"tables", `"files":2`, `"files":1`, "do not own"},
		{"tables", `"files":0`, `"files":-1`, "out of range"},
		{"tables", `"keys":0`, `"keys":1`, "no files"},
		{"files", secondFile, ``, "has 2 entries"},
		{"files", secondFile, secondFile + secondFile, "more than the 3"},
		{"files", secondFile, secondFile + strings.Repeat(" ", 4<<20), "decompresses to more"},
		{"files", `3.sst`, `1.sst`, "1.sst is listed twice"},
		{"files", `1.sst`, `../1.sst`, "inside the backup"},
		{"files", `1.sst`, `/1.sst`, "inside the backup"},
		{"files", `1.sst`, `a/../../1.sst`, "inside the backup"},
		{"files", `1.sst`, `..\\1.sst`, "inside the backup"},
		{"files", `1.sst`, `s3:1.sst`, "inside the backup"},
		{"files", `1.sst`, `manifest.json`, ".sst"},
		{"files", `"Yw=="`, `"Yg=="`, "overlaps"},
		{"files", `"Yw=="`, `"eg=="`, "first key is after"},
		{"files", `"Yw=="`, `"ZA=="`, "do not fit"},
		{"files", `"YQ=="`, `""`, "key is empty"},
		{"files", `"size":1000`, `"size":0`, "out of range"},
		{"files", `"size":1000`, `"size":1001`, "files add up"},
		{"files", `"keys":2`, `"keys":3`, "files add up"},
		{"files", `01"}`, `09"}`, "files add up"},
		{"files", `01"}`, `01","codec":"x"}`, "codec"},
		{"files", digest, `abcd`, "64 hexadecimal"},
		{"files", `"sha256":"` + digest + `",`, ``, "no SHA-256"},
	} {
		m := validManifest
		text := map[string]*string{"root": &m.root, "tables": &m.tables, "files": &m.files}[c.part]
		*text = strings.Replace(*text, c.old, c.new, 1)
		_, _, err := read(t.Context(), m.store(t), backup.Selection{})
		if !errors.Is(err, backup.ErrInvalid) || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s with %.40q: want %q, got %v", c.part, c.new, c.want, err)
		}
	}
}

// FuzzManifest demands that a manifest is refused as invalid, or is so sound that
// writing its entries again gives the same entries.
func FuzzManifest(f *testing.F) {
	f.Add(validManifest.root, validManifest.tables, validManifest.files)
	f.Add(`{"format":"longshore-backup","version":1}`, "", "")
	f.Fuzz(func(t *testing.T, root, tablePage, filePage string) {
		tables, files, err := read(t.Context(), manifestText{root, tablePage, filePage}.store(t), backup.Selection{})
		if err != nil {
			if !errors.Is(err, backup.ErrInvalid) {
				t.Fatal(err)
			}
			return
		}
		var store backuptest.Memory
		w := must(backup.Create(t.Context(), &store, "id"))
		for _, table := range tables {
			check(t, w.AddTable(table.Name, table.Totals, files[table.FirstFile:][:table.Files]))
		}
		must(w.Commit(t.Context()))
		if again, againFiles := mustRead(t, &store, backup.Selection{}); fmt.Sprint(again, againFiles) != fmt.Sprint(tables, files) {
			t.Errorf("%v %v became %v %v", tables, files, again, againFiles)
		}
	})
}
