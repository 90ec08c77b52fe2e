package importer

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/backup/backuptest"
	"github.com/longshore-db/longshore/internal/base/slowtest"
	"github.com/longshore-db/longshore/internal/cli/importer/parquet"
	"github.com/longshore-db/longshore/internal/cli/importer/records"
)

func keyedBy(key ...string) Options { return Options{Table: "t", Columns: records.Columns{Key: key}} }

func list(t *testing.T, arguments ...string) []Input {
	t.Helper()
	listing, err := List(t.Context(), arguments, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(listing.Close)
	return listing.Inputs
}

// importTable returns table t of the backup that the inputs make.
func importTable(t *testing.T, inputs []Input, o Options) (map[string]string, error) {
	t.Helper()
	var store memory
	if _, err := Import(t.Context(), inputs, &store, o); err != nil {
		if len(store.Objects()) > 0 {
			t.Errorf("%v left %d objects", err, len(store.Objects()))
		}
		return nil, err
	}
	return backuptest.Read(t, &store)["t"], nil
}

// checkValues compares the values that a file gives, in the order of their keys, with the lines of another.
func checkValues(t *testing.T, file string, o Options, lines string) {
	t.Helper()
	table, err := importTable(t, list(t, file), o)
	text, readErr := os.ReadFile(lines)
	want := strings.Split(strings.TrimSuffix(string(text), "\n"), "\n")
	if err != nil || readErr != nil || len(table) != len(want) {
		t.Errorf("%s gave %d of %d rows: %v, %v", filepath.Base(lines), len(table), len(want), err, readErr)
		return
	}
	for i, key := range slices.Sorted(maps.Keys(table)) {
		if got := table[key]; got != want[i] {
			same := 0
			for same < min(len(got), len(want[i])) && got[same] == want[i][same] {
				same++
			}
			same = max(same-40, 0)
			t.Errorf("%s, line %d, key %q:\n got %.120s\nwant %.120s", filepath.Base(lines), i+1, key, got[same:], want[i][same:])
			return
		}
	}
}

func TestParquetThatOtherProgramsWrote(t *testing.T) {
	slowtest.SkipIfShort(t)
	python, err := exec.LookPath("parquet-python")
	if err != nil {
		t.Skip("needs parquet-python on PATH: a Python with duckdb, pyarrow and numpy")
	}
	dir := t.TempDir()
	if output, err := exec.CommandContext(t.Context(), python, "testdata/write_parquet.py", dir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	for name, test := range map[string]func(*testing.T, string){
		"reads as it does there": testSameRows, "bad rows": testBadParquetRows, "schemas": testSchemas, "damage": testDamage, "parts": testPartsOfOneFile,
		"replaced": testReplacedFile, "mutations": testMutations, "encoded": testEncodedParquet, "damaged schema": testDamagedSchema,
	} {
		t.Run(name, func(t *testing.T) { test(t, dir) })
	}
}

func testBadParquetRows(t *testing.T, dir string) {
	bad, o := list(t, dir+"/cases/bad.parquet"), keyedBy("user.id")
	_, err := importTable(t, bad, o)
	wantError(t, err, "bad.parquet: row 2: ", "is null")
	o.BadRows = filepath.Join(writeFolder(t, map[string]string{".keep": ""}), "bad.jsonl")
	wantTable(t, bad, o, map[string]string{
		"00000000000000000001": `{"user":{"id":1},"text":"ok","map":{"a":1}}`,
		"-9999999999999999995": `{"user":{"id":-5},"text":"ok","map":{"c":4}}`,
	})
	wantBadRows(t, o.BadRows, `"row":2.*is null`, `"row":3.*not UTF-8`, `"row":4.*twice`)

	o = keyedBy("text")
	o.Columns.Value, o.OnDuplicate = "user.id", KeepFirst
	wantTable(t, bad, o, map[string]string{"ok": "1", "caf\xe9": "3"})
	o.OnDuplicate = Fail
	_, err = importTable(t, bad, o)
	wantError(t, err, "bad.parquet: row 2: duplicate", "on row 1;")
	_, err = importTable(t, bad, keyedBy("map"))
	wantError(t, err, "not a single")
	_, err = importTable(t, list(t, dir+"/cases/julian.parquet"), keyedBy("id"))
	wantError(t, err, "row 2", "legacy calendar")
}

func testSchemas(t *testing.T, dir string) {
	inputs := list(t, dir+"/cases/empty.parquet", dir+"/cases/julian.parquet", dir+"/cases/text.parquet")
	o := keyedBy("id")
	o.Columns.Value = "id"
	_, err := importTable(t, inputs, o)
	wantError(t, err, "a number", "text", "julian.parquet", "text.parquet")
	o.Columns.Key = []string{"id:text"}
	wantTable(t, inputs, o, map[string]string{"1": "1", "2": "2", "7": "7"})

	file, err := os.ReadFile(dir + "/cases/text.parquet")
	if err != nil {
		t.Fatal(err)
	}
	wantTable(t, stream(bytes.NewReader(file)), o, map[string]string{"7": "7"})
	folder := writeFolder(t, map[string]string{"day=a%2Fb/ID=8/id=9/no-extension": string(file)})
	wantTable(t, list(t, folder), keyedBy("day", "id"), map[string]string{"a/b\t7": `{"id":"7","day":"a/b","ID":"8"}`})
	_, err = importTable(t, list(t, folder), Options{})
	wantError(t, err, "needs --table and --key")
}

// With checksums on its pages, a damaged file gives an error or the right rows. Without, it must at least not crash the import.
func testDamage(t *testing.T, dir string) {
	for name, exact := range map[string]bool{"cases/sorted.parquet": true, "cases/bad.parquet": false} {
		file, _ := os.ReadFile(filepath.Join(dir, name))
		o := keyedBy("id")
		if !exact {
			o = keyedBy("text")
		}
		read := func(data []byte) (pairs string, _ error) {
			f, err := parquet.Open(bytes.NewReader(data), int64(len(data)), o.Columns, nil)
			if err != nil {
				return "", err
			}
			var text strings.Builder
			for _, s := range f.Sections(parquet.Share{}) {
				err = cmp.Or(err, s.Read(&records.Request{
					Columns: o.Columns, Forms: func([]records.Form) error { return nil },
					Each:     func(p records.Pair) error { _, err := text.Write(p.Value); return err },
					SetAside: func(int64, []byte, error) error { return nil },
				}))
			}
			return text.String(), err
		}
		want, err := read(file)
		if err != nil || want == "" {
			t.Fatal(name, err)
		}
		footer := len(file) - 8 - int(binary.LittleEndian.Uint32(file[len(file)-8:]))
		for i := 0; i < len(file); i += 1 + len(file)/2000 {
			if _, err := read(file[:i]); err == nil {
				t.Errorf("%d bytes of %s were read", i, name)
			}
			file[i] ^= 1 << (i % 8)
			if got, err := read(file); exact && i < footer && err == nil && got != want {
				t.Errorf("a bit in byte %d of %s changed the rows", i, name)
			}
			file[i] ^= 1 << (i % 8)
		}
	}
}

func testReplacedFile(t *testing.T, dir string) {
	data, _ := os.ReadFile(dir + "/arrow-large.parquet")
	path := writeFolder(t, map[string]string{"a.parquet": string(data)}) + "/a.parquet"
	data[len(data)-100_000]++
	_, err := Import(t.Context(), list(t, path), hookedStore{new(memory), func(string) error { return os.WriteFile(path, data, 0o600) }}, keyedBy("id"))
	wantError(t, err, "a.parquet: the file changed")
}

func testPartsOfOneFile(t *testing.T, dir string) {
	inputs, o := list(t, dir+"/cases/sorted.parquet", dir+"/cases/empty.parquet"), keyedBy("id")
	want, _ := importTable(t, inputs, o)
	for _, of := range []int{3, 7, 40} {
		var store memory
		for number := 1; number <= of; number++ {
			if stored, err := ImportPart(t.Context(), inputs, &store, Part{Number: number, Of: of}, o); err != nil || stored.Keys > 600 {
				t.Fatalf("part %d of %d has %d keys: %v", number, of, stored.Keys, err)
			}
		}
		if _, err := Join(t.Context(), &store, o); err != nil || len(want) != 1000 || !maps.Equal(backuptest.Read(t, &store)["t"], want) {
			t.Errorf("%d parts gave %v, or other pairs", of, err)
		}
	}
}

func testSameRows(t *testing.T, dir string) {
	rows, _ := filepath.Glob(filepath.Join(dir, "*.rows"))
	orders, _ := filepath.Glob(filepath.Join(dir, "keys.*.order"))
	if len(rows) < 10 || len(orders) < 20 {
		t.Fatalf("the script wrote only %q and %q", rows, orders)
	}
	for _, lines := range rows {
		checkValues(t, strings.TrimSuffix(lines, "rows")+"parquet", keyedBy("id"), lines)
	}
	for _, lines := range orders {
		o := keyedBy(strings.Split(filepath.Base(lines), ".")[1], "id")
		o.Columns.Value = "id"
		checkValues(t, filepath.Join(dir, "keys.parquet"), o, lines)
	}
}
