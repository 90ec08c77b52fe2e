package records

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/internal/storage/jsonl"
)

func readValues(text string, quoting Quoting) (values []string, err error) {
	err = Read(strings.NewReader(text), "", request(Columns{Key: []string{"id"}, Value: "v", Quoting: quoting}, func(p Pair) error {
		values = append(values, string(p.Value))
		return nil
	}))
	return values, err
}

func TestARowThatReadsInTwoWaysNeedsItsForm(t *testing.T) {
	for _, c := range []struct {
		text    string
		quoting Quoting
		want    []string // nil for a refusal that names the option
	}{
		{"id|v\n1|\"Best\n2|fine\n3|27\"\n", Unstated, nil},
		{"id|v\n0|\"a\"\"b\"\n1|\"Best\n2|27\"\n", Unstated, nil},
		{"id|v\n1|\"Best\n2|fine\n3|27\"\n", None, []string{`"Best`, "fine", `27"`}},
		{"id|v\n1|\"Best\n2|fine\n", Unstated, nil},
		{"id|v\n1|\"Best\n2|fine\n", None, []string{`"Best`, "fine"}},
		{"id|v\n1|\"Weird Al\" Y\n2|\"Heroes\"\n", Unstated, nil},
		{"id|v\n1|\"Weird Al\" Y\n2|\"Heroes\"\n", None, []string{`"Weird Al" Y`, `"Heroes"`}},
		{"id|v\n1|\"Heroes\"\n2|\"Weird Al\" Y\n", Unstated, nil},
		{"id|v\n1|\"Heroes\"\n", Unstated, nil},
		{"id|v\n1|\"Heroes\"\n", CSV, []string{"Heroes"}},
		{"\"id\"|\"v\"\n1|\"Heroes\"\n", Unstated, nil},
		{"\"id\"|\"v\"\n1|\"Heroes\"\n", CSV, []string{"Heroes"}},
		{"id|v\n1|\"Doe, J\"\n2|\"two\nlines\"\n", Unstated, nil},
		{"id|v\n1|\"Doe, J\"\n2|\"two\nlines\"\n", CSV, []string{"Doe, J", "two\nlines"}},
		{"id|v\n1|\"27\"\"\"\n", Unstated, nil},
		{"id|v\n1|\"27\"\"\"\n", CSV, []string{`27"`}},
		{"id|v\n1|C:\\\\temp\n", Unstated, nil},
		{"id|v\n1|\\N\n", Unstated, nil},
		{"id|v\n1|two\\nlines\n", Unstated, nil},
		{"id|v\n1|\"Best\n2|a\\|b\n3|27\"\n", Unstated, nil},
		{"id|v\n1|\"Best\n2|a\\\nb\"\n", Unstated, nil},
		{"id|v\n1|\"Best\n2|two\nlines\n3|27\"\n", Unstated, nil},
		{"id|v\n1|\"Home \\| Shop\"\n", Unstated, nil},
		{"id|v\n1|\"\"\"Doc\"\"\"\n2|\\N\n", Unstated, nil},
		{"id|v\n1|\"\"\"Doc\"\"\"\n2|27\"\n", Unstated, nil},
		{"id|v\n1|\"[\"\"a\\n\"\"]\"\n", Unstated, nil},
		{"id|v\n1|\"[\"\"a\\n\"\"]\"\n", CSV, []string{`["a\n"]`}},
		{"id|v\n1|C:\\temp\n2|\\\\server\\share\n", Unstated, nil},
		{"id|v\n1|C:\\temp\n2|\\\\server\\share\n", None, []string{`C:\temp`, `\\server\share`}},
		{"id|v\n1|C:\\\\temp\\n\"\n2|\\N\n3|\\\\N\n4|a\\\nb\n", Backslash, []string{"C:\\temp\n\"", "null", `\N`, "a\nb"}},
		{"id|v\n1|C:\\dos\n", Backslash, nil},
		{"id|v\n1|a\r\n2|b\n", Unstated, nil},
		{"id|v\n1|a\n\r2|b\n", Unstated, nil},
		{"id|v\n1|a\n\r\n2|b\n\r", Unstated, []string{"a", "b"}},
		{"id|v\n1|a\r\n2|b\n", CSV, []string{"a", "b"}},
		{"id|v\n1|a\r\n2|b\rc\n", None, []string{"a\r", "b\rc"}},
		{"id|v\r\n1|a\r\n2|b\n", Backslash, []string{"a", "b"}},
		{"id|v\n1|it\\'s\n2|\\N\n", Unstated, nil},
		{"id|v\n1|it\\'s\n2|\\N\n", Backslash, []string{"it's", "null"}},
		{"id|v\r\n1|a\rb|c\r\n", Unstated, nil},
		{"id,v\n1,\"C:\\\\dir, x\"\n", Unstated, nil},
		{"id,v\n1,\"C:\\\\dir, x\"\n2,C:\\\\dir\n3,\"27\\\"\"\n", Spark, []string{`C:\dir, x`, `C:\\dir`, `27"`}},
		{"id,v\n1,\"C:\\dir, x\"\n", Spark, nil},
		{"id,v\n1,\"a\"\"b\"\n", Spark, nil},
		{"id,v\n1,\"C:\\dir, x\"\n2,\\\\host\n3,\"[\"\"\\\"\"\\\\\"\"]\"\n", Unstated, []string{`C:\dir, x`, `\\host`, `["\"\\"]`}},
		{"id,v\n1,\\N\n", Unstated, nil},
		{"id,v\n1,\\N\n2,\"\\N\"\n", CSVNull, []string{"null", `\N`}},
		{"id, v\n1, a\n", Unstated, nil},
		{"id, v\n1, a\n", CSV, []string{" a"}},
		{"id, v\n1, \"a, b\"\n2,  c\n", Padded, []string{"a, b", " c"}},
		{"id, \"v\"\n1,a\n", Unstated, nil},
		{"id,v\n\" \",\"  \"\n\"\",\"\"\n", Unstated, []string{"  "}},
	} {
		for _, separator := range []string{"|", "\t"} {
			text := strings.ReplaceAll(c.text, "|", separator)
			got, err := readValues(text, c.quoting)
			if c.want == nil && !strings.Contains(fmt.Sprint(err), "--quoting") || c.want != nil && (err != nil || !slices.Equal(got, c.want)) {
				t.Errorf("%q as %q gave %q, %v; want %q", text, c.quoting, got, err, c.want)
			}
		}
	}
}

