package importer

import (
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/storage/objstore/objstoretest"
)

func writeFolder(t *testing.T, files map[string]string) string {
	t.Helper()
	dir := t.TempDir()
	for name, text := range files {
		path := filepath.Join(dir, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

func wantTable(t *testing.T, inputs []Input, o Options, want map[string]string) {
	t.Helper()
	if got, err := importTable(t, inputs, o); err != nil || !maps.Equal(got, want) {
		t.Errorf("got %q, %v; want %q", got, err, want)
	}
}

func wantError(t *testing.T, err error, words ...string) {
	t.Helper()
	if err == nil || slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(err.Error(), word) }) {
		t.Errorf("got the error %v; want one with %q", err, words)
	}
}

func wantBadRows(t *testing.T, path string, patterns ...string) {
	t.Helper()
	text, err := os.ReadFile(path)
	if !regexp.MustCompile(`^.*` + strings.Join(patterns, `.*\n.*`) + `.*\n$`).Match(text) {
		t.Errorf("the bad rows are %s (%v); want %q", text, err, patterns)
	}
}

func TestAFolderIsReadAsAJobLeavesIt(t *testing.T) {
	dir := writeFolder(t, map[string]string{
		"_SUCCESS": "", "._SUCCESS.crc": "x", "_started_1": "", "_committed_1": "{}", "_logs/a.csv": "x", "n=1_$folder$": "",
		"n=9/part-1.csv":  "id,v\n1,first\n2,b\n",
		"n=9/part-2.csv":  "",
		"n=9/part-3.csv":  "id,v\n",
		"n=10/part-1.csv": "id,v\n1,last\n",
		"n=__HIVE_DEFAULT_PARTITION__/_a=x%20y/part-1.json": `{"id":3}{"id":4,"n":5}`,
	})
	o := keyedBy("id")
	var warnings []string
	o.OnDuplicate, o.Warn = KeepLast, func(err error) { warnings = append(warnings, err.Error()) }
	wantTable(t, list(t, dir), o, map[string]string{
		"1": `{"id":"1","v":"last","n":"10"}`, "2": `{"id":"2","v":"b","n":"9"}`, "3": `{"id":3,"n":null,"_a":"x y"}`, "4": `{"id":4,"n":5,"_a":"x y"}`,
	})
	if len(warnings) != 1 || !strings.Contains(warnings[0], "n=9/part-2.csv, which is empty") {
		t.Errorf("the warnings are %q", warnings)
	}
	wantTable(t, list(t, dir+"/n=10/part-1.csv"), o, map[string]string{"1": `{"id":"1","v":"last","n":"10"}`})
	_, err := importTable(t, list(t, dir+"/n=9/part-2.csv"), o)
	wantError(t, err, "may have failed")
}

func TestAFolderNamedManifestIsRead(t *testing.T) {
	_, places := inBothPlaces(t, map[string]string{"in/invoice/1.csv": "id\n1\n", "in/manifest/1.csv": "id\n2\n"})
	for _, place := range places {
		wantTable(t, list(t, place("in")), keyedBy("id"), map[string]string{"1": `{"id":"1"}`, "2": `{"id":"2"}`})
	}
}

func TestAFolderMustHaveTheFilesThatItsManifestLists(t *testing.T) {
	for _, start := range []string{"", "orders_"} {
		first, second := start+"0000_part_00", "day=1/"+start+"0001_part_00"
		if start != "" {
			second = start + "0001_part_00"
		}
		listOf := func(names ...string) string {
			return `{"entries": [{"url": "s3://elsewhere/out/` + strings.Join(names, `"}, {"url": "s3://elsewhere/out/`) + `", "meta": {"content_length": 9}}]}`
		}
		for manifest, want := range map[string]string{
			listOf(first, second):                                    "",
			listOf(first, second, start+"0002_part_00"):              "0002_part_00, which the folder lacks",
			strings.Replace(listOf(first, second), ": 9", ": 10", 1): "has 9 bytes",
			listOf(first):   "does not list " + second,
			`{"entries": [`: "cannot read",
			`{"id": 3}`:     "cannot read",
			"":              "--assume-finished",
		} {
			_, places := inBothPlaces(t, map[string]string{"t/" + first: "id,v\n1,a\n", "t/" + second: "id,v\n2,b\n", "t/" + start + "manifest": manifest})
			for _, place := range places {
				listing, err := List(t.Context(), []string{place("t")}, nil)
				if err == nil {
					defer listing.Close()
					err = listing.CheckFinished()
				}
				if want != "" {
					wantError(t, err, want)
				} else if err != nil || len(listing.Inputs) != 2 {
					t.Errorf("with the manifest %s, got %v and %v", manifest, listing, err)
				}
			}
		}
	}
}

func TestAFolderCountsAsFinishedOnlyWithAMarker(t *testing.T) {
	for marker, unmarked := range map[string]string{"_SUCCESS": "", "b/_SUCCESS": "", "c/_SUCCESS": "b/n=1/data_0.csv", "b/n=1/_SUCCESS": "b/n=2/data_0.csv"} {
		dir := writeFolder(t, map[string]string{"a/_SUCCESS": "", "a/1.csv": "id\n1\n", "b/n=1/data_0.csv": "id\n2\n", "b/n=2/data_0.csv": "", marker: ""})
		listing, err := List(t.Context(), []string{dir + "/b/n=1/data_0.csv", dir}, nil)
		if err == nil {
			err = listing.CheckFinished()
		}
		if unmarked != "" {
			wantError(t, err, unmarked, "--assume-finished")
		} else if err != nil {
			t.Errorf("with %s: %v", marker, err)
		}
	}
}

func TestAFolderThatMayNotBeAWholeTableIsRefused(t *testing.T) {
	for name, want := range map[string]string{
		"_temporary/0/part-2.csv": "still running", "a=1/_temporary/x": "still running", ".spark-staging-1/x": "still running", "_started_7": "still running",
		"_delta_log/0.json": "table's log", "metadata/v1.metadata.json": "table's log",
		"part-2.parquet": "cut short",
	} {
		listing, err := List(t.Context(), []string{writeFolder(t, map[string]string{"part-1.csv": "id\n1\n", "_SUCCESS": "", name: ""})}, nil)
		if err == nil {
			_, err = importTable(t, listing.Inputs, keyedBy("id"))
		}
		wantError(t, err, want)
	}
	_, err := List(t.Context(), []string{writeFolder(t, map[string]string{"_SUCCESS": ""})}, nil)
	wantError(t, err, "no data files")
}

func TestAFileThatNoCommitKeepsIsRefused(t *testing.T) {
	for second, want := range map[string]string{
		`{"added":["2.csv"],"removed":[]}`: "", `{"added":["2.csv"],"removed":["1.csv"]}`: "1.csv is not part", `{"added":[]}`: "2.csv is not part", `{"add`: "cannot tell",
	} {
		_, places := inBothPlaces(t, map[string]string{"t/1.csv": "id\n1\n", "t/2.csv": "id\n2\n", "t/_committed_1": `{"added":["1.csv"]}`, "t/_committed_2": second})
		for _, place := range places {
			if want == "" {
				list(t, place("t"))
			} else {
				_, err := List(t.Context(), []string{place("t")}, nil)
				wantError(t, err, want)
			}
		}
	}
}

func TestAFolderThatChangesFailsTheImport(t *testing.T) {
	dir := writeFolder(t, map[string]string{"1.csv": "id\n1\n"})
	listing, err := List(t.Context(), []string{dir}, nil)
	if err != nil || os.WriteFile(dir+"/2.csv", []byte("id\n2\n"), 0o600) != nil {
		t.Fatal(err)
	}
	o := keyedBy("id")
	o.Recheck = listing.CheckUnchanged
	_, err = importTable(t, listing.Inputs, o)
	wantError(t, err, "changed during the import")
}

func TestNumbersInNamesSortByValue(t *testing.T) {
	want := []string{"a", "a-1", "a01", "a1", "a1b", "a2", "a10", "a10.x", "a100000000000000000000", "ab"}
	for i, a := range want {
		for _, b := range want[i+1:] {
			if compareNames(a, b) >= 0 || compareNames(b, a) <= 0 {
				t.Errorf("%s is not before %s", a, b)
			}
		}
	}
}

// inBothPlaces writes files into the folder of an emulated bucket. It returns that, and what gives a name's path and its URL.
func inBothPlaces(t *testing.T, files map[string]string) (dir string, places []func(name string) string) {
	objstoretest.SetEnv(t)
	e := objstoretest.Emulator(t, emulator.Config{})
	if err := os.CopyFS(e.Dir, os.DirFS(writeFolder(t, files))); err != nil {
		t.Fatal(err)
	}
	return e.Dir, []func(string) string{
		func(name string) string { return e.Dir + "/" + name },
		func(name string) string { return strings.Replace(e.URL, "?", "/"+name+"?", 1) },
	}
}

func TestPartOfATableIsRefusedAsTheWholeIs(t *testing.T) {
	files := map[string]string{}
	for _, name := range []string{
		"delta/_delta_log/0.json", "delta/1.csv", "delta/day=1/1.csv", "hudi/.hoodie/a", "hudi/2024/01/1.csv", "ice/metadata/v1.metadata.json", "ice/data/ab/1.csv",
		"job/_temporary/0/a", "job/1.csv", "job/a=1/b=2/1.csv", "job/another/1.csv", "plain/metadata/notes.json", "plain/data/1.csv",
	} {
		files[name] = "id\n1\n"
	}
	_, places := inBothPlaces(t, files)
	for _, place := range places {
		for name, want := range map[string]string{
			"delta/1.csv": "table's log", "delta/day=1": "table's log", "hudi/2024/01": "table's log", "ice/data": "table's log", "ice/data/ab/1.csv": "table's log",
			"job/1.csv": "still running", "job/a=1/b=2": "still running", "job/a=1/b=2/1.csv": "still running",
		} {
			_, err := List(t.Context(), []string{place(name)}, nil)
			wantError(t, err, want)
		}
		list(t, place("job/another"), place("job/another/1.csv"), place("plain/data"))
	}
}
