package importer

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestZerosInPlaceOfRowsStopTheImport(t *testing.T) {
	const pair = `{"table":"t","key":"k","value":"v"}` + "\n"
	few, sector := strings.Repeat("\x00", 40), strings.Repeat("\x00", 512)
	for text, o := range map[string]Options{
		"id,v\n1,a\n2," + few + "8,b\n9,c\n":                           keyedBy("id"),
		"id,v\n1,a" + sector + "b\n9,c\n":                              keyedBy("id"),
		"id,v\n1,\"a" + sector + "b\"\n9,c\n":                          keyedBy("id"),
		"{\"id\":1}\n{\"id\"" + few + "8}\n{\"id\":9}\n":               keyedBy("id"),
		pair + `{"table":"t","key":"a` + few + `","value":"v"}` + "\n": {},
	} {
		_, err := importTable(t, stream(strings.NewReader(text)), settingAside(t, o))
		wantError(t, err, "zero bytes")
	}
}

func TestAnObjectInsideABrokenRecordIsNoRow(t *testing.T) {
	for _, rest := range []string{"\"a\":\n{\"id\":3}\n}", "\"a\":[\n{\"id\":3}\n]}", "\"a\":\n{\"id\":3},\n\"b\":1}", "\"a\":[\n{\"id\":3}\n,{\"id\":4}]}"} {
		_, err := importTable(t, stream(strings.NewReader("{\"id\":1}\n{\"id\":x,\n"+rest+"\n{\"id\":9}\n")), settingAside(t, keyedBy("id")))
		wantError(t, err, "line 2", "not set aside")
	}
}

func TestAnEmptyRowIsKeptIfItsFolderGivesItAKey(t *testing.T) {
	dir := writeFolder(t, map[string]string{"id=a/1.csv": "v,w\n,\n\n", "id=b/1.csv": "v\n\"\"\n", "day=1/1.csv": "id,v\nc,\n,\n"})
	wantTable(t, list(t, dir), keyedBy("id"), map[string]string{"a": `{"v":"","w":"","id":"a"}`, "b": `{"v":"","id":"b"}`, "c": `{"id":"c","v":"","day":"1"}`})
}

func TestAKeyThatMayBeAColumnOrAFolderIsRefused(t *testing.T) {
	dir := writeFolder(t, map[string]string{"id=5/1.csv": "ID,v\n1,a\n"})
	for _, key := range []string{"id", "id:number"} {
		_, err := importTable(t, list(t, dir), keyedBy(key))
		wantError(t, err, `column "ID" or the folder id=`)
	}
	wantTable(t, list(t, dir), keyedBy("ID"), map[string]string{"1": `{"ID":"1","v":"a","id":"5"}`})
}

func TestAFolderThatLacksACommittedFileIsRefused(t *testing.T) {
	files := map[string]string{"t/n=1/1.csv": "id\n1\n", "t/n=1/_committed_1": `{"added":["1.csv","2.csv"]}`}
	_, places := inBothPlaces(t, files)
	for _, place := range places {
		_, err := List(t.Context(), []string{place("t")}, nil)
		wantError(t, err, "n=1/2.csv", "lacks")
	}
	files["t/n=1/_committed_2"] = `{"removed":["2.csv"]}`
	list(t, writeFolder(t, files))
}

func TestAMarkerBetweenFilesThatShowNoJobDoesNotVouchForTheLater(t *testing.T) {
	for order, whole := range map[string]bool{"a.csv _SUCCESS b.csv": false, "a.csv b.csv _SUCCESS": true, "_SUCCESS a.csv b.csv": true} {
		dir := writeFolder(t, map[string]string{"a.csv": "id\n1\n", "b.csv": "id\n2\n", "_SUCCESS": ""})
		for i, name := range strings.Fields(order) {
			if err := os.Chtimes(dir+"/"+name, time.Time{}, time.Unix(1e9+int64(i), 0)); err != nil {
				t.Fatal(err)
			}
		}
		listing, err := List(t.Context(), []string{dir}, nil)
		if err != nil {
			t.Fatal(err)
		}
		if err := listing.CheckFinished(); (err == nil) != whole {
			t.Errorf("in the order %s, got %v", order, err)
		}
	}
}

func TestAnAnswerFromAnotherVersionIsAskedForAgain(t *testing.T) {
	const current, stale = "id,v\n1,new\n", "id,v\n1,old\n"
	var answers atomic.Int64
	url := serveBucket(t, map[string]string{"t/1.csv": current}, func(w http.ResponseWriter, r *http.Request, name string) bool {
		if name != "t/1.csv" {
			return false
		}
		text := current
		if n := answers.Add(1); n > 2 && n%2 == 1 { // the first two come at once, and either may set the version
			text = stale
		}
		w.Header().Set("Etag", fmt.Sprintf(`"%x"`, text))
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader(text))
		return true
	})
	in := list(t, url("t/"))[0]
	for range 3 {
		got := make([]byte, len(current))
		if _, err := in.readerAt(t.Context()).ReadAt(got, 0); err != nil || string(got) != current {
			t.Fatalf("got %q, %v", got, err)
		}
	}
	wantTable(t, []Input{in}, keyedBy("id"), map[string]string{"1": `{"id":"1","v":"new"}`})
}