func TestAnUnquotedFileIsNeverMisread(t *testing.T) {
	random, cells := rand.New(rand.NewPCG(1, 2)), []string{"a", "", `"`, `""`, `"a`, `a"`, `"a"`, `"a" b`, `a "b"`, `"a" or "b"`}
	for range 3000 {
		text, want := "id\tv\tother\n", []string(nil)
		for i := range 1 + random.IntN(5) {
			want = append(want, cells[random.IntN(len(cells))])
			text += fmt.Sprintf("%d\t%s\t%s\n", i, want[i], cells[random.IntN(len(cells))])
		}
		if got, err := readValues(text, Unstated); err == nil && !slices.Equal(got, want) || err != nil && !strings.Contains(err.Error(), "--quoting") {
			t.Fatalf("%q gave %q, %v", text, got, err)
		}
		if got, err := readValues(text, None); err != nil || !slices.Equal(got, want) {
			t.Fatalf("as text, %q gave %q, %v", text, got, err)
		}
	}
}

func TestADatabasesFileIsNeverMisread(t *testing.T) {
	random, parts := rand.New(rand.NewPCG(1, 2)), []string{"a", "a", "", "|", "\n", `\`}
	cell := func() string {
		return `"`[:random.IntN(2)] + parts[random.IntN(len(parts))] + parts[random.IntN(len(parts))] + `"`[:random.IntN(2)]
	}
	for round := range 20000 {
		escape := strings.NewReplacer(`\`, `\\`, "|", `\|`, "\n", []string{`\n`, "\\\n"}[round%2]).Replace
		text, want := "id|v|other\n", []string(nil)
		for i := range 1 + random.IntN(4) {
			want = append(want, cell())
			text += fmt.Sprintf("%d|%s|%s\n", i, escape(want[i]), escape(cell()))
		}
		if got, err := readValues(text, Unstated); err == nil && !slices.Equal(got, want) {
			t.Fatalf("%q gave %q", text, got)
		}
		if got, err := readValues(text, Backslash); err != nil || !slices.Equal(got, want) {
			t.Fatalf("with its form stated, %q gave %q, %v", text, got, err)
		}
	}
}

func TestMySQLsUnescapedCarriageReturnsAreText(t *testing.T) {
	random, parts := rand.New(rand.NewPCG(1, 2)), []string{"a", "", "\r", "\r", "\n", "\t", `\`}
	escape := strings.NewReplacer(`\`, `\\`, "\t", "\\\t", "\n", "\\\n").Replace
	for range 5000 {
		text, want := "id\tv\n0\tplain\n", []string{"plain"}
		for i := range 1 + random.IntN(3) {
			want = append(want, parts[random.IntN(len(parts))]+parts[random.IntN(len(parts))]+parts[random.IntN(len(parts))])
			text += fmt.Sprintf("%d\t%s\n", i+1, escape(want[i+1]))
		}
		if got, err := readValues(text, Unstated); err == nil && !slices.Equal(got, want) {
			t.Fatalf("%q gave %q", text, got)
		}
		if got, err := readValues(text, Backslash); err != nil || !slices.Equal(got, want) {
			t.Fatalf("with its form stated, %q gave %q, %v", text, got, err)
		}
	}
	if got, err := readValues("id\tv\n1\ta\r\n2\tb\r\n", Backslash); err == nil {
		t.Errorf("rows with another line end than their header gave %q", got)
	}
}

func TestTheSearchForASeparatorLosesNoLine(t *testing.T) {
	const rows = maxHeaderLines + 5
	if got, err := readValues("id,\"size, colour;\",v\n"+strings.Repeat("1,M red,9\n", rows), Unstated); err != nil || len(got) != rows {
		t.Errorf("got %d of %d rows, and %v", len(got), rows, err)
	}
}

func TestACutExportIsRefusedAsRecordsToo(t *testing.T) {
	var whole strings.Builder
	guard := jsonl.NewGuard(&whole)
	_, err := guard.Write([]byte(strings.Repeat(`{"id":1,"v":2}`+"\n", 2)))
	if err = guard.Finish(err); err != nil {
		t.Fatal(err)
	}
	first, _, _ := strings.Cut(whole.String(), "\n")
	_, err = readValues(whole.String(), Unstated)
	if _, cut := readValues(first, Unstated); err != nil || !errors.Is(cut, jsonl.ErrCut) {
		t.Errorf("the whole gave %v, and its first line %v", err, cut)
	}
}
