package jsonl_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding/unicode"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/jsonl"
)

func show(r jsonl.Record) string { return fmt.Sprintf("%q %q %q", r.Table, r.Key, r.Value) }

func readAll(in io.Reader) (records []string, err error) {
	err = jsonl.Read(in, func(r jsonl.Record) error {
		records = append(records, show(r))
		return nil
	})
	return records, err
}

func utf16(t *testing.T, order unicode.Endianness, text string) string {
	encoded, err := unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(text)
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

func TestFilesAsPeopleSaveThemReadAlike(t *testing.T) {
	const clean = `{"table":"é"}
{"table":"t","key":" k\r\n","value":"\ud83d\ude00\u0000"}
{ "value_base64": "", "key_base64": "\/w==", "t\u0061ble": "t" }
`
	want := []string{`"é" "" ""`, `"t" " k\r\n" "😀\x00"`, `"t" "\xff" ""`}
	for name, text := range map[string]string{
		"clean":            clean,
		"CRLF":             strings.ReplaceAll(clean, "\n", "\r\n"),
		"marks":            "\ufeff" + strings.ReplaceAll(clean, "\n", "\n\ufeff"),
		"blank lines":      "\n" + strings.ReplaceAll(clean, "\n", " \n\t\r\n\n  "),
		"no final newline": strings.TrimSpace(clean),
		"UTF-16LE":         utf16(t, unicode.LittleEndian, clean),
		"UTF-16BE":         utf16(t, unicode.BigEndian, clean),
	} {
		if got, err := readAll(iotest.OneByteReader(strings.NewReader(text))); err != nil || !slices.Equal(got, want) {
			t.Errorf("%s: %v, %v", name, got, err)
		}
	}
}

func TestBadRecordsAreNamedByLine(t *testing.T) {
	pair := func(key, value string) string { return `{"table":"t","key":"` + key + `","value":"` + value + `"}` }
	for _, c := range [][2]string{
		{pair("k", "caf\xe9"), "invalid UTF-8"},
		{pair("k", `\ud800`), "surrogate"},
		{pair(`\udc00\ud800`, ""), "surrogate"},
		{pair("", "v"), "key is empty"},
		{pair(strings.Repeat("k", backup.MaxKey+1), ""), "limit is 65536"},
		{pair("k", strings.Repeat("v", backup.MaxValue+1)), "16 MiB"},
		{pair("k", "v") + ",", "follows the record"},
		{pair("k", "v") + pair("l", "v"), "follows the record"},
		{"[" + pair("k", "v") + "]", "not a JSON object"},
		{"table,key,value", "bad JSON"},
		{`{"table":"t",`, "cut short"},
		{`{"table":"t",}`, "bad JSON"},
		{`{}`, `no "table"`},
		{`{"table":""}`, "name is empty"},
		{`{"table":"` + strings.Repeat("t", 513) + `"}`, "limit is 512"},
		{`{"table":"t","key":"k"}`, `no "value"`},
		{`{"table":"t","value":"v"}`, `no "key"`},
		{`{"table":"t","key":7,"value":"v"}`, "put it in quotes"},
		{`{"table":"t","key":"k","value":null}`, "not a string"},
		{`{"table":"t","Key":"k"}`, `unknown field "Key"`},
		{`{"table":"t","table":"u"}`, "table twice"},
		{`{"table":"t","key":"k","key_base64":"aw==","value":""}`, "key twice"},
		{`{"table":"t","key":"k","value_base64":"a"}`, "base64"},
	} {
		_, err := readAll(strings.NewReader(pair("a", "") + "\n\n" + c[0] + "\n"))
		if bad, ok := errors.AsType[*jsonl.LineError](err); !ok || bad.Line != 3 || !strings.Contains(err.Error(), c[1]) {
			t.Errorf("%.60s: want line 3 and %q, got %v", c[0], c[1], err)
		}
	}
	loneSurrogate := strings.Replace(utf16(t, unicode.LittleEndian, pair("k", "?")), "?\x00", "\x00\xd8", 1)
	if _, err := readAll(strings.NewReader(loneSurrogate)); err == nil {
		t.Error("damaged UTF-16 was read")
	}
}

type endless struct{}

func (endless) Read(p []byte) (int, error) {
	clear(p)
	return len(p), nil
}

func TestAnEndlessLineIsRefused(t *testing.T) {
	_, err := readAll(io.MultiReader(strings.NewReader("\n\n"), endless{}))
	if bad, ok := errors.AsType[*jsonl.LineError](err); !ok || bad.Line != 3 {
		t.Errorf("got %v", err)
	}
}

func TestABrokenInputIsNotAnEnd(t *testing.T) {
	for _, text := range []string{"", `{"table":"t"}` + "\n"} {
		if _, err := readAll(io.MultiReader(strings.NewReader(text), iotest.ErrReader(io.ErrUnexpectedEOF))); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("after %q: %v", text, err)
		}
	}
}

func FuzzWrittenRecordsReadBack(f *testing.F) {
	f.Add("t", []byte("k"), []byte(""))
	f.Add("\ufeff\"\n", []byte("\xed\xa0\x80"), []byte("\x00<\u2028\ufffd\\"))
	f.Fuzz(func(t *testing.T, table string, key, value []byte) {
		if backup.CheckTableName(table) != nil || backup.CheckPair(key, value) != nil {
			t.Skip()
		}
		declaration, pair := jsonl.Record{Table: table}, jsonl.Record{Table: table, Key: key, Value: value}
		text, declarationErr := jsonl.Append(nil, declaration)
		text, pairErr := jsonl.Append(text, pair)
		if err := errors.Join(declarationErr, pairErr); err != nil {
			t.Fatal(err)
		}
		if got, err := readAll(bytes.NewReader(text)); err != nil || !slices.Equal(got, []string{show(declaration), show(pair)}) {
			t.Errorf("%s became %v, %v", show(pair), got, err)
		}
	})
}
