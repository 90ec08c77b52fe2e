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
	Key   []string // see [FindKey]
	Value string   // if empty, the value is the whole record as a JSON object
	// Quoting is the form of cells in CSV and TSV.
	Quoting Quoting
}

// A Partition is a column that a folder's name, such as day=monday, gives to every record in a file.
// A column of exactly that name in the file itself replaces it.
type Partition struct {
	Name, Value string
	Null        bool
}

// JSON returns the partition's value as JSON.
func (p Partition) JSON() []byte {
	if p.Null {
		return []byte("null")
	}
	return jsonl.AppendString(nil, []byte(p.Value))
}

// A Request says how to read one file, and where its records go. The slices that its functions get last only for the call.
type Request struct {
	Columns
	Partitions []Partition
	// Forms is told the form of each key column, before the first pair.
	Forms func([]Form) error
	// Each gets the pair of every record, in order.
	Each func(Pair) error
	// SetAside, if set, gets each bad record whose end is certain. If it returns nil, reading goes on.
	SetAside jsonl.SetAside
}

// Check reports why a record's key and value cannot be stored.
func (r *Request) Check(key, value []byte) error {
	if len(key) == 0 {
		return fmt.Errorf("the key, %q, is empty", r.Key[0])
	}
	return backup.CheckPair(key, value)
}

// A Pair is the key and value of one record.
type Pair struct {
	Line       int64 // on which the record begins, or its row in a file without lines; counted from 1
	Key, Value []byte
}

// Read reads every record of in. A bad one that is not set aside ends it with a [*jsonl.LineError].
//
// The format is told from the text. The extension of the file's name, such as ".tsv" or ".json",
// decides where the text could be either.
func Read(in io.Reader, extension string, request *Request) error {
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
	if slices.Contains([]string{".json", ".jsonl", ".ndjson"}, extension) || jsonStart.Match(start) {
		return readObjects(text, encoding, request)
	}
	return readTable(newRowReader(text, encoding), extension, request)
}

func lineError(line int64, err error) error { return &jsonl.LineError{Line: line, Err: err} }
