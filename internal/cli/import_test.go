package cli

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
)

// fruit is the worked example of docs/backup-format.md.
const fruit = `{"table":"fruit","key":"pear","value":"green"}
{"table":"none"}
{"table":"fruit","key":"apple","value":"red"}
{"table":"fruit","key":"fig","value":""}
`

func saveInput(t *testing.T, name string, data []byte) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestImportReadsCompressedFilesAndRefusesCutOnes(t *testing.T) {
	var gz, zst bytes.Buffer
	zstWriter, _ := zstd.NewWriter(&zst)
	for _, w := range []io.WriteCloser{gzip.NewWriter(&gz), zstWriter} {
		_, _ = io.WriteString(w, fruit)
		_ = w.Close()
	}
	for name, data := range map[string][]byte{"in.jsonl": []byte(fruit), "in.jsonl.gz": gz.Bytes(), "IN.ZST": zst.Bytes()} {
		to := destination(t)
		transcribe(t.Context(), t, "import", saveInput(t, name, data[:len(data)-3]), "--to", to).want(exitFailure, name)
		input := saveInput(t, name, data)
		transcribe(t.Context(), t, "import", input, "--to", to, "--file-size", "11B", "--json").want(0).
			wantFields(map[string]any{"tables": 2.0, "files": 2.0, "keys": 3.0, "checksum": "4b4f0be1de342b52"})
		transcribe(t.Context(), t, "import", input, "--to", to).want(exitFailure, "never overwritten")
		transcribe(t.Context(), t, "inspect", to, "--list", "--tables", "f*", "--json").want(0).
			wantFields(map[string]any{"name": "fruit", "bytes": 20.0})
	}
}

func TestInspectCheckNamesADamagedFile(t *testing.T) {
	to := destination(t)
	transcribe(t.Context(), t, "inspect", to).want(exitFailure, "found no backup")
	transcribe(t.Context(), t, "lab", "gen", "--to", to, "--tables", "12", "--files", "30", "--bytes", "200kB").want(0, "12 tables", "30 files")
	transcribe(t.Context(), t, "inspect", to, "--check").want(0, "every data file")

	files, _ := filepath.Glob(filepath.Join(to, "data/*/*/0000007.sst"))
	if err := os.Truncate(files[0], 10); err != nil {
		t.Fatal(err)
	}
	transcribe(t.Context(), t, "inspect", to).want(0, "the manifest only")
	transcribe(t.Context(), t, "inspect", to, "--check").want(exitFailure, "0000007.sst", "1 file of 30")
}

func TestImportOfRecords(t *testing.T) {
	sheet := saveInput(t, "a.csv", []byte("\ufeffname;colour\r\npear;green\r\napple;brown\r\n;\r\n"))
	array := saveInput(t, "b.json", []byte("[\n"+`{"name":"apple","colour":"red"},{"name":"fig","colour":""}]`))
	ragged := saveInput(t, "c.tsv", []byte("name\tcolour\nplum\tblue\nlime\n"))
	to := destination(t)
	run := func(args ...string) transcript {
		return transcribe(t.Context(), t, append([]string{"import", "--to", to, sheet}, args...)...)
	}
	run().want(exitFailure, "a.csv: line 1", "--table and --key")
	run("--key", "name").want(exitUsage, "--table and --key")
	run("--on-duplicate", "both").want(exitUsage, "fail, first or last")
	run(ragged, "--table", "fruit", "--key", "name").want(exitFailure, "c.tsv: line 3")
	run(array, "--table", "fruit", "--key", "name").want(exitFailure, "b.json: line 2", "line 3 of "+sheet)
	transcribe(t.Context(), t, "inspect", to).want(exitFailure, "found no backup")
	run(array, "--table", "fruit", "--key", "name", "--value", "colour", "--on-duplicate", "last", "--json").want(0).
		wantFields(map[string]any{"keys": 3.0, "checksum": "4b4f0be1de342b52"})
}

func TestImportReadsAFolderWithNoMarkerOnlyOnAnOperatorsWord(t *testing.T) {
	args := []string{"import", filepath.Dir(saveInput(t, "data_0.json", []byte(fruit))), "--to", destination(t)}
	transcribe(t.Context(), t, args...).want(exitFailure, "--assume-finished")
	transcribe(t.Context(), t, append(args, "--assume-finished")...).want(0)
}
