package importer

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func settingAside(t *testing.T, o Options) Options {
	o.BadRows = filepath.Join(writeFolder(t, map[string]string{".keep": ""}), "bad.jsonl")
	return o
}

func TestBadRowsAreNotWrittenBeneathAnUnmountedShare(t *testing.T) {
	o := keyedBy("id")
	o.BadRows = filepath.Join(t.TempDir(), "bad.jsonl")
	_, err := importTable(t, stream(strings.NewReader("id,v\n1,a\n2\n")), o)
	wantError(t, err, "--bad-rows", "mounted")
}

func TestBadRowsAreSetAsideWithTheirPlaceAndText(t *testing.T) {
	o := keyedBy("id:number")
	o.Columns.Value = "v"
	const one, two = "00000000000000000001", "00000000000000000002"
	for _, c := range []struct {
		o    Options
		text string
		bad  []string
	}{
		{o, "id,v\n1,a\n3\nx,\"c,d\"\n\n4,caf\xe9\n2,b", []string{`"line":3.*has 1.*"text":"3\\n"`, `"line":4.*digits.*c,d`, `"line":6.*UTF-8.*"text_base64"`}},
		{o, "{\"id\":1,\"v\":\"a\"}\n{\"id\":3,\n{\"v\":0}\nnonsense\n\n[7\n{\"id\":2,\"v\":\"b\"}", []string{`"line":2.*bad JSON`, `"line":3.*no field`, `"line":4.*nonsense`, `"line":6`}},
		{Options{}, `{"table":"t","key":"` + one + `","value":"a"}` + "\n{\n" + `{"table":"t","key":"` + two + `","value":"b"}`, []string{`"file":"input","line":2`}},
	} {
		o := settingAside(t, c.o)
		wantTable(t, stream(strings.NewReader(c.text)), o, map[string]string{one: "a", two: "b"})
		wantBadRows(t, o.BadRows, c.bad...)
		_, err := importTable(t, stream(strings.NewReader(c.text)), o)
		wantError(t, err, "never overwritten")
	}
}

func TestWhatShowsAWholeInputToBeWrongIsNotSetAside(t *testing.T) {
	const pair, deletion = `{"table":"t","key":"k","value":"v"}` + "\n", `{"table":"t","key":"gone","delete":true}` + "\n"
	few := keyedBy("id")
	few.MaxBadRows = 2
	for _, c := range []struct {
		o          Options
		text, want string
	}{
		{few, "id,v\n1,a\n2\n3\n4\n5,b\n", "line 5: "},
		{few, "id,v\n1,a\n2", "line 3: "},
		{few, "id,v\n1,a\n2,\"b\n3,c\n", "never closed"},
		{few, "id,v,w\n1,a,a\n2,\"b,b\n3,c,c\n4,d,27\"\n", "goes on to line 5"},
		{few, "id,v\n1,a\n,\"b\n3,c\n4,27\"\n", "goes on to line 5"},
		{few, "{\"id\":1}\n{\"id\":x}{\"id\":3}{\"id\":4}\n", "several records"},
		{few, "{\"id\":1}\n{\"id\":\"a{\"id\":3} {\"id\":4}\n", "several records"},
		{few, "{\"id\":1}\nx\n[{\"id\":3},{\"id\":4}]\n", "several records"},
		{few, "[{\"id\":1},[{\"id\":3},{\"id\":4}]]\n", "several records"},
		{Options{}, pair + strings.TrimSpace(pair) + pair, "several records"},
		{few, "id\tv\n\"1\"\ta\tb\n2\t\"c\"\n", "line 2: "},
		{few, "{\"id\":1}\n{\"id\":", "cut short"},
		{few, "[{\"id\":1},\n{x},\n{\"id\":2}]\n", "bad JSON"},
		{Options{}, pair + `{"table":"t","ke`, "cut short"},
		{Options{}, pair + `{"export_failed":""}` + "\n", "did not finish"},
		{Options{}, pair + deletion, `"delete": true`},
		{keyedBy("key"), pair + deletion, `"delete": true`},
	} {
		o := settingAside(t, c.o)
		_, err := importTable(t, stream(strings.NewReader(c.text)), o)
		if wantError(t, err, c.want); fileExists(o.BadRows) {
			t.Errorf("%q left a file of bad rows", c.text)
		}
	}
	wantTable(t, stream(strings.NewReader(`{"id":1,"delete":true}`)), few, map[string]string{"1": `{"id":1,"delete":true}`})
}

func fileExists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
