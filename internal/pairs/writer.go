package pairs

import (
	"bufio"
	"encoding/base64"
	"fmt"
	"io"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// A Writer prints records. It buffers them: call [Writer.Flush] at the end.
type Writer struct {
	out  *bufio.Writer
	line []byte
}

// NewWriter returns a Writer to out.
func NewWriter(out io.Writer) *Writer { return &Writer{out: bufio.NewWriterSize(out, 256<<10)} }

// Write prints one record, and keeps none of it.
func (w *Writer) Write(record Record) (err error) {
	if w.line, err = Append(w.line[:0], record); err == nil {
		_, err = w.out.Write(w.line)
	}
	return err
}

// Flush writes what is buffered.
func (w *Writer) Flush() error { return w.out.Flush() }

// Append appends a record's line, newline included. It fails only for a table
// name that is not UTF-8.
func Append(dst []byte, record Record) ([]byte, error) {
	line, err := jsontext.AppendQuote(append(dst, `{"table":`...), record.Table)
	if err != nil {
		return dst, fmt.Errorf("table name %q: %w", record.Table, err)
	}
	if len(record.Key) > 0 {
		line = appendField(line, `,"key`, record.Key)
		line = appendField(line, `,"value`, record.Value)
	}
	return append(line, "}\n"...), nil
}

func appendField(dst []byte, opening string, data []byte) []byte {
	dst = append(dst, opening...)
	if utf8.Valid(data) {
		dst, _ = jsontext.AppendQuote(append(dst, `":`...), data) // fails only for invalid UTF-8
		return dst
	}
	dst = base64.StdEncoding.AppendEncode(append(dst, `_base64":"`...), data)
	return append(dst, '"')
}
