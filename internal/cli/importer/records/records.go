// Package records turns the rows of CSV and TSV files, and JSON objects, into keys and values.
//
// It reads files as spreadsheets and other programs save them, one record at a time. Text is
// never altered: a cell stays a string, a JSON number keeps its digits, and what cannot be read
// exactly is refused.
package records

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/storage/jsonl"
)

const byteOrderMark = "\ufeff"

var (
	jsonStart  = regexp.MustCompile(`^\s*((\[\s*)?\{\s*["}]|\[\s*\])`)
	errTooLong = fmt.Errorf("the record passes %d bytes; look for a quote that is never closed", jsonl.MaxLine)
)

// Columns names the columns, or the fields of JSON objects, that make a pair.
type Columns struct {
	Key   string
	Value string // if empty, the value is the whole record as a JSON object
	// Quoting is the form of cells in CSV and TSV.
	Quoting Quoting
}

// A Pair is the key and value of one record.
type Pair struct {
	Line       int64 // on which the record begins, counted from 1
	Key, Value []byte
}

// Read calls each with the pair of every record, in order. The pair's slices last only for the
// call. A bad record ends it with a [*jsonl.LineError].
//
// The format is told from the text. The extension of the file's name, such as ".tsv" or ".json",
// decides where the text could be either.
func Read(in io.Reader, extension string, columns Columns, each func(Pair) error) error {
	text, encoding, err := jsonl.Decode(in)
	if err != nil {
		return err
	}
	start, err := text.Peek(text.Size())
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if n := len(byteOrderMark); len(start) >= n && string(start[:n]) == byteOrderMark {
		_, _ = text.Discard(n) // cannot fail after the peek
		start = start[n:]
	}
	checked := func(p Pair) error {
		if len(p.Key) == 0 {
			return lineError(p.Line, fmt.Errorf("the key, %q, is empty", columns.Key))
		}
		if err := backup.CheckPair(p.Key, p.Value); err != nil {
			return lineError(p.Line, err)
		}
		return each(p)
	}
	if slices.Contains([]string{".json", ".jsonl", ".ndjson"}, extension) || jsonStart.Match(start) {
		return readObjects(text, encoding, columns, checked)
	}
	separators := ",;\t|"
	if extension == ".tsv" || extension == ".tab" {
		separators = "\t,;|"
	}
	return readTable(newRowReader(text, encoding), separators, columns, checked)
}

func lineError(line int64, err error) error { return &jsonl.LineError{Line: line, Err: err} }
