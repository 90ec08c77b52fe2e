package records

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding/unicode"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/jsonl"
)

func request(columns Columns, each func(Pair) error) *Request {
	return &Request{Columns: columns, Each: each, Forms: func([]Form) error { return nil }}
}

// read returns "key=value" for each record, keyed by the column id.
func read(in io.Reader, extension, value string) (pairs []string, err error) {
	err = Read(in, extension, request(Columns{Key: []string{"id"}, Value: value}, func(p Pair) error {
		pairs = append(pairs, fmt.Sprintf("%s=%s", p.Key, p.Value))
		return nil
	}))
	return pairs, err
}

func utf16(order unicode.Endianness, text string) string {
	text, _ = unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(text)
	return text
}

func TestEveryWayToSaveATableReadsTheSame(t *testing.T) {
	want := []string{`007={"id":"007","name":"Zoë, \"Z\""}`, `12345678901234567890={"id":"12345678901234567890","name":""}`}
	const first, second = `{"id": "007", "name": "Zoë, \"Z\""}`, "{\"id\":\"12345678901234567890\",\n\"name\":\"\"}"
	for _, text := range []string{
		"id,name\n007,\"Zoë, \"\"Z\"\"\"\n12345678901234567890,",
		"\n\"id\";\"name\"\n\"007\";\"Zoë, \"\"Z\"\"\"\n\n12345678901234567890;\"\"\n;\n \n",
		"id\tname\t\t\n007\tZoë, \"Z\"\t\t\n12345678901234567890\t\t\t\n\t\t\t\n",
		"id, name\n007,\"Zoë, \"\"Z\"\"\"\n12345678901234567890,\n",
		"id|name\n007|Zoë, \"Z\"\n12345678901234567890|\n",
		"sep=:\nid:name\n007:Zoë, \"Z\"\n12345678901234567890:\n",
		first + "\n\n" + second + "\n",
		" [\n" + first + ",\n" + second + "\n]\n[]",
	} {
		for _, end := range []string{"\n", "\r\n", "\r"} {
			text := strings.ReplaceAll(text, "\n", end)
			for _, saved := range []string{text, byteOrderMark + text, utf16(unicode.LittleEndian, text), utf16(unicode.BigEndian, text)} {
				if got, err := read(strings.NewReader(saved), "", ""); err != nil || !slices.Equal(got, want) {
					t.Errorf("%q gave %q, %v", saved, got, err)
				}
			}
		}
	}
}

func TestTextIsKeptAsWritten(t *testing.T) {
	for _, c := range []struct{ extension, text, value, want string }{
		{"", "id,v\n1,\"a\r\n\nb\r\"\n", "v", "1=a\r\n\nb\r"},
		{"", " V , ID \n=1+1, 1e5 \n", "v", " 1e5 ==1+1"},
		{"", "\"a\nb\";x, y, z;id\n1;2,5;3\n", "", `3={"a\nb":"1","x, y, z":"2,5","id":"3"}`},
		{"", ",id\n0,a\n", "", `a={"":"0","id":"a"}`},
		{"", "id,x,x,,v\n1,2,3,4,5\n", "v", "1=5"},
		{"", "[a],id\n1,2\n", "[a]", "2=1"},
		{"", "id\tv\n1\tJoe \"Big\"\n", "v", `1=Joe "Big"`},
		{"", "id,v\n\u00a0,\n", "v", "\u00a0="},
		{"", "id,v\n ,\n", "v", " ="},
		{"", "id\n \n\n", "id", " = "},
		{".csv", "id\n\"a,b\"\n", "id", "a,b=a,b"},
		{".tsv", "id\na,b\n", "id", "a,b=a,b"},
		{"", `{"x": {"id": 1}, "id": 12345678901234567890, "p": [1.10, 1E400, -0, "\u00e9<"]}`, "", `12345678901234567890={"x":{"id":1},"id":12345678901234567890,"p":[1.10,1E400,-0,"\u00e9<"]}`},
		{"", `{"v": "a\nb", "\u0069d": 1.0}`, "v", "1.0=a\nb"},
		{"", `{"id": "k", "v": null}`, "v", "k=null"},
	} {
		if got, err := read(strings.NewReader(c.text), c.extension, c.value); err != nil || !slices.Equal(got, []string{c.want}) {
			t.Errorf("%q gave %q, %v; want %q", c.text, got, err, c.want)
		}
	}
}

