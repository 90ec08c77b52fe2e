package importer

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/knownbug"
	"github.com/longshore-db/longshore/internal/cli/importer/records"
)

func TestAnEmptyRowIsSkippedIfItsFolderGivesOnlyPartOfAKey(t *testing.T) {
	dir := writeFolder(t, map[string]string{"day=a/1.csv": "id\n1\n\n", "day=b/1.csv": "id,v\r\n2,x\r\n,\r\n,\r\n"})
	o := keyedBy("day")
	o.Columns.Key = append(o.Columns.Key, "id")
	wantTable(t, list(t, dir), o, map[string]string{"a\t1": `{"id":"1","day":"a"}`, "b\t2": `{"id":"2","v":"x","day":"b"}`})
}

func TestAnEmptyRowInQuotesIsKeptIfItsFolderGivesPartOfAKey(t *testing.T) {
	dir := writeFolder(t, map[string]string{"day=a/1.csv": "id,v\n\"1\",\"x\"\n\"\",\"\"\n\n"})
	o := keyedBy("day")
	o.Columns.Key = append(o.Columns.Key, "id")
	wantTable(t, list(t, dir), o, map[string]string{"a\t1": `{"id":"1","v":"x","day":"a"}`, "a\t": `{"id":"","v":"","day":"a"}`})
}

func TestALineThatMayBeBlankOrItsFoldersRowIsRefused(t *testing.T) {
	for text, line := range map[string]string{"v\nhello\n\n": "line 3", "v\n\n": "line 2", "v,w\na,b\n,\n": "line 3", "v,w\n,\na,b\n": "line 2"} {
		_, err := importTable(t, list(t, writeFolder(t, map[string]string{"id=5/1.csv": text})), keyedBy("id"))
		wantError(t, err, line, "may be blank")
	}
}

func TestABrokenRecordThatClosesAnEarlierOneStopsTheImport(t *testing.T) {
	for _, broken := range []string{"{\"id\":2,\"log\":\"was\n{\"id\":9}\nend\"}", "{\"id\":2 \"c\":[\n{\"id\":9}\n{\"id\":8,x}\n]}"} {
		_, err := importTable(t, stream(strings.NewReader("{\"id\":1}\n"+broken+"\n{\"id\":3}\n")), settingAside(t, keyedBy("id")))
		wantError(t, err, "line 2", "not set aside")
	}
	const apart = "{\"id\":1}\n{\"id\":x\n{\"id\":2}\nnoise {}\n{\"id\":3}\n"
	wantTable(t, stream(strings.NewReader(apart)), settingAside(t, keyedBy("id")), map[string]string{"1": `{"id":1}`, "2": `{"id":2}`, "3": `{"id":3}`})
}

func TestABareLFAmongCRLFIsRefusedWithBackslashes(t *testing.T) {
	o := keyedBy("id")
	o.Columns.Value, o.Columns.Quoting = "v", records.Backslash
	for _, cell := range []string{"note\n", "note\\\r\n", "note\n2\\\tx"} {
		_, err := importTable(t, stream(strings.NewReader("id\tv\r\n1\t"+cell+"\r\n")), o)
		wantError(t, err, "line 2", "ends in LF")
	}
	for _, rows := range []string{"1\ta\\\r\r\n\r\n2\tb\\\nc\r\n\n", "1\ta\\r\n2\tb\\nc\n"} {
		wantTable(t, stream(strings.NewReader("id\tv\r\n"+rows)), o, map[string]string{"1": "a\r", "2": "b\nc"})
	}
}

// checkAppended returns an error if a folder passes as finished, whose marker and second file were written so long after its first.
func checkAppended(t *testing.T, markedAfter, appendedAfter time.Duration) error {
	dir := writeFolder(t, map[string]string{"a.csv": "id\n1\n", "b.csv": "id\n2\n", "_SUCCESS": ""})
	for name, after := range map[string]time.Duration{"a.csv": 0, "_SUCCESS": markedAfter, "b.csv": appendedAfter} {
		if err := os.Chtimes(dir+"/"+name, time.Time{}, time.Unix(1e9, 0).Add(after)); err != nil {
			t.Fatal(err)
		}
	}
	listing, err := List(t.Context(), []string{dir}, nil)
	if err != nil {
		t.Fatal(err)
	}
	if listing.CheckFinished() == nil {
		return errors.New("the folder passes as finished")
	}
	return nil
}

func TestAMarkerOfItsFilesSecondDoesNotVouchForLaterFiles(t *testing.T) {
	if err := checkAppended(t, 50*time.Millisecond, 5*time.Second); err != nil {
		t.Error(err)
	}
}

func TestAMarkerWithItsFilesTimeDoesNotVouchForFilesAfterAPause(t *testing.T) {
	for _, appendedAfter := range []time.Duration{61 * time.Second, time.Hour} {
		if err := checkAppended(t, 0, appendedAfter); err != nil {
			t.Errorf("after %v: %v", appendedAfter, err)
		}
	}
}

func TestACopyThatBeginsWithTheMarkerAndTakesLongPasses(t *testing.T) {
	names := []string{"_SUCCESS", "a.csv", "b.csv", "c.csv"}
	dir := writeFolder(t, map[string]string{names[0]: "", names[1]: "id\n1\n", names[2]: "id\n2\n", names[3]: "id\n3\n"})
	for i, after := range []int64{0, 0, 40, 3600} {
		if err := os.Chtimes(dir+"/"+names[i], time.Time{}, time.Unix(1e9+after, 0)); err != nil {
			t.Fatal(err)
		}
	}
	listing, err := List(t.Context(), []string{dir}, nil)
	if err != nil {
		t.Fatal(err)
	}
	if err := listing.CheckFinished(); err != nil {
		t.Error(err)
	}
}

// A copy that writes the marker and a small file at once, and then a larger one, leaves the same folder.
func TestAMarkerWithItsFilesTimeDoesNotVouchForAPromptAppend(t *testing.T) {
	knownbug.Expect(t, "`import` can take a failed append for a finished job", "passes as finished", checkAppended(t, 0, 5*time.Second))
}
