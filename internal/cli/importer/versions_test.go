package importer

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/storage/objstore/objstoretest"
)

func TestANamedFileThatIsRewrittenFailsTheImport(t *testing.T) {
	dir, places := inBothPlaces(t, map[string]string{"t/1.csv": "id\n1\n"})
	for i, place := range places {
		listing, err := List(t.Context(), []string{place("t/1.csv")}, nil)
		if err != nil {
			t.Fatal(err)
		}
		defer listing.Close()
		if err := listing.CheckUnchanged(t.Context()); err != nil {
			t.Fatal(err)
		}
		// The new version has the old one's size, and all but its time of change.
		info, err := os.Stat(dir + "/t/1.csv")
		if err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(os.WriteFile(dir+"/t/1.csv", []byte{'i', 'd', '\n', '2' + byte(i), '\n'}, 0o600), os.Chtimes(dir+"/t/1.csv", info.ModTime(), info.ModTime().Add(1000))); err != nil {
			t.Fatal(err)
		}
		wantError(t, listing.CheckUnchanged(t.Context()), "1.csv", "changed")
	}
}

func TestAnOpenFileThatIsRewrittenFailsItsRead(t *testing.T) {
	path := writeFolder(t, map[string]string{"1.jsonl": `{"table":"t"}`}) + "/1.jsonl"
	err := Input{Name: path}.Read(func(io.Reader) error { return os.WriteFile(path, []byte(`{"table":"other"}`), 0o600) })
	wantError(t, err, "1.jsonl", "changed")
}

func TestAnEmptyFileIsSkippedOnlyAsAPartOfAFinishedJob(t *testing.T) {
	_, err := importTable(t, list(t, writeFolder(t, map[string]string{"1.csv": "id\n1\n", "2.csv": ""})), keyedBy("id"))
	wantError(t, err, "2.csv", "may have failed")
	_, err = importTable(t, list(t, writeFolder(t, map[string]string{"_SUCCESS": "", "1.jsonl": `{"table":"t"}`, "2.jsonl": ""})), Options{})
	wantError(t, err, "2.jsonl", "may have failed")
}

func TestOnlyAColumnOfTheSameNameReplacesAPartition(t *testing.T) {
	dir := writeFolder(t, map[string]string{"date=1/a.csv": "id,Date\n1,x\n", "date=1/b.csv": "id,date\n2,y\n"})
	wantTable(t, list(t, dir), keyedBy("id"), map[string]string{"1": `{"id":"1","Date":"x","date":"1"}`, "2": `{"id":"2","date":"y"}`})
}

func TestAFolderWithAnObjectThatCannotBeNamedIsRefused(t *testing.T) {
	objstoretest.SetEnv(t)
	for object, refused := range map[string]bool{`"t//2.csv","size":"5"`: true, `"t/./2.csv","size":"5"`: true, `"t/a/","size":"5"`: true, `"t/a/","size":"0"`: false, `"t/","size":"0"`: false} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(w, `{"kind":"storage#objects","items":[{"name":"t/1.csv","size":"5"},{"name":`+object+`}]}`)
		}))
		defer server.Close()
		listing, err := List(t.Context(), []string{"gs://lake/t/?endpoint=" + server.URL}, nil)
		if err == nil {
			defer listing.Close()
		}
		if name, _, _ := strings.Cut(object, ","); refused {
			wantError(t, err, name)
		} else if err != nil || len(listing.Inputs) != 1 {
			t.Errorf("%s gave %v, %v", name, listing, err)
		}
	}
}