func TestBadInputNamesItsLine(t *testing.T) {
	for _, c := range []struct {
		text string
		line int64
		want string
	}{
		{"\nkey;v\n1;2\n", 2, `["key" "v"]`},
		{"ID,Id\n1,2\n", 1, "no column"},
		{"id,v,v\n", 1, "both named"},
		{"\"id,v\n1,2\n", 1, "never closed"},
		{"\"id,v\n" + strings.Repeat("1,2\n", 2*maxHeaderLines), 1, "never closed"},
		{"id,v\n1,\"a\nb\"\n2\n", 4, "this row has 1"},
		{"id,v\n1,a,\n", 2, "this row has 3"},
		{"id,v\n1,\"a\n2,b\n", 2, "never closed"},
		{"id,v\n1,\"a\n2,\"b\"\n", 2, "closing quote, on line 3"},
		{"id,v\r1,a\r,b\r", 3, "is empty"},
		{"id,\n1,a\n", 2, "has no name"},
		{"id,v\n1,caf\xe9\n", 2, "not UTF-8"},
		{"i\x00d\x00\n\x00", 1, "not UTF-8"},
		{utf16(unicode.LittleEndian, "id\na") + "\x00\xd8", 2, "UTF-16"},
		{utf16(unicode.LittleEndian, `{"id":"`) + "\x00\xd8\"\x00}\x00", 1, "UTF-16"},
		{"id\n" + strings.Repeat("k", backup.MaxKey+1), 2, "key"},
		{"id\n" + strings.Repeat(",", maxColumns), 2, "more than"},
		{"{\"id\":1}\n\n{\n\"x\":1}", 3, "no field"},
		{"{\"id\":1}\n{\"id\":null}", 2, "not a string or a number"},
		{"{\"id\":1}\n{\"id\":2\n{\"id\":3}", 2, "bad JSON, on line 3"},
		{"{\"id\":1,\"id\":2}", 1, "duplicate"},
		{"[{\"id\":1},\n[]]", 2, "not a JSON object"},
		{"[{\"id\":1},\n{\"id\":2}\n", 2, "cut short"},
		{"[{\"id\":1},\n", 1, "cut short"},
		{"{\"id\":1}\n{\"id\":", 2, "cut short"},
		{"{\"id\":1}\n]", 2, "bad JSON"},
		{strings.Repeat("{\"id\":1}\n", 30_000) + "{}", 30_001, "no field"},
	} {
		_, err := read(strings.NewReader(c.text), "", "")
		if bad, ok := errors.AsType[*jsonl.LineError](err); !ok || bad.Line != c.line || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%.60q gave %v; want line %d and %q", c.text, err, c.line, c.want)
		}
	}
}

func TestAFailedReadIsNotTheEnd(t *testing.T) {
	for _, line := range []string{"id\n", "{\"id\":1}\n"} {
		for _, count := range []int{0, 2, 30_000} {
			in := io.MultiReader(strings.NewReader(strings.Repeat(line, count)), iotest.ErrReader(io.ErrUnexpectedEOF))
			if _, err := read(in, "", ""); err == nil {
				t.Errorf("%d of %q and a failure were accepted", count, line)
			}
		}
	}
}

// endless repeats its text, or as much as fits, in every read.
type endless string

func (e endless) Read(p []byte) (int, error) { return copy(p, e), nil }

func TestAnEndlessRecordIsRefused(t *testing.T) {
	if testing.Short() {
		t.Skip("reads 300 MB")
	}
	text := strings.Repeat("x", 60_000)
	for start, rest := range map[string]string{"id\n": text, "id,v\n\"": text + "\n", "\n{\"id\":\"": text} {
		_, err := read(io.MultiReader(strings.NewReader(start), endless(rest)), "", "")
		if !errors.Is(err, errTooLong) || !strings.HasPrefix(err.Error(), "line 2:") {
			t.Errorf("%q gave %v", start, err)
		}
	}
}

func TestWhatEncodingCSVWritesIsReadBack(t *testing.T) {
	for seed, separator := range ",;\t|" {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		cell := func() string {
			letters := []rune("a0é \",;\t|\r\n\\")
			random.Shuffle(len(letters), func(i, j int) { letters[i], letters[j] = letters[j], letters[i] })
			return strings.Repeat(string(letters[:random.IntN(4)]), 2)
		}
		rows, want := [][]string{{"v", "id", "other"}}, []string(nil)
		for range 20_000 {
			key, value := cell()+"k", cell()
			rows, want = append(rows, []string{value, key, cell()}), append(want, key+"="+value)
		}
		var text strings.Builder
		w := csv.NewWriter(&text)
		w.Comma = separator
		if err := w.WriteAll(rows); err != nil {
			t.Fatal(err)
		}
		var got []string
		err := Read(iotest.OneByteReader(strings.NewReader(text.String())), "", request(Columns{Key: []string{"id"}, Value: "v", Quoting: CSV}, func(p Pair) error {
			got = append(got, fmt.Sprintf("%s=%s", p.Key, p.Value))
			return nil
		}))
		if err != nil || !slices.Equal(got, want) {
			t.Errorf("with %q, read %d rows that differ: %v", separator, len(got), err)
		}
	}
}
