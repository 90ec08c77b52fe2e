package records

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// null stands for no value among the cells of a test.
const null = "null"

// A dialect writes cells as one program does by default.
type dialect struct {
	name       string
	quoting    Quoting
	separators string
	lineEnd    string
	null       string // how it writes no value; if empty, it has no way
	cannotHold string // besides, if this is set, the separator
	write      func(cell, separator string) string
}

func doubling(cell, _ string) string { return `"` + strings.ReplaceAll(cell, `"`, `""`) + `"` }

func doublingIfNeeded(cell, separator string) string {
	if strings.ContainsAny(cell, "\"\r\n"+separator) {
		return doubling(cell, separator)
	}
	return cell
}

func escaping(pairs ...string) func(cell, separator string) string {
	return func(cell, separator string) string {
		return strings.NewReplacer(slices.Concat(pairs, []string{`\`, `\\`, separator, `\` + separator})...).Replace(cell)
	}
}

var dialects = []dialect{
	{name: "a spreadsheet", quoting: CSV, separators: ",;\t", lineEnd: "\r\n", write: doublingIfNeeded},
	{name: "DuckDB", quoting: CSV, separators: ",\t|", lineEnd: "\n", write: doublingIfNeeded},
	{name: "ClickHouse's CSV", quoting: CSVNull, separators: ",|", lineEnd: "\n", null: `\N`, write: doubling},
	{name: "ClickHouse's TSV", quoting: Backslash, separators: "\t", lineEnd: "\n", null: `\N`, write: escaping("\t", `\t`, "\n", `\n`, "\r", `\r`, "'", `\'`, "\x00", `\0`)},
	{name: "PostgreSQL", quoting: Backslash, separators: "\t|", lineEnd: "\n", null: `\N`, write: escaping("\t", `\t`, "\n", `\n`, "\r", `\r`)},
	{name: "MySQL", quoting: Backslash, separators: "\t", lineEnd: "\n", null: `\N`, write: escaping("\n", "\\\n", "\x00", `\0`)},
	{name: "SQLite", quoting: None, separators: "\t|", lineEnd: "\n", cannotHold: "\n", write: func(cell, _ string) string { return cell }},
	{name: "Spark", quoting: Spark, separators: ",\t|", lineEnd: "\n", write: func(cell, separator string) string {
		if cell == "" || strings.ContainsAny(cell, "\"\r\n"+separator) {
			return `"` + strings.NewReplacer(`\`, `\\`, `"`, `\"`).Replace(cell) + `"`
		}
		return cell
	}},
	{name: "MySQL's CSV", quoting: MySQLCSV, separators: ",;\t", lineEnd: "\n", null: `\N`, write: func(cell, _ string) string {
		return `"` + strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", "\\\n", "\x00", `\0`).Replace(cell) + `"`
	}},
}

// table returns a file of random cells, and the cells of each row. Few kinds of character meet in one file, so that many need no flag.
func (d dialect) table(random *rand.Rand) (text string, rows [][]string) {
	separator := string(d.separators[random.IntN(len(d.separators))])
	odd := []string{`"`, `""`, `\`, `\\`, `\"`, `\N`, `\n`, "'", ",", ";", "|", "\t", "\n", "\r", "\r\n", " ", "\u00a0", "\x00", "#"}
	parts := []string{"a", "", odd[random.IntN(len(odd))], odd[random.IntN(len(odd))], odd[random.IntN(len(odd))]}
	parts = slices.DeleteFunc(parts, func(part string) bool { return d.cannotHold != "" && strings.ContainsAny(part, d.cannotHold+separator) })
	names := []string{"id", "v", "w"}[:1+random.IntN(3)]
	rows = [][]string{names, slices.Repeat([]string{"plain"}, len(names))}
	for range 1 + random.IntN(4) {
		row := make([]string, len(names))
		for i := range row {
			for range random.IntN(4) {
				row[i] += parts[random.IntN(len(parts))]
			}
			if d.null != "" && random.IntN(20) == 0 {
				row[i] = null
			}
		}
		rows = append(rows, row)
	}
	for _, row := range rows {
		var cells []string
		for _, cell := range row {
			if cell == null {
				cells = append(cells, d.null)
			} else {
				cells = append(cells, d.write(cell, separator))
			}
		}
		text += strings.Join(cells, separator) + d.lineEnd
	}
	if len(names) == 1 && separator != "\t" { // nothing else shows it
		text = "sep=" + separator + d.lineEnd + text
	}
	return text, rows[1:]
}

// readColumn returns "key=cell" for each row of a file, or "bad" for one that is set aside.
func readColumn(text, column string, quoting Quoting) (got []string, err error) {
	r := request(Columns{Key: []string{"id"}, Value: column, Quoting: quoting}, func(p Pair) error {
		got = append(got, fmt.Sprintf("%s=%s", p.Key, p.Value))
		return nil
	})
	r.SetAside = func(int64, []byte, error) error {
		got = append(got, "bad")
		return nil
	}
	err = Read(strings.NewReader(text), ".tsv", r)
	return got, err
}

// Every row comes out as it was written, or is set aside for its lack of a key, unless the whole file is refused.
func TestEveryDialectIsReadExactlyOrRefused(t *testing.T) {
	for seed, d := range dialects {
		random := rand.New(rand.NewPCG(uint64(seed), 1))
		var unaided int
		const files = 2500
		for range files {
			text, rows := d.table(random)
			column := random.IntN(len(rows[0]))
			var want []string
			var keylessLines bool // a bad row may span lines
			for _, row := range rows {
				switch all := strings.Join(row, ""); {
				case all == "":
				case row[0] == "" || row[0] == null:
					want, keylessLines = append(want, "bad"), keylessLines || strings.ContainsAny(all, "\r\n")
				default:
					want = append(want, row[0]+"="+row[column])
				}
			}
			for _, quoting := range []Quoting{Unstated, d.quoting} {
				got, err := readColumn(text, []string{"id", "v", "w"}[column], quoting)
				switch refusal := fmt.Sprint(err); {
				case err == nil && slices.Equal(got, want):
					if quoting == Unstated {
						unaided++
					}
				case keylessLines && strings.Contains(refusal, "may be several"):
				case quoting == Unstated && strings.Contains(refusal, "--quoting "+string(d.quoting)):
				default:
					t.Fatalf("%s wrote %q, which as %q gave %q, %v; want %q", d.name, text, quoting, got, err, want)
				}
			}
		}
		if unaided < files/10 {
			t.Errorf("only %d of %d files by %s were read without a flag", unaided, files, d.name)
		}
	}
}

func TestAProgramsFileThatEndsWithinALineIsCutShort(t *testing.T) {
	for _, quoting := range []Quoting{CSVNull, Spark, Backslash} {
		if got, err := readValues("id\tv\n1\tab", quoting); !strings.Contains(fmt.Sprint(err), "cut short") {
			t.Errorf("as %s, got %q, %v", quoting, got, err)
		}
	}
}

func TestASingleColumnIsCSVOnlyByItsName(t *testing.T) {
	for _, text := range []string{"id\n\"Heroes\"\n", "id\na\\\\b\n"} {
		if got, err := read(strings.NewReader(text), "", ""); !strings.Contains(fmt.Sprint(err), "--quoting") {
			t.Errorf("%q gave %q, %v", text, got, err)
		}
	}
}

func TestAFileThatEndsWithAnEscapedLineBreakIsCutShort(t *testing.T) {
	if got, err := readValues("id\tv\n1\tab\\\n", Backslash); !strings.Contains(fmt.Sprint(err), "cut short") {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestALoneCROutsideQuotesIsRefusedBetweenCommas(t *testing.T) {
	for _, text := range []string{"id,v\n1,a\rb\n", "id,v\r\n1,a\rb,c\r\n", "id,v\n1,a\n\r2,b\n"} {
		if got, err := readColumn(text, "v", Unstated); !strings.Contains(fmt.Sprint(err), "has a CR") {
			t.Errorf("%q gave %q, %v", text, got, err)
		}
	}
	if got, err := readValues("id,v\n1,\"a\rb\"\r\n2,c\n", Unstated); err != nil || !slices.Equal(got, []string{"a\rb", "c"}) {
		t.Errorf("a quoted CR and mixed line ends gave %q, %v", got, err)
	}
}

func TestMySQLsUnquotedCSVNeedsItsForm(t *testing.T) {
	for written, meant := range map[string]string{`C:\\dir`: `C:\dir`, `a\0b`: "a\x00b", "a\\\n2\\,b": "a\n2,b", `\\\\`: `\\`} {
		text := "id,v\n1," + written + "\n"
		if got, err := readColumn(text, "v", Unstated); !strings.Contains(fmt.Sprint(err), "--quoting backslash") {
			t.Errorf("%q gave %q, %v", text, got, err)
		}
		if got, err := readColumn(text, "v", Backslash); err != nil || !slices.Equal(got, []string{"1=" + meant}) {
			t.Errorf("with its form, %q gave %q, %v", text, got, err)
		}
	}
	for _, path := range []string{`C:\dir\`, `\\server\share`, `a\nb`} { // MySQL writes none of these
		if got, err := readColumn("id,v\n1,"+path+"\n", "v", Unstated); err != nil || !slices.Equal(got, []string{"1=" + path}) {
			t.Errorf("%q gave %q, %v", path, got, err)
		}
	}
}
